//! Whole control logs on the simulated network and disk. `RUST_LOG=info` shows their events.

mod backups;
mod barriers;
mod commands;
mod failures;
mod harness;
mod membership;
mod moves;
mod restores;
mod rollbacks;
mod seeded_faults;
