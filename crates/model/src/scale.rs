//! The cluster sizes at which behaviour changes.

use std::time::Duration;

/// P1 and P4 together need this many nodes. A smaller cluster is for development, and acknowledges
/// writes with the nodes that are live.
pub const MIN_PRODUCTION_NODE_COUNT: usize = 5;

/// The thresholds of the mechanisms that only a large cluster needs.
///
/// Every value is safe, and nodes need not agree, so the simulation lowers them to run those
/// mechanisms on five nodes. A threshold that affects the replicated state must be a constant.
#[derive(Clone, Copy, Debug)]
pub struct ScaleOptions {
    /// Polling a majority costs each node messages in proportion to the voters. With more than
    /// these, a read barrier goes to the leader first.
    pub max_polling_voter_count: usize,
    /// With more voters, a read barrier waits for a leader. The connections between all pairs of
    /// nodes would take longer than the election, and delay it.
    pub max_leaderless_voter_count: usize,
    /// A larger cluster relays the control log's broadcasts.
    pub max_direct_member_count: usize,
    /// A larger cluster routes small messages through the transport's grid.
    pub max_node_count_without_grid: usize,
    /// In a larger cluster, a direct packet usually needs a new connection, so the grid also
    /// carries larger messages.
    pub max_node_count_with_open_connections: usize,
    /// If a node would have to pack more bytes of a job's inputs, or verify ten times as many, the
    /// job first runs for as long as that would take. It may finish, and then needs neither.
    pub max_immediate_packing_bytes: usize,
    /// A node lets its group's writer write a small batch that would contact more nodes than this.
    pub max_record_peer_count: usize,
    /// A worker offers its steps to this many of the next workers, at least 1, and to a few at
    /// growing distances. Steps reach any other worker through those.
    pub near_peer_count: usize,
    /// With this many workers, the coordinator of a large run has no time to execute steps. It is
    /// at least 3, so that one of the other workers can check another.
    pub dedicated_coordinator_worker_count: usize,
    /// A plan may reserve one worker in this many for the inputs of wide steps. It is positive.
    pub workers_per_gatherer: usize,
    /// From this many nodes, one whose host starves it of CPU time is avoided at once. In a smaller
    /// cluster, each node is a larger share of the slots and of the replicas.
    pub min_starvation_check_node_count: usize,
    /// A job that must execute this many steps is divided among owners.
    pub min_partitioned_step_count: usize,
    /// A node lets one node of each grid row read a batch of this many records.
    pub min_delegated_key_count: usize,
    /// A coordinator probes a node whose reply is half this late, and avoids it if the probe has no
    /// answer for this long. A small cluster has marked the node down by then.
    pub probe_timeout: Duration,
    /// New jobs wait while graphs and assigned steps take one part in this many of a node's memory for
    /// graphs, whose rest running steps need. From twice that much, the node is *full*.
    pub admission_memory_divisor: u64,
    /// A full worker gets this many steps of a run, at least 1, whenever it has fewer.
    pub window_step_count: u32,
}

impl Default for ScaleOptions {
    fn default() -> Self {
        Self {
            max_polling_voter_count: 8,
            max_leaderless_voter_count: 64,
            max_direct_member_count: 24,
            max_node_count_without_grid: 64,
            max_node_count_with_open_connections: 256,
            max_immediate_packing_bytes: 8 << 20,
            max_record_peer_count: 24,
            near_peer_count: 24,
            dedicated_coordinator_worker_count: 48,
            workers_per_gatherer: 48,
            min_starvation_check_node_count: 24,
            min_partitioned_step_count: 16_384,
            min_delegated_key_count: 8192,
            probe_timeout: Duration::from_millis(800),
            admission_memory_divisor: 2,
            window_step_count: 2048,
        }
    }
}
