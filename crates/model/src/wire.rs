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

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("every sequence has a known length")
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
    let payload = <&[u8]>::deserialize(deserializer)?;
    Ok(SHARED_INPUT.with_borrow(|input| {
        let is_shared = input.as_ptr_range().contains(&payload.as_ptr())
            && payload.len() >= input.len() - input.len() / 64;
        if is_shared { input.slice_ref(payload) } else { Bytes::copy_from_slice(payload) }
    }))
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
}
