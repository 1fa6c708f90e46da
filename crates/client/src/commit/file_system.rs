//! The file system operations of a commit. Their errors name the path.

use super::{CommitError, Result, WithPath};
use hashfold_model::{Map, Set};
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, RenameFlags, StatxFlags};
use std::ffi::OsString;
use std::fs::{self, File, FileType, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The threads mostly wait for the disk, and concurrent `fsync` calls share a journal commit.
const THREAD_COUNT: usize = 16;
/// Above this, one `syncfs` is faster, although it also writes other programs' data.
const MAX_FSYNC_COUNT: usize = 1024;
/// ext4, XFS and Btrfs. On others, such as FUSE, `syncfs` can succeed without writing anything.
const SYNCFS_TYPES: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
/// Before this release of Linux, `syncfs` reports no failed write.
const MIN_SYNCFS_RELEASE: [u32; 2] = [5, 8];
/// Linux's limit.
const MAX_LINK_DEPTH: usize = 40;
pub const STICKY_BIT: u32 = 0o1000;

/// It changes in a forked process. A process ID could equal that of an ancestor that has ended.
fn get_fork_count() -> usize {
    static FORK_COUNT: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn count_fork() {
        FORK_COUNT.fetch_add(1, SeqCst);
    }
    // Registering the handler twice is harmless, whereas a fork could leave a `Once` locked.
    if FORK_COUNT.load(SeqCst) == 0 {
        // SAFETY: The handler only updates an atomic integer.
        let status = unsafe { libc::pthread_atfork(None, None, Some(count_fork)) };
        assert_eq!(status, 0, "pthread_atfork is out of memory");
        count_fork();
    }
    FORK_COUNT.load(SeqCst)
}

/// Rayon's global pool has no threads in a process that Python has forked. Concurrent calls get
/// separate pools, because one may block on a file lock that another holds.
pub fn run_in_pool<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    /// With its fork count. It is only tried, because after a fork it may be held for ever.
    static IDLE_POOL: Mutex<Option<(usize, rayon::ThreadPool)>> = Mutex::new(None);
    if rayon::current_thread_index().is_some() {
        return work();
    }
    let fork_count = get_fork_count();
    let pool = match IDLE_POOL.try_lock().and_then(|mut idle_pool| idle_pool.take()) {
        Some((pool_fork_count, pool)) if pool_fork_count == fork_count => pool,
        inherited_pool => {
            // Dropping it would lock the mutexes of threads that this process lacks.
            std::mem::forget(inherited_pool);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build();
            pool.map_err(std::io::Error::other).with_path(Path::new("."))?
        }
    };
    let result = pool.install(work);
    if let Some(mut idle_pool) = IDLE_POOL.try_lock() {
        idle_pool.get_or_insert((fork_count, pool));
    }
    result
}

pub fn get_parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

/// Unlike `Path::join`, it adds no trailing slash if `name` is empty.
pub fn join_path(directory: &Path, name: &Path) -> PathBuf {
    directory.iter().chain(name).collect()
}

/// The absolute path without symbolic links. Neither it nor a link's target need exist.
pub fn resolve_path(path: &Path) -> Result<PathBuf> {
    let mut current: PathBuf = std::path::absolute(path).with_path(path)?.components().collect();
    for _ in 0..MAX_LINK_DEPTH {
        match current.canonicalize() {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return result.with_path(path),
        }
        let parent = resolve_path(get_parent(&current))?;
        match (fs::read_link(&current), current.file_name()) {
            (Ok(link_target), _) => current = parent.join(link_target),
            (Err(_), Some(name)) => return Ok(parent.join(name)),
            (Err(_), None) => return Ok(get_parent(&parent).into()),
        }
    }
    Err(rustix::io::Errno::LOOP).with_path(path)
}

/// The relative path from `directory` to `path`, which are both resolved.
pub fn get_relative_path(directory: &Path, path: &Path) -> PathBuf {
    let shared_count = directory.iter().zip(path).take_while(|(left, right)| left == right).count();
    let parents = directory.iter().skip(shared_count).map(|_| "..".as_ref());
    parents.chain(path.iter().skip(shared_count)).collect()
}

/// Does not follow a symbolic link.
pub fn find_metadata(path: &Path) -> Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_path(path),
    }
}

/// A rename cannot cross mounts, even two of one device.
pub fn get_mount_id(path: &Path) -> Result<(u64, u64)> {
    let status = rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID);
    Ok((path.metadata().with_path(path)?.dev(), status.map_or(0, |status| status.stx_mnt_id)))
}

