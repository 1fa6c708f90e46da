//! Hashes local files and directories, in parallel and with memory independent of file sizes.

use crate::commit::list_output_names;
use crate::file_hashes::FileHashCache;
use crate::{ClientError, Result};
use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use bytes::Bytes;
use hashfold_model::{Handle, Hash, Kind, Object, Tree, TreeEntry};
use rayon::prelude::*;
use std::fs::{self, File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{cell::RefCell, io};

pub const MAX_DIRECTORY_DEPTH: usize = 128;
/// A larger file is hashed as several BLAKE3 subtrees at once.
const SUBTREE_BYTES: u64 = 4 << 20;
/// Fits in the processor's cache.
const READ_BYTES: usize = 256 << 10;
/// Starting the thread pool takes longer than hashing a few small files.
const MAX_SEQUENTIAL_COUNT: usize = 8;

#[derive(Clone, Debug)]
pub enum Source {
    /// A blob. The upload fails if the file no longer has this version, or the handle's contents.
    File(PathBuf, FileVersion),
    Memory(Bytes),
}

/// It lacks the change time, which a commit's hard links alter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FileVersion {
    pub inode: u64,
    pub size_bytes: u64,
    /// In seconds and nanoseconds.
    pub modified: (i64, i64),
}

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        let modified = (metadata.mtime(), metadata.mtime_nsec());
        Self { inode: metadata.ino(), size_bytes: metadata.len(), modified }
    }
}

impl Source {
    /// The hash does not reveal an append, or a change to bytes that were already sent. It blocks.
    pub(crate) fn check_version(&self) -> Result<()> {
        let Self::File(path, version) = self else { return Ok(()) };
        version.check_file(path).map(drop)
    }
}

impl FileVersion {
    /// Returns the current inode number. It may differ, since FUSE and SMB can renumber a file.
    fn check_file(self, path: &Path) -> Result<u64> {
        let metadata = fs::metadata(path).map_err(|error| ClientError::from_path(path, error))?;
        let is_unchanged = Self::from(&metadata) == Self { inode: metadata.ino(), ..self };
        is_unchanged.then_some(metadata.ino()).ok_or_else(|| ClientError::from_changed_file(path))
    }
}

/// An object to upload.
#[derive(Clone, Debug)]
pub struct LocalObject {
    pub handle: Handle,
    pub source: Source,
    /// Consecutive objects with the same value are read by one step, and should share holders.
    pub consumer: Option<u32>,
}

impl From<Object> for LocalObject {
    fn from(object: Object) -> Self {
        let source = Source::Memory(object.bytes().clone());
        Self { handle: object.handle(), source, consumer: None }
    }
}

/// A file or directory, as the objects that it consists of.
#[derive(Clone, Debug)]
pub struct HashedPath {
    pub handle: Handle,
    /// In path order, each tree after its entries.
    pub objects: Vec<LocalObject>,
}

/// Hashes each of `paths`, following symbolic links. It blocks, and calls `on_hashed` with byte
/// counts from any thread. An unchanged file may have a cached hash, and is then not read.
/// A path fails unless it still has the hashed contents once all paths are hashed.
pub fn hash_paths(paths: &[PathBuf], on_hashed: &(dyn Fn(u64) + Sync)) -> Vec<Result<HashedPath>> {
    hash_paths_with_cache(paths, FileHashCache::open_default(), on_hashed)
}

pub(crate) fn hash_paths_with_cache(
    paths: &[PathBuf],
    cache: FileHashCache,
    on_hashed: &(dyn Fn(u64) + Sync),
) -> Vec<Result<HashedPath>> {
    let context = HashingContext { cache, on_hashed };
    let results = map_items(paths, |path| hash_path(path, None, &context));
    let check_result = |result: &Result<Snapshot>| {
        result.as_ref().map_or(Ok(()), |snapshot| snapshot.check_entries(&context))
    };
    let checks = map_items(&results, check_result);
    context.cache.save_shards();
    results
        .into_iter()
        .zip(checks)
        .map(|(result, check)| check.and(result).map(|item| item.hashed))
        .collect()
}

struct Snapshot {
    hashed: HashedPath,
    /// Each directory, with the names that it had.
    listings: Vec<(PathBuf, Vec<String>)>,
}

