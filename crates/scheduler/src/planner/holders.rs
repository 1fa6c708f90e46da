//! Balances the steps with large inputs among the holders of those inputs.
//!
//! Moving an input costs several times as much as reading it, so a full holder first passes other steps
//! to *their* other holders. That also makes room for the steps whose inputs have only one.

use smallvec::SmallVec;

/// Each sweep passes load one holder further.
const MAX_SWEEP_COUNT: usize = 12;

pub(super) struct HeldStep {
    pub cost_ns: u64,
    /// The workers on which the step moves no large input.
    pub holders: SmallVec<[u32; 4]>,
    pub worker: u32,
}

/// Moves steps from the workers above `quota_per_slot` to holders that then have less load.
pub(super) fn balance_steps(
    steps: &mut [HeldStep],
    worker_count: usize,
    quota_per_slot: u64,
    get_slot_count: impl Fn(usize) -> u64,
) {
    let mut loads = vec![0; worker_count];
    steps.iter().for_each(|step| loads[step.worker as usize] += step.cost_ns);
    for _ in 0..MAX_SWEEP_COUNT {
        let mut has_moved = false;
        for step in &mut *steps {
            let worker = step.worker as usize;
            if loads[worker] <= quota_per_slot * get_slot_count(worker) + step.cost_ns / 2 {
                continue;
            }
            let predict_load = |other: usize| (loads[other] + step.cost_ns) / get_slot_count(other);
            let holders = step.holders.iter().map(|holder| *holder as usize);
            if let Some(other) = holders.min_by_key(|holder| predict_load(*holder))
                && predict_load(other) < loads[worker] / get_slot_count(worker)
            {
                loads[worker] -= step.cost_ns;
                loads[other] += step.cost_ns;
                (step.worker, has_moved) = (other as u32, true);
            }
        }
        if !has_moved {
            return;
        }
    }
}
