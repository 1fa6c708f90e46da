//! Reads and verifies the chain of manifests, and writes the checkpoints that shorten it.
//!
//! A *checkpoint* is the concatenation of an aligned block of manifests. It only saves requests: a reader
//! replaces one that is missing, damaged or too large with the block's smaller blocks.

use crate::format::{Base, Directory, FileId, Page, PageSource, Span};
use crate::format::{format_checkpoint_name, format_manifest_name};
use crate::repository::Repository;
use crate::{BackupError, Result};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture};
use hashfold_model::wire;
use std::collections::VecDeque;

/// The ratio between the lengths of a block and of its children.
const BLOCK_FAN_OUT: u64 = 16;
const MAX_BLOCK_LENGTH: u64 = BLOCK_FAN_OUT.pow(5);
/// A larger block has no checkpoint, since the requests for its children cost little beside their bytes.
const MAX_CHECKPOINT_BYTES: usize = 8 << 20;
const CONCURRENT_READ_COUNT: usize = 8;

/// The `length` manifests through `last_number`, which is a multiple of `length`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Block {
    last_number: u64,
    length: u64,
}

/// The fewest blocks that consist of the manifests after `previous_number` through `last_number`.
pub fn list_blocks(mut previous_number: u64, last_number: u64) -> Vec<Block> {
    let mut blocks = Vec::new();
    while previous_number < last_number {
        let mut length = MAX_BLOCK_LENGTH;
        while !previous_number.is_multiple_of(length) || previous_number + length > last_number {
            length /= BLOCK_FAN_OUT;
        }
        previous_number += length;
        blocks.push(Block { last_number: previous_number, length });
    }
    blocks
}

impl Block {
    pub fn has_checkpoint(self) -> bool {
        self.length > 1
    }

    fn list_children(self) -> Vec<Self> {
        let (length, start) = (self.length / BLOCK_FAN_OUT, self.last_number - self.length);
        (1..=BLOCK_FAN_OUT).map(|n| Self { last_number: start + n * length, length }).collect()
    }
}

enum StoredBlock {
    Whole(Span),
    TooLarge,
    /// Its checkpoint, which has this name, is missing or damaged.
    Missing(String),
}

impl Repository {
    async fn read_block(&self, block: Block) -> Result<StoredBlock> {
        let Block { last_number, length } = block;
        let (manifest, hash) = self.read_manifest(last_number).await?;
        if !block.has_checkpoint() {
            return Ok(StoredBlock::Whole(Span::from_manifest(last_number, hash, manifest)));
        }
        let name = format_checkpoint_name(last_number + 1 - length, last_number, hash);
        match self.read_value::<Option<Span>>(&name).await {
            Ok(span) => Ok(span.map_or(StoredBlock::TooLarge, StoredBlock::Whole)),
            Err(BackupError::Invalid(_)) => Ok(StoredBlock::Missing(name)),
            Err(error) => Err(error),
        }
    }

    fn read_spans(&self, blocks: Vec<Block>) -> BoxStream<'_, Result<Span>> {
        let read_block = move |block| self.read_block(block).map(move |stored| (block, stored));
        let expand_block = move |(block, stored): (Block, _)| match stored {
            Ok(StoredBlock::Whole(span)) => stream::iter([Ok(span)]).boxed(),
            Ok(_) => self.read_spans(block.list_children()),
            Err(error) => stream::iter([Err(error)]).boxed(),
        };
        let blocks = stream::iter(blocks).map(read_block).buffered(CONCURRENT_READ_COUNT);
        blocks.flat_map(expand_block).boxed()
    }

    fn append_span(&self, span: &mut Span, next: Span) -> Result<()> {
        let name = format_manifest_name(next.first_number);
        let create_error = || self.create_error(&name, "does not continue the previous manifest");
        span.append_span(next).then_some(()).ok_or_else(create_error)
    }

    /// Writes the checkpoints of `block` and of its descendants, unless `block` has one. Returns its
    /// content, or `None` if that is too large.
    pub fn save_checkpoint(&self, block: Block) -> BoxFuture<'_, Result<Option<Span>>> {
        async move {
            let name = match self.read_block(block).await? {
                StoredBlock::Whole(span) => return Ok(Some(span)),
                StoredBlock::TooLarge => return Ok(None),
                StoredBlock::Missing(name) => name,
            };
            let children = stream::iter(block.list_children()).map(|c| self.save_checkpoint(c));
            let is_leaf = block.length == BLOCK_FAN_OUT;
            let mut children = children.buffered(if is_leaf { CONCURRENT_READ_COUNT } else { 1 });
            let (mut combined, mut size_bytes) = (None, 0usize);
            while let Some(child) = children.try_next().await? {
                let child_bytes =
                    child.as_ref().map_or(usize::MAX, |span| wire::encode(span).len());
                size_bytes = size_bytes.saturating_add(child_bytes);
                match (&mut combined, child.filter(|_| size_bytes <= MAX_CHECKPOINT_BYTES)) {
                    (Some(span), Some(child)) => self.append_span(span, child)?,
                    (_, child) => combined = child,
                }
            }
            self.write_value(&name, &combined).await?;
            Ok(combined)
        }
        .boxed()
    }
}

