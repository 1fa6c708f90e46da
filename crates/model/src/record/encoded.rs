//! Merges that need no decoding. Nearly every key gets two writes: its outcome, and then one claim.

use super::{FORMAT_VERSION, StepRecord};
use crate::Claim;

/// The encoding of the fields after `claims`, when all are empty.
const EMPTY_FIELDS: [u8; 8] = [0; 8];

/// Splits a record of the current format that has at most one claim after its `claims`.
fn split_after_claims(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let fields = match bytes {
        [FORMAT_VERSION, 0, fields @ ..] => fields,
        [FORMAT_VERSION, 1, rest @ ..] => postcard::take_from_bytes::<Claim>(rest).ok()?.1,
        _ => return None,
    };
    Some(bytes.split_at(bytes.len() - fields.len()))
}

impl StepRecord {
    /// The encoding of the union, if it has no conflict and no payment but a claim of `received`.
    /// Returns `None` unless `received` is the key's first record, or only its first claim.
    pub fn merge_encoded(stored: Option<&[u8]>, received: &[u8]) -> Option<Vec<u8>> {
        let (claims, received_fields) = split_after_claims(received)?;
        let fields = match stored {
            None => received_fields,
            Some([FORMAT_VERSION, 0, fields @ ..]) if received_fields == EMPTY_FIELDS => fields,
            Some(_) => return None,
        };
        // The lengths of `version_1_payers` and `evidence`.
        matches!(fields, [0, 0 | 1, ..]).then(|| [claims, fields].concat())
    }
}
