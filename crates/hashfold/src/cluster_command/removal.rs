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

fn sum_counter(status: &ClusterStatus, name: &str) -> u64 {
    status.reports.iter().filter_map(|report| report.counters.get(name)).sum()
}

/// Whether repair can do no more for the data of the nodes that are down.
fn is_repair_exhausted(status: &ClusterStatus) -> bool {
    sum_counter(status, "unreachable_segment_count") > 0
        || sum_counter(status, "pending_repair_count") == 0
}

/// What the removal of node `index` may be waiting for.
fn describe_handoff(status: &ClusterStatus, index: NodeIndex) -> String {
    let report = status.reports.iter().find(|report| report.node == index);
    let remainder = match report.and_then(|report| report.counters.get("durable_object_count")) {
        Some(count @ 1..) => format!("{count} objects"),
        _ => "its records or pack fragments".into(),
    };
    let down_members = status.members.iter().filter(|member| !member.is_up);
    let down_nodes = Vec::from_iter(down_members.map(|member| member.index));
    let (mut message, subject) = if down_nodes.contains(&index) {
        let count = sum_counter(status, "pending_repair_count");
        (format!("Node {index} is down, and other nodes have {count} pending repairs."), "repair")
    } else {
        (format!("Node {index} has yet to hand over {remainder}."), "pack")
    };
    if !down_nodes.is_empty() {
        message += &format!(" A {subject} may need the nodes that are down: {down_nodes:?}.");
    }
    let other_reports = status.reports.iter().filter(|report| report.node != index);
    let spaces =
        other_reports.filter_map(|report| Some((report.counters.get("free_bytes")?, report.node)));
    if let Some((free_bytes, node)) = spaces.min() {
        message += &format!(
            " A full disk refuses data, and node {node} has the least free space: {free_bytes} bytes."
        );
    }
    message
}

pub async fn wait_for_removal(client: &Client, index: NodeIndex) -> Result<()> {
    let (mut progress_time, mut message_time) = (Instant::now(), Instant::now());
    loop {
        let request_time = Instant::now();
        let status = client.get_cluster_status().await?;
        let Some(member) = status.members.iter().find(|member| member.index == index) else {
            return Ok(());
        };
        // The removal continues if a survey fails.
        if member.is_up || !client.survey_cluster().await.is_ok_and(|s| is_repair_exhausted(&s)) {
            progress_time = Instant::now();
        } else if progress_time.elapsed() > BLOCKED_TIMEOUT {
            let error = anyhow!(
                "node {index} is down, and may have the last copy of some data. It leaves once it \
                 or the other nodes that are down run again. If its disk is gone, run `hashfold \
                 cluster acknowledge-loss`"
            );
            return Err(error).context(ExitStatus::Unavailable);
        }
        if message_time.elapsed() > BLOCKED_TIMEOUT {
            match client.survey_cluster().await {
                Ok(survey) => eprintln!("{}", describe_handoff(&survey, index)),
                Err(error) => eprintln!("The progress of node {index} is unknown: {error}"),
            }
            message_time = Instant::now();
        }
        // A survey asks every node, which takes longer in a large cluster.
        tokio::time::sleep(POLL_INTERVAL.max(request_time.elapsed())).await;
    }
}

#[cfg(test)]
mod tests {
    use hashfold_client::{Client, ClientOptions};
    use hashfold_model::Member;
    use serde_json::json;
    use std::io::{BufRead, BufReader, Write};

    #[tokio::test]
    async fn a_failed_survey_does_not_end_the_wait() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let mut members = vec![Member { is_up: false, ..Member::new_voter(1) }];
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
                let body =
                    json!({"node": 0, "members": members, "health": {}, "reports": []}).to_string();
                let status = if head.contains("survey=true") { 503 } else { 200 };
                members.retain(|_| status == 200);
                let headers = format!("connection: close\r\ncontent-length: {}", body.len());
                write!(stream, "HTTP/1.1 {status} \r\n{headers}\r\n\r\n{body}").unwrap();
            }
        });
        let options = ClientOptions::new(vec![endpoint], "token".into());
        let client = Client::new(ClientOptions { retry_timeout: <_>::default(), ..options });
        super::wait_for_removal(&client.unwrap(), 1).await.unwrap();
    }

    #[test]
    fn a_blocked_handoff_names_its_remainder_and_the_fullest_disk() {
        let reports = [(0, 900), (1, 20), (2, 10)].map(|(node, free_bytes)| {
            let counters = json!({"durable_object_count": 7, "free_bytes": free_bytes});
            json!({
                "node": node, "is_ready": true, "is_healthy": false,
                "counters": counters, "missing_objects": [],
            })
        });
        let status = json!({"node": 0, "members": [], "health": {}, "reports": reports});
        let message = super::describe_handoff(&serde_json::from_value(status).unwrap(), 2);
        assert!(message.starts_with("Node 2 has yet to hand over 7 objects."), "{message}");
        assert!(message.ends_with("node 1 has the least free space: 20 bytes."), "{message}");
    }

    #[test]
    fn the_removal_of_a_down_node_names_the_pending_repairs_and_the_down_nodes() {
        let members = [(0, true), (1, false), (2, false)]
            .map(|(index, is_up)| Member { is_up, ..Member::new_voter(index) });
        let report = json!({
            "node": 0, "is_ready": true, "is_healthy": false,
            "counters": {"pending_repair_count": 7}, "missing_objects": [],
        });
        let status = json!({"node": 0, "members": members, "health": {}, "reports": [report]});
        assert_eq!(
            super::describe_handoff(&serde_json::from_value(status).unwrap(), 2),
            "Node 2 is down, and other nodes have 7 pending repairs. A repair may need the nodes \
             that are down: [1, 2]."
        );
    }
}
