//! Caches the hashes of local files by their inode, size and timestamps.
//!
//! A wrong entry would silently give a job an old input, so a hash is cached only for a *final*
//! version: one that every later change replaces. journal/imports.md lists the hazards.

use crate::cache_directory::{find_cache_directory, replace_cache_file};
use hashfold_model::{Hash, Kind, Map, wire};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Metadata};
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

const FORMAT_VERSION: u8 = 1;
/// A smaller file is hashed in less time than its sync takes.
const MIN_FILE_BYTES: u64 = 64 << 10;
/// Covers the timestamps' resolution, a `write` call that is still running, and a file server's
/// clock. The kernel has usually written the file back by then, so that its sync costs little.
const MIN_FILE_AGE: Duration = Duration::from_secs(60);
const SECONDS_PER_DAY: u64 = 86_400;
/// An entry is dropped once its `used_day` is older than this.
const RETENTION_DAYS: u64 = 45;
/// A hit updates `used_day` only after this long, so that most nights rewrite no shard for it.
const RENEWAL_DAYS: u64 = 7;

/// Unlike `modified`, no program can set `changed`, which is the inode's change time.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct InodeVersion {
    device: u64,
    inode: u64,
    size_bytes: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl From<&Metadata> for InodeVersion {
    fn from(metadata: &Metadata) -> Self {
        Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            size_bytes: metadata.len(),
            modified: (metadata.mtime(), metadata.mtime_nsec()),
            changed: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    version: InodeVersion,
    hash: Hash,
    used_day: u64,
}

/// One cache file. Of two processes that write it at once, one loses its new entries.
#[derive(Default)]
struct Shard {
    /// By the prefix of the hash of the absolute path. After a collision, the versions differ.
    entries: Map<u64, Entry>,
    is_modified: bool,
}

impl Shard {
    fn read_file(path: &Path) -> Option<Self> {
        let bytes = fs::read(path).ok()?;
        let (checksum, bytes) = bytes.split_first_chunk()?;
        (Kind::Blob.hash_bytes(bytes) == Hash(*checksum)).then_some(())?;
        let entries: Vec<(u64, Entry)> = wire::decode_versioned(FORMAT_VERSION, bytes).ok()?;
        Some(Self { entries: entries.into_iter().collect(), is_modified: false })
    }

    fn encode_entries(&self, today: u64) -> Vec<u8> {
        let entries = self.entries.iter();
        let entries = Vec::from_iter(entries.filter(|(_, e)| e.used_day + RETENTION_DAYS >= today));
        let bytes = wire::encode_versioned(FORMAT_VERSION, &entries);
        [&Kind::Blob.hash_bytes(&bytes).0[..], &bytes].concat()
    }
}

/// Any failure of the cache only makes the caller hash the file.
pub(crate) struct FileHashCache {
    directory: Option<PathBuf>,
    /// Precedes every read of a file's metadata.
    now: Duration,
    /// Indexed by the low byte of the key, and read on first use.
    shards: [Mutex<Option<Shard>>; 256],
    /// By device: the largest inode number whose timestamps show every change of a synced file.
    max_reliable_inodes: Mutex<Map<u64, Option<u64>>>,
}

impl FileHashCache {
    pub fn open_default() -> Self {
        Self::open(find_cache_directory("file-hashes"), SystemTime::now())
    }

    pub fn open(directory: Option<PathBuf>, now: SystemTime) -> Self {
        Self {
            directory,
            now: now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default(),
            shards: std::array::from_fn(|_| Mutex::default()),
            max_reliable_inodes: Mutex::default(),
        }
    }

    fn get_day(&self) -> u64 {
        self.now.as_secs() / SECONDS_PER_DAY
    }

    fn use_shard<T>(&self, directory: &Path, key: u64, access: impl FnOnce(&mut Shard) -> T) -> T {
        let index = usize::from(key as u8);
        let read_shard =
            || Shard::read_file(&directory.join(index.to_string())).unwrap_or_default();
        access(self.shards[index].lock().get_or_insert_with(read_shard))
    }

    /// Returns the cached hash of `file`, or else that of `compute_hash`. `metadata` must be from the
    /// open `file`, because NFS revalidates its attributes only on `open`.
    pub fn find_or_compute_hash<E>(
        &self,
        (path, file, metadata): (&Path, &File, &Metadata),
        compute_hash: impl FnOnce() -> Result<Hash, E>,
    ) -> Result<Hash, E> {
        let directory = self.directory.as_deref().filter(|_| metadata.len() >= MIN_FILE_BYTES);
        let Some((directory, path)) = directory.zip(std::path::absolute(path).ok()) else {
            return compute_hash();
        };
        let key = Kind::Blob.hash_bytes(path.as_os_str().as_bytes()).get_prefix();
        let (version, today) = (InodeVersion::from(metadata), self.get_day());
        let cached_hash = self.use_shard(directory, key, |shard| {
            let entry = shard.entries.get_mut(&key).filter(|entry| entry.version == version)?;
            if entry.used_day + RENEWAL_DAYS <= today {
                (entry.used_day, shard.is_modified) = (today, true);
            }
            Some(entry.hash)
        });
        if let Some(hash) = cached_hash {
            return Ok(hash);
        }
        let is_final = self.finalize_version(&path, file, metadata);
        let hash = compute_hash()?;
        if is_final && file.metadata().is_ok_and(|later| InodeVersion::from(&later) == version) {
            self.use_shard(directory, key, |shard| {
                shard.entries.insert(key, Entry { version, hash, used_day: today });
                shard.is_modified = true;
            });
        }
        Ok(hash)
    }

    /// Returns whether any change after this call gives `file` another version.
    fn finalize_version(&self, path: &Path, file: &File, metadata: &Metadata) -> bool {
        let is_old = u64::try_from(metadata.ctime())
            .is_ok_and(|seconds| Duration::from_secs(seconds) + MIN_FILE_AGE < self.now);
        let is_reliable = || {
            let mut devices = self.max_reliable_inodes.lock();
            let examine = || file_system::find_max_reliable_inode(path, file);
            Some(metadata.ino()) <= *devices.entry(metadata.dev()).or_insert_with(examine)
        };
        // A write through a mapping sets the timestamps only if its page is clean.
        is_old && is_reliable() && file.sync_all().is_ok()
    }

    pub fn save_shards(self) {
        let today = self.get_day();
        let Some(directory) = self.directory else { return };
        for (index, shard) in self.shards.into_iter().enumerate() {
            if let Some(shard) = shard.into_inner().filter(|shard| shard.is_modified) {
                let path = directory.join(index.to_string());
                _ = replace_cache_file(&path, &shard.encode_entries(today));
            }
        }
    }
}

#[cfg(target_os = "linux")]
mod file_system {
    use super::*;
    use rustix::fs::{StatVfsMountFlags, fstatfs, fstatvfs, major, minor};
    use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

    /// ext4, XFS and Btrfs.
    const LOCAL_TYPES: [u32; 3] = [0xef53, 0x5846_5342, 0x9123_683e];
    /// NFS, Lustre, GPFS and CephFS.
    const NETWORK_TYPES: [u32; 4] = [0x6969, 0x0bd0_0bd0, 0x4750_4653, 0x00c3_6400];
    const OVERLAY_TYPE: u32 = 0x794c_7630;
    /// OverlayFS and ZFS, which keep a change time, but may miss writes through a mapping.
    const PROBED_TYPES: [u32; 2] = [OVERLAY_TYPE, 0x2fc1_2fc1];

    pub fn find_max_reliable_inode(path: &Path, file: &File) -> Option<u64> {
        let (kind, device) = (fstatfs(file).ok()?.f_type as u32, file.metadata().ok()?.dev());
        if PROBED_TYPES.contains(&kind) {
            // The probe tests only an overlay's upper layer, and a lower one may be an image. A file on
            // another file system has another device, or with `xino` an inode number above 32 bits.
            let path = fs::canonicalize(path).ok()?;
            let directory = path.parent()?;
            let is_reliable =
                directory.metadata().ok()?.dev() == device && probe_mapped_writes(directory)?;
            let max_inode = if kind == OVERLAY_TYPE { u32::MAX.into() } else { u64::MAX };
            return is_reliable.then_some(max_inode);
        }
        let is_read_only = fstatvfs(file).ok()?.f_flag.contains(StatVfsMountFlags::RDONLY);
        let is_local = LOCAL_TYPES.contains(&kind) && !(is_read_only && is_image(device)?);
        (is_local || NETWORK_TYPES.contains(&kind)).then_some(u64::MAX)
    }

    /// Whether the superblock is read-only. Another image with equal timestamps may replace it.
    fn is_image(device: u64) -> Option<bool> {
        let mounts = fs::read_to_string("/proc/self/mountinfo").ok()?;
        let number = format!("{}:{}", major(device), minor(device));
        let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(&number))?;
        Some(mount.rsplit(' ').next()?.split(',').any(|option| option == "ro"))
    }

    /// Whether a write through a mapping changes the timestamp of a synced file in `directory`.
    pub fn probe_mapped_writes(directory: &Path) -> Option<bool> {
        let file = tempfile::tempfile_in(directory).ok()?;
        std::io::Write::write_all(&mut &file, &[0]).ok()?;
        let mapping = MappedByte::map_file(&file)?;
        mapping.write_byte(1);
        file.sync_all().and_then(|()| file.set_modified(SystemTime::UNIX_EPOCH)).ok()?;
        mapping.write_byte(2);
        Some(file.metadata().ok()?.mtime() != 0)
    }

    /// A shared mapping of a file's first byte.
    pub struct MappedByte(*mut u8);

    impl MappedByte {
        pub fn map_file(file: &File) -> Option<Self> {
            let (hint, protection) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
            // SAFETY: the kernel chooses an unused range.
            let address = unsafe { mmap(hint, 1, protection, MapFlags::SHARED, file, 0) };
            address.ok().map(|address| Self(address.cast()))
        }

        pub fn write_byte(&self, byte: u8) {
            // SAFETY: the byte is mapped until `drop`, and no reference to it exists.
            unsafe { self.0.write_volatile(byte) }
        }
    }

    impl Drop for MappedByte {
        fn drop(&mut self) {
            // SAFETY: nothing else uses the mapping.
            _ = unsafe { munmap(self.0.cast(), 1) };
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod file_system {
    pub fn find_max_reliable_inode(_: &std::path::Path, _: &std::fs::File) -> Option<u64> {
        None
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::file_system::{MappedByte, probe_mapped_writes};
    use super::*;
    use crate::local_object::hash_paths_with_cache;
    use std::os::unix::fs::FileExt;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    const FILE_BYTES: u64 = 2 * MIN_FILE_BYTES;
    const DAY: Duration = Duration::from_secs(SECONDS_PER_DAY);

    struct Fixture {
        directory: tempfile::TempDir,
        file: File,
    }

    impl Fixture {
        /// The build directory is on a disk, whereas `/tmp` may be a tmpfs.
        fn create() -> Self {
            Self::create_in(std::env::current_exe().unwrap().parent().unwrap())
        }

        fn create_in(parent: &Path) -> Self {
            let directory = tempfile::tempdir_in(parent).unwrap();
            let path = directory.path().join("input");
            fs::write(&path, vec![0; FILE_BYTES as usize]).unwrap();
            Self { file: File::options().read(true).write(true).open(path).unwrap(), directory }
        }

        /// Checks the hash that a process gets `delay` from now, and returns the bytes that it hashed.
        fn count_hashed_bytes(&self, delay: Duration) -> u64 {
            let [path, cache] = ["input", "cache"].map(|name| self.directory.path().join(name));
            let (cache, byte_count) =
                (FileHashCache::open(Some(cache), SystemTime::now() + delay), AtomicU64::new(0));
            let add_bytes = |count| _ = byte_count.fetch_add(count, Relaxed);
            let hashed = hash_paths_with_cache(std::slice::from_ref(&path), cache, &add_bytes);
            let expected = Kind::Blob.hash_bytes(&fs::read(path).unwrap());
            assert_eq!(hashed[0].as_ref().unwrap().handle.hash, expected);
            // The test skips `MIN_FILE_AGE`, so the kernel's coarse clock must advance here.
            std::thread::sleep(Duration::from_millis(20));
            byte_count.into_inner()
        }
    }

    #[test]
    fn only_an_old_and_unchanged_file_is_not_hashed_again() {
        let fixture = Fixture::create();
        let counts = [Duration::ZERO, Duration::ZERO, DAY, DAY, 90 * DAY];
        let counts = counts.map(|delay| fixture.count_hashed_bytes(delay));
        assert_eq!(counts, [FILE_BYTES, FILE_BYTES, FILE_BYTES, 0, 0]);

        let modified = fixture.file.metadata().unwrap().modified().unwrap();
        fixture.file.write_all_at(&[1], 7).unwrap();
        fixture.file.set_modified(modified).unwrap();
        assert_eq!([DAY; 2].map(|delay| fixture.count_hashed_bytes(delay)), [FILE_BYTES, 0]);

        let [path, replacement] = ["input", "new"].map(|name| fixture.directory.path().join(name));
        fs::write(&replacement, vec![2; FILE_BYTES as usize]).unwrap();
        File::open(&replacement).unwrap().set_modified(modified).unwrap();
        fs::rename(replacement, path).unwrap();
        assert_eq!(fixture.count_hashed_bytes(DAY), FILE_BYTES);
    }

    #[test]
    fn a_write_through_an_open_mapping_is_detected() {
        for fixture in [Fixture::create(), Fixture::create_in("/dev/shm".as_ref())] {
            let mapping = MappedByte::map_file(&fixture.file).unwrap();
            for byte in 1..4 {
                mapping.write_byte(byte);
                assert_eq!(fixture.count_hashed_bytes(DAY), FILE_BYTES);
            }
        }
        assert_eq!(probe_mapped_writes("/dev/shm".as_ref()), Some(false));
        assert_eq!(probe_mapped_writes(Fixture::create().directory.path()), Some(true));
    }

    /// The tmpfs stands for an image, which a user namespace cannot mount.
    #[test]
    #[ignore = "needs user namespaces"]
    fn a_file_of_an_overlay_is_cached_only_on_the_file_system_of_its_upper_layer() {
        const VARIABLE: &str = "HASHFOLD_TEST_OVERLAY";
        if let Some(directory) = std::env::var_os(VARIABLE).map(PathBuf::from) {
            for (overlay, expected) in [("same", 0), ("xino", FILE_BYTES), ("other", FILE_BYTES)] {
                let fixture = Fixture::create();
                let link = fixture.directory.path().join("input");
                fs::remove_file(&link).unwrap();
                std::os::unix::fs::symlink(directory.join(overlay).join("input"), link).unwrap();
                let counts = [DAY; 2].map(|delay| fixture.count_hashed_bytes(delay));
                assert_eq!(counts, [FILE_BYTES, expected], "overlay = {overlay}");
            }
            return;
        }
        let script = r#"set -e
            mount_overlay() {
                mkdir $1 $1.upper $1.work
                mount -t overlay -o userxattr,lowerdir=$2,upperdir=$1.upper,workdir=$1.work,$3 none $1
            }
            mkdir disk image; mount -t tmpfs none image; cp input disk; cp input image
            mount_overlay same disk xino=off
            mount_overlay xino image xino=on
            mount_overlay other image xino=off
            exec "$0" --ignored a_file_of_an_overlay"#;
        let fixture = Fixture::create();
        let mut command = std::process::Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]);
        command.arg(std::env::current_exe().unwrap()).env(VARIABLE, fixture.directory.path());
        assert!(command.current_dir(&fixture.directory).status().unwrap().success());
    }

    #[test]
    fn a_damaged_shard_is_ignored() {
        let fixture = Fixture::create();
        fixture.count_hashed_bytes(DAY);
        let shard = fs::read_dir(fixture.directory.path().join("cache")).unwrap().next();
        let path = shard.unwrap().unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        // The entry's hash ends three bytes earlier.
        *bytes.iter_mut().nth_back(8).unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        assert_eq!(fixture.count_hashed_bytes(DAY), FILE_BYTES);
    }
}
