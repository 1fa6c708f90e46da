//! Prometheus metrics. No label names a tenant, job or peer, so their number is bounded.

use axum::extract::{MatchedPath, Request};
use axum::http::StatusCode;
use hashfold_backup::Backup;
use hashfold_model::Member;
use hashfold_node::Node;
use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{family::Family, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    method: &'static str,
    /// The route's template, without its parameters' values.
    route: String,
    status: u16,
}

pub struct RequestTimer {
    labels: RequestLabels,
    start: Instant,
}

impl RequestTimer {
    pub fn start(request: &Request) -> Self {
        let mut methods = ["GET", "POST", "PUT", "DELETE"].into_iter();
        let method = methods.find(|method| request.method() == method).unwrap_or("other");
        let route = request.extensions().get().map_or("", MatchedPath::as_str).into();
        Self { labels: RequestLabels { method, route, status: 0 }, start: Instant::now() }
    }
}

pub struct Metrics {
    request_durations: Family<RequestLabels, Histogram, fn() -> Histogram>,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 0.25 ms to 66 s.
        let create_histogram = || Histogram::new(exponential_buckets(0.00025, 4.0, 10));
        Self { request_durations: Family::new_with_constructor(create_histogram) }
    }
}

impl Metrics {
    pub fn record_request(&self, RequestTimer { labels, start }: RequestTimer, status: StatusCode) {
        let labels = RequestLabels { status: status.as_u16(), ..labels };
        self.request_durations.get_or_create(&labels).observe(start.elapsed().as_secs_f64());
    }

    /// Reads the node's counters now, so that they cost nothing between scrapes.
    pub fn encode_text(&self, node: &Node, backup: Option<&Backup>) -> String {
        let mut registry = Registry::with_prefix("hashfold");
        let help = "Time until the response's headers, including long polls";
        registry.register("http_request_duration_seconds", help, self.request_durations.clone());
        register_control_metrics(&mut registry, node);
        register_worker_metrics(&mut registry, node);
        register_storage_metrics(&mut registry, node);
        register_traffic_metrics(&mut registry, node);
        register_backup_metrics(&mut registry, backup);
        let mut output = String::new();
        text::encode(&mut output, &registry).expect("writing to a string succeeds");
        output
    }
}

/// A name, its help text and its value.
type Sample = (&'static str, &'static str, u64);

