//! Tells holders which step records are still on substitutes or former holders.
//!
//! A holder cannot know that a write passed over it. While a handoff lags, the node that has the
//! records announces their ranges, and the holder's misses in them send a reader to another holder.
//! A handoff that keeps up is never announced. A slow holder has hundreds of substitutes in a large
//! cluster, so an unchanged announcement is repeated rarely there.

use crate::messages::AnnounceBacklog;
use crate::state::State;
use hashfold_model::{HashRange, NodeIndex, Position};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Allows for announcements that a saturated node sends or handles late.
const LIFETIME_MARGIN: Duration = Duration::from_millis(2500);

/// The ranges that each holder was last told, with the time of that announcement.
type SentAnnouncements = BTreeMap<NodeIndex, (Vec<HashRange>, Instant)>;

fn compute_renewal_interval(state: &State) -> Duration {
    ANNOUNCEMENT_INTERVAL.max(state.compute_handoff_delay())
}

/// The ranges in which other nodes have records for this one.
#[derive(Default)]
pub struct Backlog {
    /// Each sender's latest announcement, in ascending order, with its expiry.
    announcements: BTreeMap<NodeIndex, (Vec<HashRange>, Instant)>,
}

impl Backlog {
    fn replace_ranges(&mut self, sender: NodeIndex, ranges: Vec<HashRange>, lifetime: Duration) {
        let now = Instant::now();
        self.announcements.insert(sender, (ranges, now + lifetime));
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
        let lifetime = compute_renewal_interval(&state) + LIFETIME_MARGIN;
        state.step_table.backlog.lock().replace_ranges(sender, ranges, lifetime);
    });
    let announcer = state.clone();
    state.tasks.spawn(async move {
        let mut sent = SentAnnouncements::new();
        loop {
            if sent.is_empty() {
                announcer.repair.announcement_request.notified().await;
            }
            sleep(ANNOUNCEMENT_INTERVAL).await;
            announce_backlog(&announcer, &mut sent);
        }
    });
}

/// Sends the announcements that differ from `sent` or are due for renewal. A holder for which no
/// records are left gets an empty one.
fn announce_backlog(state: &State, sent: &mut SentAnnouncements) {
    let Some(router) = state.create_repair_router() else { return sent.clear() };
    let written_ranges = state.step_table.populated_ranges.lock().list_written();
    let mut announcements: BTreeMap<_, _> = sent.keys().map(|node| (*node, Vec::new())).collect();
    for range in written_ranges {
        let holders = router.view().select_holders(range.0);
        if !holders.contains(&state.local_index) {
            holders.iter().for_each(|node| announcements.entry(*node).or_default().push(range));
        }
    }
    let (now, renewal_interval) = (Instant::now(), compute_renewal_interval(state));
    for (node, ranges) in announcements {
        let is_current = |(previous, time): &(Vec<HashRange>, Instant)| {
            *previous == ranges && now - *time < renewal_interval
        };
        if !router.is_live(node) {
            // It gets the ranges as soon as it is live.
            sent.insert(node, (Vec::new(), now));
        } else if !sent.get(&node).is_some_and(is_current) {
            state.transport.send(node, AnnounceBacklog { ranges: ranges.clone() });
            sent.insert(node, (ranges.clone(), now));
        }
        if ranges.is_empty() {
            sent.remove(&node);
        }
    }
}
