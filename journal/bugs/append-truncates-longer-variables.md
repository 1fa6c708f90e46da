# An append deleted time steps of an earlier append

## Found by

The independent test of the Python package's fixes.

## Symptom

After an append of only one variable, the next append of both removed that variable's days.

## Cause

Any difference in length that equalled the new data's length was taken for a killed append.

## Fix

Extra elements are removed only if the appended data starts with the same values, in the store's encoding. Otherwise the append is
refused. An append of only the shorter variables is accepted if it makes the lengths equal.

## Test

`python/tests/test_output.py`: `test_append_keeps_the_values_of_longer_variables` and
`test_interrupted_append_of_packed_values_is_repeated`.

## Cost

The repair of a killed append reads the extra elements into the client.
