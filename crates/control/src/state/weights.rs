//! The tenants' weights. They are no part of `Quotas`, whose layout stored entries embed.

use super::State;
use crate::{Control, Rejection};
use hashfold_model::{TenantId, TenantWeights};
use std::{num::NonZeroU32, sync::Arc};

impl State {
    pub(super) fn set_weight(&mut self, id: TenantId, weight: NonZeroU32) -> Result<(), Rejection> {
        self.get_tenant(id)?;
        Arc::make_mut(&mut self.tenant_weights).set_weight(id, weight);
        Ok(())
    }
}

impl Control {
    pub fn get_tenant_weights(&self) -> Arc<TenantWeights> {
        self.shared.state.borrow().tenant_weights.clone()
    }
}
