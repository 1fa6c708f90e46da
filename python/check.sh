#!/bin/bash
# Usage: python/check.sh [PYTEST_ARGUMENT...]
#
# Installs the package into target/python-venv as a user would, lints and type-checks all Python in
# the repository, and runs the tests. The S3 tests are skipped unless rclone is on PATH.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/.."

environment=$PWD/target/python-venv
[ -x "$environment/bin/pip" ] || "${PYTHON:-python3}" -m venv "$environment"
export PATH=$environment/bin:$PATH
pip install --quiet './python[test]'

ruff format --check .
ruff check .
mypy --config-file python/pyproject.toml python/{hashfold,tests,examples} bench \
    crates/sandbox/conformance crates/hashfold/tests/upgrade
XDG_DATA_HOME=$PWD/target/python-data
export XDG_DATA_HOME
python -m hashfold install-runtime
pytest python/tests "$@"
