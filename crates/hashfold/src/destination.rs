//! The meaning of `-o PATH`, which is the same for every command.

use anyhow::{Context, ensure};
use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::{fd::AsFd, unix::fs::PermissionsExt};
use std::path::{Path, PathBuf};
use tempfile::TempPath;

pub fn is_standard_output(path: &Path) -> bool {
    path == "-" || path == "/dev/stdout"
}

pub enum Destination {
    /// A device or pipe, which a rename would replace instead of writing to.
    Stream(File),
    /// With symbolic links resolved.
    Path(PathBuf),
}

impl Destination {
    pub fn open(path: &Path) -> io::Result<Self> {
        if is_standard_output(path) {
            return Ok(Self::Stream(io::stdout().as_fd().try_clone_to_owned()?.into()));
        }
        if hashfold_client::is_bucket_url(path) {
            return Ok(Self::Path(path.into()));
        }
        match fs::metadata(path) {
            Ok(metadata) if metadata.is_file() || metadata.is_dir() => {
                path.canonicalize().map(Self::Path)
            }
            Ok(_) => File::options().write(true).open(path).map(Self::Stream),
            Err(_) => std::path::absolute(path).map(Self::Path),
        }
    }
}

/// A file that replaces its target only when it is complete, or else a stream.
pub struct OutputFile {
    pub writer: BufWriter<File>,
    /// The temporary file and its target.
    paths: Option<(TempPath, PathBuf)>,
}

impl OutputFile {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        ensure!(!path.is_dir(), "{} is a directory, expected a file", path.display());
        ensure!(!hashfold_client::is_bucket_url(path), "{path:?} is a URL, expected a local file");
        let open_file = || match Destination::open(path)? {
            Destination::Stream(file) => io::Result::Ok((file, None)),
            Destination::Path(target) => {
                let directory = target.parent().unwrap_or(&target);
                fs::create_dir_all(directory)?;
                let permissions = Permissions::from_mode(0o666);
                let file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory);
                let (file, temporary_path) = file?.into_parts();
                Ok((file, Some((temporary_path, target))))
            }
        };
        let (file, paths) = open_file().with_context(|| describe_write_error(path))?;
        Ok(Self { writer: BufWriter::with_capacity(1 << 20, file), paths })
    }

    pub fn commit(mut self) -> io::Result<()> {
        self.writer.flush()?;
        let Some((temporary_path, target)) = self.paths else { return Ok(()) };
        self.writer.get_ref().sync_all()?;
        Ok(temporary_path.persist(target)?)
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

pub fn describe_write_error(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

pub fn write_file(
    path: &Path,
    write_contents: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut file = OutputFile::create(path)?;
    let result = write_contents(&mut file.writer).and_then(|()| file.commit());
    result.with_context(|| describe_write_error(path))
}