pub fn list_names(directory: &Path) -> Result<impl Iterator<Item = Result<OsString>>> {
    let entries = fs::read_dir(directory).with_path(directory)?;
    Ok(entries.map(move |entry| Ok(entry.with_path(directory)?.file_name())))
}

pub fn list_entries(directory: &Path) -> Result<Vec<(PathBuf, FileType)>> {
    let entries = fs::read_dir(directory).with_path(directory)?;
    let describe_entry = |entry: fs::DirEntry| Ok((entry.path(), entry.file_type()?));
    entries.map(|entry| entry.and_then(describe_entry).with_path(directory)).collect()
}

/// `root` and the entries below it, as far as `is_selected` accepts their types.
pub fn list_tree(root: &Path, is_selected: fn(FileType) -> bool) -> Result<Vec<PathBuf>> {
    let mut pending = vec![(root.to_owned(), root.metadata().with_path(root)?.file_type())];
    let mut paths = Vec::new();
    while let Some((path, file_type)) = pending.pop() {
        if file_type.is_dir() {
            pending.extend(list_entries(&path)?);
        }
        paths.extend(is_selected(file_type).then_some(path));
    }
    Ok(paths)
}

pub fn rename_entry(source: &Path, target: &Path) -> Result<()> {
    #[cfg(test)]
    let _guard = super::tests::intercept_operation(super::tests::Operation::Rename, target)?;
    fs::rename(source, target).with_path(target)
}

/// Where the file system lacks `RENAME_NOREPLACE`, only the caller's check protects `target`.
pub fn rename_if_absent(source: &Path, target: &Path) -> Result<()> {
    use rustix::io::Errno;
    #[cfg(test)]
    let _guard = super::tests::intercept_operation(super::tests::Operation::Rename, target)?;
    match rustix::fs::renameat_with(CWD, source, CWD, target, RenameFlags::NOREPLACE) {
        Err(Errno::EXIST) => Err(CommitError::from_concurrent_change(target)),
        Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => rename_entry(source, target),
        result => result.with_path(target),
    }
}

pub fn exchange_entries(source: &Path, target: &Path) -> Result<()> {
    #[cfg(test)]
    let _guard = super::tests::intercept_operation(super::tests::Operation::Exchange, target)?;
    rustix::fs::renameat_with(CWD, source, CWD, target, RenameFlags::EXCHANGE).with_path(target)
}

pub fn create_symlink(link_target: &Path, path: &Path) -> Result<()> {
    #[cfg(test)]
    let _guard = super::tests::intercept_operation(super::tests::Operation::Symlink, path)?;
    std::os::unix::fs::symlink(link_target, path).with_path(path)
}

#[derive(Clone, Copy, PartialEq)]
pub enum Duplicate {
    /// It has the same entries, and its symbolic links have the same text.
    Verbatim,
    /// It reads as the output `source` does now, from any path and after any commit.
    Backup,
}

/// Duplicates a file or a directory by hard links, or else by copying. Returns the new inodes'
/// paths, which are not synced.
pub fn link_tree(source: &Path, target: &Path, duplicate: Duplicate) -> Result<Vec<PathBuf>> {
    let is_backup = duplicate == Duplicate::Backup;
    let metadata = source.symlink_metadata().with_path(source)?;
    let mut new_paths = Vec::new();
    if metadata.is_symlink() {
        let base = if is_backup { get_parent(source) } else { Path::new("") };
        let link_target = base.join(fs::read_link(source).with_path(source)?);
        return create_symlink(&link_target, target).map(|()| new_paths);
    } else if metadata.is_dir() {
        fs::create_dir(target).with_path(target)?;
        let names = list_names(source)?.collect::<Result<Vec<_>>>()?;
        // `target` itself may be in a staging directory inside `source`.
        let trees = (names.par_iter())
            .filter(|name| !(is_backup && super::is_internal_entry(&source.join(name))))
            .map(|name| link_tree(&source.join(name), &target.join(name), duplicate));
        new_paths = trees.collect::<Result<Vec<_>>>()?.concat();
    } else if (!is_backup || is_replaceable(source, &metadata)?)
        && fs::hard_link(source, target).is_ok()
    {
        return Ok(new_paths);
    } else {
        copy_contents(source, target)?;
    }
    super::permissions::copy_permissions(source, target)?;
    new_paths.push(target.into());
    Ok(new_paths)
}

pub fn is_writable(path: &Path) -> bool {
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK).is_ok()
}

