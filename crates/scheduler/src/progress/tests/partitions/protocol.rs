//! Scripted cases of the protocol between the owners and the root.

use super::cluster::Cluster;
use super::workload::{WORKER_COUNT, Workload};
use crate::progress::tests::{create_handle, create_workers};
use crate::*;
use hashfold_model::{Edge, Location, Outcome, StatementId, StepIndex};
use std::collections::BTreeSet;

/// Step `i` of the chain is in partition `i`.
fn start_chain(step_count: u8) -> Cluster {
    let map = PartitionMap((0..step_count).collect());
    Cluster::new(Workload::create_chain(step_count.into()), Some(map), 0)
}

fn finish_chain(step_count: u8) -> Cluster {
    let mut cluster = start_chain(step_count);
    cluster.drive_until_idle();
    cluster
}

/// Steps 2 and 3 are in different partitions, and have one resolved key.
fn start_duplicate_steps() -> Cluster {
    let steps = [(0, vec![]), (1, vec![]), (2, vec![Edge::Strict(0)]), (2, vec![Edge::Strict(1)])];
    let map = PartitionMap(vec![0, 1, 0, 1]);
    let mut cluster = Cluster::new(Workload::new(&steps, &[2, 3]), Some(map), 0);
    let hashes = &cluster.workload.hashes;
    cluster.outcome_overrides.insert(hashes[1], cluster.workload.execute_key(hashes[0]));
    cluster
}

fn get_error(cluster: &Cluster, step: StepIndex) -> (StepIndex, StepError) {
    let (run, local_step) = cluster.locate_step(step);
    let StepResolution::Error { cause, error } = run.get_resolution(local_step) else {
        panic!("step {step} has no error");
    };
    (run.get_global_cause(cause), error.clone())
}

#[test]
fn map_has_ranges_of_consecutive_homes_with_similar_step_counts() {
    let create_map = |homes: &[u32], range_count| {
        let plan = (1..).zip(homes).map(|(step, &home)| PlannedStep { step, home, rank: 0 });
        PartitionMap::from_plan(homes.len() + 1, Vec::from_iter(plan).iter(), range_count)
    };
    assert_eq!(create_map(&[9, 2, 7, 2, 4, 2], 2).0, [0, 2, 1, 2, 1, 2, 1]);
    assert_eq!(create_map(&[5, 5, 5, 8], 200).0, [0, 1, 1, 1, 2]);
    assert_eq!(create_map(&[1, 2], 0).0, [0, 0, 0]);
    assert_eq!(create_map(&[], 4).count_partitions(), 1);
    assert_eq!(create_map(&Vec::from_iter(0..3000), u8::MAX).count_partitions(), 256);
}

#[test]
fn output_under_a_shared_budget_becomes_durable_only_when_allowed() {
    let mut workload = Workload::create_chain(2);
    workload.context.budget = Some(1);
    let mut cluster = Cluster::new(workload, Some(PartitionMap(vec![0, 1])), 0);
    cluster.drive_until_idle();
    let seal = cluster.seal_job().unwrap();
    assert!(seal.is_finished);
    cluster.owners[0].run.set_job_seal(Some(seal));
    assert!(cluster.owners[0].run.exceeds_shared_budget());
    let run = &mut cluster.owners[1].run;
    run.allow_persistence(true);
    assert_eq!((run.is_finished(), run.take_unpersisted_outputs()), (false, vec![1]));
}

#[test]
fn crossings_are_counted_along_a_path() {
    let run = Workload::create_chain(6).plan_run();
    assert_eq!(run.count_crossings(&PartitionMap(vec![1, 1, 1, 2, 2, 2])), 1);
    assert_eq!(run.count_crossings(&PartitionMap(vec![1, 2, 1, 2, 1, 1])), 4);
}

#[test]
fn values_cross_partitions_before_any_entry() {
    let mut cluster = start_chain(4);
    (0..4).for_each(|index| _ = cluster.drive_owner(index));
    assert_eq!(cluster.executions.len(), 4);
    cluster.drive_until_idle();
    assert_eq!(cluster.executions.len(), 4);
}

