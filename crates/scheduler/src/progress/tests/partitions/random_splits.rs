//! Compares random splits of random graphs with a serial evaluation and with the unpartitioned run.

use super::cluster::Cluster;
use super::workload::{WORKER_COUNT, Workload, price_key};
use crate::*;
use hashfold_model::{Hash, Outcome, StepIndex};
use hashfold_oracle as oracle;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;

const SEED_COUNT: u64 = 1000;

/// Half of the maps come from the plan, and the others scatter the steps.
fn generate_cluster(seed: u64, has_publications: bool) -> Cluster {
    let mut random = StdRng::seed_from_u64(seed);
    let mut workload = Workload::generate(&mut random);
    for (step, answer) in (0..).zip(workload.evaluate_steps()) {
        let is_demanded = Topology::new(&workload.graph, &workload.outputs).is_demanded(step);
        if has_publications && is_demanded && answer.is_some() && random.random_bool(0.1) {
            workload.published_steps.push(step);
        }
    }
    let range_count = random.random_range(1..=WORKER_COUNT as u8);
    let mut map = match random.random_bool(0.5) {
        true => workload.plan_run().create_partition_map(range_count),
        false => PartitionMap(
            workload.hashes.iter().map(|_| random.random_range(0..=range_count)).collect(),
        ),
    };
    workload.published_steps.iter().for_each(|step| map.0[*step as usize] = ROOT_PARTITION);
    let mut cluster = Cluster::new(workload, Some(map), seed);
    cluster.network_fault_rate = 0.2;
    cluster
}

fn compute_bill(keys: impl Iterator<Item = Hash>) -> oracle::Bill {
    let create_charge = |key| oracle::Charge { key, price: price_key(key).usage.compute_price() };
    oracle::Bill::from_charges(keys.map(create_charge))
}

fn convert_bill(bill: &Bill) -> oracle::Bill {
    oracle::Bill { execution_count: bill.execution_count, price: bill.price }
}

/// The bill for `outputs` and their ancestors, without those that were paid for or cannot execute.
fn compute_expected_bill(workload: &Workload, outputs: &[StepIndex]) -> oracle::Bill {
    let paid = Topology::new(&workload.graph, &workload.published_steps);
    let (topology, answers) = (Topology::new(&workload.graph, outputs), workload.evaluate_steps());
    let steps = topology.order().iter().filter(|step| !paid.is_demanded(**step));
    compute_bill(steps.filter_map(|step| Some(answers[*step as usize]?.0)))
}

fn check_outputs(cluster: &Cluster) {
    let answers = cluster.workload.evaluate_steps();
    for output in &cluster.workload.outputs {
        let (run, step) = cluster.locate_step(*output);
        let expected_outcome = answers[*output as usize].map(|(_, outcome)| outcome);
        match run.get_resolution(step) {
            StepResolution::Pending => panic!("output {output} is pending"),
            StepResolution::Settled(outcome) => assert_eq!(Some(outcome), expected_outcome),
            StepResolution::Error { cause, error } => {
                assert_eq!(expected_outcome, None);
                let cause = run.get_global_cause(cause);
                assert!(Topology::new(&cluster.workload.graph, &[*output]).is_demanded(cause));
                let Some((key, Outcome::Failure(failure))) = answers[cause as usize] else {
                    panic!("the cause {cause} does not fail");
                };
                let is_published = cluster.workload.published_steps.contains(&cause);
                let diagnostic = if is_published { String::new() } else { format!("log of {key}") };
                assert_eq!(*error, StepError::Failure { failure, diagnostic });
            }
        }
    }
}

/// Settling `seal` must charge exactly the keys that it marks as paid, and make no ancestor free.
fn check_settlement(cluster: &Cluster, seal: &JobSeal) {
    let Workload { graph, hashes, published_steps, .. } = &cluster.workload;
    let statements = BTreeSet::from_iter(seal.statements.iter().copied());
    assert!(!seal.conflicting_claims.iter().any(|claim| statements.contains(claim)));
    let is_claimed =
        |key: &Hash| cluster.claims.get(key).is_some_and(|c| !c.is_disjoint(&statements));
    let answers = cluster.workload.evaluate_steps();
    let keys = answers.iter().flatten().map(|(key, _)| *key);
    assert_eq!(convert_bill(&seal.bill), compute_bill(keys.filter(is_claimed)));
    let paid = Topology::new(graph, published_steps);
    for step in (0..graph.step_count()).filter(|step| is_claimed(&hashes[*step])) {
        assert!(is_claimed(&answers[step].unwrap().0), "the execution of step {step} is free");
        for input in graph.iterate_demands(step as StepIndex) {
            let is_covered = paid.is_demanded(input) || is_claimed(&hashes[input as usize]);
            assert!(is_covered, "input {input} of step {step} is free");
        }
    }
    if seal.is_finished {
        check_outputs(cluster);
    }
}

