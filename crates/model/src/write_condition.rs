//! Lets a log entry replace the read barrier that ends the write of an object's record.

use serde::{Deserialize, Serialize};

/// Everything that the writer of an object's record checks after its read barrier.
///
/// Both numbers only grow. So if a node that has reached them writes a record, and a later log entry
/// still finds them, a barrier would have shown that node nothing new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCondition {
    pub view_version: u64,
    /// The ended removals of all tenants, since a record may have the grants of any.
    pub removal_count: u64,
}
