//! Runs whole production nodes on a simulated network, disk and clock, under seeded faults.
//!
//! A run has three phases. Clients submit jobs while faults are injected. Then a minority of the
//! nodes is lost for good, at one instant. Then the survivors must finish every accepted job, and
//! serve what was returned before. Equal options give an equal run. See `docs/simulation.md`.

mod audit;
mod checker;
mod client;
mod cluster;
mod dataset;
mod engine;
mod faults;
mod logging;
mod random;
mod runner;
mod scenario;
pub mod scheduling;
mod scripts;
mod stripes;
mod workload;

pub use checker::{Promise, Violation};
pub use logging::create_log_layer;
pub use runner::{Report, run_seed, run_seeds};
pub use scenario::Scenario;

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// `None` lets the seed choose 5 to 9.
    pub node_count: Option<u32>,
    /// `None` lets the seed choose.
    pub scenario: Option<Scenario>,
    /// Breaks every disk's sync on purpose, to show that the checkers notice.
    pub ignores_syncs: bool,
    /// Stripes nearly all blobs, with a code and a policy that the seed chooses.
    pub uses_stripes: bool,
    /// Gives tenants weights and jobs priorities, and nodes memory for only one job and a few steps.
    pub is_overloaded: bool,
}
