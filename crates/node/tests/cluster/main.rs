//! Whole nodes with the real sandbox, on the simulated network and disk.

mod billing;
mod compilation;
mod compiler_failures;
mod deletion;
mod doubts;
mod dynamic_graphs;
mod failures;
mod faulty_engine;
mod harness;
mod isolation;
mod large_cluster;
mod limits;
mod maintenance;
mod next_night;
mod prefixes;
mod recording_engine;
mod release;
mod relocation;
mod reruns;
mod restoration;
mod sampled_checks;
mod static_graphs;
mod sweep;
mod upgrade;
mod verification;
