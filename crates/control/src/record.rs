//! The part of the replicated state that grows without bound, kept in a `Table`.
//!
//! The table is synced only at checkpoints, and a snapshot copies it while it changes. So it can
//! be ahead of the entry being applied. Two rules keep replay deterministic: a publication or a
//! confirmation only grows, and the record of a job or a statement is invisible to the entry that wrote it and to
//! earlier ones.

use crate::{InvalidationVersion, JobEntry, Payment, RootSet, StatementState, TreeRoot};
use hashfold_model::{Coverage, Hash, JobId, NodeIndex, Outcome, StatementId, TenantId, wire};
use hashfold_store::{Error, Result, Table, Update};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub const TABLE_NAME: &str = "control-table";
const FORMAT_VERSION: u8 = 1;
const KEY_DOMAIN: &[u8; 32] = b"hashfold/control-record/1.......";

/// An outcome that was returned to a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub outcome: Outcome,
    /// The node that proposed the first `Publish`.
    pub publisher: NodeIndex,
    pub tenants: SmallVec<[TenantId; 2]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The entry that last changed the record.
    pub log_index: u64,
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// Stored under the computation hash.
    Publication(Publication),
    FinishedJob(Box<JobEntry>),
    /// A tenant's n-th job.
    TenantJob(JobId),
    /// The local table holds the effects of every entry through `log_index`.
    Marker,
    LossRegistry(Box<crate::LossRegistry>),
    Statement(StatementState),
    /// A job's n-th payment, or its n-th refund.
    Payment(Payment),
    /// The epoch in which a tenant last removed an object.
    Tombstone(u64),
    /// The objects that a removal announced.
    Removal(Vec<Hash>),
    Release,
    TreeRoot(TreeRoot),
    PinRoots(RootSet),
    /// The invalidation version for which a tenant's publication was checked. Zero without a record.
    Confirmation(InvalidationVersion),
    /// The n-th payment in a tenant's queue.
    Provisional(crate::ProvisionalPayment),
    /// A tenant's n-th protection.
    Protection(Box<crate::Protection>),
    /// The finished steps of a job that failed or was cancelled.
    FinishedStepCount(u64),
    /// An epoch in which a tenant uploaded a blob that a job had stored too.
    Upload(u64),
    /// An epoch in which a tenant had stored a removed object again.
    Regrant(u64),
    /// An epoch in which the uploads that a tenant's tree reaches were logged.
    Classification(u64),
    /// A job of the tenant has reached a faulted key.
    FaultDisclosure,
    /// The coverage of a job that was accepted after its end. `FinishedJob` must not change, because
    /// its `log_index` decides what a replayed entry sees.
    LateCoverage(Box<Coverage>),
    RefVersion(Box<crate::RefVersion>),
    /// An epoch in which a tenant got an object through a share.
    Borrowing(u64),
    KeySummary(Box<crate::KeySummary>),
}

/// Names a tenant's row with the [`Value`] of the same name.
#[derive(Serialize)]
pub enum RetentionKey {
    Tombstone(Hash),
    Removal(u64),
    Release(JobId),
    TreeRoot(u64),
    Pin(u64),
    Protection(u64),
    Upload(Hash),
    Regrant(Hash),
    Classification(Hash),
    /// This and the next have a `RefVersion`.
    RefRoot(u64),
    RefRequest(u128),
    Borrowing(Hash),
    KeySummary(crate::SummarySource),
}

impl RetentionKey {
    pub fn derive_key(&self, tenant: TenantId) -> Hash {
        derive_key(&(b'r', tenant, self))
    }
}

fn derive_key(fields: &impl Serialize) -> Hash {
    blake3::keyed_hash(KEY_DOMAIN, &wire::encode(fields)).into()
}

pub fn derive_marker_key() -> Hash {
    derive_key(&0u8)
}

pub fn derive_loss_registry_key() -> Hash {
    derive_key(&32u8)
}

pub fn derive_confirmation_key(tenant: TenantId, computation: &Hash) -> Hash {
    derive_key(&(48u8, tenant, computation))
}

pub fn derive_disclosure_key(tenant: TenantId, computation: &Hash) -> Hash {
    derive_key(&(49u8, tenant, computation))
}

