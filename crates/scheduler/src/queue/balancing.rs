//! Pairs idle workers with busy ones, without their coordinator.
//!
//! A worker whose steps wait *advertises* that to its peers, once. A worker with an idle slot asks the
//! advertiser with the longest wait for steps. So workers that are all busy or all idle send nothing.

use super::{Queue, QueueData};
use crate::StepRequest;
use hashfold_model::NodeIndex;
use std::{collections::BTreeMap, time::Duration};

/// A handover takes an advertisement, a request and its reply, and the result must come back.
const ROUND_TRIPS_PER_HANDOVER: u32 = 2;
const INITIAL_ROUND_TRIP: Duration = Duration::from_micros(300);
/// An advertisement may be lost, or its receiver restarted.
const ADVERTISEMENT_LIFETIME: Duration = Duration::from_secs(1);
/// The longest time for which a peer is not told again, after its request got nothing.
const MAX_REFUSAL_PAUSE: Duration = Duration::from_millis(100);
/// A request that is unanswered for this many round trips does not delay the next one.
const REQUEST_TIMEOUT_ROUND_TRIPS: u32 = 16;
/// A handover should last for this many round trips, so that asking costs little of a slot's time.
const BATCH_ROUND_TRIPS: u32 = 32;
const BATCH_GROWTH_FACTOR: u32 = 4;
const MAX_BATCH_STEP_COUNT: u32 = 2048;
/// The steps whose inputs' holders are told too, at each end of the queue.
const SAMPLED_STEP_COUNT: usize = 4;

/// The greatest is asked first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Advertisement {
    /// The worker may have steps whose inputs this one holds.
    may_need_no_transfer: bool,
    /// When its last step will start.
    start_time: Duration,
}

pub(super) struct Balancer {
    peers: Vec<NodeIndex>,
    round_trip: Duration,
    /// The time from which each node may be told again that steps wait here.
    quiet_until: BTreeMap<NodeIndex, Duration>,
    next_advertisement: Duration,
    advertisements: BTreeMap<NodeIndex, Advertisement>,
    /// When the unanswered request times out.
    request_deadline: Option<Duration>,
    /// When steps arrived, unless this worker has asked for more since.
    last_handover: Option<Duration>,
    batch_step_count: u32,
}

impl Default for Balancer {
    fn default() -> Self {
        Self {
            peers: Vec::new(),
            round_trip: INITIAL_ROUND_TRIP,
            quiet_until: BTreeMap::new(),
            next_advertisement: Duration::ZERO,
            advertisements: BTreeMap::new(),
            request_deadline: None,
            last_handover: None,
            batch_step_count: 0,
        }
    }
}

impl Balancer {
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn get_handover_time(&self) -> Duration {
        ROUND_TRIPS_PER_HANDOVER * self.round_trip
    }

    pub fn has_advertisements(&self) -> bool {
        self.request_deadline.is_some() && !self.advertisements.is_empty()
    }

    /// Notes that `node` asked for steps, and now expects more only if `has_advertisement`. A wait
    /// that was too short to share must about double before it is advertised again.
    pub fn record_request(
        &mut self,
        node: NodeIndex,
        now: Duration,
        wait: Duration,
        has_advertisement: bool,
    ) {
        let pause =
            if has_advertisement { ADVERTISEMENT_LIFETIME } else { wait.min(MAX_REFUSAL_PAUSE) };
        self.quiet_until.insert(node, now + pause);
        self.next_advertisement = self.next_advertisement.min(now + pause.max(self.round_trip));
    }
}

impl<D: QueueData> Queue<D> {
    /// `peers` are the workers that are offered any step. Others are offered steps whose inputs they hold.
    pub fn set_peers(&mut self, peers: Vec<NodeIndex>) {
        self.balancer.peers = peers;
        self.balancer.next_advertisement = self.shared.now;
    }

    pub fn handle_advertisement(&mut self, node: NodeIndex, wait: Duration) {
        let start_time = self.shared.now + wait;
        let advertisement = Advertisement { may_need_no_transfer: true, start_time };
        self.balancer.advertisements.insert(node, advertisement);
    }

    /// Load only adds to a round trip, so the estimate falls quickly and rises slowly.
    pub fn record_round_trip(&mut self, sample: Duration) {
        let estimate = &mut self.balancer.round_trip;
        *estimate = match sample < *estimate {
            true => (*estimate + sample) / 2,
            false => *estimate + (sample - *estimate).min(*estimate) / 8,
        }
        .max(Duration::from_micros(20));
    }

