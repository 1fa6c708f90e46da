//! Trees: directories of named blobs and trees.

use crate::canonical::{Reader, write_count, write_string};
use crate::{EncodingError, Handle, Kind, quote_name};

const MAX_NAME_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeEntry {
    pub name: String,
    pub handle: Handle,
}

/// Entries have valid, distinct names, and are sorted by the names' bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tree {
    entries: Vec<TreeEntry>,
    size: u64,
    memory_bytes: u64,
}

/// A valid name is one path component, so writing a tree never leaves the target directory.
pub fn validate_entry_name(name: &str) -> Result<(), EncodingError> {
    if matches!(name, "" | "." | "..") || name.contains(['/', '\0']) || name.len() > MAX_NAME_BYTES
    {
        let name = quote_name(name);
        return Err(EncodingError(format!(
            "invalid name {name}: expected 1 to {MAX_NAME_BYTES} bytes without '/' or NUL, \
             other than \".\" and \"..\""
        )));
    }
    Ok(())
}

pub(crate) fn validate_order<'a>(
    names: impl Iterator<Item = &'a String> + Clone,
) -> Result<(), EncodingError> {
    match names.clone().zip(names.skip(1)).find(|(first, second)| first >= second) {
        Some((_, name)) => {
            Err(EncodingError(format!("{} is repeated or out of order", quote_name(name))))
        }
        None => Ok(()),
    }
}

impl Tree {
    /// Accepts `entries` in any order.
    pub fn new(mut entries: Vec<TreeEntry>) -> Result<Self, EncodingError> {
        entries.sort_unstable_by(|first, second| first.name.cmp(&second.name));
        Self::from_sorted_entries(entries)
    }

    fn from_sorted_entries(entries: Vec<TreeEntry>) -> Result<Self, EncodingError> {
        validate_order(entries.iter().map(|entry| &entry.name))?;
        let (mut size, mut memory_bytes) = (0u64, 0);
        for entry in &entries {
            validate_entry_name(&entry.name)?;
            if entry.handle.kind == Kind::Thunk {
                return Err(EncodingError(format!("tree entry {:?} is a thunk", entry.name)));
            }
            size = size.saturating_add(entry.handle.size);
            memory_bytes += (size_of::<TreeEntry>() + entry.name.len()) as u64;
        }
        Ok(Self { entries, size, memory_bytes })
    }

    pub fn entries(&self) -> &[TreeEntry] {
        &self.entries
    }

    pub fn find_entry(&self, name: &str) -> Option<Handle> {
        let index = self.entries.binary_search_by(|entry| entry.name.as_str().cmp(name)).ok()?;
        Some(self.entries[index].handle)
    }

    /// The total size of the blobs that the tree reaches, counting each path.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// What the decoded entries occupy. The encoding is smaller.
    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(4 + 56 * self.entries.len());
        write_count(&mut output, self.entries.len());
        for TreeEntry { name, handle } in &self.entries {
            write_string(&mut output, name);
            output.push(u8::from(handle.kind == Kind::Tree));
            output.extend(handle.size.to_le_bytes());
            output.extend(handle.hash.0);
        }
        output
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, EncodingError> {
        let mut reader = Reader(bytes);
        let entries = reader.read_list(|reader| {
            let name = reader.read_string()?;
            let kind = match reader.read_u8()? {
                0 => Kind::Blob,
                1 => Kind::Tree,
                tag => return Err(EncodingError(format!("unknown tree entry kind {tag}"))),
            };
            let handle = Handle { kind, size: reader.read_u64()?, hash: reader.read_hash()? };
            Ok(TreeEntry { name, handle })
        })?;
        reader.expect_end()?;
        Self::from_sorted_entries(entries)
    }
}
