//! Tells holders which step records are still on substitutes or former holders.
//!
//! A holder cannot know that a write passed over it. While a handoff lags, the node that has the
//! records announces their ranges, and the holder's misses in them send a reader to another holder.
//! A handoff that keeps up is never announced.

use crate::messages::AnnounceBacklog;
use crate::state::State;
use hashfold_model::{HashRange, NodeIndex, Position};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Allows for announcements that a saturated node sends or handles late.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(3);

/// The ranges in which other nodes have records for this one.
#[derive(Default)]
pub struct Backlog {
    /// Each sender's latest announcement, in ascending order, with its expiry.
    announcements: BTreeMap<NodeIndex, (Vec<HashRange>, Instant)>,
}

impl Backlog {
    fn replace_ranges(&mut self, sender: NodeIndex, ranges: Vec<HashRange>) {
        let now = Instant::now();
        self.announcements.insert(sender, (ranges, now + ANNOUNCEMENT_LIFETIME));
        self.announcements.retain(|_, (ranges, expiry)| !ranges.is_empty() && *expiry > now);
    }

    pub fn contains_any(&self, positions: &[Position]) -> bool {
        self.announcements.values().any(|(ranges, expiry)| {
            let is_announced = |position: &Position| {
                let index = ranges.partition_point(|(first, _)| first <= position);
                ranges[..index].last().is_some_and(|(_, last)| position <= last)
            };
            *expiry > Instant::now() && positions.iter().any(is_announced)
        })
    }
}

pub fn start_announcements(state: &Arc<State>) {
    state.transport.register_weakly(state, async |state, sender, AnnounceBacklog { ranges }| {
        state.step_table.backlog.lock().replace_ranges(sender, ranges);
    });
    let announcer = state.clone();
    state.tasks.spawn(async move {
        let mut holders = Vec::new();
        loop {
            if holders.is_empty() {
                announcer.repair.announcement_request.notified().await;
            }
            sleep(ANNOUNCEMENT_INTERVAL).await;
            holders = announce_backlog(&announcer, holders);
        }
    });
}

/// Returns the holders for which this node has step records. Any other of `previous_holders` is
/// told that there are none left.
fn announce_backlog(state: &State, previous_holders: Vec<NodeIndex>) -> Vec<NodeIndex> {
    let Some(router) = state.create_repair_router() else { return Vec::new() };
    let written_ranges = state.step_table.populated_ranges.lock().list_written();
    let mut announcements = BTreeMap::<NodeIndex, Vec<HashRange>>::new();
    for range in written_ranges {
        let holders = router.view().select_holders(range.0);
        if !holders.contains(&state.local_index) {
            holders.iter().for_each(|node| announcements.entry(*node).or_default().push(range));
        }
    }
    let holders = announcements.keys().copied().collect();
    previous_holders.into_iter().for_each(|node| _ = announcements.entry(node).or_default());
    for (node, ranges) in announcements.into_iter().filter(|(node, _)| router.is_live(*node)) {
        state.transport.send(node, AnnounceBacklog { ranges });
    }
    holders
}
