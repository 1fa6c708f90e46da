# A repeated message of an upload left a partial copy, or had a healthy holder replaced

**Symptom.** During a healthy upload to 96 machines, two nodes logged `invalid chunk: the cells do not match Stripe`.

**Cause.** The transport repeats the packets of a stalled link through a third node, if they have at most 256 KiB. A blob's last cell or chunk and the request to sync
are that small, and their handlers were not idempotent.

- A cell that arrived again after the sync started a new shard. A repeated request to sync then found rows missing, and logged the error. Without one, the partial file stayed for up to 10 minutes.
- A request to sync that arrived again during the sync was refused at once. The sender takes the first reply, so it rebuilt the shard on a substitute.

No stripe became short. The incomplete shard was never installed, and an upload confirms all shards after it has written the record.

**Fix.** A holder remembers its last 4,096 finished and aborted uploads. It refuses their cells and chunks, and gives a repeated request to sync the reply of the first.

**Test.** `repeated_messages_replace_no_holder_and_leave_no_partial_copy`.
