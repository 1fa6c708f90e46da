//! The keys of each payment, stored apart from their claims. See `journal/waivers.md`.

use super::Billing;
use super::payments::decode_payment;
use crate::logging::LogError;
use crate::types::JobError;
use bytes::Bytes;
use futures::future::join_all;
use hashfold_control::{Command, KeySummary, MAX_INLINE_BYTES, SummarySource};
use hashfold_model::{
    ClusterView, Handle, HashRange, HashRangeSet, JobId, Kind, Location, Object, TenantId, wire,
};
use hashfold_replication::{Grant, TransferMeter};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range};

/// After 200,000 keys a day for ten years, 3 new keys in a million match a paid one.
const FINGERPRINT_BYTES: usize = 6;
/// Shorter than a fingerprint, so that a reader ignores it.
const NONCE_BYTES: usize = FINGERPRINT_BYTES - 1;
/// A small cluster may have only one set of holders.
const MAX_NONCE_COUNT: u8 = 6;

/// The sorted fingerprints of a payment's keys, in big-endian order. The control log stores this
/// layout in each payment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum KeyList {
    /// An earlier release wrote the payment, or no node could store the list.
    #[default]
    Absent,
    Inline(Bytes),
    /// Copies that differ in their trailing nonce, and so in their holders.
    Stored(Vec<Handle>),
}

pub(super) fn compute_fingerprint(key_prefix: u64) -> u64 {
    key_prefix >> (64 - 8 * FINGERPRINT_BYTES)
}

/// A key prefix that has `fingerprint`.
pub(super) fn expand_fingerprint(fingerprint: u64) -> u64 {
    fingerprint << (64 - 8 * FINGERPRINT_BYTES)
}

fn encode_fingerprints(mut key_prefixes: Vec<u64>) -> Vec<u8> {
    key_prefixes.sort_unstable();
    let mut bytes = Vec::with_capacity(key_prefixes.len() * FINGERPRINT_BYTES);
    for prefix in key_prefixes {
        bytes.extend_from_slice(&prefix.to_be_bytes()[..FINGERPRINT_BYTES]);
    }
    bytes
}

fn decode_fingerprints(bytes: &[u8]) -> Vec<u64> {
    let entries = bytes.as_chunks::<FINGERPRINT_BYTES>().0.iter();
    entries.map(|entry| entry.iter().fold(0, |value, byte| value << 8 | u64::from(*byte))).collect()
}

/// Returns two copies with different sets of holders if possible, so that any three disks may be lost.
/// Their nonces derive from `owner`, so that no other job's payment refers to them.
fn create_copies(view: &ClusterView, owner: impl Serialize, bytes: Vec<u8>) -> Vec<Object> {
    let select_holders = |object: &Object| {
        BTreeSet::from_iter(view.select_holders(object.handle().hash.get_prefix()))
    };
    let create_copy = |index: u8| {
        let nonce = Kind::Blob.hash_bytes(&wire::encode(&(&owner, index)));
        Object::from_blob(Bytes::from([&bytes, &nonce.0[..NONCE_BYTES]].concat()))
    };
    let first = create_copy(0);
    let second = (1..MAX_NONCE_COUNT)
        .map(create_copy)
        .find(|copy| select_holders(copy) != select_holders(&first));
    std::iter::once(first).chain(second).collect()
}

/// The indexes at which a list of `entry_count` uniform fingerprints almost surely has `range`.
fn estimate_indexes(entry_count: u64, (first, last): HashRange) -> Range<u64> {
    let estimate_index = |position| ((u128::from(position) * u128::from(entry_count)) >> 64) as u64;
    // At least four standard deviations.
    let margin = 2 * entry_count.isqrt() + 2;
    estimate_index(first).saturating_sub(margin)..entry_count.min(estimate_index(last) + margin)
}

impl Billing {
    pub(super) async fn store_key_list(
        &self,
        owner: (TenantId, JobId),
        key_prefixes: Vec<u64>,
    ) -> KeyList {
        let start_revocation = |handles| {
            let billing = self.clone();
            self.tasks.spawn(async move {
                billing.revoke_unused_copies(owner, handles).await.log_error("revoke a key list");
            });
        };
        self.store_copies(owner, key_prefixes, start_revocation).await
    }

    /// Stores and logs the summary of `key_prefixes`. Equal summaries share their objects.
    pub(super) async fn save_key_summary(
        &self,
        tenant: TenantId,
        (source, last_log_index, ranges): (SummarySource, u64, HashRangeSet),
        key_prefixes: Vec<u64>,
    ) -> Result<(), JobError> {
        let key_list = match self.store_copies(tenant, key_prefixes, drop).await {
            KeyList::Absent => return Err(JobError::Unavailable("no node can store it".into())),
            list => wire::encode(&list).into(),
        };
        let summary = KeySummary { source, last_log_index, ranges, key_list };
        Ok(self.control.propose(Command::SetKeySummary(tenant, summary)).await.map(drop)?)
    }

