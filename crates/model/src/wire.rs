//! The serialization of messages and stored records. Nothing encoded here enters a memo key.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize};
use std::cell::RefCell;

thread_local! {
    /// The input of the running `decode_shared`. Serde has no other way to pass it to a field.
    static SHARED_INPUT: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

#[derive(Debug, thiserror::Error)]
#[error("malformed binary encoding: {0}")]
pub struct DecodeError(String);

impl DecodeError {
    pub(crate) fn new(message: &str) -> Self {
        Self(message.into())
    }
}

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("every sequence has a known length")
}

/// Like [`encode`], with a first pass that measures the value. For a few large byte strings that
/// costs much less than growing the output.
pub fn encode_presized<T: Serialize>(value: &T) -> Vec<u8> {
    let size_bytes = postcard::serialized_size(value).expect("every sequence has a known length");
    let mut bytes = Vec::with_capacity(size_bytes);
    postcard::to_extend(value, &mut bytes).expect("the value was measured");
    bytes
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Like [`decode`], but a field that uses [`deserialize_payload`] may share the memory of `bytes`.
pub fn decode_shared<'a, T: Deserialize<'a>>(bytes: &'a Bytes) -> Result<T, DecodeError> {
    let previous = SHARED_INPUT.replace(bytes.clone());
    let result = decode(bytes);
    SHARED_INPUT.set(previous);
    result
}

/// Deserializes `Bytes` without a copy if they are nearly the whole input of [`decode_shared`].
/// A smaller part is copied, because a cache would keep the rest alive without counting it.
pub fn deserialize_payload<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    Ok(share_input(Deserialize::deserialize(deserializer)?, |input_length| {
        input_length - input_length / 64
    }))
}

/// Like [`deserialize_payload`] at any size, for bytes that are written out and never cached.
pub fn deserialize_transient<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Bytes, D::Error> {
    Ok(share_input(Deserialize::deserialize(deserializer)?, |_| 0))
}

fn share_input(payload: &[u8], get_min_length: fn(usize) -> usize) -> Bytes {
    SHARED_INPUT.with_borrow(|input| {
        let is_shared = input.as_ptr_range().contains(&payload.as_ptr())
            && payload.len() >= get_min_length(input.len());
        if is_shared { input.slice_ref(payload) } else { Bytes::copy_from_slice(payload) }
    })
}

/// Prefixes the encoding with a format version, for values that are stored.
pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

pub fn decode_versioned<'a, T: Deserialize<'a>>(
    version: u8,
    bytes: &'a [u8],
) -> Result<T, DecodeError> {
    decode(strip_version(version, bytes)?)
}

/// Also returns the bytes that follow the value.
pub(crate) fn split_prefix<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(|error| DecodeError(error.to_string()))
}

pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    split_prefix(bytes).map(|(value, _)| value)
}

pub fn strip_version(version: u8, bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match bytes.split_first() {
        Some((found, body)) if *found == version => Ok(body),
        Some((found, _)) => {
            Err(DecodeError(format!("format version is {found}, expected {version}")))
        }
        None => Err(DecodeError("the input is empty".into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Payload(#[serde(deserialize_with = "deserialize_payload")] Bytes);

    #[test]
    fn only_a_dominant_payload_shares_its_input() {
        let payloads = [vec![1; 4096], vec![2; 8], vec![]].map(|bytes| Payload(bytes.into()));
        let input = Bytes::from(encode(&payloads));
        let is_shared = |payload: Payload| input.as_ptr_range().contains(&payload.0.as_ptr());
        let decoded: [Payload; 3] = decode_shared(&input).unwrap();
        assert_eq!(encode(&decoded), input);
        assert_eq!(decoded.map(is_shared), [true, false, false]);
        assert_eq!(decode::<[Payload; 3]>(&input).unwrap().map(is_shared), [false; 3]);
    }

    #[test]
    fn transient_bytes_share_their_input_at_any_size() {
        #[derive(Serialize, Deserialize)]
        struct Transient(#[serde(deserialize_with = "deserialize_transient")] Bytes);
        let values = [vec![1; 4096], vec![2; 8]].map(|bytes| Transient(bytes.into()));
        let input = Bytes::from(encode_presized(&values));
        assert_eq!(input, encode(&values));
        let decoded: [Transient; 2] = decode_shared(&input).unwrap();
        assert_eq!(encode(&decoded), input);
        assert!(decoded.iter().all(|value| input.as_ptr_range().contains(&value.0.as_ptr())));
    }
}
