//! Refs: named sequences of versions, each of which is a root that keeps one object.
//!
//! The state has the numbers of the retained versions, and the table has their contents. No command
//! reads the table, and each row is written once.

use super::{CommandError, Transaction};
use crate::record::{Records, RetentionKey, Value};
use crate::{Control, ControlError, Rejection};
use hashfold_model::{Handle, TenantId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// For each tenant. A name without versions counts too, since it keeps its numbering.
const MAX_NAME_COUNT: usize = 100_000;
const MAX_VERSION_COUNT: usize = 1_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefCommand {
    /// Rejected unless `version.number` is the name's next one, and the newest retained version is
    /// `newest_number`, or 0 for none.
    AddVersion {
        version: RefVersion,
        newest_number: u64,
        request_id: u128,
    },
    RemoveVersions {
        name: String,
        numbers: RangeInclusive<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefVersion {
    pub name: String,
    pub number: u64,
    pub object: Handle,
    pub created_at_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ref {
    /// No number is used twice, even after its version is removed.
    pub last_number: u64,
    /// By the number of each retained version, the ordinal of its root.
    pub ordinals: BTreeMap<u64, u64>,
}

impl Ref {
    /// 0 if no version is retained.
    pub fn get_newest_number(&self) -> u64 {
        self.ordinals.last_key_value().map_or(0, |(number, _)| *number)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRefs {
    pub root_count: u64,
    retained_count: usize,
    pub names: BTreeMap<Arc<str>, Arc<Ref>>,
}

impl TenantRefs {
    pub fn get_ref(&self, name: &str) -> Arc<Ref> {
        self.names.get(name).cloned().unwrap_or_default()
    }

    fn add_version(&mut self, version: &RefVersion, newest_number: u64) -> Result<u64, Rejection> {
        let current = self.get_ref(&version.name);
        if (current.last_number + 1, current.get_newest_number()) != (version.number, newest_number)
        {
            return Err(Rejection::StaleRef);
        }
        if current.last_number == 0 && self.names.len() >= MAX_NAME_COUNT {
            return Err(Rejection::LimitReached { limit: MAX_NAME_COUNT, items: "ref names" });
        }
        if self.retained_count >= MAX_VERSION_COUNT {
            let (limit, items) = (MAX_VERSION_COUNT, "ref versions");
            return Err(Rejection::LimitReached { limit, items });
        }
        let ordinal = self.root_count;
        let entry = Arc::make_mut(self.names.entry(version.name.as_str().into()).or_default());
        entry.last_number = version.number;
        entry.ordinals.insert(version.number, ordinal);
        self.root_count += 1;
        self.retained_count += 1;
        Ok(ordinal)
    }

    fn remove_versions(&mut self, name: &str, numbers: RangeInclusive<u64>) {
        let Some(entry) = self.names.get_mut(name).map(Arc::make_mut) else { return };
        let previous_count = entry.ordinals.len();
        entry.ordinals.retain(|number, _| !numbers.contains(number));
        self.retained_count -= previous_count - entry.ordinals.len();
    }
}

impl<R: Records> Transaction<'_, R> {
    pub(super) fn apply_ref_command(
        &mut self,
        tenant: TenantId,
        command: RefCommand,
    ) -> Result<(), CommandError> {
        self.state.get_tenant(tenant)?;
        let refs = Arc::make_mut(Arc::make_mut(&mut self.state.refs).entry(tenant).or_default());
        match command {
            RefCommand::AddVersion { version, newest_number, request_id } => {
                let ordinal = refs.add_version(&version, newest_number)?;
                let keys = [RetentionKey::RefRoot(ordinal), RetentionKey::RefRequest(request_id)];
                let value = Value::RefVersion(Box::new(version));
                self.merge_rows(tenant, keys.map(|key| (key, value.clone())))
            }
            RefCommand::RemoveVersions { name, numbers } => {
                refs.remove_versions(&name, numbers);
                Ok(())
            }
        }
    }
}

/// All reads are local, and current only after a read barrier.
impl Control {
    pub fn get_refs(&self, tenant: TenantId) -> Arc<TenantRefs> {
        self.shared.state.borrow().refs.get(&tenant).cloned().unwrap_or_default()
    }

    /// The version of the root with `ordinal`, even if it was removed.
    pub fn read_ref_root(
        &self,
        tenant: TenantId,
        ordinal: u64,
    ) -> Result<RefVersion, ControlError> {
        self.read_ref_row(tenant, RetentionKey::RefRoot(ordinal))?.ok_or(ControlError::Unavailable)
    }

    /// The version that the request with `id` has added.
    pub fn read_ref_request(
        &self,
        tenant: TenantId,
        id: u128,
    ) -> Result<Option<RefVersion>, ControlError> {
        self.read_ref_row(tenant, RetentionKey::RefRequest(id))
    }

    fn read_ref_row(
        &self,
        tenant: TenantId,
        key: RetentionKey,
    ) -> Result<Option<RefVersion>, ControlError> {
        Ok(match self.read_row(key.derive_key(tenant))? {
            Some(Value::RefVersion(version)) => Some(*version),
            _ => None,
        })
    }
}