    /// Call it after taking the steps of the reply. `wait` is what `node` advertises now.
    pub fn handle_request_reply(
        &mut self,
        (node, request): (NodeIndex, &StepRequest),
        has_steps: bool,
        wait: Option<Duration>,
    ) {
        self.balancer.request_deadline = None;
        if has_steps {
            self.balancer.last_handover = Some(self.shared.now);
        }
        if let Some(wait) = wait {
            let may_need_no_transfer = has_steps && !request.accepts_any_transfer;
            let advertisement =
                Advertisement { may_need_no_transfer, start_time: self.shared.now + wait };
            self.balancer.advertisements.insert(node, advertisement);
        }
    }

    pub(super) fn balance_load(&mut self, free_slot_count: u32) {
        self.advertise_steps();
        if free_slot_count > self.shared.ready_count {
            self.request_steps(free_slot_count - self.shared.ready_count);
        }
    }

    fn advertise_steps(&mut self) {
        let now = self.shared.now;
        if now < self.balancer.next_advertisement {
            return;
        }
        let Some(wait) = self.find_shareable_wait() else { return };
        let movable = self.shared.movable.iter();
        let sample = (movable.clone().take(SAMPLED_STEP_COUNT))
            .chain(movable.rev().take(SAMPLED_STEP_COUNT));
        let holders = sample.flat_map(|turn| self.find_main_holders(turn.ticket));
        let mut nodes: Vec<NodeIndex> = holders.chain(&self.balancer.peers).copied().collect();
        let (balancer, local_node) = (&mut self.balancer, self.shared.options.local_node);
        balancer.quiet_until.retain(|_, time| *time > now);
        nodes.retain(|node| {
            let is_due = *node != local_node && !balancer.quiet_until.contains_key(node);
            if is_due {
                balancer.quiet_until.insert(*node, now + ADVERTISEMENT_LIFETIME);
            }
            is_due
        });
        // The holders change as the queue advances.
        let next_time =
            balancer.quiet_until.values().copied().fold(now + MAX_REFUSAL_PAUSE, Ord::min);
        balancer.next_advertisement = next_time.max(now + balancer.get_handover_time());
        if !nodes.is_empty() {
            self.shared.effects.advertisement = Some((nodes, wait));
        }
    }

    /// The wait of the last movable step, if a handover could shorten it.
    pub(super) fn find_shareable_wait(&self) -> Option<Duration> {
        let last = self.shared.movable.last()?;
        let wait = self.predict_wait(last.ticket.run, self.shared.movable.len() - 1);
        (wait > self.balancer.get_handover_time()).then_some(wait)
    }

    fn request_steps(&mut self, idle_slot_count: u32) {
        let (balancer, now) = (&mut self.balancer, self.shared.now);
        if balancer.advertisements.is_empty()
            || balancer.request_deadline.is_some_and(|deadline| now < deadline)
        {
            return;
        }
        // Each advertiser believes that this node will ask, so even an old advertisement counts.
        let advertisements = balancer.advertisements.iter();
        let Some((&node, &advertisement)) = advertisements.max_by_key(|(_, entry)| **entry) else {
            return;
        };
        balancer.advertisements.remove(&node);
        balancer.request_deadline = Some(now + REQUEST_TIMEOUT_ROUND_TRIPS * balancer.round_trip);
        if let Some(time) = balancer.last_handover.take() {
            balancer.batch_step_count = match now - time < BATCH_ROUND_TRIPS * balancer.round_trip {
                true => (balancer.batch_step_count * BATCH_GROWTH_FACTOR).min(MAX_BATCH_STEP_COUNT),
                false => balancer.batch_step_count / BATCH_GROWTH_FACTOR,
            };
        }
        balancer.batch_step_count = balancer.batch_step_count.max(idle_slot_count);
        // Costly transfers wait until no other worker can help without one.
        let accepts_any_transfer =
            !advertisement.may_need_no_transfer || balancer.advertisements.is_empty();
        let rate = self.shared.fetcher.estimate_bytes_per_second(balancer.round_trip);
        let request = StepRequest {
            idle_slot_count,
            max_step_count: balancer.batch_step_count,
            bytes_per_second: rate,
            accepts_any_transfer,
            shared_inputs: self.shared.fetcher.list_shared_inputs(),
        };
        self.shared.effects.step_request = Some((node, request));
    }
}
