#!/bin/bash
# Usage: [CPU_LIST=0-15] bench/peers/run_isolated.sh COMMAND [ARGUMENT...]
#
# Runs COMMAND on the given CPUs, in namespaces whose only network interface is loopback. Ray and
# Dask must always run this way: by default they contact outside addresses, even with their usage
# statistics and dashboards disabled. All descendants end when COMMAND does. Requires root.
set -euo pipefail

run_directory=$(mktemp -d)
trap 'rm -rf "$run_directory"' EXIT
export HOME=$run_directory TMPDIR=$run_directory RAY_TMPDIR=$run_directory

# Without this file, Ray queries the cloud providers' metadata addresses.
echo 'provider: {type: local}' >"$HOME/ray_bootstrap_config.yaml"
export RAY_USAGE_STATS_ENABLED=0
# Ray posts one report to this URL even when usage statistics are disabled.
export RAY_USAGE_STATS_REPORT_URL=http://127.0.0.1:1/
# On Linux too, this replaces a route lookup to a public DNS server with the loopback address.
export RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER=0
echo 'nameserver 127.0.0.1' >"$HOME/resolv.conf"

PYTHONPATH=$(dirname "$(realpath "$0")")
export PYTHONPATH PYTHONDONTWRITEBYTECODE=1 OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
unset OPENBLAS_CORETYPE OPENBLAS_L2_SIZE

# The final `exit` keeps bash as process 1, which reaps orphaned processes.
script='mount --bind "$HOME/resolv.conf" /etc/resolv.conf && ip link set lo up && "$@"; exit $?'
taskset --cpu-list "${CPU_LIST:-0-15}" \
    unshare --net --pid --fork --kill-child --mount-proc bash -c "$script" bash "$@"
