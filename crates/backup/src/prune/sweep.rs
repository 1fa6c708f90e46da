//! Deletes the files that a manifest has retired, and those that no manifest has ever referred to.

use crate::chain::ChainReader;
use crate::format::version_1::SUMMARY_DIRECTORY;
use crate::format::{CHECKPOINT_DIRECTORY, Directory, FileId, MANIFEST_DIRECTORY, Segment};
use crate::repository::{Head, Repository};
use crate::retry::retry_operation;
use crate::scratch::ScratchTable;
use crate::{BackupOptions, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hashfold_model::{Hash, Set, wire};

const CONCURRENT_DELETION_COUNT: usize = 32;

fn derive_key(file: FileId) -> Hash {
    blake3::hash(&wire::encode(&file)).into()
}

async fn mark_files(marks: &ScratchTable, files: Vec<FileId>) -> Result<()> {
    let rows = files.into_iter().map(|file| (derive_key(file), Bytes::from_static(&[0])));
    marks.write_rows(rows.collect()).await
}

/// Returns the number of `names`.
async fn delete_files(deleter: &Repository, directory: &str, names: Vec<String>) -> Result<u64> {
    let count = names.len() as u64;
    let delete_file = |name: String| async move {
        let name = format!("{directory}{name}");
        retry_operation(|| deleter.bucket.delete_file(&name)).await
    };
    let names = stream::iter(names).map(Ok);
    names.try_for_each_concurrent(CONCURRENT_DELETION_COUNT, delete_file).await?;
    Ok(count)
}

/// No manifest after `head` may refer to a file of an earlier generation that `head` does not reach.
/// Returns the number of deleted files.
pub async fn delete_unreachable_files(
    options: &BackupOptions,
    repository: &Repository,
    deleter: &Repository,
    head: &Head,
) -> Result<u64> {
    // The marks come from the bucket itself, so nothing is deleted unless the new base is readable.
    let (marks, base) = (ScratchTable::create(options).await?, head.manifest.base);
    let mut reader = ChainReader::new(repository, base, head.sequence_number);
    while let Some(page) = reader.read_page().await? {
        mark_files(&marks, page.segments.iter().filter_map(Segment::find_file).collect()).await?;
    }
    let ChainReader { span, page_files, .. } = reader;
    mark_files(&marks, [page_files, span.state_files].concat()).await?;
    mark_files(&marks, Vec::from_iter(base.map(|base| base.file))).await?;

    let mut deleted_count = 0;
    for directory in Directory::ALL.map(Directory::get_path) {
        let mut pages = repository.list_files(directory, None);
        while let Some(names) = pages.try_next().await? {
            let files =
                names.into_iter().filter_map(|name| Some((FileId::parse_name(&name)?, name)));
            let files =
                Vec::from_iter(files.filter(|(f, _)| f.generation < head.manifest.generation));
            let are_marked =
                marks.find_keys(files.iter().map(|(f, _)| derive_key(*f)).collect()).await?;
            let names = files.into_iter().zip(are_marked).filter(|(_, is_marked)| !is_marked);
            let names = names.map(|((_, name), _)| name).collect();
            deleted_count += delete_files(deleter, directory, names).await?;
        }
    }

    // Each fence occupies the only name that the previous writer can write next.
    let (base_number, fences) = (head.manifest.get_base_number(), Set::from_iter(span.fences));
    let is_obsolete = |directory, name: &str| {
        let first_field = name.split('-').next().unwrap_or(name);
        match (directory, first_field.parse::<u64>().ok().filter(|_| first_field.len() == 12)) {
            (MANIFEST_DIRECTORY, Some(number)) => {
                (2..base_number).contains(&number) && !fences.contains(&number)
            }
            (CHECKPOINT_DIRECTORY, Some(first_number)) => first_number <= base_number,
            _ => directory == SUMMARY_DIRECTORY && first_field.parse::<Hash>().is_ok(),
        }
    };
    for directory in [CHECKPOINT_DIRECTORY, SUMMARY_DIRECTORY, MANIFEST_DIRECTORY] {
        let mut pages = repository.list_files(directory, None);
        while let Some(mut names) = pages.try_next().await? {
            names.retain(|name| is_obsolete(directory, name));
            deleted_count += delete_files(deleter, directory, names).await?;
        }
    }
    Ok(deleted_count)
}
