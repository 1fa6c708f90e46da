//! Constants and record layouts of `wasi_snapshot_preview1`.

use crate::file_system::FileStatus;

/// The variants have the specification's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Errno {
    #[error("bad file descriptor")]
    Badf = 8,
    #[error("resource busy")]
    Busy = 10,
    #[error("file exists")]
    Exist = 20,
    #[error("address outside linear memory")]
    Fault = 21,
    #[error("file too large")]
    Fbig = 22,
    #[error("invalid UTF-8")]
    Ilseq = 25,
    #[error("invalid argument")]
    Inval = 28,
    #[error("is a directory")]
    Isdir = 31,
    #[error("too many levels of symbolic links")]
    Loop = 32,
    #[error("too many open files")]
    Mfile = 33,
    #[error("file name too long")]
    Nametoolong = 37,
    #[error("no such file or directory")]
    Noent = 44,
    #[error("not a directory")]
    Notdir = 54,
    #[error("directory not empty")]
    Notempty = 55,
    #[error("not a socket")]
    Notsock = 57,
    #[error("not supported")]
    Notsup = 58,
    #[error("operation not permitted")]
    Perm = 63,
    #[error("read-only file system")]
    Rofs = 69,
    #[error("illegal seek")]
    Spipe = 70,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileType {
    /// The standard streams. A character device would make `isatty` true.
    Unknown = 0,
    Directory = 3,
    RegularFile = 4,
    SymbolicLink = 7,
}

pub const RIGHT_READ: u64 = 1 << 1;
pub const RIGHT_WRITE: u64 = 1 << 6;
/// The rights that apply to a regular file: those named `fd_*` but `fd_readdir`, and polling.
pub const FILE_RIGHTS: u64 = 0x1ff | 0x7 << 21 | 1 << 27;
/// The rights that apply to a directory: those named `path_*`, `fd_readdir`, and file status.
/// Bit 19, `path_filestat_set_size`, names no call, and Wasmtime omits it too.
pub const DIRECTORY_RIGHTS: u64 = (0x1fff << 9 | 0xf << 23) & !(1 << 19);

pub const DESCRIPTOR_FLAG_APPEND: u16 = 1;
pub const ALL_DESCRIPTOR_FLAGS: u16 = 0x1f;

pub const LOOKUP_FLAG_FOLLOW: u32 = 1;

pub const OPEN_FLAG_CREATE: u32 = 1;
pub const OPEN_FLAG_DIRECTORY: u32 = 2;
pub const OPEN_FLAG_EXCLUSIVE: u32 = 4;
pub const OPEN_FLAG_TRUNCATE: u32 = 8;

pub fn parse_descriptor_flags(flags: u32) -> Result<u16, Errno> {
    u16::try_from(flags).ok().filter(|flags| flags & !ALL_DESCRIPTOR_FLAGS == 0).ok_or(Errno::Inval)
}

/// The `filestat` record.
pub fn encode_file_status(status: &FileStatus) -> [[u8; 8]; 8] {
    let device_number = 1;
    [
        device_number,
        status.inode_number,
        status.file_type as u64,
        status.link_count.into(),
        status.size,
        status.access_time_ns,
        status.modification_time_ns,
        status.modification_time_ns,
    ]
    .map(u64::to_le_bytes)
}