#[test]
fn delivered_import_is_not_forwarded_when_it_settles() {
    let mut cluster = start_chain(2);
    cluster.drive_owner(1);
    cluster.drive_owner(0);
    cluster.deliver_message();
    let (run, import) = (&mut cluster.owners[1].run, 0);
    assert!(run.find_value(import).is_some() && run.poll_assignment().is_none());
}

#[test]
fn export_follows_a_consumer_that_is_planned_again() {
    let mut cluster = start_chain(2);
    cluster.drive_owner(1);
    let run = &mut cluster.owners[1].run;
    let (mut workers, lost_worker) = (create_workers(WORKER_COUNT), run.get_assignee(1));
    workers.retain(|worker| worker.node != lost_worker);
    run.set_workers(workers);
    cluster.drive_owner(1);
    assert!(matches!(cluster.messages[0].entries[..], [OwnerEntry::Reroute { .. }]));
    cluster.deliver_message();
    (0..2).for_each(|index| _ = cluster.drive_owner(index));
    assert_eq!(cluster.executions.len(), 2);
}

#[test]
fn job_without_losses_sends_one_entry_for_each_import() {
    let seals = finish_chain(3).collect_seals(&BTreeSet::new());
    let queued_counts = Vec::from_iter(seals.into_iter().map(|seal| seal.queued_counts));
    assert_eq!(queued_counts, [[0, 1, 0], [0, 0, 1], [0, 0, 0]]);
}

#[test]
fn consumer_that_used_another_value_than_its_import_runs_again() {
    let mut cluster = start_chain(2);
    let finished = FinishedStep {
        key_prefix: 1,
        outcome: Outcome::Value(create_handle("wrong", 8)),
        holders: Default::default(),
        executor: 0,
        was_executed: true,
        witness: None,
        hit_witness: None,
        is_unchecked_hit: false,
        is_check: false,
        durability: crate::OutputDurability::Cached,
        charges: Default::default(),
        diagnostic: String::new(),
    };
    cluster.owners[1].run.report_step(0, (1, Binding::default()), StepResult::Finished(finished));
    cluster.drive_until_idle();
    let (_, expected_outcome) = cluster.workload.evaluate_steps()[1].unwrap();
    let resolution = cluster.owners[1].run.get_resolution(1);
    assert!(matches!(resolution, StepResolution::Settled(outcome) if outcome == expected_outcome));
}

#[test]
fn abort_crosses_partitions_with_its_cause() {
    let mut cluster = start_chain(3);
    let (run, abort) = (&mut cluster.owners[0].run, StepAbort::from(AbortReason::DiskSpace));
    run.update_plan();
    let result = StepResult::Aborted(abort.clone(), Spending::default());
    run.report_step(run.get_assignee(0), (0, Binding::default()), result);
    cluster.drive_until_idle();
    assert_eq!(get_error(&cluster, 2), (0, StepError::Aborted(abort)));
    assert_eq!(cluster.executions, []);
}

#[test]
fn lost_values_are_recomputed_once_across_partitions() {
    let mut cluster = finish_chain(3);
    let outcomes = cluster.workload.evaluate_steps().into_iter().flatten().map(|answer| answer.1);
    assert_eq!(BTreeSet::from_iter(outcomes).len(), 3, "the steps must have distinct values");
    cluster.cached_values.clear();
    cluster.executions.clear();
    cluster.owners[2].run.reconfirm_outputs();
    cluster.drive_until_idle();
    assert_eq!(cluster.executions, [0, 1, 2].map(|step| (step, ExecutionMode::Recompute)));
    let seal = cluster.seal_job().unwrap();
    assert_eq!((seal.is_finished, seal.bill.execution_count), (true, 3));
}

#[test]
fn sibling_statements_are_not_conflicting_claims() {
    let mut cluster = start_duplicate_steps();
    let (key, _) = cluster.workload.evaluate_steps()[2].unwrap();
    let foreign_statement = StatementId(7);
    cluster.claims.insert(key, [foreign_statement].into());
    cluster.drive_until_idle();
    assert_eq!(cluster.claims[&key].len(), 3);
    assert_eq!(cluster.seal_job().unwrap().conflicting_claims, [foreign_statement]);
}

