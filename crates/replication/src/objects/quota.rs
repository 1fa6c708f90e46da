//! Admits a tenant's uploads under its storage quota, on one node: the tenant's *accountant*.
//!
//! The accountant keeps an upper bound: its last measurement, the uploads that were in progress
//! when that began, and those that it has admitted since. It measures again before it refuses.

use crate::messages::{ReleaseStorage, ReserveStorage, UploadId};
use crate::{QuotaError, state::State};
use hashfold_model::{ClusterView, Map, NodeIndex, TenantId};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// Results are never refused and reserve nothing, so they count at most this late.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// A reservation outlasts its node by this long.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Accounts(Mutex<Map<TenantId, Arc<Account>>>);

#[derive(Default)]
struct Account {
    /// The bound, and when its measurement began. Locked during an admission.
    bound: tokio::sync::Mutex<Option<(u64, Instant)>>,
    /// The size of each upload in progress, and when it was last renewed.
    reservations: Mutex<Map<UploadId, (u64, Instant)>>,
}

/// Ends the reservation of a cancelled upload.
struct ReservationGuard {
    state: Arc<State>,
    request: Option<ReleaseStorage>,
}

impl Drop for ReservationGuard {
    fn drop(&mut self) {
        if let Some(request) = self.request.take() {
            let state = self.state.clone();
            self.state.tasks.spawn(async move { state.release_storage(request).await });
        }
    }
}

impl State {
    pub async fn run_within_quota<T>(
        self: &Arc<Self>,
        tenant: TenantId,
        limit_bytes: u64,
        size_bytes: u64,
        upload: impl Future<Output = T>,
    ) -> Result<T, QuotaError> {
        let id = self.create_upload_id();
        let mut guard =
            ReservationGuard { state: self.clone(), request: Some(ReleaseStorage { tenant, id }) };
        let reserve_storage = async |limit_bytes| {
            let accountant = self.select_accountant(tenant)?;
            self.call(accountant, ReserveStorage { tenant, id, limit_bytes, size_bytes }, 0).await
        };
        reserve_storage(Some(limit_bytes)).await.unwrap_or(Err(QuotaError::Unavailable))?;
        let renew_reservation = async {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                reserve_storage(None).await;
            }
        };
        let output = tokio::select! {
            biased;
            output = upload => output,
            output = renew_reservation => output,
        };
        // Awaited, so that the client's next upload is not counted against this one twice.
        if let Some(request) = guard.request.take() {
            self.release_storage(request).await;
        }
        Ok(output)
    }

    fn select_accountant(&self, tenant: TenantId) -> Option<NodeIndex> {
        let position = ClusterView::find_owned_position(tenant.0, 0);
        self.get_view().select_holders(position).first().copied()
    }

    async fn release_storage(&self, request: ReleaseStorage) {
        if let Some(accountant) = self.select_accountant(request.tenant) {
            self.call(accountant, request, 0).await;
        }
    }

    fn get_account(&self, tenant: TenantId) -> Arc<Account> {
        self.accounts.0.lock().entry(tenant).or_default().clone()
    }
}

impl Account {
    fn sum_reservations(&self) -> u64 {
        let mut reservations = self.reservations.lock();
        reservations.retain(|_, (_, renewed_at)| renewed_at.elapsed() < RESERVATION_LIFETIME);
        reservations.values().fold(0, |sum, (size_bytes, _)| sum.saturating_add(*size_bytes))
    }
}

pub async fn handle_reserve_storage(
    state: Arc<State>,
    _sender: NodeIndex,
    ReserveStorage { tenant, id, limit_bytes, size_bytes }: ReserveStorage,
) -> Option<Result<(), QuotaError>> {
    let account = state.get_account(tenant);
    let Some(limit_bytes) = limit_bytes else {
        account.reservations.lock().insert(id, (size_bytes, Instant::now()));
        return Some(Ok(()));
    };
    let received_at = Instant::now();
    let mut bound = account.bound.lock().await;
    let has_room = |stored_bytes: u64| stored_bytes.saturating_add(size_bytes) <= limit_bytes;
    let is_usable = |(stored_bytes, measured_at): &(u64, Instant)| {
        *measured_at > received_at
            || has_room(*stored_bytes) && measured_at.elapsed() < MEASUREMENT_LIFETIME
    };
    let (stored_bytes, measured_at) = match bound.filter(is_usable) {
        Some(usable) => usable,
        None => {
            let (measured_at, reserved_bytes) = (Instant::now(), account.sum_reservations());
            let measured_bytes = state.read_inventory(tenant, false).await.ok()?.stored_bytes;
            *bound.insert((measured_bytes.saturating_add(reserved_bytes), measured_at))
        }
    };
    if !has_room(stored_bytes) {
        return Some(Err(QuotaError::Exceeded { limit_bytes, stored_bytes, size_bytes }));
    }
    *bound = Some((stored_bytes + size_bytes, measured_at));
    account.reservations.lock().insert(id, (size_bytes, Instant::now()));
    Some(Ok(()))
}

pub async fn handle_release_storage(
    state: Arc<State>,
    _sender: NodeIndex,
    request: ReleaseStorage,
) -> Option<()> {
    state.get_account(request.tenant).reservations.lock().remove(&request.id);
    Some(())
}
