//! Combines the manifests through a prune's *horizon* into a base without the removed objects' bytes.
//!
//! An object is *removed* if the tombstones of the horizon revoke each grant in all its records, also in
//! those of later manifests. Tombstones only grow, so no retained manifest restores it.

use crate::chain::ChainReader;
use crate::format::{Base, Directory, FileId, Segment, Span, format_part_name};
use crate::repository::{Head, Repository};
use crate::scratch::{ScratchTable, create_sequence_key};
use crate::session::Catalog;
use crate::writer::{ManifestWriter, PageWriter};
use crate::{BackupError, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_control::read_saved_tombstone;
use hashfold_model::{Handle, Hash, wire};
use hashfold_replication::{ExportedRecord, TableId};
use hashfold_store::Table;
use std::sync::Arc;

const CONCURRENT_BATCH_COUNT: usize = 4;

/// The merged content of the manifests through the horizon.
struct Tables {
    control_rows: ScratchTable,
    /// It also gets the object records of later manifests.
    objects: ScratchTable,
    /// Each row is an encoded segment.
    segments: ScratchTable,
    /// The objects that the session's catalog has forgotten.
    forgotten: ScratchTable,
    /// False if the log has lost entries after the horizon, which may have held tombstones.
    has_final_tombstones: bool,
}

pub struct Compaction<'a> {
    writer: &'a ManifestWriter,
    repository: &'a Repository,
    reader: ChainReader<'a>,
    tables: Tables,
    /// The base, without `pages`.
    span: Span,
    pages: PageWriter,
}

impl Tables {
    /// Each segment of `rows`, with a flag for each of its objects that a retained manifest may restore.
    async fn classify_segments(
        &self,
        rows: Vec<(Hash, Bytes)>,
    ) -> Result<Vec<(Segment, Vec<bool>)>> {
        let segments = rows.iter().map(|(_, bytes)| wire::decode::<Segment>(bytes));
        let segments = segments.collect::<Result<Vec<_>, _>>();
        let segments = segments.map_err(|error| BackupError::Unavailable(error.to_string()))?;
        let (control_rows, keeps_all) =
            (self.control_rows.table.clone(), !self.has_final_tombstones);
        let classify = move |objects: &Table| {
            let is_needed = |&Handle { hash: key, .. }: &Handle| {
                let Some(value) = objects.get(&key)?.filter(|_| !keeps_all) else {
                    return Ok(keeps_all);
                };
                let record = ExportedRecord { table: TableId::Objects, key, value };
                record.may_be_granted(|tenant| read_saved_tombstone(&control_rows, tenant, key))
            };
            let classify_segment = |segment: Segment| {
                let flags = segment.get_handles().iter().map(is_needed);
                let are_needed = flags.collect::<hashfold_store::Result<_>>()?;
                Ok((segment, are_needed))
            };
            segments.into_iter().map(classify_segment).collect()
        };
        self.objects.use_table(classify).await
    }

    /// Marks each object as needed that the catalog still has. A later record may have revoked it.
    async fn keep_remembered_objects(&self, segments: &mut [(Segment, Vec<bool>)]) -> Result<()> {
        let handles = segments.iter().flat_map(|(segment, _)| segment.get_handles());
        let are_forgotten = self.forgotten.find_keys(handles.map(|h| h.hash).collect()).await?;
        for (is_needed, is_forgotten) in
            segments.iter_mut().flat_map(|s| &mut s.1).zip(are_forgotten)
        {
            *is_needed |= !is_forgotten;
        }
        Ok(())
    }
}

fn select_needed<T>(values: Vec<T>, are_needed: &[bool]) -> Vec<T> {
    values.into_iter().zip(are_needed).filter_map(|(value, keep)| keep.then_some(value)).collect()
}

/// `segment` with only its needed objects. A batch that has others too is copied to a new file.
async fn rewrite_segment(
    writer: &ManifestWriter,
    repository: &Repository,
    (segment, are_needed): (Segment, Vec<bool>),
) -> Result<Option<Segment>> {
    Ok(Some(match segment {
        _ if !are_needed.contains(&true) => return Ok(None),
        Segment::Inline { handles, contents } => Segment::Inline {
            handles: select_needed(handles, &are_needed),
            contents: select_needed(contents, &are_needed),
        },
        Segment::Batch { file, handles } if are_needed.contains(&false) => {
            let contents =
                select_needed(repository.read_batch(file, handles.len()).await?, &are_needed);
            let file = FileId::create_random(writer.get_generation());
            let name = format_part_name(file, 0);
            writer.backup.retry_request(|| repository.write_value(&name, &contents)).await;
            Segment::Batch { file, handles: select_needed(handles, &are_needed) }
        }
        segment => segment,
    }))
}

