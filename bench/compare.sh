#!/bin/bash
# Usage: [CPU_LIST=0-15] [PYTHON=python3] bench/compare.sh [--help]
#
# Builds Hashfold, installs Ray and Dask under target/, and times the three side by side.
# Requires root and iproute2. Use a Python built with profile-guided optimization, as distributions'
# are, so that the peers run at full speed.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/.."

cargo build --release --package hashfold --package hashfold-bench
environment=$PWD/target/peers-venv
[ -x "$environment/bin/pip" ] || "${PYTHON:-python3}" -m venv "$environment"
"$environment/bin/pip" install --quiet --requirement bench/peers/requirements.txt
exec "$environment/bin/python" bench/peers/compare.py "$@"
