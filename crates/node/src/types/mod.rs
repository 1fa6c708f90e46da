//! The types that several components share. They depend on no component.

mod graphs;
mod jobs;
mod messages;
mod stop;

pub(crate) use graphs::*;
pub use jobs::*;
pub use messages::*;
pub(crate) use stop::Stop;
