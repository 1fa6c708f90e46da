//! The fragments on this node's disk: at most one of each encoding of a pack.
//!
//! A table maps each pack to its fragment's hash. An entry is written before its fragment, and both
//! are synced before the fragment is acknowledged. The scrub repairs either from the other.

use crate::coding::{Extent, Fragment, HEADER_BYTES, PackLayout, RowSelection};
use crate::encodings::NAME_PREFIX_BYTES;
use crate::state::{decode_record, open_table, put_record, visit_records};
use hashfold_model::{Hash, Object};
use hashfold_store::{Disk, ObjectStore, ObjectStoreOptions, Result, Table, Update};
use hashfold_transport::Tasks;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::sync::RwLock;

const INSERTION_LOCK_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FragmentRecord {
    pub hash: Hash,
    pub index: usize,
    /// The fragment is deleted when the pack horizon passes this time.
    pub renewed_at_ms: u64,
}

type RecordPage = (Vec<(Hash, FragmentRecord)>, Option<Hash>);

#[derive(Clone)]
pub struct FragmentStore {
    pub table: Table,
    /// Separate from the node's objects, so that replication does not copy fragments.
    pub objects: ObjectStore,
    /// A pack's lock is held for reading from the write of its record until its fragment is stored.
    insertion_locks: Arc<[RwLock<()>]>,
}

impl FragmentStore {
    pub fn open(disk: Arc<dyn Disk>, tasks: &Tasks) -> Result<Self> {
        let name = "fragments".into();
        let options = ObjectStoreOptions {
            name,
            memory_cache_bytes: 0,
            is_rarely_read: true,
            ..Default::default()
        };
        let objects = ObjectStore::open(disk.clone(), options, tasks)?;
        Ok(Self {
            table: open_table(disk, "fragment_records", tasks)?,
            objects,
            insertion_locks: (0..INSERTION_LOCK_COUNT).map(|_| RwLock::new(())).collect(),
        })
    }

    /// Selects by the last bytes of the name's prefix, since each voter rebuilds a range of the
    /// first ones.
    fn get_insertion_lock(&self, pack: &Hash) -> &RwLock<()> {
        let suffix = u16::from_le_bytes([2, 1].map(|offset| pack.0[NAME_PREFIX_BYTES - offset]));
        &self.insertion_locks[usize::from(suffix) % INSERTION_LOCK_COUNT]
    }

    pub fn find_record(&self, pack: &Hash) -> Result<Option<FragmentRecord>> {
        Ok(decode_record(self.table.get(pack)?.as_deref()))
    }

    /// Blocks. Whether the record of the pack that the header of fragment `hash` names has that hash.
    pub fn has_record(&self, hash: &Hash) -> bool {
        let find_record = || {
            let header = match self.objects.read_unverified(hash, 0..HEADER_BYTES).ok()? {
                Some(header) => header.into(),
                None => self.objects.read_chunk(hash, 0).ok()??,
            };
            self.find_record(&PackLayout::parse_header(&header)?.0.pack).ok()?
        };
        find_record().is_some_and(|record| record.hash == *hash)
    }

    /// Up to `limit` records from `first_pack` on, and the last name scanned if more may follow.
    pub fn scan_records(&self, first_pack: Hash, limit: usize) -> Result<RecordPage> {
        let page = self.table.scan(first_pack, limit)?;
        let records = page.iter().filter_map(|(pack, v)| Some((*pack, decode_record(Some(v))?)));
        Ok((records.collect(), page.last().filter(|_| page.len() == limit).map(|(pack, _)| *pack)))
    }

    /// Returns whether `object` is a fragment, and is now synced.
    pub async fn insert_fragment(
        &self,
        object: Object,
        renewed_at_ms: u64,
        may_use_reserve: bool,
    ) -> Result<bool> {
        let Some(fragment) = Fragment::parse(object.bytes()) else { return Ok(false) };
        let _insertion = self.get_insertion_lock(&fragment.layout.pack).read().await;
        self.write_fragment(fragment, object, renewed_at_ms, may_use_reserve).await
    }

    /// Keeps any other fragment of the pack instead, because a coverage may count on that one.
    pub async fn insert_rebuilt_fragment(
        &self,
        object: Object,
        renewed_at_ms: u64,
    ) -> Result<bool> {
        let Some(fragment) = Fragment::parse(object.bytes()) else { return Ok(false) };
        let pack = fragment.layout.pack;
        let _insertion = self.get_insertion_lock(&pack).write().await;
        if self.find_record(&pack)?.is_some_and(|old| self.objects.is_durable(&old.hash)) {
            return Ok(false);
        }
        self.write_fragment(fragment, object, renewed_at_ms, false).await
    }

