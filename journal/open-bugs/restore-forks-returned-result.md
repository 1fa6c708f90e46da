# After a restore, faulty hardware can return a second result

A cluster returns result A after its backup, and is then restored from that backup. The same computation runs on faulty hardware, and returns B with a valid receipt.

## No fix is possible without a record that outlives the cluster

Compare two histories. In the first, the cluster returned A after the backup. In the second, nobody asked for that computation. Every disk of the restored cluster is
the same in both, byte for byte, and so is every later request. The cluster must return a result in the second history, and so returns it in the first.

It could return only results that it knows to be right, but it cannot know that. If all its machines have the fault, every execution agrees on B. Executing twice
does not help if A was the wrong one, either. The script does not even run `cluster restore`: copies of a stopped cluster at their own addresses look like a restart.

| option | verdict |
| --- | --- |
| Execute everything twice after a restore | It doubles the work permanently, and still misses a wrong A. |
| Sign with a new receipt key after a restore | Both results are still returned, and auditors lose their one key. |
| Compare with the client's earlier receipt | That is a record which outlives the cluster. `hashfold replay` already shows which of two results is right. |

## What the existing commands give

- `backup start --synchronous` is such a record: no result is returned before the bucket has it. `a_synchronous_backup_has_every_returned_result_after_the_loss_of_a_loaded_site` tests that.
- The default mode forgets about the last 2 s. It stays the default, because the synchronous mode withholds all results while the bucket or three nodes are unreachable.
- A disk that has survived is such a record too. If it takes part in the restore, its log is the newest, and nothing is forgotten.

`tests/known_bugs/operator/restore-forks-returned-result.py` is the expected failure.
