//! Notices when records may be on nodes that a search does not ask.
//!
//! A search asks the first nine nodes of a record's order. While seven nodes are down, a record can
//! be written beyond those, and stays there after their return until it is handed off.

use super::Maintenance;
use hashfold_model::{ClusterView, REPLICA_COUNT};
use hashfold_replication::SEARCH_WIDTH;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

#[derive(Default)]
pub(crate) struct ReturnWatch {
    /// The last view that this node has compared with its predecessor.
    watched_version: AtomicU64,
    /// The last view in which nodes may have returned from such an outage.
    return_version: AtomicU64,
    /// The last view for which the handoff is confirmed. The lock makes callers share a survey.
    confirmed_version: tokio::sync::Mutex<u64>,
}

fn has_wide_outage(view: &ClusterView) -> bool {
    let absent_count = view.members().iter().filter(|member| !member.can_hold_replicas()).count();
    absent_count > SEARCH_WIDTH - REPLICA_COUNT
}

impl Maintenance {
    pub(super) async fn watch_returns(self) {
        let (mut views, mut previous_view) = (self.view.clone(), None);
        loop {
            let view = views.borrow_and_update().clone();
            // A starting node does not know the earlier views.
            let had_outage = previous_view.as_deref().is_none_or(has_wide_outage);
            if had_outage {
                self.returns.return_version.store(view.version(), SeqCst);
            }
            self.returns.watched_version.store(view.version(), SeqCst);
            previous_view = Some(view).filter(|view| !view.members().is_empty());
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Whether a search that starts now reaches every record.
    pub(crate) fn is_search_exhaustive(&self) -> bool {
        let (view, returns) = (self.get_view(), &self.returns);
        view.members().len() <= SEARCH_WIDTH
            || returns.watched_version.load(SeqCst) >= view.version()
                && (returns.confirmed_version.try_lock())
                    .is_ok_and(|version| *version >= returns.return_version.load(SeqCst))
    }

    /// Asks all nodes, unless a concurrent call has. A record has three replicas, so it is on its
    /// holders if fewer than three nodes still have to hand off records.
    pub(crate) async fn confirm_record_handoff(&self) -> bool {
        let view_version = self.get_view().version();
        let mut confirmed_version = self.returns.confirmed_version.lock().await;
        if *confirmed_version < view_version {
            let survey = self.survey_health().await;
            let late_members = survey.view.members().iter().filter(|member| {
                let report = survey.reports.get(&member.index);
                member.is_up && report.is_none_or(|r| r.placed_view_version < survey.view.version())
            });
            if late_members.count() < REPLICA_COUNT {
                *confirmed_version = survey.view.version();
            }
        }
        *confirmed_version >= view_version
    }
}
