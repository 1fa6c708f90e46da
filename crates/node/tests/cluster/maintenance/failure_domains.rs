//! `ok-to-stop` for all nodes of a failure domain.

use super::{upload_inputs, wait_until, wait_until_ok_to_stop};
use crate::deletion::is_readable;
use crate::harness::Cluster;
use hashfold_node::NodeOptions;

fn set_rack<const RACK_COUNT: u32>(options: &mut NodeOptions) {
    let descriptor = &mut options.control.descriptor;
    let index: u32 = descriptor.address.split(['-', ':']).nth(1).unwrap().parse().unwrap();
    descriptor.failure_domain = format!("rack-{}", index % RACK_COUNT);
}

async fn list_domain_blockers(cluster: &Cluster, name: &str) -> String {
    cluster.get_gateway().maintenance.list_domain_stop_blockers(name).await.join("; ")
}

#[tokio::test(start_paused = true)]
async fn one_of_three_racks_can_be_lost_unless_another_node_is_down() {
    let mut cluster = Cluster::start_with_options(12, set_rack::<3>).await;
    let inputs = upload_inputs(&mut cluster, 100).await;
    wait_until("no blocker", async || list_domain_blockers(&cluster, "rack-1").await.is_empty())
        .await;
    assert!(list_domain_blockers(&cluster, "rack-9").await.contains("no member"));
    [1, 4, 7, 10].into_iter().for_each(|node| cluster.destroy_node(node));
    for (_, hash) in inputs {
        assert!(is_readable(cluster.get_gateway(), hash).await);
    }
    assert!(list_domain_blockers(&cluster, "rack-2").await.contains("node 1 "));
}

#[tokio::test(start_paused = true)]
async fn neither_of_two_racks_can_be_lost() {
    let cluster = Cluster::start_with_options(7, set_rack::<2>).await;
    wait_until_ok_to_stop(&cluster, None).await;
    assert!(list_domain_blockers(&cluster, "rack-0").await.contains("no majority"));
    let blockers = list_domain_blockers(&cluster, "rack-1").await;
    assert_eq!(blockers, "the failure domain may have all replicas of some data");
}
