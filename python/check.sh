#!/bin/bash
# Usage: python/check.sh [PYTEST_ARGUMENT...]
#
# Installs the package into target/python-venv as a user would, lints and type-checks all Python in
# the repository, and runs the tests. The S3 tests are skipped unless rclone and weed are on PATH.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/.."
trap wait EXIT

environment=$PWD/target/python-venv
[ -x "$environment/bin/pip" ] || "${PYTHON:-python3}" -m venv "$environment"
export PATH=$environment/bin:$PATH XDG_DATA_HOME=$PWD/target/python-data

# Link-time optimization would add minutes to the build.
export CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16

# pip would build the extension, build the command and install the dependencies one after another.
# It reuses this build of the command.
cargo build --quiet --release --manifest-path crates/hashfold/Cargo.toml --bin hashfold &
command_pid=$!
python - <<'END' | pip install --quiet --requirement /dev/stdin &
import pathlib, tomllib
project = tomllib.loads(pathlib.Path("python/pyproject.toml").read_text())["project"]
requirements = sum(project["optional-dependencies"].values(), project["dependencies"])
print(*(item for item in requirements if not item.startswith("hashfold")), sep="\n")
END
dependencies_pid=$!
rm -rf target/python-wheel
pip wheel --quiet --no-deps --wheel-dir target/python-wheel ./python
wait $command_pid
wait $dependencies_pid
pip install --quiet --no-deps --force-reinstall target/python-wheel/*.whl

ruff format --check .
ruff check .
mypy --config-file python/pyproject.toml python/{hashfold,tests,examples} bench \
    crates/sandbox/conformance crates/hashfold/tests/upgrade &
mypy_pid=$!
# Each worker has its own cluster.
pytest python/tests --numprocesses $((($(nproc) + 3) / 4)) --dist loadgroup "$@"
wait $mypy_pid
