//! How a node finds its cluster, and the protocol's timeouts and limits.

use crate::suspension::read_suspended_time;
use crate::{FoundingPermit, ImageSource};
use hashfold_model::{Hash, NodeIndex, ScaleOptions};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// How long a proposal or a read barrier waits for a majority.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// What a node tells the cluster about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    /// `host:port` for other nodes.
    pub address: String,
    /// The URL of the HTTP API.
    pub endpoint: String,
    pub slot_count: u32,
    pub failure_domain: String,
}

/// The first tenant and its admin token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bootstrap {
    pub tenant_name: String,
    /// From [`crate::hash_token`].
    pub admin_token_hash: Hash,
}

#[derive(Clone, Debug)]
pub struct ControlOptions {
    pub descriptor: NodeDescriptor,
    /// Every founding node, or any members of the cluster to join. Overrides stored addresses.
    pub peers: Vec<(NodeIndex, String)>,
    /// Lets the lowest index in `peers` found a cluster while `founding_permit` is valid.
    pub bootstrap: Option<Bootstrap>,
    /// Lets an empty disk join at the index of a removed member, unless the token is revoked.
    pub operator_token_hash: Option<Hash>,
    /// Supplies the first state in place of `bootstrap`, to restore a backup.
    pub image_source: Option<Arc<dyn ImageSource>>,
    /// Every member revokes it before it sends its first message.
    pub founding_permit: Arc<dyn FoundingPermit>,
    /// Must differ at every start: it distinguishes this process and a new disk from earlier ones.
    pub seed: u64,
    /// The total time for which the machine was suspended, which the monotonic clock omits.
    pub read_suspended_time: fn() -> Duration,
    pub tuning: Tuning,
}

impl ControlOptions {
    pub fn new(
        descriptor: NodeDescriptor,
        peers: Vec<(NodeIndex, String)>,
        bootstrap: Option<Bootstrap>,
        seed: u64,
        founding_permit: Arc<dyn FoundingPermit>,
    ) -> Self {
        let tuning = Tuning::default();
        Self {
            descriptor,
            peers,
            operator_token_hash: bootstrap.as_ref().map(|bootstrap| bootstrap.admin_token_hash),
            bootstrap,
            image_source: None,
            founding_permit,
            seed,
            read_suspended_time,
            tuning,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Tuning {
    /// Multiplies the heartbeat interval and every timeout derived from it.
    pub timeout_factor: f64,
    /// How long a node answers hits without contact with a majority. Equal on all nodes.
    pub lease_duration: Duration,
    /// Log bytes between checkpoints. Up to twice as much is kept in memory.
    pub checkpoint_interval_bytes: u64,
    pub scale: ScaleOptions,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            timeout_factor: 1.0,
            lease_duration: Duration::from_secs(8),
            checkpoint_interval_bytes: 16 << 20,
            scale: ScaleOptions::default(),
        }
    }
}

/// The timeouts for one cluster size.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    pub heartbeat_interval: Duration,
    /// Silence of the leader after which the first candidate campaigns.
    pub election: Duration,
    /// The time that one election needs, and the spacing between ranks of candidates.
    pub campaign_spacing: Duration,
    /// Silence of a follower after which the leader marks it down.
    pub down: Duration,
}

impl Timeouts {
    pub fn new(member_count: usize, tuning: &Tuning) -> Self {
        let scale =
            |milliseconds: f64| Duration::from_secs_f64(milliseconds * tuning.timeout_factor / 1e3);
        let interval_ms = (50.0 + 0.45 * member_count as f64).min(750.0);
        Self {
            heartbeat_interval: scale(interval_ms),
            election: scale(200.0 + 4.0 * interval_ms),
            campaign_spacing: scale((40.0 + 0.4 * member_count as f64).min(600.0)),
            down: scale(300.0 + 9.0 * interval_ms),
        }
    }
}
