//! The scenarios with a fixed sequence of faults.

use crate::{assert_no_violation, collect_reports};
use hashfold_simulation::{Options, Scenario};

fn check_seeds(scenario: Scenario, seed_count: u64) {
    let reports =
        collect_reports(0..seed_count, &Options { scenario: Some(scenario), ..Options::default() });
    assert_no_violation(&reports);
    assert!(reports.iter().all(|report| report.checked_read_count >= 200));
}

#[test]
fn nothing_is_lost_or_reported_absent_while_a_handoff_after_growth_is_blocked() {
    check_seeds(Scenario::Growth, 6);
}

#[test]
fn nothing_is_lost_or_reported_absent_after_two_overlapping_outages() {
    check_seeds(Scenario::TwoOutages, 4);
}

#[test]
fn a_restored_cluster_has_everything_from_before_its_backup() {
    check_seeds(Scenario::Restore, 8);
}

/// Above 24 nodes, a rolling backup gives every disk a new incarnation.
#[test]
fn a_large_restored_cluster_has_everything_from_before_its_backup() {
    let options =
        Options { scenario: Some(Scenario::Restore), node_count: Some(26), ..Options::default() };
    assert_no_violation(&collect_reports(0..3, &options));
}

/// For the scenarios that have few objects, and so need more seeds for as many reads.
fn check_small_seeds(scenario: Scenario) {
    let reports =
        collect_reports(0..16, &Options { scenario: Some(scenario), ..Options::default() });
    assert_no_violation(&reports);
    assert!(reports.iter().all(|report| report.checked_read_count >= 16));
}

#[test]
fn a_job_needs_its_own_copy_of_an_earlier_literal() {
    check_small_seeds(Scenario::LiteralInputs);
}

#[test]
fn an_inherited_directory_has_its_entries() {
    check_small_seeds(Scenario::InheritedDirectory);
}

#[test]
fn a_directory_has_its_entries_after_an_outage_during_its_publication() {
    check_small_seeds(Scenario::PublicationOutage);
}

#[test]
fn a_repeated_deletion_takes_no_later_upload() {
    check_small_seeds(Scenario::RepeatedDeletion);
}

#[test]
fn removals_succeed_in_a_large_cluster_whose_nodes_have_failed_in_turn() {
    check_seeds(Scenario::SuccessiveFailures, 2);
}

fn check_seeds_with_exact_bills(scenario: Scenario, seed_count: u64) {
    let reports =
        collect_reports(0..seed_count, &Options { scenario: Some(scenario), ..Options::default() });
    assert_no_violation(&reports);
    assert!(reports.iter().all(|report| report.exact_bill_count == 1));
}

#[test]
fn releases_quotas_bills_and_removals_are_right_under_steady_churn() {
    check_seeds_with_exact_bills(Scenario::SteadyChurn, 4);
}

#[test]
fn the_loss_of_a_failure_domain_blocks_nothing() {
    check_seeds_with_exact_bills(Scenario::LostDomain, 4);
}

#[test]
fn deletion_frees_space_after_uploads_have_filled_every_disk() {
    check_seeds(Scenario::FullDisks, 4);
}

#[test]
fn a_power_loss_during_three_removals_loses_nothing() {
    check_seeds(Scenario::InterruptedRemoval, 12);
}

#[test]
fn drained_nodes_hand_off_later_uploads_before_they_leave() {
    check_seeds(Scenario::WritesAfterDrain, 12);
}

#[test]
fn jobs_finish_beside_a_node_that_reaches_only_the_leader() {
    check_seeds(Scenario::ReachesOnlyLeader, 12);
}

#[test]
fn jobs_finish_beside_a_node_in_a_crash_loop() {
    check_seeds(Scenario::CrashLoop, 12);
}

#[test]
fn repair_ends_beside_a_disk_that_stays_full() {
    check_seeds(Scenario::RepairBesideFullDisk, 6);
}

#[test]
fn a_disk_that_is_reported_as_repaired_no_longer_counts_as_a_failure() {
    check_seeds(Scenario::FailuresAfterRepair, 12);
}

#[test]
fn wait_recomputes_lost_outputs_as_soon_as_three_emptied_nodes_are_back() {
    check_small_seeds(Scenario::WaitAfterReplacement);
}

#[test]
fn a_removed_node_stops_coordinating_its_jobs() {
    let options = Options { scenario: Some(Scenario::RemovedCoordinator), ..Options::default() };
    assert_no_violation(&collect_reports(0..12, &options));
}

#[test]
fn a_partitioned_job_survives_a_takeover_without_its_layout() {
    let options = Options { scenario: Some(Scenario::TakeoverWithoutLayout), ..Options::default() };
    assert_no_violation(&collect_reports(0..16, &options));
}

#[test]
fn stripes_survive_the_scripts_that_move_or_lose_disks() {
    use Scenario::*;
    for scenario in [Restore, LostDomain, InterruptedRemoval, FailuresAfterRepair] {
        let options =
            Options { scenario: Some(scenario), uses_stripes: true, ..Options::default() };
        let reports = collect_reports(0..4, &options);
        assert_no_violation(&reports);
        assert!(reports.iter().any(|report| report.max_shard_count > 0));
    }
}

#[test]
fn a_ref_keeps_its_object_or_is_refused() {
    let options = Options { scenario: Some(Scenario::Refs), ..Options::default() };
    assert_no_violation(&collect_reports(0..6, &options));
}

#[test]
fn a_recipient_keeps_only_the_inputs_of_its_started_jobs() {
    let options = Options { scenario: Some(Scenario::Shares), ..Options::default() };
    assert_no_violation(&collect_reports(0..4, &options));
}
