//! Remembers the packs that this node created, and their objects.
//!
//! The index is never needed to restore an object. Losing it only causes repacking, so nothing
//! waits for it to be synced.

use crate::Result;
use crate::coding::Extent;
use crate::hints::PackHint;
use crate::packer::Input;
use crate::requirement::PackStatus;
use crate::state::{decode_record, encode_record, open_table, visit_records};
use hashfold_model::{Hash, Map};
use hashfold_store::{Disk, Table};
use hashfold_transport::Tasks;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Serialize, Deserialize)]
pub enum IndexRecord {
    /// Under an object's hash: the packs that hold it.
    Object(Vec<Hash>),
    /// Under a pack's name.
    Pack(PackStatus),
    /// Under the hash of an object that one interleaved pack holds.
    Piece(Hash, Extent),
    /// Under a key that is derived from the hash of an object that any node may have packed.
    Hint(PackHint),
}

impl IndexRecord {
    pub fn for_object(packs: Vec<Hash>, extent: Option<Extent>) -> Self {
        match (&packs[..], extent) {
            ([pack], Some(extent)) => Self::Piece(*pack, extent),
            _ => Self::Object(packs),
        }
    }
}

/// Objects by their packs. Those that were never packed have an empty list.
pub type PackGroups = BTreeMap<Vec<Hash>, Vec<(Input, Option<Extent>)>>;

#[derive(Clone)]
pub struct PackIndex {
    table: Table,
}

impl PackIndex {
    pub fn open(disk: Arc<dyn Disk>, tasks: &Tasks) -> hashfold_store::Result<Self> {
        Ok(Self { table: open_table(disk, "packs", tasks)? })
    }

    pub async fn sync(&self) -> Result<()> {
        Ok(self.table.sync().await?)
    }

    pub fn read_statuses(&self, packs: &[Hash]) -> hashfold_store::Result<Map<Hash, PackStatus>> {
        let mut statuses = Map::default();
        self.table.read_batch(packs, |index, value| {
            if let Some(IndexRecord::Pack(status)) = decode_record(value) {
                statuses.insert(packs[index], status);
            }
        })?;
        Ok(statuses)
    }

    pub fn write_records(&self, records: impl Iterator<Item = (Hash, IndexRecord)>) -> Result<()> {
        let values: Vec<_> = records.map(|(key, record)| (key, encode_record(&record))).collect();
        let entries: Vec<_> = values.iter().map(|(key, value)| (*key, Some(&value[..]))).collect();
        Ok(self.table.write_batch(&entries)?)
    }

    pub fn read_hints(&self, keys: &[Hash]) -> Result<Vec<Option<PackHint>>> {
        let mut hints = vec![None; keys.len()];
        self.table.read_batch(keys, |index, value| {
            if let Some(IndexRecord::Hint(hint)) = decode_record(value) {
                hints[index] = Some(hint);
            }
        })?;
        Ok(hints)
    }

    pub fn group_by_packs(&self, inputs: Vec<Input>) -> Result<PackGroups> {
        let hashes: Vec<Hash> = inputs.iter().map(Input::hash).collect();
        let (mut groups, mut inputs) = (BTreeMap::<_, Vec<_>>::new(), inputs.into_iter());
        self.table.read_batch(&hashes, |_, value| {
            let (packs, extent) = match decode_record(value) {
                Some(IndexRecord::Object(packs)) => (packs, None),
                Some(IndexRecord::Piece(pack, extent)) => (vec![pack], Some(extent)),
                _ => (Vec::new(), None),
            };
            groups.entry(packs).or_default().extend(inputs.next().map(|input| (input, extent)));
        })?;
        Ok(groups)
    }

    /// Blocks. Forgets the packs that have expired, and their objects.
    pub fn remove_expired_records(&self, horizon_ms: u64) -> hashfold_store::Result<()> {
        let is_expired = |status: &PackStatus| status.renewed_at_ms < horizon_ms;
        visit_records(&self.table, |page| {
            let mut deletions = Vec::new();
            for (key, record) in page {
                let is_obsolete = match record {
                    IndexRecord::Pack(status) => is_expired(&status),
                    IndexRecord::Hint(hint) => hint.renewed_at_ms < horizon_ms,
                    IndexRecord::Piece(pack, _) => {
                        self.read_statuses(&[pack])?.values().all(is_expired)
                    }
                    IndexRecord::Object(packs) => {
                        self.read_statuses(&packs)?.values().all(is_expired)
                    }
                };
                deletions.extend(is_obsolete.then_some((key, None)));
            }
            self.table.write_batch(&deletions)
        })
    }
}
