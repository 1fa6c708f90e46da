# A report repeated a long name until it exhausted each coordinator's memory

## Found by

The independent test of the service and its tenants.

## Symptom

A graph of 1.3 MB, with 5,001 lines for one failing step whose first name had 1 MB, killed three of five nodes, again after
their restart.

## Cause

The error of every output quoted the whole first name of its step.

## Fix

An error quotes at most 256 bytes of a name. The errors of one report share a `DiagnosticBudget`, and admission counts the
memory of each output.

## Test

`report_does_not_repeat_a_long_name_for_each_label_of_its_step` in `crates/node/tests/cluster/limits/sizes.rs`.

## Cost

None for names of up to 256 bytes.
