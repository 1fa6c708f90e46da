//! Which nodes an outcome relies on, and whether the cluster has reason to doubt them.

use crate::{DiskId, Kind, NodeIndex, Outcome, wire};
use serde::{Deserialize, Serialize};

/// The compilation that produced a module's shared code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CodeOrigin {
    /// `None` if the node that executes the code also compiled it.
    pub compiler: Option<NodeIndex>,
    /// Covers the code as it left its compiler.
    pub checksum: u32,
}

/// One execution that gave a record's outcome. A greater witness is doubted less often.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Witness {
    /// The number of suspects that the run knew. It relied on none of them.
    pub suspect_count: u32,
    /// False if the execution used the outcomes of run-time thunks, which any node may have produced.
    pub is_self_contained: bool,
    pub executor: NodeIndex,
    /// `None` for a selection, for private code, and for tail calls among several modules.
    pub code: Option<CodeOrigin>,
    /// Tells which outcome of a conflict the execution gave. One node may have given both.
    pub outcome_checksum: u32,
}

impl Outcome {
    pub fn compute_checksum(&self) -> u32 {
        let hash = match self {
            Self::Value(handle) => handle.hash,
            Self::Failure(failure) => Kind::Blob.hash_bytes(&wire::encode(failure)),
        };
        hash.get_prefix() as u32
    }
}

impl Witness {
    /// The node that compiled the code for `executor`, if another did.
    pub fn find_remote_compiler(&self) -> Option<NodeIndex> {
        self.code?.compiler
    }

    /// `suspects` is a prefix of the control log's list, which only grows.
    pub fn is_trusted(&self, suspects: &[DiskId]) -> bool {
        suspects.iter().skip(self.suspect_count as usize).all(|(node, _)| {
            self.is_self_contained
                && self.executor != *node
                && self.find_remote_compiler() != Some(*node)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_suspect_taints_what_it_executed_compiled_or_may_have_supplied() {
        let code = Some(CodeOrigin { compiler: Some(2), checksum: 0 });
        let witness = Witness {
            suspect_count: 1,
            is_self_contained: true,
            executor: 1,
            code,
            outcome_checksum: 0,
        };
        let awaiting = Witness { is_self_contained: false, ..witness };
        // The first suspect is an earlier disk of node 1.
        assert!(witness.is_trusted(&[(1, 0)]) && awaiting.is_trusted(&[(1, 0)]));
        for (node, is_trusted) in [(1, false), (2, false), (3, true)] {
            assert_eq!(witness.is_trusted(&[(1, 0), (node, 1)]), is_trusted, "node = {node}");
            assert!(!awaiting.is_trusted(&[(1, 0), (node, 1)]), "node = {node}");
        }
    }
}
