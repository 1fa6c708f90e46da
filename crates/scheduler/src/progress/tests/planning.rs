//! Where the planner puts the steps of series whose large inputs are scattered over the nodes.

use super::*;
use hashfold_model::Set;

const WORKER_COUNT: u32 = 32;
const SERIES_COUNT: usize = 40;
const SERIES_LENGTH: usize = 24;

struct Snapshot {
    holders: NodeList,
    /// Both read the snapshot. The second also reads the mean of its series.
    readers: [StepIndex; 2],
}

fn plan_series(seed: u64) -> (Progress, Vec<Vec<Snapshot>>) {
    let mut scenario = Scenario::default();
    let add_series = |series: usize| {
        let add_snapshot = |time: usize| {
            let draws = create_handle(&format!("{seed} {series} {time}"), 0).hash.0;
            let mut holders = NodeList::new();
            for node in draws.map(|draw| u32::from(draw) % WORKER_COUNT) {
                if holders.len() < 3 && !holders.contains(&node) {
                    holders.push(node);
                }
            }
            let input = scenario.add_input(64 * MEGABYTE, &holders);
            (holders, input, scenario.add_step("decode", &[input]))
        };
        let snapshots: Vec<_> = (0..SERIES_LENGTH).map(add_snapshot).collect();
        let baseline: Vec<_> = snapshots[..8].iter().map(|entry| Edge::Strict(entry.2)).collect();
        let mean = Edge::Strict(scenario.add_step("mean", &baseline));
        let add_anomaly = |(holders, input, decode)| Snapshot {
            holders,
            readers: [decode, scenario.add_step("anomaly", &[input, mean])],
        };
        snapshots.into_iter().map(add_anomaly).collect()
    };
    let series = (0..SERIES_COUNT).map(add_series).collect();
    (scenario.start_run(WORKER_COUNT), series)
}

#[test]
fn a_series_runs_on_few_holders_and_the_load_stays_even() {
    for seed in 0..5 {
        let (progress, series) = plan_series(seed);
        let mut loads = [0; WORKER_COUNT as usize];
        for Snapshot { holders, readers } in series.iter().flatten() {
            let [first, second] = readers.map(|step| progress.get_assignee(step));
            assert!(holders.contains(&first) && first == second, "seed {seed}: {readers:?}");
            loads[first as usize] += 1;
        }
        let count_workers = |snapshots: &Vec<Snapshot>| {
            let workers = snapshots.iter().map(|entry| progress.get_assignee(entry.readers[1]));
            workers.collect::<Set<_>>().len()
        };
        let mean_worker_count = series.iter().map(count_workers).sum::<usize>() / SERIES_COUNT;
        assert!(mean_worker_count <= 14, "seed {seed}: {mean_worker_count} workers for a series");
        assert!(loads.iter().all(|load| (26..=32).contains(load)), "seed {seed}: {loads:?}");
    }
}

#[test]
fn steps_that_lead_to_a_shared_value_start_early_by_a_bounded_number_of_ranks() {
    let (progress, series) = plan_series(0);
    let get_decoding_rank =
        |index: usize, time: usize| progress.get_priority_rank(series[index][time].readers[0]);
    let last_index = SERIES_COUNT - 1;
    // A series has 49 steps, and only its first 8 snapshots lead to its mean.
    assert!(get_decoding_rank(last_index, 0) < get_decoding_rank(last_index - 20, 8));
    assert!(get_decoding_rank(last_index, 0) > get_decoding_rank(last_index - 22, 8));
}
