//! Write-once *exports* of trees to object stores, for the command line and for Python.
//!
//! An object store cannot replace several keys at once, so a prefix only ever holds one tree. An
//! export first *claims* its empty prefix for the tree's digest. Every later request for a key under
//! it, however delayed or repeated, then has the same contents.

use hashfold_model::{Hash, Kind, Set};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// In an export's prefix. It holds the claim, and a *marker* whose name is the digest.
pub const CLAIM_DIRECTORY: &str = ".hashfold-export";
const CLAIM_NAME: &str = "claim";
/// In the order of their writes. A reader finds a Zarr node by the later ones.
const ZARR_METADATA_NAMES: [&str; 5] = [".zattrs", ".zarray", ".zgroup", "zarr.json", ".zmetadata"];

/// The requests of an export. Keys are relative to the root of the object store.
pub trait ExportTarget {
    type Error;

    /// The keys of all objects under `prefix`, which is empty or ends with a slash.
    fn list_keys(&self, prefix: &str) -> impl Future<Output = Result<Vec<String>, Self::Error>>;

    /// The first of `keys` that has an object with contents, as far as the credentials show.
    fn find_object(
        &self,
        keys: &[String],
    ) -> impl Future<Output = Result<Option<String>, Self::Error>>;

    /// Creates `key` unless it exists, and returns whether it now holds `text`.
    fn create_object(
        &self,
        key: &str,
        text: &str,
    ) -> impl Future<Output = Result<bool, Self::Error>>;

    /// Creates the tree's files `names`. An existing one stays, and is an error if it differs.
    fn write_files(&self, names: &[&str]) -> impl Future<Output = Result<(), Self::Error>>;
}

/// Why a tree may not be written to a prefix.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExportRefusal {
    #[error("it holds an export of other contents, which may be unfinished")]
    OtherExport,
    #[error("the object {0:?} exists, and is no part of this export")]
    ForeignObject(String),
    #[error("it is inside the export that {0:?} has claimed")]
    EnclosingExport(String),
    #[error("the tree's path {0:?} has a name that Hashfold reserves in buckets, so rename it")]
    ReservedName(String),
}

#[derive(Debug, PartialEq, Eq)]
pub enum ExportError<E> {
    Refused(ExportRefusal),
    Target(E),
}

impl<E> From<E> for ExportError<E> {
    fn from(error: E) -> Self {
        Self::Target(error)
    }
}

pub(super) fn join_key(prefix: &str, name: &str) -> String {
    match prefix.trim_end_matches('/') {
        "" => name.into(),
        prefix => format!("{prefix}/{name}"),
    }
}

/// Whether `key` is a claim, a marker or their directory, which is no part of a tree.
pub(super) fn is_claim_key(key: &str) -> bool {
    key.rsplit_once('/').is_some_and(|(directory, name)| {
        directory.rsplit('/').next() == Some(CLAIM_DIRECTORY)
            && (name.is_empty() || name == CLAIM_NAME || name.parse::<Hash>().is_ok())
    })
}

/// Whether `key` is a temporary object, which is no part of a tree either.
pub(super) fn is_pending_key(key: &str) -> bool {
    key.rsplit('/').next().is_some_and(|name| name.starts_with(crate::api::PENDING_NAME_PREFIX))
}

fn format_claim_key(prefix: &str, name: &str) -> String {
    join_key(prefix, &format!("{CLAIM_DIRECTORY}/{name}"))
}

/// The keys of the claims that would cover `key`.
pub(super) fn list_enclosing_claims(key: &str) -> impl Iterator<Item = String> {
    let ends = key.match_indices('/').map(|(index, _)| index).chain((!key.is_empty()).then_some(0));
    ends.map(|end| format_claim_key(&key[..end], CLAIM_NAME))
}

/// Data comes first, and then Zarr's metadata, from the arrays up to the root.
fn rank_file(name: &str) -> Option<(Reverse<usize>, usize)> {
    let base_name = name.rsplit('/').next()?;
    let index = ZARR_METADATA_NAMES.iter().position(|item| *item == base_name)?;
    Some((Reverse(name.matches('/').count()), index))
}

pub struct Export {
    prefix: String,
    /// Sorted, and relative to `prefix`.
    names: Vec<String>,
    digest: String,
}

impl Export {
    /// `files` maps each path in the tree to a text that identifies its contents.
    pub fn new(prefix: &str, mut files: BTreeMap<String, String>) -> Self {
        // Another program's copy of an export includes its claim.
        files.retain(|name, _| !is_claim_key(name));
        let description = serde_json::to_vec(&files).expect("the map has string keys");
        let digest = Kind::Blob.hash_bytes(&description).to_string();
        let prefix = prefix.trim_end_matches('/').into();
        Self { prefix, names: files.into_keys().collect(), digest }
    }

    /// Returns the files that exist, unless the prefix may not take this tree. It writes nothing.
    pub async fn check_prefix<T: ExportTarget>(
        &self,
        target: &T,
    ) -> Result<Set<String>, ExportError<T::Error>> {
        let is_reserved = |name: &&String| {
            is_pending_key(name) || name.split('/').any(|part| part == CLAIM_DIRECTORY)
        };
        if let Some(name) = self.names.iter().find(is_reserved) {
            return Err(ExportError::Refused(ExportRefusal::ReservedName(name.clone())));
        }
        let mut outer_keys: Vec<_> = list_enclosing_claims(&self.prefix).collect();
        outer_keys.extend((!self.prefix.is_empty()).then(|| self.prefix.clone()));
        if let Some(key) = target.find_object(&outer_keys).await? {
            return Err(ExportError::Refused(match key == self.prefix {
                true => ExportRefusal::ForeignObject(key),
                false => ExportRefusal::EnclosingExport(key),
            }));
        }
        let (start, claim_start) = (join_key(&self.prefix, ""), format_claim_key(&self.prefix, ""));
        let (mut is_claimed, mut names) = (false, Vec::new());
        for key in target.list_keys(&start).await? {
            match key.strip_prefix(&claim_start) {
                _ if is_pending_key(&key) => {}
                Some(CLAIM_NAME) => {}
                Some(digest) if digest == self.digest => is_claimed = true,
                Some(_) => return Err(ExportError::Refused(ExportRefusal::OtherExport)),
                None => names.extend(key.strip_prefix(&start).map(String::from)),
            }
        }
        match names.iter().find(|name| !is_claimed || self.names.binary_search(name).is_err()) {
            Some(name) => Err(ExportError::Refused(ExportRefusal::ForeignObject(start + name))),
            None => Ok(names.into_iter().collect()),
        }
    }

    /// Writes the tree, or what an earlier export of the same tree has left unwritten.
    pub async fn write_tree<T: ExportTarget>(
        &self,
        target: &T,
    ) -> Result<(), ExportError<T::Error>> {
        self.check_prefix(target).await?;
        // A server that ignores conditions can grant the claim twice. Of two writers that each
        // write their marker and then list the prefix, at least one sees the other's.
        for name in [CLAIM_NAME, &self.digest] {
            if !target.create_object(&format_claim_key(&self.prefix, name), &self.digest).await? {
                return Err(ExportError::Refused(ExportRefusal::OtherExport));
            }
        }
        let existing_names = self.check_prefix(target).await?;
        // Existing files are compared first, so nothing is added to a tree that was changed since.
        let mut batches = BTreeMap::<_, Vec<&str>>::new();
        for name in &self.names {
            let rank = (!existing_names.contains(name)).then(|| rank_file(name));
            batches.entry(rank).or_default().push(name);
        }
        for names in batches.values() {
            target.write_files(names).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
