//! Replaces files whose inodes are damaged.
//!
//! Until `fsck` has run, ext4 and XFS can neither remove such a file nor create another of its name.
//! The replacement of `NAME` is therefore called `NAME~1`, and the highest number is current.

use parking_lot::RwLock;
use std::collections::BTreeMap;

const SEPARATOR: char = '~';

#[derive(Default)]
pub struct Generations(RwLock<BTreeMap<String, u32>>);

fn parse_entry(entry: &str) -> (&str, u32) {
    let parts = entry.rsplit_once(SEPARATOR);
    parts.and_then(|(name, number)| Some((name, number.parse().ok()?))).unwrap_or((entry, 0))
}

impl Generations {
    pub fn from_entries(entries: &[String]) -> Self {
        let mut generations = BTreeMap::<String, u32>::new();
        for (name, generation) in entries.iter().map(|entry| parse_entry(entry)) {
            if generation > generations.get(name).copied().unwrap_or(0) {
                generations.insert(name.to_owned(), generation);
            }
        }
        Self(RwLock::new(generations))
    }

    /// The directory entry that holds the file `name`.
    pub fn format_entry(&self, name: &str) -> String {
        match self.0.read().get(name) {
            Some(generation) => format!("{name}{SEPARATOR}{generation}"),
            None => name.to_owned(),
        }
    }

    /// The name of the file in the directory entry `entry`, unless that was abandoned.
    pub fn find_name<'a>(&self, entry: &'a str) -> Option<&'a str> {
        let (name, generation) = parse_entry(entry);
        (self.0.read().get(name).copied().unwrap_or(0) == generation).then_some(name)
    }

    /// The file `name` is absent afterwards. Unless it is created again, a restart undoes that.
    pub fn abandon_entry(&self, name: &str) {
        *self.0.write().entry(name.to_owned()).or_default() += 1;
    }
}