    async fn write_fragment(
        &self,
        Fragment { layout, index, .. }: Fragment,
        object: Object,
        renewed_at_ms: u64,
        may_use_reserve: bool,
    ) -> Result<bool> {
        let (hash, mut replaced_hash) = (object.handle().hash, None);
        self.table.update_batch(&[layout.pack], |_, value| {
            let old = decode_record::<FragmentRecord>(value);
            replaced_hash = old.map(|old| old.hash).filter(|old_hash| *old_hash != hash);
            let renewed_at_ms = renewed_at_ms.max(old.map_or(0, |old| old.renewed_at_ms));
            put_record(&FragmentRecord { hash, index, renewed_at_ms })
        })?;
        // A rebuilt fragment can precede the packer's own. The scrub would record it again.
        if let Some(hash) = replaced_hash {
            self.objects.remove_objects(&[hash])?;
        }
        let insertion = async {
            match may_use_reserve {
                true => self.objects.insert_durable_in_reserve(object, 0).await,
                false => self.objects.insert_durable(vec![(object, 0)]).await,
            }
        };
        tokio::try_join!(biased; insertion, self.table.sync())?;
        Ok(true)
    }

    /// Whether a recorded fragment is absent, and not merely still being written.
    pub async fn is_lost(&self, pack: &Hash, record: &FragmentRecord) -> bool {
        if self.objects.is_durable(&record.hash) {
            return false;
        }
        drop(self.get_insertion_lock(pack).write().await);
        !self.objects.is_durable(&record.hash)
    }

    /// Blocks.
    pub fn read_fragment(&self, pack: &Hash) -> Result<Option<Object>> {
        self.find_record(pack)?.map_or(Ok(None), |record| self.objects.read_object(&record.hash))
    }

    /// Blocks. A fragment of the rows that hold `extents`. Only those are read, unless `is_verified`.
    pub fn read_rows(
        &self,
        pack: &Hash,
        extents: &[Extent],
        is_verified: bool,
    ) -> Result<Option<Object>> {
        let Some(FragmentRecord { hash, .. }) = self.find_record(pack)? else { return Ok(None) };
        let read_unverified = |range| self.objects.read_unverified(&hash, range).ok()?;
        if !is_verified && let Some(part) = RowSelection::extract_fragment(extents, read_unverified)
        {
            return Ok(Some(part));
        }
        let Some(whole) = self.objects.read_object(&hash)? else { return Ok(None) };
        Ok(RowSelection::extract_fragment(extents, |range| {
            Some(whole.bytes().get(range)?.to_vec())
        }))
    }

    /// Returns the index of each pack's fragment that is here, and is now kept until `renewed_at_ms`.
    pub async fn renew_fragments(
        &self,
        packs: &[Hash],
        renewed_at_ms: u64,
    ) -> Result<Vec<Option<usize>>> {
        let mut fragment_indexes = vec![None; packs.len()];
        self.table.update_batch(packs, |index, value| {
            match decode_record::<FragmentRecord>(value) {
                Some(record) if self.objects.is_durable(&record.hash) => {
                    fragment_indexes[index] = Some(record.index);
                    let renewed_at_ms = renewed_at_ms.max(record.renewed_at_ms);
                    put_record(&FragmentRecord { renewed_at_ms, ..record })
                }
                _ => Update::Keep,
            }
        })?;
        self.table.sync().await.map(|()| fragment_indexes)
    }

    /// Blocks.
    pub fn remove_expired_fragments(&self, horizon_ms: u64) -> Result<()> {
        visit_records(&self.table, |page: Vec<(Hash, FragmentRecord)>| {
            let packs: Vec<Hash> = page.iter().map(|(pack, _)| *pack).collect();
            let mut hashes = Vec::new();
            // The time is read again here, so that a concurrent renewal is not undone.
            self.table.update_batch(&packs, |_, value| {
                match decode_record::<FragmentRecord>(value) {
                    Some(record) if record.renewed_at_ms < horizon_ms => {
                        hashes.push(record.hash);
                        Update::Delete
                    }
                    _ => Update::Keep,
                }
            })?;
            self.objects.remove_objects(&hashes)
        })
    }
}
