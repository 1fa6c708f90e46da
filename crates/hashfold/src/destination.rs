//! The meaning of `-o PATH`, which is the same for every command.

use crate::descriptor::{duplicate_descriptor, find_descriptor};
use anyhow::{Context, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use hashfold_client::commit::StagingDirectory;
use hashfold_client::validate_output_path;
use libc::STDOUT_FILENO;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

pub fn is_standard_output(path: &Path) -> bool {
    find_descriptor(path, STDOUT_FILENO) == Some(STDOUT_FILENO)
}

/// Checks the `-o DIR` of a job before the job is submitted.
pub fn create_directory_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| {
        validate_output_path(&path)?;
        ensure!(
            !is_standard_output(&path),
            "outputs need a directory; `hashfold get HASH` writes one to standard output"
        );
        ensure!(path.is_dir() || !path.exists(), "it is not a directory");
        Ok(path)
    })
}

pub enum Destination {
    /// A descriptor, device or pipe, which a rename would replace instead of writing to.
    Stream(File),
    /// Only the commit resolves its symbolic links, since one may be that of a killed commit.
    Path(PathBuf),
}

impl Destination {
    pub fn open(path: &Path) -> io::Result<Self> {
        if let Some(file) = duplicate_descriptor(path, STDOUT_FILENO)?
            && !file.metadata()?.is_dir()
        {
            return Ok(Self::Stream(file));
        }
        if hashfold_client::is_bucket_url(path) {
            return Ok(Self::Path(path.into()));
        }
        validate_output_path(path).map_err(io::Error::other)?;
        match fs::metadata(path) {
            Ok(metadata) if !metadata.is_file() && !metadata.is_dir() => {
                File::options().write(true).open(path).map(Self::Stream)
            }
            _ => std::path::absolute(path).map(Self::Path),
        }
    }
}

/// A file that replaces its target only when it is complete, or else a stream.
pub struct OutputFile {
    pub writer: BufWriter<File>,
    staging: Option<StagingDirectory>,
}

impl OutputFile {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        ensure!(!path.is_dir(), "{} is a directory, expected a file", path.display());
        ensure!(!hashfold_client::is_bucket_url(path), "{path:?} is a URL, expected a local file");
        let open_file = || match Destination::open(path)? {
            Destination::Stream(file) => anyhow::Ok((file, None)),
            Destination::Path(target) => {
                let staging = StagingDirectory::create(&target)?;
                Ok((File::create_new(staging.get_staged_path())?, Some(staging)))
            }
        };
        let (file, staging) = open_file().with_context(|| describe_write_error(path))?;
        Ok(Self { writer: BufWriter::with_capacity(1 << 20, file), staging })
    }

    pub fn commit(mut self) -> io::Result<()> {
        self.writer.flush()?;
        let Some(staging) = self.staging else { return Ok(()) };
        staging.commit(Default::default()).map_err(io::Error::other)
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