impl<'a> Compaction<'a> {
    /// Reads the manifests through `horizon`, and writes their merged rows and records.
    pub async fn start(
        writer: &'a Arc<ManifestWriter>,
        repository: &'a Repository,
        head: &Head,
        horizon: &Head,
    ) -> Result<Self> {
        let create_table = || ScratchTable::create(&writer.backup.options);
        let (control_rows, steps, objects, segments) =
            tokio::try_join!(create_table(), create_table(), create_table(), create_table())?;
        let mut reader = ChainReader::new(repository, head.manifest.base, horizon.sequence_number);
        let mut segment_indexes = 0..;
        while let Some(page) = reader.read_page().await? {
            control_rows.write_control_rows(page.clears_control_rows, page.control_rows).await?;
            objects.merge_records(&page.records, TableId::Objects).await?;
            steps.merge_records(&page.records, TableId::Steps).await?;
            let rows = page.segments.iter().map(|segment| Bytes::from(wire::encode(segment)));
            let rows = rows
                .zip(&mut segment_indexes)
                .map(|(row, index)| (create_sequence_key(index), row));
            segments.write_rows(rows.collect()).await?;
        }
        let mut pages = PageWriter::new(writer.clone(), false);
        let mut row_pages = control_rows.scan_rows();
        while let Some(rows) = row_pages.try_next().await? {
            pages.add_control_rows(rows).await;
        }
        drop(row_pages);
        // The records of removed objects stay, so that no stale version counts as valid again.
        for (table, scratch) in [(TableId::Objects, &objects), (TableId::Steps, &steps)] {
            let mut row_pages = scratch.scan_rows();
            while let Some(rows) = row_pages.try_next().await? {
                let records =
                    rows.into_iter().map(|(key, value)| ExportedRecord { table, key, value });
                pages.add_records(records.collect()).await;
            }
        }
        let state_files = Vec::from_iter(horizon.manifest.find_state_file());
        let span = Span { first_number: 1, state_files, ..reader.span.clone() };
        let tables = Tables {
            control_rows,
            objects,
            segments,
            forgotten: create_table().await?,
            has_final_tombstones: true,
        };
        Ok(Self { writer, repository, reader, tables, span, pages })
    }

    /// Takes the grants of the manifests through `head` into account.
    pub async fn read_later_records(&mut self, head: &Head) -> Result<()> {
        self.reader.extend_through(head.sequence_number);
        while let Some(page) = self.reader.read_page().await? {
            self.tables.has_final_tombstones &= !page.clears_control_rows;
            self.tables.objects.merge_records(&page.records, TableId::Objects).await?;
        }
        Ok(())
    }

    /// Makes the session upload each removed object again, if it reads a new grant.
    pub async fn forget_removed_objects(&mut self, catalog: &Catalog) -> Result<()> {
        let mut row_pages = self.tables.segments.scan_rows();
        while let Some(rows) = row_pages.try_next().await? {
            let segments = self.tables.classify_segments(rows).await?;
            let mut hashes = Vec::new();
            for (segment, are_needed) in &segments {
                let objects = segment.get_handles().iter().zip(are_needed);
                hashes
                    .extend(objects.filter(|(_, needed)| !**needed).map(|(handle, _)| handle.hash));
            }
            let removals =
                Vec::from_iter(hashes.iter().map(|hash| (*hash, Bytes::from_static(&[0]))));
            self.tables.forgotten.write_rows(removals).await?;
            catalog.remove_objects(hashes).await?;
        }
        Ok(())
    }

    pub async fn write_base(self) -> Result<Base> {
        let Self { writer, repository, tables, span, mut pages, .. } = self;
        let mut row_pages = tables.segments.scan_rows();
        while let Some(rows) = row_pages.try_next().await? {
            let mut segments = tables.classify_segments(rows).await?;
            tables.keep_remembered_objects(&mut segments).await?;
            let segments = stream::iter(segments).map(|s| rewrite_segment(writer, repository, s));
            let segments: Vec<_> = segments.buffered(CONCURRENT_BATCH_COUNT).try_collect().await?;
            for segment in segments.into_iter().flatten() {
                pages.add_segment(segment).await;
            }
        }
        let span = Span { pages: pages.take_pages().await, ..span };
        let file = writer.write_file(Directory::Bases, &span).await;
        Ok(Base { sequence_number: span.last_number, file })
    }
}