/// Yields the pages of a backup in order, and fails unless each manifest continues the previous one.
pub struct ChainReader<'a> {
    repository: &'a Repository,
    spans: BoxStream<'a, Result<Span>>,
    pages: VecDeque<PageSource>,
    /// The last manifest that `spans` yields.
    last_number: u64,
    /// Whether a block was read through its children, since it has no checkpoint.
    pub has_expanded_blocks: bool,
    expected_span_count: usize,
    /// All that was read so far, without the pages.
    pub span: Span,
    pub page_files: Vec<FileId>,
    /// If it is set, the files without segments are only added to it, and not read.
    pub skipped_files: Option<Vec<FileId>>,
}

impl<'a> ChainReader<'a> {
    /// Reads `base`, and then the manifests through `last_number`, which must not precede the base.
    pub fn new(repository: &'a Repository, base: Option<Base>, last_number: u64) -> Self {
        let read_base = move |base: Base| async move {
            repository.read_value(&Directory::Bases.format_name(base.file)).await
        };
        let mut reader = Self {
            repository,
            spans: stream::iter(base).then(read_base).boxed(),
            pages: VecDeque::new(),
            last_number: base.map_or(0, |base| base.sequence_number),
            has_expanded_blocks: false,
            expected_span_count: base.iter().len(),
            span: Span::default(),
            page_files: Vec::new(),
            skipped_files: None,
        };
        reader.extend_through(last_number);
        reader
    }

    /// For a caller that needs only the segments.
    pub fn skip_record_files(mut self) -> Self {
        self.skipped_files = Some(Vec::new());
        self
    }

    /// Appends the further manifests through `last_number`.
    pub fn extend_through(&mut self, last_number: u64) {
        let blocks = list_blocks(self.last_number, last_number);
        self.expected_span_count += blocks.len();
        let earlier_spans = std::mem::replace(&mut self.spans, stream::empty().boxed());
        self.spans = earlier_spans.chain(self.repository.read_spans(blocks)).fuse().boxed();
        self.last_number = self.last_number.max(last_number);
    }

    pub async fn read_page(&mut self) -> Result<Option<Page>> {
        loop {
            match self.pages.pop_front() {
                Some(PageSource::Inline(page)) => return Ok(Some(page)),
                Some(PageSource::RecordFile(file)) if let Some(files) = &mut self.skipped_files => {
                    files.push(file);
                    continue;
                }
                Some(PageSource::File(file) | PageSource::RecordFile(file)) => {
                    self.page_files.push(file);
                    return self.repository.read_page(file).await.map(Some);
                }
                None => {}
            }
            let Some(mut span) = self.spans.try_next().await? else { return Ok(None) };
            self.has_expanded_blocks |= self.expected_span_count == 0;
            self.expected_span_count = self.expected_span_count.saturating_sub(1);
            self.pages = std::mem::take(&mut span.pages).into();
            self.repository.append_span(&mut self.span, span)?;
        }
    }
}

#[cfg(test)]
mod tests;
