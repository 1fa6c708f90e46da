#!/bin/bash
# Breaks a copy of HEAD in four ways, and requires the simulation to report the expected promise.
set -euo pipefail
mutants=$(dirname "$(realpath "$0")")
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$mutants/../../.." archive HEAD | tar -x -C "$copy"
cd "$copy"

# The arguments after the patch and the promise are options of the simulation.
expect_violation() {
    local name=$1 promise=$2
    shift 2
    patch --quiet -p1 <"$mutants/$name.patch"
    RUSTFLAGS=--allow=warnings cargo build --quiet --profile simulation --package hashfold-simulation --target-dir target
    target/simulation/hashfold-simulation --count 200 "$@" >report.txt 2>/dev/null || true
    patch --quiet -p1 --reverse <"$mutants/$name.patch"
    local count
    count=$(grep --count "^seed [0-9]*: $promise:" report.txt) || true
    echo "$name: $count of 200 seeds report $promise; $(tail -n 1 report.txt | cut -d: -f1)"
    ((count > 0))
}

expect_violation no-sync Durability
expect_violation no-comparison Consistency
expect_violation no-verification Integrity
# Packs matter only from seven nodes, and only to a job that is unfinished at the loss of a minority.
expect_violation no-pack Completion --nodes 9 --scenario jobs
