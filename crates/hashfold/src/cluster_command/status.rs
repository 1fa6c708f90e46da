//! `hashfold cluster status`.

use crate::ExitStatus;
use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::node_command::DEVELOPMENT_NOTICE;
use crate::output::Output;
use anyhow::Result;
use bytesize::ByteSize;
use futures::{StreamExt, stream};
use hashfold_client::api::ClusterStatus;
use hashfold_client::{Client, ClientOptions, ClusterDirectory};
use hashfold_model::{Hash, MIN_PRODUCTION_NODE_COUNT, MemberRole, NodeIndex, SlowResource};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

const MAX_CONCURRENT_REQUESTS: usize = 64;
const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// Only `--json` prints these, so that a counter in the text always needs attention.
const USAGE_COUNTERS: [&str; 7] = [
    "durable_bytes",
    "durable_object_count",
    "free_bytes",
    "received_bytes",
    "repair_bytes",
    "sent_bytes",
    "shard_count",
];

#[derive(Default, Serialize)]
struct NodeRecord {
    index: NodeIndex,
    /// Known only for a running node of a local cluster.
    pid: Option<u32>,
    endpoint: String,
    data_directory: Option<PathBuf>,
    /// `up`, `down`, or `unavailable` for a node that does not answer or does not serve.
    state: &'static str,
    role: Option<MemberRole>,
    is_leader: bool,
    is_suspect: bool,
    /// Those in which the node is much slower than its peers.
    slow_resources: BTreeSet<SlowResource>,
    /// The node is an active voter, and has reported that no data awaits repair or is missing.
    is_healthy: bool,
    free_bytes: Option<u64>,
    /// The node's own counters. Empty if they are unknown.
    health: BTreeMap<String, u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    missing_objects: Vec<Hash>,
}

impl NodeRecord {
    fn apply_status(&mut self, status: &ClusterStatus) {
        let member = status.members.iter().find(|member| member.index == self.index);
        self.role = member.map(|member| member.role);
        self.is_suspect = member.is_some_and(|member| member.is_suspect);
        self.slow_resources = status.slow_nodes.0.get(&self.index).cloned().unwrap_or_default();
        self.is_leader = status.leader == Some(self.index);
        let Some(report) = status.reports.iter().find(|report| report.node == self.index) else {
            return;
        };
        let is_active =
            member.is_some_and(|member| member.can_hold_replicas() && !member.is_suspect);
        self.is_healthy = is_active && report.is_healthy;
        self.free_bytes = report.counters.get("free_bytes").copied();
        self.health.clone_from(&report.counters);
        self.missing_objects.clone_from(&report.missing_objects);
    }

    fn format_text(&self) -> String {
        let Self { index, state, endpoint, .. } = self;
        let notes = [
            self.pid.map(|pid| format!("pid {pid}")),
            self.role
                .filter(|role| *role != MemberRole::Voter)
                .map(|role| format!("{role:?}").to_lowercase()),
            self.is_leader.then(|| "leader".into()),
            self.is_suspect.then(|| "suspect".into()),
            self.free_bytes.map(|free_bytes| format!("{} free", ByteSize(free_bytes))),
            (self.health.is_empty() && *state != "down").then(|| "health unknown".into()),
        ];
        let counters = self
            .health
            .iter()
            .filter(|(name, count)| **count > 0 && !USAGE_COUNTERS.contains(&name.as_str()));
        let counters = counters.map(|(name, count)| format!("{name} {count}"));
        let slow_notes =
            self.slow_resources.iter().map(|resource| format!("slow {resource:?}").to_lowercase());
        let notes: Vec<_> = notes.into_iter().flatten().chain(slow_notes).chain(counters).collect();
        format!("node {index:<4} {state:<11} {endpoint}  {}", notes.join(", ")).trim_end().into()
    }
}

/// Asks one node, without retries. `None` if it does not serve.
async fn query_node(options: &ClientOptions, endpoint: &str) -> Option<ClusterStatus> {
    let options = ClientOptions {
        endpoints: vec![endpoint.into()],
        retry_timeout: Duration::ZERO,
        ..options.clone()
    };
    let client = Client::new(options).ok()?;
    tokio::time::timeout(NODE_TIMEOUT, client.get_cluster_status()).await.ok()?.ok()
}

async fn list_local_nodes(directory: &ClusterDirectory) -> Result<Vec<NodeRecord>> {
    let mut options = directory.get_client_options()?;
    options.token = crate::arguments::read_variable("HASHFOLD_TOKEN").unwrap_or(options.token);
    let client = Client::new(options.clone())?;
    let queries = stream::iter(&directory.nodes).map(async |node| {
        let mut record = NodeRecord {
            index: node.index,
            pid: directory.find_process(node.index),
            endpoint: node.get_endpoint(),
            data_directory: Some(directory.get_data_directory(node.index)),
            ..NodeRecord::default()
        };
        record.state = match record.pid {
            None => "down",
            Some(_) if client.is_ready(&record.endpoint).await => "up",
            Some(_) => "unavailable",
        };
        if record.state == "up"
            && let Some(status) = query_node(&options, &record.endpoint).await
        {
            record.apply_status(&status);
        }
        record
    });
    Ok(queries.buffered(MAX_CONCURRENT_REQUESTS).collect().await)
}

/// The answering node asks the others, unless the token may not see their health.
async fn list_members(global: &GlobalOptions) -> Result<Vec<NodeRecord>> {
    let status = connect(global)?.survey_cluster().await?;
    let is_silent = |index: NodeIndex| {
        let report = status.reports.iter().find(|report| report.node == index);
        !status.reports.is_empty() && report.is_none_or(|report| !report.is_ready)
    };
    let records = status.members.iter().map(|member| {
        let mut record = NodeRecord {
            index: member.index,
            endpoint: member.endpoint.clone(),
            state: match member.is_up {
                false => "down",
                true if is_silent(member.index) => "unavailable",
                true => "up",
            },
            ..NodeRecord::default()
        };
        record.apply_status(&status);
        record
    });
    Ok(records.collect())
}

pub async fn print_status(global: &GlobalOptions) -> Result<ExitStatus> {
    let records = match &global.cluster {
        Some(path) => list_local_nodes(&ClusterDirectory::open(path)?).await?,
        None => list_members(global).await?,
    };
    let mut output = Output::new(global.json);
    for record in &records {
        output.write_record(record, || record.format_text())?;
    }
    output.flush()?;
    if records.iter().any(|record| !record.missing_objects.is_empty()) {
        eprintln!("warning: some objects have no reachable copy; --json lists the first of them");
    }
    if records.len() < MIN_PRODUCTION_NODE_COUNT {
        eprintln!("note: {DEVELOPMENT_NOTICE}");
    }
    Ok(ExitStatus::Success)
}
