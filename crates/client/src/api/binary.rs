//! The binary bodies of bulk requests.
//!
//! Postcard is positional, so released clients cannot decode a type that has gained a field or a
//! variant. Add fields only within [`embedded_json`]. Any other change needs a new [`REPLY_VERSION`].

use super::{Estimate, JobReport};
use bytes::Bytes;
use hashfold_model::{Hash, wire};
use serde::{Serialize, de::DeserializeOwned};

/// Selects a binary request body in `Content-Type`, and a binary response body in `Accept`.
pub const MEDIA_TYPE: &str = "application/vnd.hashfold.binary";
/// The request header with the newest reply version that the client decodes. The default is 1.
pub const REPLY_VERSION_HEADER: &str = "hashfold-reply-version";
/// Lets a node that lags behind the others refuse an upload as `overloaded`.
pub const REROUTABLE_HEADER: &str = "hashfold-reroutable";
/// Version 1 has [`encode_version_1_report`] and `Graph::encode_tables`.
pub const REPLY_VERSION: u16 = 2;
/// The most hashes in one lookup or object query.
pub const MAX_HASH_COUNT: usize = 100_000;
/// The modules of one request for their distribution.
pub const MAX_MODULE_COUNT: usize = 64;
const FORMAT_VERSION: u8 = 1;

pub fn encode_value<T: Serialize>(value: &T) -> Bytes {
    wire::encode_versioned(FORMAT_VERSION, value).into()
}

pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    wire::decode_versioned(FORMAT_VERSION, bytes).map_err(|error| error.to_string())
}

/// Encodes `estimate` in the frozen layout of reply version 1.
pub fn encode_version_1_estimate(estimate: &Estimate) -> Bytes {
    encode_value(&(&estimate.steps, estimate.estimated_price, estimate.unpriced_step_count))
}

/// Encodes `report` in the frozen layout of reply version 1, whose status is positional.
pub fn encode_version_1_report(report: &JobReport) -> Bytes {
    let JobReport { status, outputs, small_results } = report;
    encode_value(&(
        (status.job, status.state, status.step_count, status.finished_step_count),
        (status.execution_count, status.memo_hit_count, status.transferred_bytes),
        (status.price, status.is_price_provisional, status.coordinator, status.submitted_at_ms),
        (&status.waiting_for, status.is_released, status.finished_at_ms),
        (&status.tenant, &status.label),
        outputs,
        small_results,
    ))
}

/// Serializes a field as a string of JSON, whose reader ignores unknown keys.
pub(super) mod embedded_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_str(&serde_json::to_string(value).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, T: de::DeserializeOwned, D: Deserializer<'de>>(
        input: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(input)?).map_err(de::Error::custom)
    }
}

/// Concatenates the hashes' bytes.
pub fn encode_hashes(hashes: &[Hash]) -> Bytes {
    hashes.iter().map(|hash| hash.0).collect::<Vec<_>>().into_flattened().into()
}

pub fn decode_hashes(bytes: &[u8]) -> Result<Vec<Hash>, String> {
    match bytes.as_chunks() {
        (hashes, []) => Ok(hashes.iter().copied().map(Hash).collect()),
        _ => Err(format!("the body has {} bytes, expected 32 for each hash", bytes.len())),
    }
}

/// Starts a frame: a little-endian 32-bit length and `header`. The caller appends the payload,
/// which is then never copied by an encoder or decoder.
pub fn start_frame<T: Serialize>(header: &T, payload_bytes: usize) -> Vec<u8> {
    let header = encode_value(header);
    let mut frame = Vec::with_capacity(4 + header.len() + payload_bytes);
    frame.extend((header.len() as u32).to_le_bytes());
    frame.extend_from_slice(&header);
    frame
}

/// Returns a frame's header and payload.
pub fn decode_frame<T: DeserializeOwned>(mut frame: Bytes) -> Result<(T, Bytes), String> {
    let length = take_bytes(&mut frame, 4)?;
    let length = u32::from_le_bytes(length[..].try_into().expect("4 bytes were taken"));
    Ok((decode_value(&take_bytes(&mut frame, length.into())?)?, frame))
}

/// Removes the first `length` bytes of `payload`.
pub fn take_bytes(payload: &mut Bytes, length: u64) -> Result<Bytes, String> {
    if length > payload.len() as u64 {
        return Err(format!("the body is truncated: {} of {length} bytes remain", payload.len()));
    }
    Ok(payload.split_to(length as usize))
}
