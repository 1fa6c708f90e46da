# A paused upload was admitted again after others had taken its room

## Found by

The independent test of the operator's tools, and by reading the code behind seeds 31003808 and 31038295. In those seeds, an accountant
that was cut off admitted an upload, which [the leases](concurrent-uploads-exceed-quota.md) had fixed since.

## Symptom

A node was paused for 6 or 12 s during an upload of 3 MB, and another node took a second one. Both succeeded under a quota of 5 MB.

## Cause

[A repeated admission](quota-counts-paused-upload-twice.md) trusted any reservation of its upload. But a renewal that was sent after the
end of its lease creates one without a check, and an accountant kept its own while a successor admitted other uploads. An admission also
stood if its read barrier revealed such a successor, as long as the node had become the accountant again.

## Fix

Only a reservation that the accountant admitted in the current view spares the check. Any other is removed, and the bytes are measured
again. An admission is repeated if the view changes before its barrier ends.

## Test

The last four tests in `crates/replication/src/tests/quotas.rs`. One of them is a control, in which the upload still fits.

## Cost

One measurement for each paused upload after a change of the view.
