#!/bin/bash
# Usage: bench/peers/run_isolated.sh bench/memo/compare_etcd.sh
#
# Hashfold's side of the comparison with etcd: 5 nodes, 100,000 keys, a closed loop of single and
# batched lookups. `hashfold` and `hashfold-memo-bench` must be in PATH.
set -euo pipefail

cluster=$(mktemp -d)/cluster
trap 'hashfold cluster down --cluster "$cluster"; rm -rf "${cluster%/*}"' EXIT
options=(--cluster "$cluster" --key-count 100000)

hashfold cluster up --cluster "$cluster" --nodes 5 --slots 3
hashfold-memo-bench load "${options[@]}" >&2
hashfold cluster up --cluster "$cluster" --nodes 5
for load in "1 1000" "100 40"; do
    read -r batch_size in_flight <<<"$load"
    for miss_share in 0 0.1; do
        echo "batch_size=$batch_size miss_share=$miss_share"
        hashfold-memo-bench lookups "${options[@]}" --seconds 2 --thread-count 5 \
            --batch-size "$batch_size" --in-flight "$in_flight" --miss-share "$miss_share"
    done
done
