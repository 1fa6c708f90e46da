//! Pairs idle workers with busy ones, without their coordinator.
//!
//! A worker whose steps wait *advertises* that to its peers, and retracts it when none is left. A worker
//! with an idle slot asks an advertiser for steps. So workers that stay busy or idle send nothing.
//!
//! A queue may empty and fill every millisecond. So after a retraction, a peer is told again only once
//! it *subscribes*, which it does when it is idle. A worker also remembers the request of each idle
//! peer, and advertises only when it would grant that.

use super::{Queue, QueueData};
use crate::{LoadSignal, StepRequest};
use hashfold_model::NodeIndex;
use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, time::Duration};

/// A handover takes an advertisement, a request and its reply, and the result must come back.
const ROUND_TRIPS_PER_HANDOVER: u32 = 2;
const INITIAL_ROUND_TRIP: Duration = Duration::from_micros(300);
/// With a grid, the first sample replaces that guess, up to this bound, since load may have delayed it.
const MAX_FIRST_ROUND_TRIP: Duration = Duration::from_millis(3);
/// A signal may be lost, its receiver restarted, or a remembered request out of date.
const ADVERTISEMENT_LIFETIME: Duration = Duration::from_secs(2);
/// The holders of the waiting steps' inputs change as the queue advances.
const MAX_ADVERTISEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A request that is unanswered for this many round trips does not delay the next one.
const REQUEST_TIMEOUT_ROUND_TRIPS: u32 = 16;
/// A handover should last for this many round trips, so that asking costs little of a slot's time.
const BATCH_ROUND_TRIPS: u32 = 32;
/// Where messages are relayed, sending a shorter step and its values costs the busy worker about as much as executing it.
const SHORT_STEP_ROUND_TRIPS: u32 = 8;
/// So such a step moves only if it would wait this long (journal/where-the-time-goes.md).
const SHORT_STEP_WAIT_ROUND_TRIPS: u32 = 384;
const BATCH_GROWTH_FACTOR: u32 = 4;
const MAX_BATCH_STEP_COUNT: u32 = 2048;
/// The longest time for which an announced assignment keeps a worker from asking for steps.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_millis(500);
/// A node counts as slow for this long after it had a straggler. Its own load may have caused that, and
/// the control log names the nodes that stay slow.
const SLOWNESS_LIFETIME: Duration = Duration::from_secs(1);
/// The steps whose inputs' holders are told too, at each end of the queue.
const SAMPLED_STEP_COUNT: usize = 4;

#[derive(Clone, Copy)]
struct Advertisement {
    /// The worker may have steps whose inputs this one holds.
    may_need_no_transfer: bool,
    /// When its last step will start.
    start_time: Duration,
}

pub(super) struct Balancer {
    peers: Vec<NodeIndex>,
    has_grid: bool,
    round_trip: Duration,
    has_measured_round_trip: bool,
    /// The time from which each node may be told again that steps wait here.
    quiet_until: BTreeMap<NodeIndex, Duration>,
    /// The nodes that believe it.
    informed_nodes: BTreeSet<NodeIndex>,
    had_movable_steps: bool,
    /// The request of each idle node, with the time at which it expires.
    subscriptions: BTreeMap<NodeIndex, (StepRequest, Duration)>,
    /// The nodes that wait for this one's subscription.
    retracted_nodes: BTreeSet<NodeIndex>,
    next_advertisement: Duration,
    advertisements: BTreeMap<NodeIndex, Advertisement>,
    /// When the unanswered request times out.
    request_deadline: Option<Duration>,
    /// Until then, this worker's own steps are still arriving.
    assignment_deadline: Option<Duration>,
    /// When steps arrived, unless this worker has asked for more since.
    last_handover: Option<Duration>,
    batch_step_count: u32,
    pub last_straggler: Option<Duration>,
}

