#!/bin/bash
# Breaks a copy of HEAD with each patch, and requires a test to fail with the expected message.
set -euo pipefail
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$(dirname "$(realpath "$0")")/../../.." archive HEAD | tar -x -C "$copy"
cd "$copy"

# The arguments after the patch and the message select the test.
expect_failure() {
    local path=crates/$1.patch message=$2
    shift 2
    patch --quiet -p1 <"$path"
    cargo test --workspace --features hashfold/fault-injection "$@" >report.txt 2>&1 || true
    patch --quiet -p1 --reverse <"$path"
    if grep --quiet "^test result: FAILED" report.txt && grep --quiet -E "$message" report.txt; then
        echo "$path: caught"
    else
        echo "$path: NOT CAUGHT"
        tail -n 20 report.txt
        status=1
    fi
}

status=0
scenario=(--test fault_history)
expect_failure simulation/mutants/no-verification Correctness "${scenario[@]}" flipped_and_truncated
expect_failure simulation/mutants/no-comparison FaultReporting "${scenario[@]}" corrupts_outputs
expect_failure simulation/mutants/no-pack "Completion|Durability" "${scenario[@]}" 12_of_25_nodes
expect_failure history/mutants/false-absence Durability "${scenario[@]}" two_lost_disks
expect_failure history/mutants/no-repacking "Completion|Durability" "${scenario[@]}" survive_a_minority
expect_failure history/mutants/every-claimant-pays "Billing|Memoization" "${scenario[@]}" killed_and_paused
# It needs a crash within one commit, which only a test that delivers each message can arrange.
expect_failure history/mutants/removed-voter panicked --lib without_the_commit_of_a_removal
exit $status
