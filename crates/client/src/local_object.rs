//! Hashes local files and directories, in parallel and with memory independent of file sizes.

use crate::commit::{is_absent_entry, is_internal_entry};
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

/// A file's size and modification time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileVersion(u64, i64, i64);

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        Self(metadata.len(), metadata.mtime(), metadata.mtime_nsec())
    }
}

impl Source {
    /// The hash does not reveal an append, or a change to bytes that were already sent. It blocks.
    pub(crate) fn check_version(&self) -> Result<()> {
        let Self::File(path, version) = self else { return Ok(()) };
        let metadata = fs::metadata(path).map_err(|error| ClientError::from_path(path, error))?;
        let is_unchanged = FileVersion::from(&metadata) == *version;
        is_unchanged.then_some(()).ok_or_else(|| ClientError::from_changed_file(path))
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
    context.cache.save_shards();
    results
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
) -> Result<HashedPath> {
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
    Ok(HashedPath { handle, objects: vec![object] })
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
) -> Result<HashedPath> {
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
    for (name, child) in names.into_iter().zip(children) {
        let child = child?;
        entries.push(TreeEntry { name, handle: child.handle });
        objects.extend(child.objects);
    }
    let tree = Tree::new(entries).map_err(|error| ClientError::from_path(path, error))?;
    let object = Object::from_tree(&tree);
    let handle = object.handle();
    objects.push(object.into());
    Ok(HashedPath { handle, objects })
}

fn list_names(path: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(path).map_err(|error| ClientError::from_path(path, error))? {
        let entry = entry.map_err(|error| ClientError::from_path(path, error))?;
        let (name, is_link) =
            (entry.file_name(), entry.file_type().is_ok_and(|kind| kind.is_symlink()));
        if is_internal_entry(&entry.path()) || is_link && is_absent_entry(&entry.path()) {
            continue;
        }
        names.push(name.into_string().map_err(|name| {
            ClientError::from_path(path, format!("the entry name {name:?} is not UTF-8"))
        })?);
    }
    names.sort_unstable();
    Ok(names)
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