/// Interleaves owners, messages, seals and `inject_fault`, and then lets the job finish.
fn run_job(cluster: &mut Cluster, inject_fault: impl Fn(&mut Cluster, usize)) -> JobSeal {
    for _ in 0..cluster.random.random_range(0..400) {
        let index = cluster.random.random_range(0..cluster.owners.len());
        match cluster.random.random_range(0..50) {
            0 => inject_fault(cluster, index),
            1..4 => cluster.seal_job().iter().for_each(|seal| check_settlement(cluster, seal)),
            4..8 => cluster.owners[index].run.resend_entries(),
            8..30 => cluster.deliver_message(),
            _ => _ = cluster.drive_owner(index),
        }
    }
    cluster.drive_until_idle();
    let seal = cluster.seal_job().unwrap();
    assert!(seal.is_finished);
    check_settlement(cluster, &seal);
    seal
}

#[test]
fn partitions_keep_hashes_limits_homes_and_ranks() {
    for seed in 0..SEED_COUNT {
        let workload = generate_cluster(seed, true).workload;
        let mut root = workload.plan_run();
        let mut cluster = Cluster::new(workload, Some(root.create_partition_map(3)), seed);
        root.assign_held_plan();
        cluster.owners.iter_mut().for_each(|owner| owner.run.update_plan());
        for step in 0..root.graph().step_count() as StepIndex {
            let describe_step = |(run, step): (&Progress, StepIndex)| {
                let (state, home) =
                    (&run.dependencies.steps[step], run.placement.dispatcher.find_worker(step));
                let attributes = (state.rank, state.role, state.precedent);
                (run.hashes()[step as usize], run.get_limits(step), home, attributes)
            };
            let expected = describe_step((&root, step));
            assert_eq!(describe_step(cluster.locate_step(step)), expected, "seed {seed}");
        }
    }
}

#[test]
fn partitioned_job_has_the_outputs_and_bill_of_the_unpartitioned_job() {
    let mut duplicate_count = 0;
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut cluster = generate_cluster(seed, false);
        // A plan that follows a failure would omit the steps that only blocked outputs need.
        cluster.owners.iter_mut().for_each(|owner| owner.run.update_plan());
        let seal = run_job(&mut cluster, |_, _| {});
        duplicate_count += seal.duplicate_count;
        let expected_bill = compute_expected_bill(&cluster.workload, &cluster.workload.outputs);
        assert_eq!(convert_bill(&seal.bill), expected_bill);
        for index in 0..cluster.owners.len() {
            cluster.owners[index].run.queue_remaining_origins();
            cluster.flush_records(index);
        }

        let mut reference = Cluster::new(cluster.workload, None, seed);
        reference.drive_until_idle();
        check_outputs(&reference);
        let reference = &reference.owners[0].run;
        assert_eq!(seal.bill.procedures, reference.ledger().compute_open_bill().procedures);
        let sum_counts = |count: fn(&Progress) -> u64| {
            cluster.owners.iter().map(|owner| count(&owner.run)).sum::<u64>()
        };
        assert_eq!(sum_counts(Progress::count_finished_steps), reference.count_finished_steps());
        assert_eq!(seal.uncharged_step_count, reference.count_memo_hits());
    }
    assert!(duplicate_count > SEED_COUNT / 5, "only {duplicate_count} keys were charged twice");
}

#[test]
fn partitioned_job_survives_evictions_and_replaced_owners() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut cluster = generate_cluster(seed, seed % 2 == 0);
        let seal = run_job(&mut cluster, |cluster, index| match cluster.random.random_bool(0.5) {
            true => cluster.replace_owner(index),
            false => cluster.cached_values.clear(),
        });
        // A later plan omits the steps that only blocked outputs need.
        let (workload, answers) = (&cluster.workload, cluster.workload.evaluate_steps());
        let mut answered_outputs = workload.outputs.clone();
        answered_outputs.retain(|step| answers[*step as usize].is_some());
        let bill = convert_bill(&seal.bill);
        assert!(compute_expected_bill(workload, &answered_outputs).is_at_most(bill));
        assert!(bill.is_at_most(compute_expected_bill(workload, &workload.outputs)));
    }
}
