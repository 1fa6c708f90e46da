//! The types that several components share. They depend on no component.

mod graphs;
mod jobs;
mod messages;
mod reports;
mod stop;

pub(crate) use graphs::*;
pub use jobs::*;
pub(crate) use messages::*;
pub use reports::*;
pub(crate) use stop::Stop;