impl Snapshot {
    /// Entries are opened by path, so a replaced directory gives files of both of its versions.
    /// The upload would not reveal that, because it reads no file whose hash the tenant has.
    fn check_entries(&self, context: &HashingContext<'_>) -> Result<()> {
        let check_listing = |(path, names): &(PathBuf, Vec<String>)| {
            let message = "the directory changed during the upload";
            (list_names(path)? == *names)
                .then_some(())
                .ok_or_else(|| ClientError::from_path(path, message))
        };
        let check_object = |object: &LocalObject| {
            let Source::File(path, version) = &object.source else { return Ok(()) };
            let is_unchanged = version.check_file(path)? == version.inode
                || hash_path(path, None, context)?.hashed.handle == object.handle;
            is_unchanged.then_some(()).ok_or_else(|| ClientError::from_changed_file(path))
        };
        map_items(&self.listings, check_listing).into_iter().collect::<Result<()>>()?;
        map_items(&self.hashed.objects, check_object).into_iter().collect()
    }
}

struct HashingContext<'a> {
    cache: FileHashCache,
    on_hashed: &'a (dyn Fn(u64) + Sync),
}

fn map_items<T: Sync, U: Send>(items: &[T], map: impl Fn(&T) -> U + Send + Sync) -> Vec<U> {
    if items.len() <= MAX_SEQUENTIAL_COUNT && rayon::current_thread_index().is_none() {
        return items.iter().map(map).collect();
    }
    items.par_iter().map(map).collect()
}

struct Ancestor<'a> {
    device_and_inode: (u64, u64),
    parent: Option<&'a Ancestor<'a>>,
}

fn hash_path(
    path: &Path,
    parent: Option<&Ancestor<'_>>,
    context: &HashingContext<'_>,
) -> Result<Snapshot> {
    let metadata = fs::metadata(path).map_err(|error| ClientError::from_path(path, error))?;
    if metadata.is_dir() {
        let directory = Ancestor { device_and_inode: (metadata.dev(), metadata.ino()), parent };
        return hash_directory(path, &directory, context);
    }
    if !metadata.is_file() {
        return Err(ClientError::from_path(path, "not a regular file or a directory"));
    }
    let (hash, metadata) =
        find_file_hash(path, context).map_err(|error| convert_read_error(path, error))?;
    let handle = Handle { kind: Kind::Blob, size: metadata.len(), hash };
    let object = LocalObject {
        handle,
        source: Source::File(path.into(), (&metadata).into()),
        consumer: None,
    };
    Ok(Snapshot { hashed: HashedPath { handle, objects: vec![object] }, listings: Vec::new() })
}

/// An early end of file means that the file changed since its size was read.
pub(crate) fn convert_read_error(path: &Path, error: io::Error) -> ClientError {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => ClientError::from_changed_file(path),
        _ => ClientError::from_path(path, error),
    }
}

fn hash_directory(
    path: &Path,
    directory: &Ancestor<'_>,
    context: &HashingContext<'_>,
) -> Result<Snapshot> {
    let ancestors = std::iter::successors(directory.parent, |ancestor| ancestor.parent);
    if ancestors.clone().any(|ancestor| ancestor.device_and_inode == directory.device_and_inode) {
        let message = "symbolic link loop: the directory contains itself";
        return Err(ClientError::from_path(path, message));
    }
    if ancestors.count() >= MAX_DIRECTORY_DEPTH {
        let message = format!("directories are nested deeper than the limit {MAX_DIRECTORY_DEPTH}");
        return Err(ClientError::from_path(path, message));
    }
    let names = list_names(path)?;
    let children = map_items(&names, |name| hash_path(&path.join(name), Some(directory), context));
    let (mut entries, mut objects) = (Vec::with_capacity(names.len()), Vec::new());
    let mut listings = vec![(path.into(), names.clone())];
    for (name, child) in names.into_iter().zip(children) {
        let child = child?;
        entries.push(TreeEntry { name, handle: child.hashed.handle });
        objects.extend(child.hashed.objects);
        listings.extend(child.listings);
    }
    let tree = Tree::new(entries).map_err(|error| ClientError::from_path(path, error))?;
    let object = Object::from_tree(&tree);
    let handle = object.handle();
    objects.push(object.into());
    Ok(Snapshot { hashed: HashedPath { handle, objects }, listings })
}

fn list_names(path: &Path) -> Result<Vec<String>> {
    let decode_name = |name: std::ffi::OsString| {
        name.into_string().map_err(|name| {
            ClientError::from_path(path, format!("the entry name {name:?} is not UTF-8"))
        })
    };
    list_output_names(path)?.into_iter().map(decode_name).collect()
}

