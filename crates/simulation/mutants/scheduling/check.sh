#!/bin/bash
# Breaks a copy of HEAD with each patch, and requires more seeds than before to violate a statement.
set -euo pipefail
mutants=$(dirname "$(realpath "$0")")
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$mutants/../../../.." archive HEAD | tar -x -C "$copy"
cd "$copy"

write_report() {
    RUSTFLAGS=--allow=warnings cargo build --quiet --profile simulation --package hashfold-simulation --target-dir target
    target/simulation/hashfold-simulation --scheduling --count 320 >"$1" 2>/dev/null || true
}

count_violations() {
    grep --count "^seed [0-9]*: $1:" "$2" || true
}

write_report correct.txt
for mutant in preempt-any-step:SingleExecution leak-loans:LiveValues no-spill:ResidentBytes no-release:DeadValues \
    no-handover:IdleSlots forget-pushed-bytes:SingleArrival random-placement:MovedBytes no-delivery:Makespan \
    no-delivery:NoCoordinator charge-fetches:Results no-survey:Recomputation no-copy:Stragglers \
    resend-inputs:SingleArrival no-sharing:Tenants; do
    name=${mutant%:*} statement=${mutant#*:}
    patch --quiet -p1 <"$mutants/$name.patch"
    write_report broken.txt
    patch --quiet -p1 --reverse <"$mutants/$name.patch"
    count=$(count_violations "$statement" broken.txt) correct_count=$(count_violations "$statement" correct.txt)
    echo "$name: $count violations of $statement, and $correct_count without the patch"
    ((count > correct_count))
done