/// Whether this user may rename over `path`. Otherwise a commit overwrites its inode.
fn is_replaceable(path: &Path, metadata: &Metadata) -> Result<bool> {
    let (parent, user_id) = (get_parent(path), rustix::process::geteuid().as_raw());
    Ok(is_writable(parent)
        && ([0, metadata.uid()].contains(&user_id)
            || parent.metadata().with_path(parent)?.mode() & STICKY_BIT == 0))
}

/// Unlike `fs::copy`, it does not set the mode, which some file systems refuse.
pub fn copy_contents(source: &Path, target: &Path) -> Result<()> {
    use std::os::unix::fs::OpenOptionsExt;
    let mut reader = File::open(source).with_path(source)?;
    let mode = reader.metadata().with_path(source)?.mode();
    let writer = File::options().write(true).create(true).truncate(true).mode(mode).open(target);
    writer
        .and_then(|mut writer| std::io::copy(&mut reader, &mut writer))
        .map(drop)
        .with_path(target)
}

/// Removes what it can. Subdirectories are removed in parallel.
pub fn remove_tree(directory: &Path) {
    fn remove_entries(parent: &rustix::fd::OwnedFd) -> rustix::io::Result<()> {
        let entries =
            rustix::fs::Dir::read_from(parent)?.collect::<rustix::io::Result<Vec<_>>>()?;
        entries.par_iter().map(|entry| entry.file_name()).for_each(|name| {
            if ![c".", c".."].contains(&name)
                && rustix::fs::unlinkat(parent, name, AtFlags::empty()).is_err()
            {
                _ = open_directory(parent, name).and_then(|child| remove_entries(&child));
                _ = rustix::fs::unlinkat(parent, name, AtFlags::REMOVEDIR);
            }
        });
        Ok(())
    }
    if let Ok(descriptor) = open_directory(CWD, directory) {
        _ = run_in_pool(|| remove_entries(&descriptor).with_path(directory));
    }
    _ = fs::remove_dir_all(directory);
}

/// It follows no link, since another user may be able to change the entries of `parent`.
fn open_directory(
    parent: impl rustix::fd::AsFd,
    name: impl rustix::path::Arg,
) -> rustix::io::Result<rustix::fd::OwnedFd> {
    use rustix::fs::{Mode, OFlags};
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    rustix::fs::openat(parent, name, flags, Mode::empty())
}

/// Makes files' contents and directories' entries durable.
pub fn sync_paths(paths: &[PathBuf]) -> Result<()> {
    if paths.len() <= MAX_FSYNC_COUNT {
        return sync_each_path(paths);
    }
    let devices = paths.par_iter().map(|path| Ok(path.metadata().with_path(path)?.dev()));
    let mut paths_by_device: Map<_, Vec<_>> = Map::default();
    for (path, device) in paths.iter().zip(devices.collect::<Result<Vec<_>>>()?) {
        paths_by_device.entry(device).or_default().push(path.clone());
    }
    paths_by_device.values().try_for_each(|paths| match has_reliable_syncfs(&paths[0]) {
        true => sync_path(&paths[0], |file| Ok(rustix::fs::syncfs(file)?)),
        false => sync_each_path(paths),
    })
}

fn has_reliable_syncfs(path: &Path) -> bool {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    release.split('.').map_while(|number| number.parse::<u32>().ok()).ge(MIN_SYNCFS_RELEASE)
        && rustix::fs::statfs(path)
            .is_ok_and(|status| SYNCFS_TYPES.contains(&(status.f_type as u32)))
}

fn sync_each_path(paths: &[PathBuf]) -> Result<()> {
    #[cfg(test)]
    for path in paths {
        super::tests::intercept_operation(super::tests::Operation::Sync, path)?;
    }
    paths.par_iter().try_for_each(|path| sync_path(path, File::sync_all))
}

fn sync_path(path: &Path, sync_file: impl Fn(&File) -> std::io::Result<()>) -> Result<()> {
    let file = match File::open(path) {
        // The mode may allow writing but not reading.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            rustix::fs::sync();
            return Ok(());
        }
        result => result.with_path(path)?,
    };
    match sync_file(&file) {
        // Some file systems cannot sync a directory.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
            Ok(())
        }
        result => result.with_path(path),
    }
}

pub fn sync_parents<'a>(paths: impl IntoIterator<Item = &'a PathBuf>) -> Result<()> {
    let parents: Set<_> = paths.into_iter().map(|path| get_parent(path)).collect();
    sync_paths(&parents.into_iter().map(PathBuf::from).collect::<Vec<_>>())
}
