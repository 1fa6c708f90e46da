# An append stored labels twice

## Found by

The independent test of the clients, and as `append-repeats-numbered-labels` and `append-repeats-rounded-labels` by the independent test of an analyst's work.

## Symptom

A repeated append succeeded if its labels numbered members, counted from 0 or 1, or were rounded by the encoding.

## Cause

The check had an exception for numbering, and compared labels before their encoding.

## Fix

The exception is deleted, and labels are compared as they would be stored. One test had asserted the exception, against the manual, and now asserts the refusal.

## Cost

Members that all have the label 0 need their own labels, or none.

## Test

`test_append_repeats_no_label` in `python/tests/test_store_structure.py`.