/// Also returns the metadata of the version that has the hash.
fn find_file_hash(path: &Path, context: &HashingContext<'_>) -> io::Result<(Hash, Metadata)> {
    let reader = RangeHasher { file: File::open(path)?, on_hashed: context.on_hashed };
    let metadata = reader.file.metadata()?;
    let compute_hash = || hash_file(&reader, &metadata);
    let hash = context.cache.find_or_compute_hash((path, &reader.file, &metadata), compute_hash)?;
    Ok((hash, metadata))
}

fn hash_file(reader: &RangeHasher<'_>, metadata: &Metadata) -> io::Result<Hash> {
    let size = metadata.len();
    let hash = if size <= SUBTREE_BYTES {
        reader.hash_range(0, size)?.finalize()
    } else {
        let (left, right) = reader.hash_children(0, size)?;
        hazmat::merge_subtrees_root(&left, &right, Mode::Hash)
    };
    // The hash of a file that was written meanwhile may match none of its versions. A file in
    // `/proc` has contents although its size is 0.
    if FileVersion::from(&reader.file.metadata()?) != metadata.into()
        || size == 0 && reader.file.read_at(&mut [0], 0)? > 0
    {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(hash.into())
}

struct RangeHasher<'a> {
    file: File,
    on_hashed: &'a (dyn Fn(u64) + Sync),
}

impl RangeHasher<'_> {
    fn hash_range(&self, offset: u64, length: u64) -> io::Result<blake3::Hasher> {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]));
        let mut hasher = blake3::Hasher::new();
        hasher.set_input_offset(offset);
        BUFFER.with_borrow_mut(|buffer| {
            for start in (0..length).step_by(READ_BYTES) {
                let buffer = &mut buffer[..(length - start).min(READ_BYTES as u64) as usize];
                self.file.read_exact_at(buffer, offset + start)?;
                hasher.update(buffer);
            }
            io::Result::Ok(())
        })?;
        (self.on_hashed)(length);
        Ok(hasher)
    }

    fn hash_children(
        &self,
        offset: u64,
        length: u64,
    ) -> io::Result<(ChainingValue, ChainingValue)> {
        let left_length = hazmat::left_subtree_len(length);
        let (left, right) = rayon::join(
            || self.hash_subtree(offset, left_length),
            || self.hash_subtree(offset + left_length, length - left_length),
        );
        Ok((left?, right?))
    }

    fn hash_subtree(&self, offset: u64, length: u64) -> io::Result<ChainingValue> {
        if length <= SUBTREE_BYTES {
            return Ok(self.hash_range(offset, length)?.finalize_non_root());
        }
        let (left, right) = self.hash_children(offset, length)?;
        Ok(hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hashes `names` in a directory that `change_directory` changes after the first file.
    fn hash_during_change(names: &[&str], change_directory: impl Fn(&Path) + Sync) -> Result<()> {
        let directory = tempfile::tempdir().unwrap();
        ["a", "b"].iter().for_each(|name| replace_file(&directory.path().join(name), "old"));
        let paths = Vec::from_iter(names.iter().map(|name| directory.path().join(name)));
        let once = std::sync::Once::new();
        let on_hashed = |_| once.call_once(|| change_directory(directory.path()));
        hash_paths(&paths, &on_hashed).into_iter().try_for_each(|result| result.map(drop))
    }

    /// All versions have one modification time, as after the extraction of an archive.
    fn replace_file(path: &Path, contents: &str) {
        let staged_path = path.with_extension("staged");
        fs::write(&staged_path, contents).unwrap();
        File::open(&staged_path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        fs::rename(staged_path, path).unwrap();
    }

    #[test]
    fn files_of_two_versions_are_refused() {
        for names in [&[""][..], &["a", "b"]] {
            let replace_files = |contents| {
                hash_during_change(names, |directory| {
                    ["a", "b"]
                        .iter()
                        .for_each(|name| replace_file(&directory.join(name), contents));
                })
            };
            for contents in ["new", "longer"] {
                let error = replace_files(contents).unwrap_err().to_string();
                assert!(error.ends_with("a: the file changed during the upload"), "{error}");
            }
            replace_files("old").unwrap();
        }
    }

    #[test]
    fn a_directory_that_gains_an_entry_is_refused() {
        let result = hash_during_change(&[""], |directory| replace_file(&directory.join("c"), ""));
        assert!(result.unwrap_err().to_string().ends_with("directory changed during the upload"));
    }
}
