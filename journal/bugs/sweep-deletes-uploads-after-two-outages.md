# The sweep deleted uploads after two overlapping outages

## Found by

The independent test of large clusters and inputs.

## Symptom

Uploads that were acknowledged during one outage were lost if a second outage overlapped it and lasted for several sweeps.

## Cause

Their records were on substitutes beyond the first nine nodes, which went down before their handoff. The check of the handoff
counted only live nodes.

## Fix

The search now covers every disk that may have the record, as in [removal-during-growth](removal-during-growth.md). The sweep also
allows one more replica to be damaged without noticing, so it abandons no copy while two candidates are silent.

## Test

The simulation's scenario `two-outages`, and `a_record_that_was_written_in_an_outage_is_not_absent_while_its_substitutes_are_down`
and `copies_are_not_abandoned_while_two_nodes_are_down_and_a_third_may_be_damaged` in
`crates/replication/src/tests/records/absence.rs`.

## Cost

Copies without a record stay while two of its candidates are down and unrepaired.
