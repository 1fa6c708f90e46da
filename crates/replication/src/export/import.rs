//! Stores the merged records of a backup, and their objects, by this cluster's placement and policy.
//! An object whose grants are all revoked is skipped.

use crate::WriteBarrier;
use crate::objects::{Grant, GrantState, ObjectRecord, Offer};
use crate::records::Record;
use crate::{Effort, ExpectedBlob, Replication, StoreError, Unavailable};
use bytes::Bytes;
use futures::stream::BoxStream;
use hashfold_model::{Hash, Object, StepRecord};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const CONFLICT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_CONFLICT_POLL_COUNT: usize = 500;

fn decode_record<R: Record>(value: &[u8]) -> Result<R, Unavailable> {
    R::decode(value).ok_or(Unavailable)
}

fn remove_placement(hash: Hash, record: ObjectRecord) -> (Hash, ObjectRecord) {
    let placement = ObjectRecord::without_placement(record.get_handle(hash)).placement;
    (hash, ObjectRecord { placement, ..record })
}

impl Replication {
    /// The valid grant that selects the object's layout.
    fn select_import_grant(
        &self,
        hash: Hash,
        record: &ObjectRecord,
    ) -> Result<Option<Grant>, Unavailable> {
        let mut grants = Vec::new();
        for grant in &record.grants {
            let state = grant.get_state(self.state.read_tombstone(grant.tenant, hash)?);
            grants.extend((state != GrantState::Revoked).then_some(grant));
        }
        Ok(grants.into_iter().max_by_key(|grant| grant.get_layout_priority()).cloned())
    }

    pub async fn import_step_records(&self, rows: &[(Hash, Bytes)]) -> Result<(), Unavailable> {
        let mut records = Vec::new();
        for (key, value) in rows {
            let record: StepRecord = decode_record(value)?;
            match record.has_conflict() {
                true => self.import_conflict(*key, record).await?,
                false => records.push((*key, record)),
            }
        }
        self.state.write_records(records).await.map(drop)
    }

    /// The write ends only once the conflict is reported, and nothing receives reports during a restore.
    async fn import_conflict(&self, key: Hash, record: StepRecord) -> Result<(), Unavailable> {
        let state = self.state.clone();
        self.state.tasks.spawn(async move { drop(state.write_records(vec![(key, record)]).await) });
        for _ in 0..MAX_CONFLICT_POLL_COUNT {
            let records = self.read_step_records(&[key], Effort::Thorough).await;
            if records.iter().flatten().any(StepRecord::has_conflict) {
                return Ok(());
            }
            sleep(CONFLICT_POLL_INTERVAL).await;
        }
        Err(Unavailable)
    }

    /// Each object comes with its encoded record.
    pub async fn import_objects(&self, objects: Vec<(Object, Bytes)>) -> Result<(), Unavailable> {
        let (mut offers, mut records) = (Vec::new(), Vec::new());
        for (object, value) in objects {
            let (hash, record) = (object.handle().hash, decode_record::<ObjectRecord>(&value)?);
            if self.select_import_grant(hash, &record)?.is_some() {
                offers.push(Offer::from_memory(object, record.placement.position));
                records.push((hash, record));
            }
        }
        let (offers, confirmed_at) = (Arc::<[Offer]>::from(offers), Instant::now());
        let acknowledgements = self.state.replicate_objects(offers.clone()).await;
        for (index, (_, record)) in records.iter_mut().enumerate() {
            let holders = &mut record.placement.holders;
            holders.clone_from(acknowledgements.get_holders(index).ok_or(Unavailable)?);
            holders.sort_unstable();
        }
        self.state
            .write_object_records(records, confirmed_at, WriteBarrier::Immediate, |index| {
                offers[index].clone()
            })
            .await
    }

    /// Stores a blob of any size with the encoded record `value`, and verifies its hash.
    pub async fn import_blob(
        &self,
        hash: Hash,
        value: &[u8],
        body: BoxStream<'_, std::io::Result<Bytes>>,
    ) -> Result<(), StoreError> {
        let record: ObjectRecord = decode_record(value)?;
        let Some(grant) = self.select_import_grant(hash, &record)? else {
            return Ok(());
        };
        let expected = ExpectedBlob { hash: Some(hash), size_bytes: Some(record.size) };
        self.state.store_stream(&grant, record.placement.position, expected, body).await?;
        let records = vec![remove_placement(hash, record)];
        Ok(self.state.write_records(records).await.map(drop)?)
    }

    /// Stores the records of objects whose bytes the backup lacks, so that reads report them as lost.
    /// Returns the number of those that a tenant may read.
    pub async fn import_lost_objects(&self, rows: &[(Hash, Bytes)]) -> Result<u64, Unavailable> {
        let mut records = Vec::new();
        for (hash, value) in rows {
            let record: ObjectRecord = decode_record(value)?;
            if self.select_import_grant(*hash, &record)?.is_some() {
                records.push(remove_placement(*hash, record));
            }
        }
        Ok(self.state.write_records(records).await?.len() as u64)
    }
}
