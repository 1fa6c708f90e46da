//! The serialization of messages and stored records. Nothing encoded here enters a memo key.

use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
#[error("malformed binary encoding: {0}")]
pub struct DecodeError(String);

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("every sequence has a known length")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Prefixes the encoding with a format version, for values that are stored.
pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

pub fn decode_versioned<'a, T: Deserialize<'a>>(
    version: u8,
    bytes: &'a [u8],
) -> Result<T, DecodeError> {
    match bytes.split_first() {
        Some((found, body)) if *found == version => decode(body),
        Some((found, _)) => {
            Err(DecodeError(format!("format version is {found}, expected {version}")))
        }
        None => Err(DecodeError("the input is empty".into())),
    }
}