#[test]
fn duplicate_keeps_a_payer_when_the_lower_partition_is_replaced() {
    let mut cluster = start_duplicate_steps();
    cluster.drive_until_idle();
    let seal = cluster.seal_job().unwrap();
    assert_eq!((seal.bill.execution_count, seal.duplicate_count), (3, 1));
    cluster.replace_owner(0);
    cluster.drive_owner(1);
    let seal = cluster.seal_job().unwrap();
    assert_eq!((seal.bill.execution_count, seal.duplicate_count, seal.is_finished), (2, 0, false));
}

#[test]
fn duplicate_is_found_if_only_one_seal_lists_it_as_shared() {
    let mut cluster = start_duplicate_steps();
    cluster.drive_until_idle();
    let prefixes = BTreeSet::from([cluster.workload.evaluate_steps()[2].unwrap().0.get_prefix()]);
    let seals = [cluster.create_seal(0, &prefixes), cluster.create_seal(1, &BTreeSet::new())];
    let rejection = combine_seals(&seals, &cluster.epochs, 0).unwrap_err();
    assert_eq!(rejection, SealRejection::SharedPrefixes(prefixes));
}

#[test]
fn seals_are_rejected_until_a_new_owner_repeats_its_exports() {
    let mut cluster = finish_chain(2);
    cluster.replace_owner(0);
    assert_eq!(cluster.seal_job().unwrap_err(), SealRejection::StaleEpoch(1));
    cluster.drive_owner(1);
    cluster.deliver_message();
    assert_eq!(cluster.seal_job().unwrap_err(), SealRejection::UnconfirmedImport(1));
    cluster.drive_until_idle();
    assert_eq!(cluster.seal_job().unwrap().bill.execution_count, 2);
}

#[test]
fn message_of_a_replaced_owner_is_ignored() {
    for replaced_index in [0, 1] {
        let mut cluster = start_chain(2);
        cluster.drive_owner(0);
        let message = cluster.messages.pop().unwrap();
        cluster.replace_owner(replaced_index);
        cluster.drive_owner(1);
        assert!(cluster.owners[1].run.handle_owner_message(message).is_none());
        assert!(cluster.owners[1].run.dependencies.steps[0].is_pending());
    }
}

#[test]
fn seals_need_every_partition_and_equal_counts() {
    let mut cluster = finish_chain(2);
    let seals = cluster.collect_seals(&BTreeSet::new());
    let get_rejection =
        |seals, fault_count| combine_seals(seals, &[0, 0], fault_count).unwrap_err();
    assert_eq!(get_rejection(&seals[..1], 0), SealRejection::IncompleteSet);
    assert_eq!(get_rejection(&seals[1..], 0), SealRejection::IncompleteSet);
    assert_eq!(get_rejection(&seals, 1), SealRejection::FaultCountMismatch(0));
    cluster.owners[1].run.ledger_mut().renew_statements((1, Bill::default()), |_| None);
    assert_eq!(cluster.seal_job().unwrap_err(), SealRejection::PaymentCountMismatch(1));
}

#[test]
fn seal_with_an_unreachable_cost_is_rejected() {
    let mut cluster = finish_chain(2);
    let (ledger, key) = (cluster.owners[1].run.ledger_mut(), create_handle("key", 0).hash);
    let charges = vec![Charge::Reduction { key, cost: None }];
    ledger.add_spending(Spending { charges, aborted_price: 0 });
    ledger.handle_reads(vec![(key, RecordedCost::Unreachable)]);
    assert_eq!(cluster.seal_job().unwrap_err(), SealRejection::MissingCost(1));
}

