//! The holders that may lack a claim, because a write has passed over them.
//!
//! One leaves the set if it is marked down, since it is then repaired, or once the substitutes have
//! handed its records off. The latter takes two entries. After the first, a writer that passes over
//! the holder records it again, so the survey for the second covers every unrecorded write.

use super::State;
use crate::Control;
use hashfold_model::NodeIndex;
use std::{collections::BTreeSet, sync::Arc};

impl State {
    pub(super) fn add_bypassed_holders(&mut self, nodes: Vec<NodeIndex>) {
        Arc::make_mut(&mut self.recovering_holders).retain(|node, _| !nodes.contains(node));
        Arc::make_mut(&mut self.bypassed_holders).extend(nodes);
    }

    pub(super) fn remove_bypassed_holders(&mut self, nodes: &[NodeIndex]) {
        Arc::make_mut(&mut self.recovering_holders).retain(|node, _| !nodes.contains(node));
        Arc::make_mut(&mut self.bypassed_holders).retain(|node| !nodes.contains(node));
    }

    pub(super) fn confirm_handoffs(&mut self, log_index: u64, mut nodes: Vec<NodeIndex>) {
        // A substitute may have been lost during the survey.
        if self.membership.version > log_index {
            return;
        }
        let recovering = Arc::make_mut(&mut self.recovering_holders);
        nodes.retain(|node| {
            self.bypassed_holders.contains(node)
                && *recovering.entry(*node).or_insert(self.position.index) <= log_index
        });
        self.remove_bypassed_holders(&nodes);
    }
}

impl Control {
    /// The nodes whose lack of a claim proves nothing by itself.
    pub fn get_bypassed_holders(&self) -> Arc<BTreeSet<NodeIndex>> {
        self.shared.state.borrow().bypassed_holders.clone()
    }

    /// After a read barrier, whether the log covers every earlier write that passed over `node`.
    pub fn is_bypass_recorded(&self, node: NodeIndex) -> bool {
        let state = self.shared.state.borrow();
        state.bypassed_holders.contains(&node) && !state.recovering_holders.contains_key(&node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn confirm_at(state: &mut State, entry_index: u64, survey_index: u64) -> bool {
        state.position.index = entry_index;
        state.confirm_handoffs(survey_index, vec![3]);
        state.bypassed_holders.is_empty()
    }

    #[test]
    fn holder_leaves_only_after_a_survey_that_follows_its_last_bypass_and_change() {
        let mut state = State::default();
        state.add_bypassed_holders(vec![3]);
        assert!(!confirm_at(&mut state, 10, 9));
        assert!(!confirm_at(&mut state, 11, 9), "the survey began before the first entry");
        state.add_bypassed_holders(vec![3]);
        assert!(!confirm_at(&mut state, 13, 11), "a later write has passed over the holder");
        state.position.index = 14;
        state.edit_membership();
        assert!(!confirm_at(&mut state, 15, 13), "the members have changed");
        assert!(confirm_at(&mut state, 16, 15));
    }
}
