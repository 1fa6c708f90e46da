//! A locked directory of the host's file system.

#![allow(clippy::disallowed_types, reason = "the simulation replaces this Disk")]

use super::generations::Generations;
#[cfg(target_os = "linux")]
use super::page_cache;
use super::{Disk, DiskFile, DiskSpace};
use crate::{Error, Result};
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

const FORMAT_FILE: &str = "format";
/// Covers the layout of every file that this crate writes, and of everything stored in them.
const FORMAT: &str = "hashfold-store-7";
/// This release reads these too. Each component converts its own data, and notes its own progress.
const EARLIER_FORMATS: [&str; 6] = [
    "hashfold-store-1",
    "hashfold-store-2",
    "hashfold-store-3",
    "hashfold-store-4",
    "hashfold-store-5",
    "hashfold-store-6",
];

pub struct RealDisk {
    path: PathBuf,
    /// Holds the exclusive lock.
    directory: File,
    pending_bytes: AtomicU64,
    generations: Generations,
}

impl RealDisk {
    /// Creates the directory if necessary, locks it and checks its format version.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref().to_owned();
        let convert = |error| Error::from_io(&path.to_string_lossy(), error);
        create_directory(&std::path::absolute(&path).map_err(convert)?).map_err(convert)?;
        let directory = File::open(&path).map_err(convert)?;
        match directory.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::Locked { path }),
            Err(TryLockError::Error(error)) => return Err(convert(error)),
        }
        let entries = list_entries(&path).map_err(convert)?;
        let generations = Generations::from_entries(&entries);
        let disk = Self { path, directory, pending_bytes: AtomicU64::new(0), generations };
        disk.check_format()?;
        // This succeeds once `fsck` has repaired them.
        for entry in entries.iter().filter(|entry| disk.generations.is_abandoned(entry)) {
            _ = fs::remove_file(disk.path.join(entry));
        }
        Ok(disk)
    }

    /// The version is part of a file's name, so damage to file contents cannot stop a start.
    fn check_format(&self) -> Result<()> {
        match self.list_files(&format!("{FORMAT_FILE}."))?.pop() {
            Some(found) if found == FORMAT => Ok(()),
            // Before any other write, so that an earlier release never opens converted data.
            Some(found) if EARLIER_FORMATS.contains(&found.as_str()) => {
                let [source, target] = [&found, FORMAT].map(|name| format!("{FORMAT_FILE}.{name}"));
                self.rename_file(&source, &target)?;
                self.sync_directory()
            }
            Some(found) => {
                Err(Error::UnsupportedFormat { path: self.path.clone(), found, expected: FORMAT })
            }
            None => {
                self.create_file(&format!("{FORMAT_FILE}.{FORMAT}"))?;
                self.sync_directory()
            }
        }
    }

    fn get_file_path(&self, name: &str) -> PathBuf {
        self.path.join(self.generations.format_entry(name))
    }

    fn abandon_file(&self, name: &str) -> Result<()> {
        let create_marker = |entry: &str| {
            File::create(self.path.join(entry))?;
            self.directory.sync_all()
        };
        let result = self.generations.abandon_entry(name, create_marker);
        result.map_err(|error| self.convert_error(name, error))
    }

    fn convert_error(&self, name: &str, error: io::Error) -> Error {
        Error::from_io(&self.path.join(name).to_string_lossy(), error)
    }

    fn open_with(&self, name: &str, is_new: bool) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create_new(is_new).mode(0o600);
        let file = options.open(self.get_file_path(name))?;
        Ok(Arc::new(RealFile { file, direct_file: OnceLock::new(), name: name.to_owned() }))
    }
}

/// ext4 and XFS report a bad metadata checksum as `EBADMSG`, and an invalid structure as `EUCLEAN`.
pub fn is_metadata_error(error: &io::Error) -> bool {
    match error.raw_os_error() {
        #[cfg(target_os = "linux")]
        Some(libc::EUCLEAN) => true,
        code => code == Some(libc::EBADMSG),
    }
}

fn list_entries(path: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(path)?;
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// Creates `path` and its missing ancestors, and syncs their directory entries.
fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}

impl Disk for RealDisk {
    fn get_space(&self) -> Option<DiskSpace> {
        let status = rustix::fs::fstatvfs(&self.directory).ok()?;
        (status.f_blocks > 0).then(|| DiskSpace {
            total_bytes: status.f_blocks.saturating_mul(status.f_frsize),
            free_bytes: status.f_bavail.saturating_mul(status.f_frsize),
        })
    }

    fn get_pending_bytes_counter(&self) -> Option<&AtomicU64> {
        Some(&self.pending_bytes)
    }

    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        match self.open_with(name, false) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) if is_metadata_error(&error) => Err(Error::corrupt(name, error.to_string())),
            result => result.map(Some).map_err(|error| self.convert_error(name, error)),
        }
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.remove_file(name)?;
        self.open_with(name, true).map_err(|error| self.convert_error(name, error))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        let target = fs::symlink_metadata(self.get_file_path(new_name));
        if target.is_err_and(|error| is_metadata_error(&error)) {
            self.abandon_file(new_name)?;
        }
        fs::rename(self.get_file_path(old_name), self.get_file_path(new_name))
            .map_err(|error| self.convert_error(old_name, error))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        match fs::remove_file(self.get_file_path(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) if is_metadata_error(&error) => {
                tracing::warn!(name, %error, "a file with a damaged inode remains; run fsck");
                self.abandon_file(name)
            }
            result => result.map_err(|error| self.convert_error(name, error)),
        }
    }

    fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        let entries = list_entries(&self.path).map_err(|error| self.convert_error("", error))?;
        let names = entries.iter().filter_map(|entry| self.generations.find_name(entry));
        let mut suffixes =
            Vec::from_iter(names.filter_map(|name| Some(name.strip_prefix(prefix)?.to_owned())));
        suffixes.sort_unstable();
        Ok(suffixes)
    }

    fn sync_directory(&self) -> Result<()> {
        self.directory.sync_all().map_err(|error| self.convert_error("", error))
    }
}

