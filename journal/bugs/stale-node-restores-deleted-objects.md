# A node with a stale control log copied deleted objects back

**Found by** simulation seed 73500390 with `--stripes`, on `8227c9ea` and `52d16f94`.

**Symptom.** 150 s after its deletion, a blob had shards and replicas on nodes that had already collected it.

**Cause.** A node with a full or hung disk keeps running, but its control log stops. It therefore knows neither that it is marked down nor any later
tombstone. Its repair took the collected shards for lost ones and rebuilt them, and did so again after each sweep. The repair of replicas had the same mistake.

**Fix.** Both repairs wait for a read barrier before they judge a batch of grants.

**Cost.** One barrier for each page of up to 4,096 replicas that needs work, and for each batch of up to 128 stripes. A node that reaches no majority repairs no object.

**Test.** `node_with_a_stale_log_rebuilds_no_shard_of_a_deleted_blob` and `node_with_a_stale_log_restores_no_replica_of_a_deleted_object`.