#[test]
fn seal_from_before_a_fault_arrived_is_rejected() {
    let mut cluster = finish_chain(3);
    let earlier_seal = cluster.create_seal(2, &BTreeSet::new());
    let faulted_key = cluster.workload.hashes[0];
    cluster.owners.iter_mut().for_each(|owner| {
        owner
            .run
            .apply_faults(|key| (*key == faulted_key).then_some(crate::FaultVisibility::Visible))
    });
    let rejection = cluster.seal_job().unwrap_err();
    assert_eq!(rejection, SealRejection::SequenceMismatch { sender: 0, receiver: 1 });
    cluster.drive_until_idle();
    assert_eq!(get_error(&cluster, 2), (0, StepError::DeterminismFault));
    let faulted_steps = cluster.owners.iter().map(|owner| owner.run.list_faulted_steps());
    assert_eq!(Vec::from_iter(faulted_steps), [vec![0], vec![], vec![]]);
    let mut seals = cluster.collect_seals(&BTreeSet::new());
    assert!(combine_seals(&seals, &cluster.epochs, 0).is_ok());
    seals[2] = earlier_seal;
    let rejection = combine_seals(&seals, &cluster.epochs, 0).unwrap_err();
    assert_eq!(rejection, SealRejection::SequenceMismatch { sender: 1, receiver: 2 });
}

#[test]
fn other_outcome_from_a_new_owner_is_recorded_as_a_disagreement() {
    let mut cluster = finish_chain(2);
    let (key, outcome) = cluster.workload.evaluate_steps()[0].unwrap();
    let wrong_outcome = Outcome::Value(create_handle("wrong", 8));
    cluster.outcome_overrides.insert(key, wrong_outcome);
    cluster.replace_owner(0);
    cluster.drive_until_idle();
    assert_eq!(cluster.evidence[&key], [outcome, wrong_outcome].into());
    assert_eq!(cluster.seal_job().unwrap_err(), SealRejection::UnconfirmedImport(1));
    cluster.owners[0].run.apply_faults(|faulted_key| {
        (*faulted_key == key).then_some(crate::FaultVisibility::Visible)
    });
    cluster.drive_until_idle();
    assert_eq!(get_error(&cluster, 1), (0, StepError::DeterminismFault));
    assert!(cluster.seal_job().unwrap().is_finished);
}

#[test]
fn exporter_records_the_disagreement_that_a_worker_reports_for_an_import() {
    let mut cluster = finish_chain(3);
    let (key, outcome) = cluster.workload.evaluate_steps()[1].unwrap();
    for (name, key_prefix) in [("value of another key", 1), ("wrong", key.get_prefix())] {
        let location = Location { handle: create_handle(name, 8), holders: [3][..].into() };
        let result = StepResult::Disagreement { key_prefix, location };
        cluster.owners[2].run.report_step(0, (0, Binding::default()), result);
    }
    cluster.drive_until_idle();
    let expected_outcomes = [outcome, Outcome::Value(create_handle("wrong", 8))];
    assert_eq!(cluster.evidence[&cluster.workload.hashes[1]], expected_outcomes.into());
}

#[test]
fn job_that_executes_twice_finishes_after_each_owner_has_checked_its_own_steps() {
    let mut workload = Workload::create_chain(2);
    workload.context.executes_twice = true;
    let mut cluster = Cluster::new(workload, Some(PartitionMap(vec![0, 1])), 0);
    cluster.drive_until_idle();
    for index in [1, 0] {
        assert!(!cluster.seal_job().unwrap().is_finished);
        assert!(cluster.owners[index].run.request_all_checks());
        cluster.drive_until_idle();
    }
    assert!(cluster.seal_job().unwrap().is_finished);
    assert_eq!(Vec::from_iter(cluster.executions.iter().map(|(step, _)| *step)), [0, 1, 1, 0]);
}

#[test]
fn fork_of_the_root_recomputes_the_input_of_a_merged_step() {
    let mut cluster = finish_chain(3);
    for index in [1, 2] {
        let outcomes = cluster.owners[index].run.export_all_outcomes();
        cluster.owners[0].run.merge_outcomes(outcomes);
    }
    assert!(!cluster.owners[2].run.request_check(0, CheckPurpose::Sampled, &[]));
    assert!(!cluster.owners[0].run.request_check(2, CheckPurpose::Sampled, &[]));
    let mut fork = cluster.owners[0].run.fork_for_checks(vec![2]);
    fork.set_workers(create_workers(WORKER_COUNT));
    assert!(fork.request_check(2, CheckPurpose::Sampled, &[]));
    fork.update_plan();
    assert!(fork.take_value_requests().is_some());
    fork.handle_pin_holders(std::iter::empty(), &[]);
    fork.update_plan();
    assert_eq!(fork.count_assigned_steps(), 3);
}

