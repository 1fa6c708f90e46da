//! Derives from one tenant's requests what it must be able to read, and what it must pay.
//!
//! The simulation and the history check share these rules. They use only what clients send and
//! receive, and none of the code that implements retention or billing.

mod billing;
mod refs;
mod retention;
mod shares;

pub use billing::{Bill, BillingOracle, Charge};
pub use refs::{RefKey, RefOracle};
pub use retention::{Expectation, Interval, RequestId, RetentionOracle};
pub use shares::ShareOracle;
