# A fault that was found while three nodes were down left dependants `ok`

## Found by

The independent test of the core's leads.

## Symptom

54 of 1,200 dependent results stayed `ok` after the nodes had returned.

## Cause

The search for a fault's parents took an unreachable record as absent, and the leader remembered the fault as complete.

## Fix

The search reports whether it was conclusive, and the leader repeats it every 5 s until it is. An arbitration that names
no suspect from a part of the step's record is repeated with the whole record.

A dependant whose edge is only on the unreachable nodes still reads `ok` until one of them returns. Withholding every
result until the search is conclusive would end that, but would withhold them for good after the permanent loss of three
nodes. The README lists this as open.

## Test

`crates/node/tests/cluster/fault_commits.rs`: `fault_reaches_the_dependants_whose_records_were_unreachable`.

## Cost

The leader repeats the search of an incomplete fault for as long as the nodes are away.
