//! Replaces files whose inodes are damaged.
//!
//! Until `fsck` has run, ext4 and XFS can neither remove such a file nor create another of its name.
//! The replacement of `NAME` is therefore called `NAME~1`, and the highest number is current. An empty file
//! `NAME~1~` records that number while no replacement exists, because `fsck` can revive the old file.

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
        for entry in entries {
            let (name, generation) = parse_entry(entry.strip_suffix(SEPARATOR).unwrap_or(entry));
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
        (self.get_generation(name) == generation && !entry.ends_with(SEPARATOR)).then_some(name)
    }

    fn get_generation(&self, name: &str) -> u32 {
        self.0.read().get(name).copied().unwrap_or(0)
    }

    /// Whether `entry` holds a file that was abandoned.
    pub fn is_abandoned(&self, entry: &str) -> bool {
        let (name, generation) = parse_entry(entry);
        generation < self.get_generation(name)
    }

    /// The file `name` is absent afterwards. `create_marker` must durably create an empty entry.
    pub fn abandon_entry(
        &self,
        name: &str,
        create_marker: impl FnOnce(&str) -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        let generation = self.get_generation(name) + 1;
        create_marker(&format!("{name}{SEPARATOR}{generation}{SEPARATOR}"))?;
        self.0.write().insert(name.to_owned(), generation);
        Ok(())
    }
}
