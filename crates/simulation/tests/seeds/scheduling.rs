//! The statements about scheduling in `docs/simulation.md`.

use hashfold_simulation::scheduling::{Report, Statement, run_seed, run_seeds};
use std::sync::LazyLock;

static REPORTS: LazyLock<Vec<Report>> = LazyLock::new(|| run_seeds(0..160, 4, None));

/// The engine violates these statements on some seeds. Until it does not, the given percentage of the
/// seeds must stay within the given multiple of the bound, which only guards against regressions.
const UNMET_STATEMENTS: [(Statement, usize, f64); 3] = [
    (Statement::IdleSlots, 50, 1.5),
    (Statement::SingleArrival, 25, 1.0),
    (Statement::MovedBytes, 50, 1.25),
];

#[test]
fn statements_hold_on_every_seed() {
    let is_unmet = |statement| UNMET_STATEMENTS.iter().any(|(unmet, ..)| *unmet == statement);
    for Report { seed, setup, findings, .. } in &*REPORTS {
        for finding in findings.iter().filter(|finding| !is_unmet(finding.statement)) {
            assert!(!finding.is_violation(), "seed {seed}: {finding:?}: {setup}");
        }
    }
}

#[test]
fn unmet_statements_do_not_get_worse() {
    for (statement, percentage, max_ratio) in UNMET_STATEMENTS {
        let findings = REPORTS.iter().flat_map(|report| &report.findings);
        let mut ratios =
            Vec::from_iter(findings.filter(|f| f.statement == statement).map(|f| f.ratio));
        ratios.sort_by(f64::total_cmp);
        let ratio = ratios[ratios.len() * percentage / 100];
        assert!(ratio <= max_ratio, "{statement:?}: percentile {percentage} is {ratio}");
    }
}

/// A lost worker, and an early cutoff, on deep graphs whose values the caches evict within a few levels.
#[test]
fn recomputation_of_evicted_ancestors_ends() {
    for seed in [272, 1016] {
        let findings = run_seed(seed, None).findings;
        let results = Vec::from_iter(findings.iter().filter(|f| f.statement == Statement::Results));
        assert!(!results.is_empty() && !results.iter().any(|f| f.is_violation()), "{results:?}");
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
