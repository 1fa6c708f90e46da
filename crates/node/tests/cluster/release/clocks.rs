//! One wrong wall clock decides nothing.

use super::create_graph;
use crate::deletion::put_objects;
use crate::harness::{Cluster, TENANT, parse_graph};
use hashfold_control::{Command, Share};
use hashfold_model::Object;
use hashfold_node::{JobOptions, NodeOptions, RefUpdate, WallClock};

const DAY_MS: u64 = 24 * 3_600_000;
const TODAY_MS: u64 = 1000 * DAY_MS;

fn set_clocks<const FIRST_CLOCK_MS: u64>(options: &mut NodeOptions) {
    let is_first = options.control.descriptor.address == "node-0:1";
    options.clock = WallClock::from_unix_ms(if is_first { FIRST_CLOCK_MS } else { TODAY_MS });
}

async fn start_clusters() -> [Cluster; 2] {
    [
        Cluster::start_with_options(5, set_clocks::<{ TODAY_MS - 40 * DAY_MS }>).await,
        Cluster::start_with_options(5, set_clocks::<{ TODAY_MS + 40 * DAY_MS }>).await,
    ]
}

#[tokio::test(start_paused = true)]
async fn a_ref_has_the_date_of_most_clocks() {
    for cluster in start_clusters().await {
        let node = cluster.get_gateway();
        let hash = put_objects(node, &[Object::from_blob("result")]).await;
        let update = RefUpdate { name: "audit".into(), hash, if_version: None, request_id: 1 };
        let version = node.retention.set_ref(TENANT, update).await.unwrap();
        assert_eq!(version.created_at_ms / DAY_MS, TODAY_MS / DAY_MS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_counts_in_the_month_of_most_clocks() {
    for mut cluster in start_clusters().await {
        let control = cluster.get_gateway().control().clone();
        control
            .propose(Command::SetMonthlyLimit { tenant: TENANT, limit: Some(100) })
            .await
            .unwrap();
        let (lines, _) = create_graph(&mut cluster, "limited").await;
        cluster.run_checked(&lines).await;
        assert_eq!(control.get_monthly_balance(TENANT, TODAY_MS).price, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_ahead_ends_no_share() {
    let [_, mut cluster] = start_clusters().await;
    let (lines, _) = create_graph(&mut cluster, "shared").await;
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    cluster.wait_for_report(job).await;
    let (recipient, node) = (cluster.create_tenant("regulator").await, cluster.get_gateway());
    let share = Share { owner: TENANT, job, recipient, expires_at_ms: Some(TODAY_MS + DAY_MS) };
    node.retention.share_job(share, None).await.unwrap();
    assert_eq!(node.storage.list_shared_entries(recipient).await.unwrap().len(), 1);
}
