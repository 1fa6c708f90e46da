//! Limits the running steps of tenants with a lower weight, and of jobs with a lower priority.
//!
//! The queue's order divides the time of short steps. A long execution cannot be paused, and the operating
//! system gives every thread the same time, so here a class's weight becomes its number of threads. A class
//! that is allowed less than one thread gets it in *turns*, which grow until its steps fit in one.
//! Classes of equal weight have no limit below the slots, and keep no state (journal/weights.md).

use hashfold_model::{Priority, TenantId, TenantWeights};
use std::{collections::BTreeMap, time::Duration};

/// The ratio between the times of two adjacent priorities.
const PRIORITY_FACTOR: f64 = 64.0;
const FIRST_TURN: Duration = Duration::from_millis(100);
/// A step then waits at most four times as long as its share implies.
const TURN_GROWTH_FACTOR: u32 = 2;
/// An allowance that lacks at most this much of a thread is rounded up.
const ROUNDING_TOLERANCE: f64 = 1.0 / 3.0;
/// A class keeps its demand for this long, so that long steps do not fill each gap between its steps.
const DEMAND_LIFETIME: Duration = Duration::from_millis(100);

/// The jobs of one tenant that have one priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobClass {
    pub tenant: TenantId,
    pub priority: Priority,
}

/// What a class has on a node, without background steps.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClassLoad {
    pub running_count: u32,
    pub has_runnable_step: bool,
}

#[derive(Default)]
struct Share {
    running_count: u32,
    /// The most slots that the class has recently needed, and when that expires.
    demand: (u32, Duration),
    /// Its weight divided by the largest one.
    relative_weight: f64,
    /// In threads.
    allowance: f64,
    /// The length of its current or next turn.
    turn: Duration,
    /// The thread time that it may use in a turn.
    balance: Duration,
    /// The last allowance beside a heavier class. Time without one must not earn turns any faster.
    earning_rate: f64,
    has_turn: bool,
    has_exhausted_turn: bool,
    /// It has been preempted.
    has_long_steps: bool,
}

impl Share {
    fn count_whole_threads(&self) -> u32 {
        (self.allowance + ROUNDING_TOLERANCE) as u32
    }

    fn get_limit(&self) -> u32 {
        self.count_whole_threads().max(self.has_turn.into())
    }

    fn is_over_limit(&self) -> bool {
        self.relative_weight < 1.0 && self.running_count > self.get_limit()
    }

    /// Executions outside a turn leave the balance, or they could keep every turn from starting.
    fn update_balance(&mut self, elapsed: Duration) {
        self.balance += elapsed.mul_f64(self.earning_rate);
        if self.has_turn && self.running_count > 0 && self.count_whole_threads() == 0 {
            self.balance = self.balance.saturating_sub(elapsed);
            self.has_turn = !self.balance.is_zero();
            self.has_exhausted_turn |= !self.has_turn;
        }
        self.balance = self.balance.min(self.turn);
        self.has_turn |= self.balance == self.turn;
    }
}

pub struct SlotShares {
    slot_count: u32,
    shares: BTreeMap<JobClass, Share>,
    now: Duration,
    /// The thread time that the heaviest classes have lost to executions over their limits, less the
    /// weighted work of those that were preempted for it.
    lost_time: Duration,
}

impl SlotShares {
    pub fn new(slot_count: u32) -> Self {
        let (shares, now, lost_time) = Default::default();
        Self { slot_count, shares, now, lost_time }
    }

    /// Whether `update` must be called, also while all classes have the same weight.
    pub fn is_active(&self) -> bool {
        !self.shares.is_empty()
    }

    /// Whether `classes` differ in their weights.
    pub fn are_unequal(weights: &TenantWeights, classes: impl Iterator<Item = JobClass>) -> bool {
        let mut earlier_classes = smallvec::SmallVec::<[JobClass; 8]>::new();
        for class in classes {
            let differs = |other: &JobClass| match other.tenant == class.tenant {
                true => other.priority != class.priority,
                false => weights.get_weight(other.tenant) != weights.get_weight(class.tenant),
            };
            if !earlier_classes.contains(&class) {
                if earlier_classes.iter().any(differs) {
                    return true;
                }
                earlier_classes.push(class);
            }
        }
        false
    }

