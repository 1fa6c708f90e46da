//! A disk counts only under its current incarnation.

use super::cluster::*;
use crate::records::TableId;

#[tokio::test(start_paused = true)]
async fn the_process_of_a_replaced_disk_acknowledges_nothing() {
    let mut cluster = TestCluster::start(5);
    cluster.restart_with_stale_view(3, false);
    cluster.update_member(3, |member| member.incarnation += 1);
    let (records, objects) = (create_step_records(0..100), create_placed_blobs(0..100));
    let (keys, hashes) = (list_keys(&records), list_hashes(&objects));
    cluster.get_replication(0).write_step_records(records).await.unwrap();
    cluster.get_replication(0).store_placed_objects(TENANT, objects).await.unwrap();
    cluster.crash_node(3);
    for (key, hash) in keys.iter().zip(&hashes) {
        assert!(cluster.list_record_holders(TableId::Steps, key).len() >= 3);
        assert!(cluster.list_record_holders(TableId::Objects, hash).len() >= 3);
        assert!(cluster.list_object_holders(hash).len() >= 3);
    }
}
