//! The statements about scheduling in `docs/simulation.md`.

use hashfold_simulation::scheduling::{Report, Statement, run_seed, run_seeds};
use std::sync::LazyLock;

static REPORTS: LazyLock<Vec<Report>> = LazyLock::new(|| run_seeds(0..160, 4, None));

#[test]
fn statements_hold_on_every_seed() {
    for Report { seed, setup, findings, .. } in &*REPORTS {
        for finding in findings {
            assert!(!finding.is_violation(), "seed {seed}: {finding:?}: {setup}");
        }
    }
}

/// A lost worker, and an early cutoff, on deep graphs whose values the caches evict within a few levels.
/// Then two whose recomputations overlap unless one plan has all of them.
#[test]
fn seeds_with_rare_situations_hold() {
    for seed in [272, 1016, 206, 306] {
        let findings = run_seed(seed, None).findings;
        assert!(findings.iter().any(|finding| finding.statement == Statement::Results));
        assert!(
            !findings.iter().any(|finding| finding.is_violation()),
            "seed {seed}: {findings:?}"
        );
    }
}

#[test]
fn seeds_reach_every_mechanism() {
    for mechanism in [
        "handover",
        "moved successors",
        "spill",
        "discard",
        "loan",
        "group write",
        "cancelling hit",
        "preemption",
        "loss",
        "survey",
    ] {
        let reports = REPORTS.iter().filter(|r| r.mechanism_counts.contains_key(mechanism));
        let seed_count = reports.count();
        assert!(seed_count >= 10, "{seed_count} seeds reach {mechanism}");
    }
}

#[test]
fn equal_seeds_give_equal_findings() {
    for report in &REPORTS[..6] {
        assert_eq!(run_seed(report.seed, None), *report);
    }
}

/// Requires every statement but `statement` to hold. That expected failure is not strict, because any
/// change of timing can make a seed miss its bug.
fn check_expected_failure(statement: Statement, seed: u64) {
    let (expected, findings): (Vec<_>, Vec<_>) = (run_seed(seed, None).findings.into_iter())
        .partition(|finding| finding.statement == statement);
    assert_eq!(expected.len(), 1, "seed {seed} does not check {statement:?}");
    assert!(!findings.iter().any(|finding| finding.is_violation()), "seed {seed}: {findings:?}");
    let outcome = if expected[0].is_violation() { "xfail" } else { "xpass" };
    println!("{outcome}: seed {seed}: {expected:?}");
}

/// `journal/open-bugs/kb55-step-executes-three-times.md`
#[test]
fn lost_worker_may_violate_only_recomputation() {
    for seed in [4268, 5448] {
        check_expected_failure(Statement::Recomputation, seed);
    }
}

/// `journal/open-bugs/step-waits-beside-idle-slot.md`
#[test]
fn refused_handovers_may_violate_only_idle_slots() {
    for seed in [5102, 74_210_010, 75_301_453] {
        check_expected_failure(Statement::IdleSlots, seed);
    }
}
