//! Identifies the reads that are likely to resemble each other.

use hashfold_model::Hash;

/// The arguments of a reduce from this index on are alike.
const MAX_ARGUMENT_INDEX: usize = 8;

/// An argument of a procedure, or else the other objects that the procedure reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReadSite {
    module_prefix: u32,
    /// It includes the module, and tells some of the functions of one module apart.
    argument_count: u16,
    argument_index: Option<u8>,
}

impl ReadSite {
    pub fn new(module: &Hash, argument_count: usize) -> Self {
        let argument_count = argument_count.try_into().unwrap_or(u16::MAX);
        Self { module_prefix: module.get_prefix() as u32, argument_count, argument_index: None }
    }

    pub fn with_argument(self, index: usize) -> Self {
        Self { argument_index: Some(index.min(MAX_ARGUMENT_INDEX) as u8), ..self }
    }

    pub fn without_argument(self) -> Self {
        Self { argument_index: None, ..self }
    }

    pub fn count_arguments(&self) -> usize {
        self.argument_count.into()
    }
}
