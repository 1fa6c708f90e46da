//! Sweeps one tenant at once, for a release that cannot list what its job has stored.
//!
//! A worker stores an output before the coordinator records it. If the run ends in between, and the
//! value derives from a wrong one, no later run repeats it. Only its grant then names it.

use super::Retention;
use super::decision::Purpose;
use crate::logging::LogError;
use crate::types::JobError;
use futures::future::join_all;
use hashfold_control::{EndState, JobEntry};
use hashfold_model::{Hash, Set, TenantId};
use hashfold_replication::GrantState;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};

/// Each record has two more holders, and the periodic sweep finds what all three miss.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks for the tenant's results, descriptions and reports that no retained root seems to need.
#[derive(Serialize, Deserialize)]
struct ListUnusedObjects(TenantId);

impl Rpc for ListUnusedObjects {
    const METHOD: u16 = 414;
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Vec<Hash>, JobError>;
}

impl Retention {
    pub(super) fn register_listing_handler(&self) {
        self.register(|retention, _, ListUnusedObjects(tenant)| async move {
            retention.control.wait_for_read_barrier().await?;
            let mut hashes = Vec::new();
            let scanning = retention.scan_unused_objects(Duration::ZERO, |object| {
                if object.get_grant().tenant == tenant && object.state == GrantState::HeldForRoot {
                    hashes.push(object.hash);
                }
            });
            scanning.await.map(|()| hashes)
        });
    }

    /// Whether a run of the finished job may have stored a wrong output without recording it.
    pub(super) async fn may_have_abandoned_outputs(&self, entry: &JobEntry) -> bool {
        if self.get_faults().count() == 0 {
            return false;
        }
        entry.end.as_ref().is_some_and(|end| end.state != EndState::Succeeded)
            || (self.storage.load_stored_report(entry).await)
                .map_or(true, |report| report.is_from_later_run)
    }

    /// Returns the size of the objects that it removed.
    pub(super) async fn sweep_tenant(&self, tenant: TenantId) -> Result<u64, JobError> {
        let view = self.get_view();
        let list_objects = async |node| {
            let reply = self.transport.call(node, ListUnusedObjects(tenant), LISTING_TIMEOUT).await;
            reply.log_error("ask for unused objects")?.log_error("list unused objects")
        };
        let nodes = view.members().iter().map(|member| member.index);
        let calls = nodes.filter(|node| self.is_reachable(&view, *node)).map(list_objects);
        let hashes = BTreeSet::from_iter(join_all(calls).await.into_iter().flatten().flatten());
        if hashes.is_empty() {
            return Ok(0);
        }
        let purpose = Purpose::Sweep { inputs: Set::default() };
        Ok(self.remove_objects(tenant, &purpose, &Vec::from_iter(hashes)).await?.removable_bytes)
    }
}
