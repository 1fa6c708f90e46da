//! The user's cache directory, which is safe to delete.

use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// `$XDG_CACHE_HOME/hashfold/NAME`, which need not exist.
pub(crate) fn find_cache_directory(name: &str) -> Option<PathBuf> {
    let configured = env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let root = configured.filter(|path| path.is_absolute());
    Some(root.or_else(|| Some(env::home_dir()?.join(".cache")))?.join("hashfold").join(name))
}

/// Replaces `path` atomically, without a sync. Only its owner can read it.
pub(crate) fn replace_cache_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let directory = path.parent().expect("the file is in the cache directory");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    io::Write::write_all(&mut file, contents)?;
    Ok(file.persist(path).map(drop)?)
}
