//! The seeds that CI runs. `docs/simulation.md` shows how to run more, and how to debug one.

#[path = "seeds/scheduling.rs"]
mod scheduling;
#[path = "seeds/scripts.rs"]
mod scripts;

use hashfold_simulation::{Options, Promise, Report, run_seed, run_seeds};
use std::ops::Range;
use std::time::Duration;

fn collect_reports(seeds: Range<u64>, options: &Options) -> Vec<Report> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let mut reports = Vec::new();
    run_seeds(seeds, options, thread_count, Duration::from_secs(600), |report| {
        reports.push(report)
    });
    reports
}

fn assert_no_violation(reports: &[Report]) {
    let failures: Vec<_> = reports.iter().filter(|report| !report.violations.is_empty()).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn promises_hold_under_random_faults() {
    let reports = collect_reports(0..300, &Options::default());
    assert_no_violation(&reports);
    let sum = |count: fn(&Report) -> usize| reports.iter().map(count).sum::<usize>();
    assert!(sum(|report| report.reported_job_count) > 1000);
    assert!(sum(|report| report.incremental_job_count) > 100);
    assert!(sum(|report| report.returned_result_count) > 5000);
    assert!(sum(|report| report.reported_fault_count) > 0);
    assert!(sum(|report| report.checked_read_count) > 10_000);
    assert!(sum(|report| report.exact_bill_count) > 200);
    assert!(sum(|report| report.relocation_count) > 10);
    assert!(sum(|report| report.timeout_count) > 10);
}

/// On an earlier commit, these seeds showed `journal/bugs/damage-is-not-a-third-failure.md`.
#[test]
fn damaged_file_counts_as_a_third_failure() {
    for seed in [72003345, 72017253] {
        assert_no_violation(&[run_seed(seed, &Options::default())]);
    }
}

/// On an earlier commit, these seeds showed `journal/bugs/job-hangs-after-a-loss.md`.
#[test]
fn adopted_workers_ignore_no_step() {
    for seed in [72029545, 72031130, 72035896, 72038096] {
        assert_no_violation(&[run_seed(seed, &Options::default())]);
    }
}

/// On an earlier commit, this seed showed `journal/bugs/step-is-waived-after-a-loss.md`.
#[test]
fn lost_minority_waives_no_key_with_an_intact_holder() {
    assert_no_violation(&[run_seed(72035549, &Options::default())]);
}

/// On an earlier commit, this seed showed `journal/bugs/checked-job-stalls-after-a-loss.md`.
#[test]
fn lost_minority_stalls_no_checked_job() {
    let options = Options { uses_stripes: true, ..Options::default() };
    assert_no_violation(&[run_seed(73500001, &options)]);
}

/// On an earlier commit, this seed showed `journal/bugs/stale-node-restores-deleted-objects.md`.
#[test]
fn lost_minority_leaves_no_deleted_blob() {
    let options = Options { uses_stripes: true, ..Options::default() };
    assert_no_violation(&[run_seed(73500390, &options)]);
}

#[test]
fn promises_hold_with_stripes() {
    let reports = collect_reports(0..60, &Options { uses_stripes: true, ..Options::default() });
    assert_no_violation(&reports);
    assert!(reports.iter().filter(|report| report.max_shard_count >= 20).count() >= 30);
}

#[test]
fn promises_hold_under_overload() {
    let reports = collect_reports(0..40, &Options { is_overloaded: true, ..Options::default() });
    assert_no_violation(&reports);
    let seed_count = reports.iter().filter(|report| report.delayed_submission_count > 0).count();
    println!("{seed_count} seeds delay a submission");
    assert!(seed_count >= 20);
}

#[test]
fn promises_hold_in_a_cluster_that_uses_relays() {
    assert_no_violation(&[run_seed(30, &Options { node_count: Some(70), ..Options::default() })]);
}

/// On an earlier commit, this seed showed `journal/bugs/stale-node-skips-recovery.md`.
#[test]
fn results_stay_available_after_four_nodes_fail() {
    assert_no_violation(&[run_seed(44_042_224, &Options::default())]);
}

/// On an earlier commit, the checker looked for a tail call's claims at the holders of its resolved key.
#[test]
fn waiver_of_a_tail_call_is_accepted() {
    assert_no_violation(&[run_seed(7_300_178, &Options::default())]);
}

#[test]
fn equal_seeds_give_equal_runs() {
    let options = Options::default();
    for report in collect_reports(1000..1012, &options) {
        assert_eq!(run_seed(report.seed, &options), report);
    }
}

#[test]
fn checkers_notice_disks_that_ignore_syncs() {
    let reports = collect_reports(0..24, &Options { ignores_syncs: true, ..Options::default() });
    let mut violations = reports.iter().flat_map(|report| &report.violations);
    assert!(violations.any(|violation| violation.promise != Promise::Invariant));
}

#[test]
fn corrupting_node_with_a_full_disk_is_doubted() {
    let violations = run_seed(75_800_773, &Options::default()).violations;
    assert!(violations.is_empty(), "{violations:#?}");
}

/// `journal/open-bugs/batch-upload-stalls-after-a-loss.md`. This expected failure is not strict,
/// because any change of timing can make a seed miss its bug.
#[test]
fn stalled_batch_upload_may_violate_only_completion() {
    let options = Options { uses_stripes: true, ..Options::default() };
    let violations = run_seed(76_109_576, &options).violations;
    let is_expected = violations.iter().all(|violation| violation.promise == Promise::Completion);
    assert!(is_expected, "{violations:#?}");
    println!("{}: {violations:?}", if violations.is_empty() { "xpass" } else { "xfail" });
}
