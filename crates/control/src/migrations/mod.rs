//! Reads the checkpoints and the backed-up states of earlier releases.
//!
//! `layouts` never changes. `conversion` follows today's [`State`](crate::state::State).

mod conversion;
mod layouts;
#[cfg(test)]
mod tests;

use crate::log_file::FORMAT_VERSION;
use crate::state::State;
use hashfold_model::wire::{self, DecodeError};
use layouts::{StateV1, StateV2, StateV3, StateV4, StateV5, StateV6};
use serde::de::DeserializeOwned;

/// A stored value that embeds a [`State`], and has the checkpoint's format version as its first byte.
pub trait StateContainer: Sized {
    /// `S` is the layout of the embedded state.
    fn decode_layout<S: DeserializeOwned + Into<State>>(body: &[u8]) -> Result<Self, DecodeError>;
}

impl StateContainer for State {
    fn decode_layout<S: DeserializeOwned + Into<State>>(body: &[u8]) -> Result<Self, DecodeError> {
        wire::decode::<S>(body).map(S::into)
    }
}

pub fn decode_any_version<T: StateContainer>(bytes: &[u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((1, body)) => T::decode_layout::<StateV1>(body),
        Some((2, body)) => T::decode_layout::<StateV2>(body),
        Some((3, body)) => T::decode_layout::<StateV3>(body),
        Some((4, body)) => T::decode_layout::<StateV4>(body),
        Some((5, body)) => T::decode_layout::<StateV5>(body),
        Some((6, body)) => T::decode_layout::<StateV6>(body),
        _ => T::decode_layout::<State>(wire::strip_version(FORMAT_VERSION, bytes)?),
    }
}
