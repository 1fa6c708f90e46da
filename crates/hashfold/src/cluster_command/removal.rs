//! Waits for the end of `hashfold cluster remove`.

use crate::ExitStatus;
use anyhow::{Context, Result, anyhow};
use hashfold_client::Client;
use hashfold_client::api::ClusterStatus;
use hashfold_model::NodeIndex;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Long enough for a node to restart, and for the leader to act on a complete repair.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether repair can do no more for the data of the nodes that are down.
fn is_repair_exhausted(status: &ClusterStatus) -> bool {
    let sum_counter = |name: &str| {
        status.reports.iter().filter_map(|report| report.counters.get(name)).sum::<u64>()
    };
    sum_counter("unreachable_segment_count") > 0 || sum_counter("pending_repair_count") == 0
}

pub async fn wait_for_removal(client: &Client, index: NodeIndex) -> Result<()> {
    let mut progress_time = Instant::now();
    loop {
        let request_time = Instant::now();
        let status = client.get_cluster_status().await?;
        let Some(member) = status.members.iter().find(|member| member.index == index) else {
            return Ok(());
        };
        if member.is_up || !is_repair_exhausted(&client.survey_cluster().await?) {
            progress_time = Instant::now();
        } else if progress_time.elapsed() > BLOCKED_TIMEOUT {
            let error = anyhow!(
                "node {index} is down, and may have the last copy of some data. It leaves once it \
                 or the other nodes that are down run again. If its disk is gone, run `hashfold \
                 cluster acknowledge-loss`"
            );
            return Err(error).context(ExitStatus::Unavailable);
        }
        // A survey asks every node, which takes longer in a large cluster.
        tokio::time::sleep(POLL_INTERVAL.max(request_time.elapsed())).await;
    }
}
