//! Tenants and their tokens.

use super::State;
use crate::{Principal, Rejection, Tenant, Token};
use bytes::Bytes;
use hashfold_model::{Hash, TenantId};
use std::sync::Arc;

const MAX_NAME_BYTES: usize = 256;

impl State {
    fn find_tenant_offset(&self, id: TenantId) -> Result<usize, Rejection> {
        let offset = self.tenants.binary_search_by_key(&id, |tenant| tenant.id);
        offset.map_err(|_| Rejection::UnknownTenant(id))
    }

    pub fn get_tenant(&self, id: TenantId) -> Result<&Tenant, Rejection> {
        Ok(&self.tenants[self.find_tenant_offset(id)?])
    }

    pub fn find_tenant(&self, name: &str) -> Option<&Tenant> {
        self.tenants.iter().map(Arc::as_ref).find(|tenant| tenant.name == name)
    }

    pub(super) fn edit_tenant(&mut self, id: TenantId) -> Result<&mut Tenant, Rejection> {
        let offset = self.find_tenant_offset(id)?;
        Ok(Arc::make_mut(&mut Arc::make_mut(&mut self.tenants)[offset]))
    }

    pub(super) fn create_tenant(&mut self, name: String) -> Result<(), Rejection> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(Rejection::InvalidCommand(format!(
                "tenant name has {} bytes, expected 1 to {MAX_NAME_BYTES}",
                name.len()
            )));
        }
        if self.find_tenant(&name).is_none() {
            self.insert_tenant(self.get_next_tenant_id(), name);
        }
        Ok(())
    }

    pub(super) fn insert_tenant(&mut self, id: TenantId, name: String) {
        let (quotas, totals) = Default::default();
        let tenant = Tenant {
            id,
            name,
            quotas,
            job_count: 0,
            totals,
            deletion_epoch: 0,
            pending_deletion: None,
        };
        Arc::make_mut(&mut self.tenants).push(Arc::new(tenant));
        // Only entries of format 7 begin generations, and earlier checkpoints have no such record.
        if *self.generations != Default::default() {
            Arc::make_mut(&mut self.generations).add_tenant(id);
        }
    }

    pub(crate) fn get_quota_version(&self, tenant: TenantId) -> u64 {
        self.quota_versions.get(&tenant).copied().unwrap_or(0)
    }

    pub(super) fn replace_quota_version(
        &mut self,
        tenant: TenantId,
        version: u64,
    ) -> Result<(), Rejection> {
        if self.get_quota_version(tenant) != version {
            return Err(Rejection::StaleQuotas);
        }
        Arc::make_mut(&mut self.quota_versions).insert(tenant, version + 1);
        Ok(())
    }

    pub(super) fn begin_deletion(
        &mut self,
        id: TenantId,
        job_count: u64,
        items: Bytes,
    ) -> Result<(), Rejection> {
        let tenant = self.edit_tenant(id)?;
        if tenant.pending_deletion.as_ref() == Some(&items) {
            return Ok(());
        }
        if tenant.pending_deletion.is_some() || tenant.job_count != job_count {
            return Err(Rejection::StaleDeletionState(id));
        }
        tenant.deletion_epoch += 1;
        tenant.pending_deletion = Some(items);
        Ok(())
    }

    pub(super) fn insert_token(&mut self, hash: Hash, principal: Principal, created_at_ms: u64) {
        let token = Token { hash, principal, created_at_ms, is_revoked: false };
        Arc::make_mut(&mut self.tokens).entry(hash).or_insert(token);
    }

    pub(super) fn expect_token(&self, hash: Hash) -> Result<(), Rejection> {
        let token = self.tokens.get(&hash).filter(|token| !token.is_revoked);
        token.map(drop).ok_or(Rejection::RevokedToken)
    }

    pub(super) fn expect_token_capacity(
        &mut self,
        tenant: TenantId,
        hash: Hash,
        limit: u32,
        counts_revoked: bool,
    ) -> Result<(), Rejection> {
        let is_listed = |token: &&Token| token.principal.tenant == tenant && token.hash != hash;
        let (mut revoked, counted): (Vec<&Token>, Vec<_>) = (self.tokens.values())
            .filter(is_listed)
            .partition(|token| token.is_revoked && !counts_revoked);
        if counted.len() >= limit as usize {
            return Err(Rejection::TooManyTokens { limit });
        }
        // This bounds the state. No repeated `CreateToken` is delayed past `limit` later tokens.
        revoked.sort_by_key(|token| std::cmp::Reverse(token.created_at_ms));
        for hash in Vec::from_iter(revoked.iter().skip(limit as usize).map(|token| token.hash)) {
            Arc::make_mut(&mut self.tokens).remove(&hash);
        }
        Ok(())
    }

    /// False for a revoked token.
    pub(crate) fn is_operator_token(&self, hash: Hash) -> bool {
        let token = self.tokens.get(&hash);
        token.is_some_and(|token| !token.is_revoked && token.principal.is_operator())
    }

    pub(super) fn is_last_operator_token(&self, hash: Hash) -> bool {
        self.tokens.keys().copied().filter(|hash| self.is_operator_token(*hash)).eq([hash])
    }

    pub(super) fn revoke_token(&mut self, hash: Hash) -> Result<(), Rejection> {
        let token = Arc::make_mut(&mut self.tokens).get_mut(&hash);
        token.ok_or(Rejection::UnknownToken(hash))?.is_revoked = true;
        Ok(())
    }
}
