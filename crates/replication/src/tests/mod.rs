//! Tests of whole clusters on the simulated network and disk.

mod cluster;
mod deletion;
mod faults;
mod objects;
mod records;
mod repair;
mod transfers;