    /// Passes the handles of the copies to `observe_handles` before it stores any.
    async fn store_copies(
        &self,
        owner: impl Serialize + Send + 'static,
        key_prefixes: Vec<u64>,
        observe_handles: impl FnOnce(Vec<Handle>),
    ) -> KeyList {
        if key_prefixes.len() * FINGERPRINT_BYTES <= MAX_INLINE_BYTES {
            return KeyList::Inline(encode_fingerprints(key_prefixes).into());
        }
        let view = self.get_view();
        let encoding = move || create_copies(&view, owner, encode_fingerprints(key_prefixes));
        let copies = self.tasks.run_blocking(encoding).await;
        observe_handles(copies.iter().map(Object::handle).collect());
        let grant = Grant::for_internal_object();
        let writes =
            copies.into_iter().map(|copy| self.storage.store_attached_object(&grant, copy));
        let results = join_all(writes).await.into_iter();
        // A job must end even if all disks are full.
        let handles =
            Vec::from_iter(results.filter_map(|result| result.log_error("store a key list")));
        if handles.is_empty() { KeyList::Absent } else { KeyList::Stored(handles) }
    }

    /// Waits until `job` has ended, after which no settlement of it can commit. Then revokes those of
    /// `handles` to which none of its payments refers.
    async fn revoke_unused_copies(
        &self,
        (tenant, job): (TenantId, JobId),
        mut handles: Vec<Handle>,
    ) -> Result<(), JobError> {
        self.storage.wait_for_job(tenant, job, |entry| entry.end.is_some()).await?;
        for payment in self.control.list_payments(job)? {
            if let (_, KeyList::Stored(used_handles)) = decode_payment(&payment) {
                handles.retain(|handle| !used_handles.contains(handle));
            }
        }
        if handles.is_empty() {
            return Ok(());
        }
        let revoking = self.replication.revoke_internal_objects(&handles);
        revoking.await.map_err(|error| JobError::Unavailable(error.to_string()))
    }

    /// Returns at least the fingerprints of the keys in `range`, or `None` if no copy is readable.
    pub(super) async fn read_key_list(&self, list: &KeyList, range: HashRange) -> Option<Vec<u64>> {
        match list {
            KeyList::Absent => None,
            KeyList::Inline(bytes) => Some(decode_fingerprints(bytes)),
            KeyList::Stored(handles) => {
                for handle in handles {
                    if let Some(fingerprints) = self.read_copy(*handle, range).await {
                        return Some(fingerprints);
                    }
                }
                None
            }
        }
    }

    async fn read_copy(&self, handle: Handle, range: HashRange) -> Option<Vec<u64>> {
        let holders = self.get_view().select_holders(handle.hash.get_prefix());
        let (location, meter) = (&Location { handle, holders }, &TransferMeter::default());
        let read_bytes = |offset, length| async move {
            self.replication.read_range(location, offset, length, meter).await.ok()
        };
        read_fingerprints(handle.size, range, read_bytes).await
    }
}

/// Reads the estimated part of a list of `size` bytes, and all of it if that part does not enclose `range`.
async fn read_fingerprints<F: Future<Output = Option<Bytes>>>(
    size: u64,
    range: HashRange,
    read_bytes: impl Fn(u64, u64) -> F,
) -> Option<Vec<u64>> {
    let entry_bytes = FINGERPRINT_BYTES as u64;
    let entry_count = size / entry_bytes;
    let Range { start, end } = estimate_indexes(entry_count, range);
    let part =
        decode_fingerprints(&read_bytes(start * entry_bytes, (end - start) * entry_bytes).await?);
    if (start == 0 || *part.first()? < compute_fingerprint(range.0))
        && (end == entry_count || *part.last()? > compute_fingerprint(range.1))
    {
        return Some(part);
    }
    Some(decode_fingerprints(&read_bytes(0, size).await?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Member;
    use std::cell::Cell;

    const RANGE: HashRange = (1 << 63, (1 << 63) + (1 << 54));

    /// Asserts that every key in `RANGE` is found, and returns the number of bytes that were read.
    async fn count_read_bytes(prefixes: Vec<u64>) -> u64 {
        let (bytes, byte_count) =
            (Bytes::from(encode_fingerprints(prefixes.clone())), Cell::new(0));
        let read_bytes = |offset: u64, length: u64| {
            byte_count.set(byte_count.get() + length);
            std::future::ready(Some(bytes.slice(offset as usize..(offset + length) as usize)))
        };
        let found = read_fingerprints(bytes.len() as u64, RANGE, read_bytes).await.unwrap();
        let expected =
            Vec::from_iter(prefixes.into_iter().filter(|p| (RANGE.0..=RANGE.1).contains(p)));
        assert!(!expected.is_empty());
        assert!(expected.iter().all(|prefix| found.contains(&compute_fingerprint(*prefix))));
        byte_count.get()
    }

    #[tokio::test]
    async fn small_range_reads_a_small_part_of_a_list() {
        let keys = (0..20_000_u32).map(|index| Kind::Blob.hash_bytes(&index.to_le_bytes()));
        assert!(count_read_bytes(keys.map(|key| key.get_prefix()).collect()).await < 4096);
    }

    #[tokio::test]
    async fn skewed_list_is_read_completely() {
        let prefixes = (0..1000).map(|index| RANGE.0 + (index << 16));
        assert!(count_read_bytes(prefixes.collect()).await > 6000);
    }

    #[test]
    fn copies_have_equal_fingerprints_and_at_least_four_holders() {
        let view = ClusterView::new(1, (0..5).map(Member::new_voter).collect());
        for fingerprint in 0..200 {
            let mut holders = BTreeSet::new();
            for copy in create_copies(
                &view,
                (TenantId(0), JobId([0; 16])),
                encode_fingerprints(vec![fingerprint << 16]),
            ) {
                assert_eq!(decode_fingerprints(copy.bytes()), [fingerprint]);
                holders.extend(view.select_holders(copy.handle().hash.get_prefix()));
            }
            assert!(holders.len() >= 4, "fingerprint = {fingerprint}");
        }
    }
}