struct RealFile {
    file: File,
    /// Opened at the first direct read or write.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    direct_file: OnceLock<Option<File>>,
    name: String,
}

impl RealFile {
    fn convert_result<T>(&self, result: io::Result<T>) -> Result<T> {
        result.map_err(|error| Error::from_io(&self.name, error))
    }
}

impl DiskFile for RealFile {
    fn name(&self) -> &str {
        &self.name
    }

    // Calls pread directly because the standard library would first zero the buffer.
    fn read_at(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.clear();
        buffer.reserve_exact(length);
        while buffer.len() < length {
            let filled = buffer.len();
            let target = &mut buffer.spare_capacity_mut()[..length - filled];
            let file_offset = (offset + filled as u64) as libc::off_t;
            // SAFETY: `target` is writable for its length, and `self.file` owns the descriptor.
            let count = unsafe {
                libc::pread(
                    self.file.as_raw_fd(),
                    target.as_mut_ptr().cast(),
                    target.len(),
                    file_offset,
                )
            };
            match count {
                0 => break,
                // SAFETY: pread initialized `count` bytes of the spare capacity.
                1.. => unsafe { buffer.set_len(filled + count as usize) },
                _ => match io::Error::last_os_error() {
                    error if error.kind() == ErrorKind::Interrupted => {}
                    error
                        if error.raw_os_error() == Some(libc::EIO) || is_metadata_error(&error) =>
                    {
                        let detail = format!("offset {file_offset} is unreadable: {error}");
                        return Err(Error::corrupt(&self.name, detail));
                    }
                    error => return self.convert_result(Err(error)),
                },
            }
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.convert_result(self.file.write_all_at(bytes, offset))
    }

    fn get_length(&self) -> Result<u64> {
        self.convert_result(self.file.metadata().map(|metadata| metadata.len()))
    }

    fn is_unlinked(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.convert_result(self.file.set_len(length))
    }

    fn sync(&self) -> Result<()> {
        self.convert_result(self.file.sync_data())
    }

    #[cfg(target_os = "linux")]
    fn is_cached(&self, offset: u64) -> bool {
        page_cache::is_page_cached(&self.file, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_range_directly(&self, offset: u64, length: usize) -> Result<bytes::Bytes> {
        let file = self.direct_file.get_or_init(|| page_cache::reopen_directly(&self.file));
        let bytes = file.as_ref().and_then(|file| page_cache::read_directly(file, offset, length));
        bytes.map_or_else(|| self.read_range(offset, length).map(Into::into), Ok)
    }

    #[cfg(target_os = "linux")]
    fn write_directly(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let file = self.direct_file.get_or_init(|| page_cache::reopen_directly(&self.file));
        let length =
            file.as_ref().map_or(0, |file| page_cache::write_directly(file, offset, bytes));
        self.write_at(offset + length as u64, &bytes[length..])
    }

    #[cfg(target_os = "linux")]
    fn release_cache(&self, offset: u64, length: u64) {
        // Advice that fails is harmless.
        _ = rustix::fs::fadvise(
            &self.file,
            offset,
            length.try_into().ok(),
            rustix::fs::Advice::DontNeed,
        );
    }

    #[cfg(target_os = "linux")]
    fn start_write_back(&self, offset: u64, length: u64) {
        let flags = libc::SYNC_FILE_RANGE_WRITE;
        // SAFETY: the call takes no pointer. The next sync reports any write error.
        unsafe { libc::sync_file_range(self.file.as_raw_fd(), offset as _, length as _, flags) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_direct_write_of_any_length_is_read_back() {
        // The build directory is on a disk, whereas `/tmp` may be a tmpfs.
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap());
        let disk = RealDisk::open(directory.as_ref().unwrap().path()).unwrap();
        for length in [1, 4096, 4097, 100_000] {
            let bytes = Vec::from_iter((0..length).map(|offset| (offset % 251) as u8));
            let file = disk.create_file("test").unwrap();
            file.write_directly(4096, &bytes).unwrap();
            file.write_directly(0, &[7; 4096]).unwrap();
            assert_eq!(file.get_length().unwrap(), 4096 + length as u64);
            assert!(
                file.read_range(0, 4096 + length).unwrap() == [&[7; 4096], &bytes[..]].concat()
            );
        }
    }

    #[test]
    fn an_abandoned_file_stays_absent_once_its_inode_is_repaired() {
        for is_replaced in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let disk = RealDisk::open(directory.path()).unwrap();
            disk.create_file("test.run").unwrap();
            disk.abandon_file("test.run").unwrap();
            if is_replaced {
                disk.create_file("test.run").unwrap();
                disk.remove_file("test.run").unwrap();
            }
            drop(disk);
            let disk = RealDisk::open(directory.path()).unwrap();
            assert!(disk.list_files("test.").unwrap().is_empty());
            assert!(disk.open_file("test.run").unwrap().is_none());
            assert!(!directory.path().join("test.run").exists());
        }
    }
}
