//! The memory and disk that each worker advertises. They are no part of the view, since a restart
//! may change them, and they move no replica.

use super::State;
use crate::Control;
use hashfold_model::{NodeIndex, Resources};
use std::{collections::BTreeMap, sync::Arc};

impl State {
    pub(super) fn set_capacity(&mut self, node: NodeIndex, capacity: Resources) {
        Arc::make_mut(&mut self.capacities).insert(node, capacity);
    }
}

impl Control {
    /// The last [`Command::AdvertiseCapacity`](crate::Command::AdvertiseCapacity) of each index.
    pub fn get_capacities(&self) -> Arc<BTreeMap<NodeIndex, Resources>> {
        self.shared.state.borrow().capacities.clone()
    }
}
