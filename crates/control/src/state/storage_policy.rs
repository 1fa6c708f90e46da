//! The cluster's choice between replicas and stripes.

use super::State;
use crate::Control;
use hashfold_model::StoragePolicy;

impl State {
    fn get_storage_policy(&self) -> (u64, StoragePolicy) {
        self.storage_policy.unwrap_or_default()
    }

    pub(super) fn set_storage_policy(&mut self, replaced_version: u64, policy: StoragePolicy) {
        if self.get_storage_policy().0 == replaced_version {
            self.storage_policy = Some((replaced_version + 1, policy));
        }
    }
}

impl Control {
    /// The policy with its version, which counts the changes.
    pub fn get_storage_policy(&self) -> (u64, StoragePolicy) {
        self.shared.state.borrow().get_storage_policy()
    }
}