#[test]
fn unreported_consumer_of_an_import_withdraws_its_block() {
    for loses_workers in [false, true] {
        let mut cluster = start_chain(2);
        cluster.drive_owner(1);
        if loses_workers {
            cluster.owners[1].run.set_workers(Vec::new());
            cluster.owners[1].run.set_workers(create_workers(WORKER_COUNT));
        }
        cluster.drive_until_idle();
        let run = &mut cluster.owners[1].run;
        assert!(run.is_finished());
        run.withdraw_incomplete_blocks();
        assert_eq!(run.ledger_mut().take_claims().len(), usize::from(loses_workers));
    }
}

#[test]
fn uncertain_block_is_claimed_again_before_the_seal() {
    for loses_workers in [false, true] {
        let mut cluster = start_chain(2);
        cluster.drive_owner(1);
        cluster.owners[1].run.withdraw_uncertain_blocks();
        if loses_workers {
            cluster.owners[1].run.set_workers(Vec::new());
            cluster.owners[1].run.set_workers(create_workers(WORKER_COUNT));
        }
        cluster.drive_until_idle();
        let run = &mut cluster.owners[1].run;
        run.withdraw_uncertain_blocks();
        assert_eq!(run.ledger_mut().take_claims().len(), usize::from(loses_workers));
        run.withdraw_incomplete_blocks();
        assert!(run.ledger_mut().take_claims().is_empty());
    }
}

#[test]
fn owner_replans_in_its_range_while_enough_of_it_remains() {
    let steps = Vec::from_iter((0..800).map(|step| (step, vec![])));
    let workload = Workload::new(&steps, &Vec::from_iter(0..800));
    let mut root = workload.plan_run();
    root.placement.partition.root_plan.clear();
    root.set_workers(create_workers(20));
    root.update_plan();
    let partition = root.split_run(&root.create_partition_map(2), &[0; 3]).remove(0);
    let planning = (0, PlacementPolicy::Planned, 0);
    let mut run = Progress::from_partition(partition, &[0; 3], workload.context, planning);
    let range_end = run.placement.partition.home_range.end;
    for (lost_count, expects_other_homes) in [(0, false), (2, false), (range_end - 1, true)] {
        run.set_workers(create_workers(20).split_off(lost_count as usize));
        run.update_plan();
        let mut homes = (0..run.graph().step_count()).map(|step| run.get_assignee(step as u32));
        assert_eq!(homes.any(|home| home >= range_end), expects_other_homes, "{lost_count} lost");
    }
}

/// The first of two partitions of 800 steps on 20 workers. All steps share their module.
fn start_first_partition() -> (Progress, Vec<PlannedStep>) {
    let mut steps = vec![(0, vec![])];
    steps.extend((0..800).map(|step| (step % 2, vec![Edge::Lazy(step)])));
    let workload = Workload::new(&steps, &Vec::from_iter(1..=800));
    let mut root = workload.plan_run();
    root.placement.partition.root_plan.clear();
    root.set_workers(create_workers(20));
    root.update_plan();
    let partition = root.split_run(&root.create_partition_map(2), &[0; 3]).remove(0);
    let (plan, planning) = (partition.plan.clone(), (0, PlacementPolicy::Planned, 0));
    (Progress::from_partition(partition, &[0; 3], workload.context, planning), plan)
}

#[test]
fn only_the_steps_of_an_unready_home_leave_the_plan_of_the_root() {
    let (mut run, plan) = start_first_partition();
    run.set_workers(create_workers(20).split_off(1));
    run.update_plan();
    assert!(plan.iter().any(|planned| planned.home == 0));
    for PlannedStep { step, home, .. } in plan {
        assert_eq!(run.get_assignee(step) == home, home != 0, "step {step} with home {home}");
    }
}

#[test]
fn owner_surveys_only_its_range_and_the_workers_that_it_has_used() {
    let (mut run, _) = start_first_partition();
    run.set_workers(create_workers(20));
    run.update_plan();
    run.request_contact(19);
    let holders = run.placement.list_possible_holders(&create_workers(20));
    let expected = run.placement.partition.home_range.clone().chain([19]);
    assert_eq!(Vec::from_iter(holders.iter().map(|worker| worker.node)), Vec::from_iter(expected));
    assert!(holders.len() < 15);
}

