//! Orders uploads after the deletions that an unnoticed rollback has taken from the log.
//!
//! A deletion ends its epoch, so that a delayed attempt spares later uploads. If the log loses that
//! entry, the epoch is open again. Only an election with the vote of a restarted node can lose one, so
//! its winner begins a *generation*. A tenant enters it before its next upload, which ends its epoch.

use super::{CommandError, State, Transaction};
use crate::Control;
use crate::record::{Records, RetentionKey, Value};
use hashfold_model::TenantId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// A token has its generation in these bits, so that it stays below 2^53, which any JSON parser keeps.
const GENERATION_SHIFT: u32 = 40;
const GENERATION_BITS: u32 = 13;
const MAX_ENDED_GENERATION_COUNT: usize = 32;
/// The distance between the first tenant IDs of two generations with adjacent IDs.
const TENANT_ID_STRIDE: u32 = 16;

/// Random, since the lost entries may have begun generations too. A new cluster has 0.
type GenerationId = u16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations {
    current: GenerationId,
    /// The generation in which the last tenant was created.
    last_creation: GenerationId,
    tenants: BTreeMap<TenantId, TenantGenerations>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TenantGenerations {
    current: GenerationId,
    /// Each with its last closed epoch, newest first.
    ended: VecDeque<(GenerationId, u64)>,
    /// The epochs that began with a generation, and not with a removal.
    empty_epoch_count: u64,
}

/// The number that a client passes with every attempt of one request: an epoch and its generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochToken(pub u64);

impl EpochToken {
    const LOW_MASK: u64 = (1 << GENERATION_SHIFT) - 1;

    fn new(generation: GenerationId, epoch: u64) -> Self {
        let high_bits = (epoch & !Self::LOW_MASK) << GENERATION_BITS;
        Self(high_bits | u64::from(generation) << GENERATION_SHIFT | epoch & Self::LOW_MASK)
    }

    fn get_epoch(self) -> u64 {
        self.0 >> GENERATION_BITS & !Self::LOW_MASK | self.0 & Self::LOW_MASK
    }

    fn get_generation(self) -> GenerationId {
        (self.0 >> GENERATION_SHIFT) as GenerationId % (1 << GENERATION_BITS)
    }
}

impl Generations {
    fn get_tenant_generation(&self, tenant: TenantId) -> GenerationId {
        self.tenants.get(&tenant).map_or(0, |generations| generations.current)
    }

    pub(super) fn count_empty_epochs(&self, tenant: TenantId) -> u64 {
        self.tenants.get(&tenant).map_or(0, |generations| generations.empty_epoch_count)
    }

    /// The IDs that the next tenant skips. Lost entries may have issued them, and records still name them.
    pub(super) fn count_skipped_tenant_ids(&self) -> u32 {
        let is_first = self.last_creation != self.current;
        u32::from(is_first) * u32::from(self.current) * TENANT_ID_STRIDE
    }

    pub(super) fn add_tenant(&mut self, tenant: TenantId) {
        self.last_creation = self.current;
        self.tenants.entry(tenant).or_default().current = self.current;
    }

    pub(super) fn begin_generation(&mut self, nonce: u32) {
        let is_recent = |id: GenerationId| {
            id == self.current
                || self.tenants.values().any(|tenant| {
                    tenant.current == id || tenant.ended.iter().any(|(ended, _)| *ended == id)
                })
        };
        let count = 1 << GENERATION_BITS;
        let mut ids = (0..count).map(|offset| ((nonce % count + offset) % count) as GenerationId);
        self.current = ids.find(|id| *id != 0 && !is_recent(*id)).unwrap_or(0);
    }
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn enter_generation(&mut self, tenant: TenantId) -> Result<(), CommandError> {
        let (epoch, current) =
            (self.state.get_tenant(tenant)?.deletion_epoch, self.state.generations.current);
        if self.state.generations.get_tenant_generation(tenant) == current {
            return Ok(());
        }
        // Aborting an open removal ends the closed epoch too. Its node repeats it.
        let was_open = self.state.edit_retention(tenant).open_removal.take().is_some();
        let entry = Arc::make_mut(&mut self.state.generations).tenants.entry(tenant).or_default();
        entry.ended.truncate(MAX_ENDED_GENERATION_COUNT - 1);
        entry.ended.push_front((entry.current, epoch - u64::from(was_open)));
        entry.current = current;
        if was_open {
            return Ok(());
        }
        entry.empty_epoch_count += 1;
        self.state.edit_tenant(tenant)?.deletion_epoch = epoch + 1;
        self.merge_rows(tenant, [(RetentionKey::Removal(epoch + 1), Value::Removal(Vec::new()))])
    }
}

impl State {
    fn resolve_epoch_token(&self, tenant: TenantId, token: EpochToken) -> Option<u64> {
        let (generation, epoch) = (token.get_generation(), token.get_epoch());
        if generation == self.generations.get_tenant_generation(tenant) {
            return Some(epoch);
        }
        let mut ended = self.generations.tenants.get(&tenant)?.ended.iter();
        ended.find(|(id, _)| *id == generation).map(|(_, last_epoch)| epoch.min(*last_epoch))
    }
}

impl Control {
    /// Whether `tenant` has entered the log's generation.
    pub fn is_in_generation(&self, tenant: TenantId) -> bool {
        let generations = &self.shared.state.borrow().generations;
        generations.get_tenant_generation(tenant) == generations.current
    }

    /// The token of the tenant's closed epoch.
    pub fn create_epoch_token(&self, tenant: TenantId) -> EpochToken {
        let state = self.shared.state.borrow();
        let epoch = crate::RetentionStatus::from_state(&state, tenant).get_closed_epoch();
        EpochToken::new(state.generations.get_tenant_generation(tenant), epoch)
    }

    /// The last epoch of this log that may precede `token`. `None` if its generation is unknown.
    pub fn resolve_epoch_token(&self, tenant: TenantId, token: EpochToken) -> Option<u64> {
        self.shared.state.borrow().resolve_epoch_token(tenant, token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_keeps_its_epoch_and_generation() {
        for (generation, epoch) in [(0, 7), (8191, (1 << 40) - 1), (5, 300 << 32 | 9)] {
            let token = EpochToken::new(generation, epoch);
            assert_eq!((token.get_generation(), token.get_epoch()), (generation, epoch));
            assert_eq!(token.0 < 1 << 53, epoch < 1 << 40);
        }
        assert_eq!(EpochToken::new(0, 7), EpochToken(7));
    }
}