impl Default for Balancer {
    fn default() -> Self {
        Self {
            peers: Vec::new(),
            has_grid: false,
            round_trip: INITIAL_ROUND_TRIP,
            has_measured_round_trip: false,
            quiet_until: BTreeMap::new(),
            informed_nodes: BTreeSet::new(),
            had_movable_steps: false,
            subscriptions: BTreeMap::new(),
            retracted_nodes: BTreeSet::new(),
            next_advertisement: Duration::ZERO,
            advertisements: BTreeMap::new(),
            request_deadline: None,
            assignment_deadline: None,
            last_handover: None,
            batch_step_count: 0,
            last_straggler: None,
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

    /// The least wait for which a step is handed over, if the recent ones took `step_time`.
    pub fn compute_short_step_wait(&self, step_time: Duration) -> Duration {
        let is_short = !step_time.is_zero() && step_time < SHORT_STEP_ROUND_TRIPS * self.round_trip;
        if is_short && self.has_grid {
            SHORT_STEP_WAIT_ROUND_TRIPS * self.round_trip
        } else {
            Duration::ZERO
        }
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        self.last_straggler.is_some_and(|time| now < time + SLOWNESS_LIFETIME)
    }

    /// A worker that runs out of steps before its next assignment would only take those of others.
    pub fn record_assignment(&mut self, now: Duration, has_more_steps: bool) {
        self.assignment_deadline = has_more_steps.then(|| now + ASSIGNMENT_TIMEOUT);
        // It may have confirmed its run.
        self.next_advertisement = now;
    }

    /// The time before which this worker asks for no steps, if that is after `now`.
    fn find_request_time(&self, now: Duration) -> Option<Duration> {
        self.request_deadline.max(self.assignment_deadline).filter(|time| *time > now)
    }

    /// Notes that `node` asked for steps. It is told again after `pause`, or else keeps the advertisement
    /// in the reply.
    pub fn record_request(
        &mut self,
        (node, request): (NodeIndex, &StepRequest),
        now: Duration,
        pause: Option<Duration>,
    ) {
        if pause.is_some() {
            self.informed_nodes.remove(&node);
            // The node would ask for costly transfers too, once no other worker can help.
            let request = StepRequest { accepts_any_transfer: true, ..request.clone() };
            self.subscriptions.insert(node, (request, now + ADVERTISEMENT_LIFETIME));
        } else {
            self.informed_nodes.insert(node);
            self.subscriptions.remove(&node);
        }
        let time = now + pause.unwrap_or(Duration::MAX).min(ADVERTISEMENT_LIFETIME);
        self.quiet_until.insert(node, time);
        self.next_advertisement = self.next_advertisement.min(time);
    }
}

impl<D: QueueData> Queue<D> {
    /// `peers` are the workers that are offered any step. Others are offered steps whose inputs they hold.
    pub fn set_peers(&mut self, peers: Vec<NodeIndex>, has_grid: bool) {
        (self.balancer.peers, self.balancer.has_grid) = (peers, has_grid);
        self.balancer.next_advertisement = self.shared.now;
    }

    pub fn handle_load_signal(&mut self, node: NodeIndex, signal: LoadSignal) {
        let (balancer, now) = (&mut self.balancer, self.shared.now);
        match signal {
            LoadSignal::Advertisement(wait) => {
                let entry = Advertisement { may_need_no_transfer: true, start_time: now + wait };
                balancer.advertisements.insert(node, entry);
                balancer.retracted_nodes.remove(&node);
            }
            LoadSignal::Retraction { awaits_subscription } => {
                balancer.advertisements.remove(&node);
                balancer.retracted_nodes.extend(awaits_subscription.then_some(node));
            }
            LoadSignal::Subscription(request) => {
                balancer.record_request((node, &request), now, Some(Duration::ZERO))
            }
        }
    }

    /// Load only adds to a round trip, so the estimate falls quickly and rises slowly.
    pub fn record_round_trip(&mut self, sample: Duration) {
        let estimate = &mut self.balancer.round_trip;
        if self.balancer.has_grid
            && !std::mem::replace(&mut self.balancer.has_measured_round_trip, true)
        {
            *estimate = sample.min(MAX_FIRST_ROUND_TRIP);
        }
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
        step_count: u32,
        wait: Option<Duration>,
    ) {
        self.balancer.request_deadline = None;
        let has_steps = step_count > 0;
        if has_steps {
            self.balancer.last_handover = Some(self.shared.now);
            self.balancer.batch_step_count = step_count.min(request.max_step_count);
        }
        if let Some(wait) = wait {
            let may_need_no_transfer = has_steps && !request.accepts_any_transfer;
            let advertisement =
                Advertisement { may_need_no_transfer, start_time: self.shared.now + wait };
            self.balancer.advertisements.insert(node, advertisement);
        }
    }

    pub(super) fn balance_load(&mut self, free_slot_count: u32) {
        if self.shared.movable.is_empty() {
            self.retract_advertisements();
        } else {
            self.balancer.had_movable_steps = true;
            if self.shared.now >= self.balancer.next_advertisement {
                self.advertise_steps(free_slot_count);
            }
        }
        if free_slot_count > self.shared.ready_count && !self.is_gathering() {
            self.subscribe_to_peers(free_slot_count - self.shared.ready_count);
            self.request_steps(free_slot_count - self.shared.ready_count);
        }
    }

    /// Whether this worker's slots are idle only because it receives the inputs of a wide step.
    fn is_gathering(&self) -> bool {
        self.gathering_runs.iter().any(|id| self.count_pending_steps(*id) > 0)
    }

    /// When the passing of time alone next causes an advertisement or a request.
    pub(super) fn find_balancing_time(&self, free_slot_count: u32) -> Option<Duration> {
        let (balancer, now) = (&self.balancer, self.shared.now);
        let advertisement = self.predict_last_wait(free_slot_count).map(|wait| {
            let delay = self.get_advertised_wait(free_slot_count).saturating_sub(wait);
            balancer.next_advertisement.max(now + delay)
        });
        let has_sources =
            !balancer.advertisements.is_empty() || !balancer.retracted_nodes.is_empty();
        let request = balancer.find_request_time(now).filter(|_| has_sources);
        advertisement.into_iter().chain(request).min()
    }

    /// Otherwise an idle worker would spend a round trip on each advertiser that has nothing left.
    fn retract_advertisements(&mut self) {
        let balancer = &mut self.balancer;
        if !std::mem::take(&mut balancer.had_movable_steps) {
            return;
        }
        // A refusal concerned the steps that are gone.
        balancer.quiet_until.retain(|node, _| !balancer.subscriptions.contains_key(node));
        balancer.next_advertisement = self.shared.now;
        let informed_nodes = std::mem::take(&mut balancer.informed_nodes).into_iter();
        let (peers, holders): (Vec<_>, Vec<_>) =
            informed_nodes.partition(|node| balancer.peers.contains(node));
        for (nodes, awaits_subscription) in [(peers, true), (holders, false)] {
            if !nodes.is_empty() {
                let signal = LoadSignal::Retraction { awaits_subscription };
                self.shared.effects.load_signals.push((nodes, signal));
            }
        }
    }

    /// Waits until every advertiser has refused, since any of them may make this worker busy again.
    fn subscribe_to_peers(&mut self, idle_slot_count: u32) {
        let balancer = &mut self.balancer;
        if !balancer.retracted_nodes.is_empty()
            && balancer.advertisements.is_empty()
            && balancer.find_request_time(self.shared.now).is_none()
        {
            let nodes = Vec::from_iter(std::mem::take(&mut balancer.retracted_nodes));
            let signal = LoadSignal::Subscription(self.create_request(idle_slot_count, true));
            self.shared.effects.load_signals.push((nodes, signal));
        }
    }

    /// The least wait that is advertised. The request arrives a round trip later, when a step without
    /// a slot is worth a handover. A step with a slot usually has its inputs by then.
    fn get_advertised_wait(&self, free_slot_count: u32) -> Duration {
        let last_turn = self.shared.movable.last().filter(|_| self.shared.stragglers.is_empty());
        let step_time = last_turn.map(|turn| self.runs[&turn.step_id.run].step_time);
        let wait = match self.shared.ready_count > free_slot_count {
            true => self.balancer.get_handover_time() - self.balancer.round_trip,
            false => self.balancer.get_handover_time(),
        };
        wait.max(self.balancer.compute_short_step_wait(step_time.unwrap_or_default()))
    }

    fn advertise_steps(&mut self, free_slot_count: u32) {
        let (now, min_wait) = (self.shared.now, self.get_advertised_wait(free_slot_count));
        let Some(wait) = self.predict_last_wait(free_slot_count).filter(|wait| *wait >= min_wait)
        else {
            return;
        };
        let movable = self.shared.movable.iter();
        let sample = (movable.clone().take(SAMPLED_STEP_COUNT))
            .chain(movable.rev().take(SAMPLED_STEP_COUNT));
        let mut sample = sample.filter(|turn| self.runs[&turn.step_id.run].is_confirmed).peekable();
        let peers = if sample.peek().is_some() { &self.balancer.peers[..] } else { &[] };
        let inputs = sample.filter_map(|turn| self.find_main_input(turn.step_id));
        let holders = inputs.flat_map(|input| &input.holders);
        let mut nodes: Vec<NodeIndex> = holders.chain(peers).copied().collect();
        let first_run = self.shared.movable.first().map(|turn| &self.runs[&turn.step_id.run]);
        if let Some((context, _)) = first_run.and_then(|run| run.header.as_ref()) {
            nodes.retain(|node| !context.gatherers.contains(node));
        }
        self.balancer.quiet_until.retain(|_, time| *time > now);
        self.balancer.subscriptions.retain(|_, (_, time)| *time > now);
        nodes.retain(|node| {
            if *node == self.shared.options.local_node
                || self.balancer.quiet_until.contains_key(node)
            {
                return false;
            }
            let subscription = self.balancer.subscriptions.get(node);
            let refusal_time = subscription.map_or(Duration::ZERO, |(request, _)| {
                self.predict_refusal_time((*node, request), free_slot_count)
            });
            // The request arrives a round trip after the advertisement.
            let pause = refusal_time.saturating_sub(self.balancer.round_trip).min(wait);
            let quiet_time = if pause.is_zero() { ADVERTISEMENT_LIFETIME } else { pause };
            self.balancer.quiet_until.insert(*node, now + quiet_time);
            pause.is_zero()
        });
        let balancer = &mut self.balancer;
        let times = balancer.quiet_until.values().copied();
        let next_time = times.fold(now + MAX_ADVERTISEMENT_INTERVAL, Ord::min);
        balancer.next_advertisement = next_time.max(now + balancer.round_trip);
        if !nodes.is_empty() {
            balancer.informed_nodes.extend(&nodes);
            nodes.iter().for_each(|node| _ = balancer.subscriptions.remove(node));
            self.shared.effects.load_signals.push((nodes, LoadSignal::Advertisement(wait)));
        }
    }

    /// The longest wait of a movable step.
    pub(super) fn predict_last_wait(&self, free_slot_count: u32) -> Option<Duration> {
        let (movable, stragglers) = (&self.shared.movable, &self.shared.stragglers);
        let turns = movable.last().into_iter().chain(stragglers.keys());
        turns.map(|turn| self.predict_wait(turn, movable.len() - 1, free_slot_count)).max()
    }

    fn request_steps(&mut self, idle_slot_count: u32) {
        let (balancer, now) = (&mut self.balancer, self.shared.now);
        if balancer.advertisements.is_empty() || balancer.find_request_time(now).is_some() {
            return;
        }
        // Of advertisers with similar waits, each idle worker asks its own next one.
        let local_node = self.shared.options.local_node;
        let get_priority = |(node, entry): &(&NodeIndex, &Advertisement)| {
            let wait = entry.start_time.saturating_sub(now);
            let magnitude = (wait.as_nanos() / balancer.round_trip.as_nanos()).max(1).ilog(4);
            (entry.may_need_no_transfer, magnitude, Reverse(node.wrapping_sub(local_node)))
        };
        let advertisements = balancer.advertisements.iter();
        let Some((&node, &advertisement)) = advertisements.max_by_key(get_priority) else { return };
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
        let request = self.create_request(idle_slot_count, accepts_any_transfer);
        self.shared.effects.step_request = Some((node, request));
    }

    fn create_request(&self, idle_slot_count: u32, accepts_any_transfer: bool) -> StepRequest {
        let (balancer, now) = (&self.balancer, self.shared.now);
        let rate = self.shared.fetcher.estimate_bytes_per_second(balancer.round_trip);
        StepRequest {
            idle_slot_count,
            max_step_count: balancer.batch_step_count.max(idle_slot_count),
            bytes_per_second: rate,
            accepts_any_transfer,
            is_slow: balancer.is_slow(now),
            shared_inputs: self.shared.fetcher.list_shared_inputs(),
        }
    }
}