pub fn derive_reported_fault_key(tenant: TenantId, computation: &Hash) -> Hash {
    derive_key(&(50u8, tenant, computation))
}

pub fn derive_job_key(job: JobId) -> Hash {
    derive_key(&(1u8, job))
}

pub fn derive_tenant_job_key(tenant: TenantId, ordinal: u64) -> Hash {
    derive_key(&(2u8, tenant, ordinal))
}

pub fn derive_progress_key(job: JobId) -> Hash {
    derive_key(&(3u8, job))
}

pub fn derive_coverage_key(job: JobId) -> Hash {
    derive_key(&(4u8, job))
}

pub fn derive_payment_key(job: JobId, ordinal: u32) -> Hash {
    derive_key(&(17u8, job, ordinal))
}

pub fn derive_refund_key(job: JobId, ordinal: u32) -> Hash {
    derive_key(&(18u8, job, ordinal))
}

pub fn derive_provisional_key(tenant: TenantId, queue_index: u64) -> Hash {
    derive_key(&(19u8, tenant, queue_index))
}

pub fn derive_statement_key(tenant: TenantId, statement: StatementId) -> Hash {
    derive_key(&(16u8, tenant, statement))
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        wire::decode_versioned(FORMAT_VERSION, bytes)
            .map_err(|error| Error::Corrupt { file: TABLE_NAME.into(), detail: error.to_string() })
    }
}

/// The table as the state machine sees it. The model checker substitutes a map.
pub trait Records {
    /// Calls `visit` with the index and the record of each key that has one.
    fn read_records(&self, keys: &[Hash], visit: impl FnMut(usize, Record)) -> Result<()>;

    /// Calls `update` for each key in order, and stores the record that it returns, if any.
    fn update_records(
        &self,
        keys: &[Hash],
        update: impl FnMut(usize, Option<Record>) -> Option<Record>,
    ) -> Result<()>;

    fn get_record(&self, key: Hash) -> Result<Option<Record>> {
        let mut found = None;
        self.read_records(&[key], |_, record| found = Some(record))?;
        Ok(found)
    }

    fn put_record(&self, key: Hash, record: Record) -> Result<()> {
        let mut record = Some(record);
        self.update_records(&[key], |_, _| record.take())
    }
}

impl Records for Table {
    fn read_records(&self, keys: &[Hash], mut visit: impl FnMut(usize, Record)) -> Result<()> {
        let mut result = Ok(());
        self.read_batch(keys, |index, bytes| match bytes.map(Record::decode) {
            Some(Ok(record)) => visit(index, record),
            Some(Err(error)) => result = Err(error),
            None => {}
        })?;
        result
    }

    fn update_records(
        &self,
        keys: &[Hash],
        mut update: impl FnMut(usize, Option<Record>) -> Option<Record>,
    ) -> Result<()> {
        let mut result = Ok(());
        self.update_batch(keys, |index, bytes| match bytes.map(Record::decode).transpose() {
            Ok(record) => {
                update(index, record).map_or(Update::Keep, |new| Update::Put(new.encode()))
            }
            Err(error) => {
                result = Err(error);
                Update::Keep
            }
        })?;
        result
    }
}

#[cfg(test)]
#[derive(Default)]
pub struct MemoryRecords(pub std::cell::RefCell<std::collections::BTreeMap<Hash, Vec<u8>>>);

#[cfg(test)]
impl Records for MemoryRecords {
    fn read_records(&self, keys: &[Hash], mut visit: impl FnMut(usize, Record)) -> Result<()> {
        self.update_records(keys, |index, record| {
            visit(index, record?);
            None
        })
    }

    fn update_records(
        &self,
        keys: &[Hash],
        mut update: impl FnMut(usize, Option<Record>) -> Option<Record>,
    ) -> Result<()> {
        let mut records = self.0.borrow_mut();
        for (index, key) in keys.iter().enumerate() {
            let record = records.get(key).map(|bytes| Record::decode(bytes)).transpose()?;
            records.extend(update(index, record).map(|new| (*key, new.encode())));
        }
        Ok(())
    }
}