    /// Accounts for the time since the previous call, and takes the current `loads`.
    pub fn update(
        &mut self,
        now: Duration,
        weights: &TenantWeights,
        loads: &BTreeMap<JobClass, ClassLoad>,
    ) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.now, now));
        self.add_lost_time(elapsed);
        self.shares.values_mut().for_each(|share| share.update_balance(elapsed));
        for class in loads.keys() {
            let (turn, balance) = (FIRST_TURN, FIRST_TURN);
            let create_share = || Share { turn, balance, has_turn: true, ..Share::default() };
            self.shares.entry(*class).or_insert_with(create_share);
        }
        for (class, share) in &mut self.shares {
            let ClassLoad { running_count, has_runnable_step } =
                loads.get(class).copied().unwrap_or_default();
            let demand_count = if has_runnable_step { self.slot_count } else { running_count };
            if demand_count >= share.demand.0 || now >= share.demand.1 {
                share.demand = (demand_count, now + DEMAND_LIFETIME);
            }
            share.running_count = running_count;
        }
        self.shares.retain(|_, share| share.demand.0 > 0 || share.balance < FIRST_TURN);
        self.compute_allowances(weights);
        // A grown turn must outlast the gaps in a heavier class's work.
        if self.shares.values().all(|share| share.relative_weight >= 1.0 && !share.has_long_steps) {
            self.shares.clear();
        }
    }

    fn add_lost_time(&mut self, elapsed: Duration) {
        if !self.shares.values().any(Share::is_over_limit) {
            self.lost_time = Duration::ZERO;
            return;
        }
        let running_count: u32 = self.shares.values().map(|share| share.running_count).sum();
        let heaviest = self.shares.values().filter(|share| share.relative_weight >= 1.0);
        let heaviest_count: u32 = heaviest.map(|share| share.running_count).sum();
        self.lost_time += elapsed * heaviest_count * running_count.saturating_sub(self.slot_count)
            / running_count;
    }

    /// The heaviest tenants may each use every slot. The others get that in proportion to their weights,
    /// or else equal parts of the slots that the heaviest leave. A tenant's priorities divide likewise.
    fn compute_allowances(&mut self, weights: &TenantWeights) {
        let mut demand_counts = BTreeMap::<TenantId, u32>::new();
        for (class, share) in self.shares.iter().filter(|(_, share)| share.demand.0 > 0) {
            *demand_counts.entry(class.tenant).or_default() += share.demand.0;
        }
        let max_weight = demand_counts.keys().map(|id| weights.get_weight(*id)).max().unwrap_or(1);
        let (mut spare_count, mut lighter_count) = (self.slot_count, 0);
        for (tenant, demand_count) in demand_counts {
            match weights.get_weight(tenant) == max_weight {
                true => spare_count = spare_count.saturating_sub(demand_count),
                false => lighter_count += 1,
            }
        }
        let spare_allowance = f64::from(spare_count) / f64::from(lighter_count.max(1));
        // The tenant of the previous class, its highest priority with a demand, and that demand.
        let mut higher: Option<(TenantId, Priority, u32)> = None;
        for (class, share) in self.shares.iter_mut().rev() {
            let weight = f64::from(weights.get_weight(class.tenant)) / f64::from(max_weight);
            let weight = weight.min(1.0);
            let allowance = spare_allowance.max(weight * f64::from(self.slot_count));
            let (_, top_priority, higher_count) = (higher.filter(|(id, ..)| *id == class.tenant))
                .unwrap_or((class.tenant, class.priority, 0));
            let divisor = PRIORITY_FACTOR.powi(top_priority as i32 - class.priority as i32);
            share.relative_weight = weight / divisor;
            share.allowance = (allowance / divisor).max(allowance - f64::from(higher_count));
            if share.relative_weight < 1.0 {
                share.earning_rate = share.allowance.min(1.0);
            }
            if share.demand.0 > 0 {
                higher = Some((class.tenant, top_priority, higher_count + share.demand.0));
            }
        }
    }

    /// The steps that `class` may run while other classes need the slots.
    pub fn get_limit(&self, class: JobClass) -> u32 {
        self.shares.get(&class).map_or(self.slot_count, Share::get_limit)
    }

    pub fn is_over_limit(&self, class: JobClass) -> bool {
        self.shares.get(&class).is_some_and(Share::is_over_limit)
    }

    /// Whether `class` is among the heaviest, and lighter ones run steps beyond their limits.
    pub fn is_displaced(&self, class: JobClass) -> bool {
        self.shares.get(&class).is_some_and(|share| share.relative_weight >= 1.0)
            && self.shares.values().any(Share::is_over_limit)
    }

    /// Whether `class` may exceed its limit to use one of `free_count` slots.
    pub fn may_take_free_slot(&self, class: JobClass, free_count: u32) -> bool {
        let heaviest = self.shares.values().filter(|share| share.relative_weight >= 1.0);
        let reserved_counts =
            heaviest.map(|share| share.demand.0.saturating_sub(share.running_count));
        self.shares.get(&class).is_none_or(|share| !share.has_long_steps)
            || free_count > reserved_counts.sum()
    }

    /// What the preemption of an execution of `class` that has `progress` must have saved.
    ///
    /// The length of either step is unknown. Waiting until the loss equals this costs at most twice as
    /// much as the better choice would have.
    pub fn compute_preemption_cost(&self, class: JobClass, progress: Duration) -> Duration {
        progress.mul_f64(self.shares.get(&class).map_or(1.0, |share| share.relative_weight))
    }

    /// Returns whether an execution of `class`, which is over its limit, should now be preempted.
    pub fn claim_preemption(&mut self, class: JobClass, cost: Duration) -> bool {
        let Some(share) = self.shares.get_mut(&class).filter(|_| self.lost_time > cost) else {
            return false;
        };
        self.lost_time -= cost;
        share.has_long_steps = true;
        // A class that also has more threads than its turn allows has lost only one of those.
        if share.running_count == 1 && std::mem::take(&mut share.has_exhausted_turn) {
            share.turn = share.turn.saturating_mul(TURN_GROWTH_FACTOR);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    fn create_class(tenant: u32, priority: Priority) -> JobClass {
        JobClass { tenant: TenantId(tenant), priority }
    }

    /// Tenant 0 has `weight`.
    fn create_weights(weight: u32) -> TenantWeights {
        let mut weights = TenantWeights::default();
        weights.set_weight(TenantId(0), weight.try_into().unwrap());
        weights
    }

    /// A `running_count` of `None` means that the class has runnable steps.
    fn list_limits(weight: u32, classes: &[(u32, Priority, Option<u32>)]) -> Vec<u32> {
        let create_load = |(tenant, priority, running_count): &(u32, Priority, Option<u32>)| {
            let has_runnable_step = running_count.is_none();
            let load = ClassLoad { running_count: running_count.unwrap_or(0), has_runnable_step };
            (create_class(*tenant, *priority), load)
        };
        let mut shares = SlotShares::new(128);
        shares.update(TICK, &create_weights(weight), &classes.iter().map(create_load).collect());
        classes.iter().map(|class| shares.get_limit(create_load(class).0)).collect()
    }

    #[test]
    fn limits_follow_the_weights_and_leave_no_slot_unused() {
        use Priority::*;
        assert_eq!(list_limits(1, &[(0, High, None), (1, Low, None)]), [128, 128]);
        assert_eq!(list_limits(4, &[(0, Low, None), (1, High, None)]), [128, 32]);
        assert_eq!(list_limits(1, &[(0, High, None), (0, Normal, None)]), [128, 2]);
        assert_eq!(list_limits(1, &[(0, High, Some(8)), (0, Low, None)]), [128, 120]);
        let classes = [(0, Normal, Some(8)), (1, Normal, None), (2, Normal, None)];
        assert_eq!(list_limits(20, &classes), [128, 60, 60]);
    }

    /// One slot has a tenant of weight 20 whenever `is_heavy_running`, and one step of 10 s of another.
    /// Returns when that ends, and the time for which both ran.
    fn run_light_step(is_heavy_running: impl Fn(Duration) -> bool) -> (Duration, Duration) {
        let [heavy, light] = [0, 1].map(|tenant| create_class(tenant, Priority::Normal));
        let (mut shares, weights) = (SlotShares::new(1), create_weights(20));
        let (mut progress, mut shared_time) = (None, Duration::ZERO);
        for now in (0..1_000_000).map(|index| index * TICK) {
            let running_count = u32::from(progress.is_some());
            let light_load = ClassLoad { running_count, has_runnable_step: progress.is_none() };
            let mut loads = BTreeMap::from([(light, light_load)]);
            let is_contended = is_heavy_running(now);
            loads.extend(
                is_contended
                    .then_some((heavy, ClassLoad { running_count: 1, has_runnable_step: false })),
            );
            shares.update(now, &weights, &loads);
            let Some(time) = progress else {
                let has_slot = !is_contended && shares.may_take_free_slot(light, 1);
                progress = (has_slot || shares.get_limit(light) > 0).then_some(Duration::ZERO);
                continue;
            };
            if time >= Duration::from_secs(10) {
                return (now, shared_time);
            }
            shared_time += TICK * u32::from(is_contended);
            let cost = shares.compute_preemption_cost(light, time);
            let is_preempted = shares.is_over_limit(light) && shares.claim_preemption(light, cost);
            progress = (!is_preempted).then_some(time + TICK);
        }
        panic!("the step of the lighter tenant has not ended");
    }

    #[test]
    fn long_step_of_a_lighter_tenant_finishes_within_its_share() {
        let (end_time, shared_time) = run_light_step(|_| true);
        let expected_range = end_time / 25..=end_time / 20;
        assert!(expected_range.contains(&shared_time), "{shared_time:?} of {end_time:?}");
        assert!(end_time <= 4 * 20 * Duration::from_secs(10), "{end_time:?}");
    }

    #[test]
    fn long_step_finishes_beside_an_intermittent_heavier_tenant() {
        let (end_time, shared_time) = run_light_step(|now| now.as_secs() % 2 == 0);
        assert!(shared_time < end_time / 5, "{shared_time:?} of {end_time:?}");
    }
}
