//! A prefix gives the workers the code of its procedures, and only its job executes steps.

use crate::harness::{Cluster, TENANT, create_reduction, parse_graph};
use hashfold_model::TenantId;
use hashfold_replication::Effort;
use serde_json::Value;
use std::time::Duration;

const PREFIX_STEP_COUNT: usize = 18;

/// Returns a reduction of 16 leaves, a minute after `tenant` has sent its first lines.
async fn send_prefix(cluster: &mut Cluster, tenant: TenantId) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend(create_reduction(16, |index| format!("sum {}", 1 << index)));
    let prefix = parse_graph(&lines[..=PREFIX_STEP_COUNT]);
    cluster.get_gateway().start_prefix(tenant, &prefix.encode()).unwrap();
    tokio::time::sleep(Duration::from_secs(60)).await;
    lines
}

#[tokio::test(start_paused = true)]
async fn prefix_executes_nothing_and_its_job_pays_for_every_execution() {
    for tenant in [TENANT, TenantId(1)] {
        let mut cluster = Cluster::start_with_options(5, |options| options.check_rate = 0.0).await;
        let lines = send_prefix(&mut cluster, tenant).await;
        assert_eq!(cluster.sum_loads(|load| load.execution_count), 0);
        let (replication, hashes) =
            (cluster.get_gateway().replication(), parse_graph(&lines).compute_hashes());
        let records = replication.read_step_records(&hashes, Effort::Thorough).await;
        assert!(records.iter().all(Option::is_none));

        let totals = cluster.run_checked(&lines).await.status.totals;
        assert_eq!((totals.execution_count, totals.memo_hit_count), (21, 0));
        assert_eq!(totals.price, cluster.compute_price(&lines));
    }
}
