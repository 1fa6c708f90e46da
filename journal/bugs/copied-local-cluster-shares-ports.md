# A copied local cluster shared ports with its original

## Found by

An independent test of [explicit restores](../explicit-restore.md).

## Symptom

A copy started while one node of the original was down. The original then lacked 6 of 25 acknowledged uploads.
`hashfold delete --cluster COPY` on a copy that had never started deleted the original's object.

## Cause

A copy kept every port that was free. Its new cluster ID separated the nodes, but not the clients, which know only ports and a token
that both clusters accept. A copy from an earlier release kept its ID too if fewer than half of its ports were taken.

## Fix

The `origin` file now says for which path the ports were assigned. At another path all nodes get new ports, from which the new ID
follows, and clients refuse the directory until then. Without the file, one taken port has the same effect.

## Test

`crates/hashfold/tests/membership/restores.rs`: `a_copy_of_a_local_cluster_takes_no_port_of_a_stopped_original_node` and
`commands_on_a_stopped_copy_of_a_local_cluster_do_not_reach_the_original`.

## Cost

A renamed cluster gets new ports too. A copy from an earlier release that first starts while its whole original is stopped cannot be
told from that original, and keeps its ports and ID.
