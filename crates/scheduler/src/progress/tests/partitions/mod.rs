//! Partitioned runs, with all owners in one thread.

mod cluster;
mod protocol;
mod random_splits;
mod workload;
