//! Reads the checkpoints of earlier releases.
//!
//! `layouts` never changes. `conversion` follows today's [`State`](crate::state::State).

mod conversion;
mod layouts;
#[cfg(test)]
mod tests;

pub use layouts::{StateV1, StateV2, StateV3, StateV4, StateV5};
