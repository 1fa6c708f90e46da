//! Interns strings in one allocation.

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::hash::BuildHasher;

pub type StringId = u32;

/// The ID of the empty string.
pub const EMPTY: StringId = 0;

#[derive(Clone)]
pub struct Strings {
    text: String,
    /// String `i` spans `offsets[i]..offsets[i + 1]` of `text`.
    offsets: Vec<usize>,
    /// Each ID has half of its hash, so that growing the table reads no string.
    ids: HashTable<(StringId, u32)>,
    hasher: RandomState,
}

impl Default for Strings {
    fn default() -> Self {
        let (text, ids, hasher) = Default::default();
        let mut strings = Self { text, offsets: vec![0], ids, hasher };
        strings.intern("");
        strings
    }
}

fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Strings {
    pub fn get(&self, id: StringId) -> &str {
        &self.text[self.offsets[id as usize]..self.offsets[id as usize + 1]]
    }

    pub fn intern(&mut self, string: &str) -> StringId {
        let hash = self.hasher.hash_one(string) as u32;
        let is_match = |(id, other): &(_, u32)| *other == hash && self.get(*id) == string;
        if let Some((id, _)) = self.ids.find(widen_hash(hash), is_match) {
            return *id;
        }
        let id = (self.offsets.len() - 1) as StringId;
        self.text.push_str(string);
        self.offsets.push(self.text.len());
        self.ids.insert_unique(widen_hash(hash), (id, hash), |(_, hash)| widen_hash(*hash));
        id
    }
}
