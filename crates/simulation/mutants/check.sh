#!/bin/bash
# Breaks a copy of HEAD in four ways, and requires the simulation to report the expected promise.
set -euo pipefail
mutants=$(dirname "$(realpath "$0")")
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$mutants/../../.." archive HEAD | tar -x -C "$copy"
cd "$copy"

expect_violation() {
    local name=$1 promise=$2
    RUSTFLAGS=--allow=warnings cargo build --quiet --profile simulation --package hashfold-simulation --target-dir target
    target/simulation/hashfold-simulation --count 200 >report.txt 2>/dev/null || true
    local count
    count=$(grep --count "^seed [0-9]*: $promise:" report.txt) || true
    echo "$name: $count of 200 seeds report $promise; $(tail -n 1 report.txt | cut -d: -f1)"
    ((count > 0))
}

for mutant in no-sync:Durability no-comparison:Consistency no-verification:Integrity no-pack:Completion; do
    patch --quiet -p1 <"$mutants/${mutant%:*}.patch"
    expect_violation "${mutant%:*}" "${mutant#*:}"
    patch --quiet -p1 --reverse <"$mutants/${mutant%:*}.patch"
done