#[test]
fn owner_probes_its_busy_workers_at_a_bounded_rate() {
    let (mut run, _) = start_first_partition();
    run.set_workers(create_workers(20));
    run.update_plan();
    let mut probe_count = 0;
    for tick in 0..400 {
        run.set_time(std::time::Duration::from_millis(10 * tick));
        run.probe_workers();
        while let Some((node, assignment)) = run.poll_assignment() {
            probe_count += usize::from(assignment.steps.is_empty());
            let status = crate::WorkerStatus { queued_count: 1, ..Default::default() };
            run.handle_assignment_reply(node, Ok(status));
        }
    }
    assert!((10..=100).contains(&probe_count), "{probe_count} probes in 4 s");
}

#[test]
fn holders_of_a_shared_input_get_no_steps_of_another_range() {
    let (mut run, plan) = start_first_partition();
    for (index, hash) in (0..).zip(run.graph().objects().to_vec()) {
        let handle = hashfold_model::Handle { hash, ..create_handle("", 2 << 20) };
        run.set_object(index, Location { handle, holders: [17, 18, 19].into_iter().collect() });
    }
    run.set_workers(create_workers(20).split_off(1));
    run.update_plan();
    let range = run.placement.partition.home_range.clone();
    assert!(
        range.end < 17
            && plan.iter().all(|planned| range.contains(&run.get_assignee(planned.step)))
    );
}

#[test]
fn long_chain_of_lost_values_is_reported_as_deep() {
    for (step_count, is_deep) in [(9, false), (10, true)] {
        let mut cluster = finish_chain(step_count);
        cluster.cached_values.clear();
        cluster.owners.last_mut().unwrap().run.reconfirm_outputs();
        cluster.drive_until_idle();
        assert_eq!(cluster.owners.iter().any(|owner| owner.run.has_deep_recomputation()), is_deep);
    }
}

/// Ten chains of two steps form a ring, so each owner both imports and exports a lost value.
#[test]
fn unrelated_lost_values_are_not_reported_as_deep() {
    const CHAIN_COUNT: u32 = 10;
    let leaves = (0..CHAIN_COUNT).map(|chain| (chain, vec![]));
    let consumers = (0..CHAIN_COUNT).map(|chain| (CHAIN_COUNT, vec![Edge::Strict(chain)]));
    let outputs = Vec::from_iter(CHAIN_COUNT..2 * CHAIN_COUNT);
    let workload = Workload::new(&Vec::from_iter(leaves.chain(consumers)), &outputs);
    let partitions = (0..2 * CHAIN_COUNT).map(|step| (step + step / CHAIN_COUNT) % CHAIN_COUNT);
    let map = PartitionMap(partitions.map(|partition| partition as u8).collect());
    let mut cluster = Cluster::new(workload, Some(map), 0);
    cluster.drive_until_idle();
    cluster.cached_values.clear();
    for index in (0..CHAIN_COUNT as usize).rev() {
        let run = &mut cluster.owners[index].run;
        run.reconfirm_outputs();
        for step in run.take_unpersisted_outputs() {
            run.handle_persistence(step, Some(run.find_value(step).unwrap().handle.hash));
        }
        cluster.drive_owner(index);
        while !cluster.messages.is_empty() {
            cluster.deliver_message();
        }
    }
    cluster.drive_until_idle();
    assert!(!cluster.owners.iter().any(|owner| owner.run.has_deep_recomputation()));
}

#[test]
fn key_of_two_partitions_is_either_waived_once_or_charged() {
    for (waiver_count, expected_counts) in [(1, (3, 0)), (2, (2, 1))] {
        let mut cluster = start_duplicate_steps();
        cluster.drive_until_idle();
        let (key, _) = cluster.workload.evaluate_steps()[2].unwrap();
        for owner in &mut cluster.owners[..waiver_count] {
            owner.run.ledger_mut().handle_statuses(vec![(key, PaymentStatus::Unknown)]);
        }
        let bill = cluster.seal_job().unwrap().bill;
        assert_eq!((bill.execution_count, bill.waived.execution_count), expected_counts);
    }
}