fn register_gauges(registry: &mut Registry, samples: &[Sample]) {
    for &(name, help, value) in samples {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn register_counters(registry: &mut Registry, samples: &[Sample]) {
    for &(name, help, value) in samples {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_control_metrics(registry: &mut Registry, node: &Node) {
    let (control, local_index) = (node.control(), node.transport().get_local_index());
    let (status, view) = (control.get_status(), control.subscribe_view().borrow().clone());
    let members = view.members();
    // Without a majority nobody is marked down, so the node knows only that it runs itself.
    let is_up =
        |member: &&Member| if status.is_ready { member.is_up } else { member.index == local_index };
    let up_count = members.iter().filter(is_up).count();
    let suspect_count = members.iter().filter(|member| member.is_suspect).count();
    let slow_count = control.get_slow_nodes().0.len();
    let fault_count = control.subscribe_faults().borrow().entries().len();
    let jobs = control.list_unfinished_jobs();
    let pending_count = jobs.iter().filter(|job| job.coverage.is_none()).count();
    register_gauges(
        registry,
        &[
            ("ready", "Whether this node serves clients", status.is_ready.into()),
            ("leader", "Whether this node leads", (status.leader == Some(local_index)).into()),
            ("control_term", "The Raft term", status.term),
            ("control_commit_index", "The last committed log entry", status.commit_index),
            ("control_applied_index", "The last applied log entry", status.applied_index),
            ("cluster_nodes", "The cluster's members", members.len() as u64),
            ("cluster_nodes_up", "Members that are known to be up", up_count as u64),
            ("cluster_nodes_suspect", "Members that contradicted two others", suspect_count as u64),
            ("cluster_nodes_slow", "Members that are much slower than others", slow_count as u64),
            ("cluster_determinism_faults", "Faulted steps", fault_count as u64),
            ("cluster_unfinished_jobs", "Pending and running jobs", jobs.len() as u64),
            ("cluster_pending_jobs", "Jobs that are not yet accepted", pending_count as u64),
        ],
    );
    // A restarted node replays the log, and a counter that falls would read as a reset.
    if members.is_empty() {
        return;
    }
    let tenants = control.list_tenants();
    let add_totals =
        |get_value: fn(&hashfold_control::Tenant) -> u64| tenants.iter().map(get_value).sum();
    register_counters(
        registry,
        &[
            ("cluster_jobs", "Jobs of all tenants", add_totals(|tenant| tenant.job_count)),
            (
                "cluster_memo_hits",
                "Of finished jobs",
                add_totals(|tenant| tenant.totals.memo_hit_count),
            ),
            ("cluster_credits", "The price of finished jobs", control.sum_charged_credits()),
        ],
    );
}

fn register_worker_metrics(registry: &mut Registry, node: &Node) {
    let load = node.worker.get_worker_load();
    register_gauges(
        registry,
        &[
            ("slots", "Execution slots", load.slot_count.into()),
            ("slots_busy", "Slots that execute a step", load.busy_slot_count.into()),
            ("runnable_steps", "Steps that wait only for a slot", load.runnable_step_count),
            (
                "graph_bytes",
                "Estimated memory of graphs, partitions and assigned steps",
                load.graph_bytes,
            ),
        ],
    );
    register_counters(
        registry,
        &[
            ("executions", "Steps run, repetitions included", load.execution_count),
            ("copied_executions", "Executions that repeated a stalled one", load.copy_count),
            ("preemptions", "Executions cancelled to free a slot or memory", load.preemption_count),
            ("execution_timeouts", "Executions retried after their timeout", load.timeout_count),
            (
                "delayed_submissions",
                "Submissions that waited for memory",
                load.delayed_submission_count,
            ),
            ("relocations", "Steps moved from here to their awaited values", load.relocation_count),
        ],
    );
    let seconds = ConstCounter::new(load.executing_time.as_secs_f64());
    registry.register("executing_seconds", "Slot time of finished executions", seconds);
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    let seconds = ConstCounter::new(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
    registry.register("cpu_seconds", "CPU time of the node's process", seconds);
}

fn register_storage_metrics(registry: &mut Registry, node: &Node) {
    let (usage, report) = (node.store().get_usage(), node.get_health_report());
    let health = report.replication;
    if let Some(free_bytes) = report.free_bytes {
        register_gauges(registry, &[("free_bytes", "Free space on the node's disk", free_bytes)]);
    }
    register_gauges(
        registry,
        &[
            ("durable_objects", "Replicas and shards on this node", usage.durable_count),
            ("shards", "Shards on this node", usage.shard_count),
            (
                "unconverted_objects",
                "Blobs that await another layout",
                health.unconverted_object_count,
            ),
            ("durable_bytes", "The size of the replicas and shards", usage.durable_bytes),
            ("fragment_bytes", "The size of pack fragments", node.archive().get_fragment_bytes()),
            ("memory_cache_bytes", "Objects cached in memory", usage.memory_cache_bytes),
            ("disk_cache_bytes", "Objects cached on disk", usage.disk_cache_bytes),
            (
                "under_replicated_objects",
                "Replicas whose other holder is lost",
                health.under_replicated_object_count,
            ),
            (
                "under_replicated_record_segments",
                "Record segments whose other holder is lost",
                health.under_replicated_record_segment_count,
            ),
            ("misplaced_objects", "Replicas that belong elsewhere", health.misplaced_object_count),
            (
                "pending_repairs",
                "Changes that are not repaired yet",
                report.count_pending_repairs(),
            ),
            ("missing_objects", "Objects without a reachable copy", health.missing_object_count),
            (
                "cluster_unreachable_segments",
                "Ring segments whose holders are all down",
                report.unreachable_segment_count,
            ),
            (
                "cluster_lost_segments",
                "Ring segments that lost all holders",
                report.lost_segment_count,
            ),
            (
                "cluster_open_divergences",
                "1 until the operator acknowledges lost log entries",
                report.has_open_divergence.into(),
            ),
        ],
    );
    register_counters(
        registry,
        &[
            ("corrupt_copies", "Copies that failed verification", health.corrupt_copy_count),
            ("repair_bytes", "Bytes copied by repair", health.repair_bytes),
            ("object_sent_bytes", "Object bytes that peers fetched", health.sent_bytes),
            ("object_received_bytes", "Object bytes fetched from peers", health.received_bytes),
        ],
    );
}

fn register_backup_metrics(registry: &mut Registry, backup: Option<&Backup>) {
    let metrics = backup.map(Backup::get_metrics).unwrap_or_default();
    register_gauges(
        registry,
        &[
            ("backup_writer", "Whether this node writes the backup", metrics.is_driver.into()),
            (
                "backup_lag_seconds",
                "The age of the backup's last complete round",
                metrics.lag.as_secs(),
            ),
            (
                "backup_pending_objects",
                "Objects that await their upload",
                metrics.pending_object_count,
            ),
            (
                "backup_lost_objects",
                "Objects that no node or bucket has",
                metrics.lost_object_count,
            ),
            ("backup_failing", "Whether an error delays the backup", metrics.has_error.into()),
        ],
    );
    register_counters(
        registry,
        &[("backup_errors", "Failed requests and rounds", metrics.error_count)],
    );
}

fn register_traffic_metrics(registry: &mut Registry, node: &Node) {
    let traffic = node.transport().get_traffic_counts();
    register_counters(
        registry,
        &[
            ("peer_sent_bytes", "All bytes sent to peers", traffic.sent_bytes),
            ("peer_received_bytes", "All bytes received from peers", traffic.received_bytes),
            ("peer_sent_messages", "Messages sent to peers", traffic.sent_message_count),
            (
                "peer_received_messages",
                "Messages received from peers",
                traffic.received_message_count,
            ),
            ("peer_connections", "Connections opened or accepted", traffic.connection_count),
            ("peer_writes", "Writes to connections, of one or more messages", traffic.write_count),
        ],
    );
    let [requests, bytes] = [(); 2].map(|()| Family::<[(&str, u16); 1], Counter>::default());
    for counts in node.transport().list_method_counts() {
        requests.get_or_create(&[("method", counts.method)]).inc_by(counts.request_count);
        bytes.get_or_create(&[("method", counts.method)]).inc_by(counts.bytes);
    }
    registry.register("peer_requests", "Requests sent to peers or served for them", requests);
    registry.register("peer_request_bytes", "The size of those requests and their replies", bytes);
}
