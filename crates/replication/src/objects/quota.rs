//! Admits a tenant's uploads under its storage quota, on one node: the tenant's *accountant*.
//!
//! The accountant keeps an upper bound: its last measurement, the uploads that were in progress
//! when that began, and those that it has admitted since. It measures again before it refuses,
//! and then counts each object once, whether it is stored already or is in several uploads.

use crate::messages::{ReleaseStorage, ReserveStorage, UploadId};
use crate::{QuotaError, UploadContents, state::State};
use hashfold_model::{ClusterView, Hash, Kind, Map, NodeIndex, Set, TenantId};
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
    /// Locked during an admission.
    bound: tokio::sync::Mutex<Option<Bound>>,
    /// Each upload in progress, and when it was last renewed.
    reservations: Mutex<Map<UploadId, (UploadContents, Instant)>>,
}

#[derive(Clone, Copy)]
struct Bound {
    size_bytes: u64,
    /// When its measurement began.
    measured_at: Instant,
    /// In a later view, another accountant may have admitted uploads.
    view_version: u64,
}

/// The hash and the size of objects. The size is part of the key, since a client may declare any.
type ObjectSet = Set<(Hash, u64)>;

fn sum_sizes<'a>(unhashed_bytes: u64, objects: impl IntoIterator<Item = &'a (Hash, u64)>) -> u64 {
    objects.into_iter().fold(unhashed_bytes, |sum, (_, size_bytes)| sum.saturating_add(*size_bytes))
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
        contents: UploadContents,
        upload: impl Future<Output = T>,
    ) -> Result<T, QuotaError> {
        let id = self.create_upload_id();
        let mut guard =
            ReservationGuard { state: self.clone(), request: Some(ReleaseStorage { tenant, id }) };
        let reserve_storage = async |limit_bytes| {
            let accountant = self.select_accountant(tenant)?;
            let size_bytes = size_of_val(&contents.objects[..]) as u64;
            let request = ReserveStorage { tenant, id, limit_bytes, contents: contents.clone() };
            self.call(accountant, request, size_bytes).await
        };
        let mut views = self.view.clone();
        drop(views.borrow_and_update());
        reserve_storage(Some(limit_bytes)).await.unwrap_or(Err(QuotaError::Unavailable))?;
        let renew_reservation = async {
            loop {
                // A new accountant must learn of the upload before it admits others.
                tokio::select! {
                    biased;
                    Ok(()) = views.changed() => {}
                    () = sleep(RENEWAL_INTERVAL) => {}
                }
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

    /// Those of `objects` that are known to be among the stored bytes of the tenant.
    async fn select_counted_objects(
        self: &Arc<Self>,
        tenant: TenantId,
        objects: &ObjectSet,
    ) -> ObjectSet {
        if objects.is_empty() {
            return ObjectSet::default();
        }
        let hashes = Vec::from_iter(objects.iter().map(|(hash, _)| *hash));
        let results = objects.iter().zip(self.locate_objects(Some(tenant), &hashes).await);
        let stored = results.filter(|((_, size_bytes), result)| {
            let handle = result.as_ref().map(|location| location.handle);
            handle.is_ok_and(|handle| handle.kind != Kind::Blob || handle.size == *size_bytes)
        });
        stored.map(|(object, _)| *object).collect()
    }

    async fn measure_bound(self: &Arc<Self>, tenant: TenantId, account: &Account) -> Option<Bound> {
        let (measured_at, view_version) = (Instant::now(), self.get_view().version());
        let (unhashed_bytes, objects) = account.merge_reservations();
        // The inventory surely has an object only if that was stored before and after it.
        let stored = self.select_counted_objects(tenant, &objects).await;
        let measured_bytes = self.read_inventory(tenant, false).await.ok()?.stored_bytes;
        let stored = self.select_counted_objects(tenant, &stored).await;
        let reserved_bytes = sum_sizes(unhashed_bytes, objects.difference(&stored));
        let size_bytes = measured_bytes.saturating_add(reserved_bytes);
        Some(Bound { size_bytes, measured_at, view_version })
    }
}

impl Account {
    /// The unhashed bytes and the distinct objects of the uploads in progress.
    fn merge_reservations(&self) -> (u64, ObjectSet) {
        let mut reservations = self.reservations.lock();
        reservations.retain(|_, (_, renewed_at)| renewed_at.elapsed() < RESERVATION_LIFETIME);
        let uploads = reservations.values().map(|(contents, _)| contents);
        let unhashed_sizes = uploads.clone().map(|contents| contents.unhashed_bytes);
        let objects = uploads.flat_map(|contents| contents.objects.iter().copied());
        (unhashed_sizes.fold(0, u64::saturating_add), objects.collect())
    }
}

pub async fn handle_reserve_storage(
    state: Arc<State>,
    _sender: NodeIndex,
    ReserveStorage { tenant, id, limit_bytes, contents }: ReserveStorage,
) -> Option<Result<(), QuotaError>> {
    let account = state.get_account(tenant);
    let Some(limit_bytes) = limit_bytes else {
        let is_new = account.reservations.lock().insert(id, (contents, Instant::now())).is_none();
        if is_new {
            *account.bound.lock().await = None;
        }
        return Some(Ok(()));
    };
    let received_at = Instant::now();
    let mut last_bound = account.bound.lock().await;
    let mut size_bytes = sum_sizes(contents.unhashed_bytes, &contents.objects);
    let has_room =
        |bound: &Bound, size_bytes: u64| bound.size_bytes.saturating_add(size_bytes) <= limit_bytes;
    let usable_bound = last_bound.filter(|bound| {
        bound.view_version == state.get_view().version()
            && (bound.measured_at > received_at
                || has_room(bound, size_bytes)
                    && bound.measured_at.elapsed() < MEASUREMENT_LIFETIME)
    });
    let bound = match usable_bound {
        Some(bound) => bound,
        None => *last_bound.insert(state.measure_bound(tenant, &account).await?),
    };
    // The requests that share a measurement do not repeat it, so each must add only its new bytes.
    if bound.measured_at >= received_at {
        let (_, reserved) = account.merge_reservations();
        let objects = contents.objects.iter().filter(|object| !reserved.contains(*object));
        let objects: ObjectSet = objects.copied().collect();
        let stored = state.select_counted_objects(tenant, &objects).await;
        size_bytes = sum_sizes(contents.unhashed_bytes, objects.difference(&stored));
    }
    let adds_nothing = size_bytes == 0 && !contents.objects.is_empty();
    if !has_room(&bound, size_bytes) && !adds_nothing {
        let stored_bytes = bound.size_bytes;
        return Some(Err(QuotaError::Exceeded { limit_bytes, stored_bytes, size_bytes }));
    }
    *last_bound = Some(Bound { size_bytes: bound.size_bytes + size_bytes, ..bound });
    account.reservations.lock().insert(id, (contents, Instant::now()));
    Some(Ok(()))
}

pub async fn handle_release_storage(
    state: Arc<State>,
    _sender: NodeIndex,
    request: ReleaseStorage,
) -> Option<()> {
    let account = state.get_account(request.tenant);
    let is_unknown = account.reservations.lock().remove(&request.id).is_none();
    // Another accountant, or this one before its restart, admitted an upload that the bound may lack.
    if is_unknown {
        *account.bound.lock().await = None;
    }
    Some(())
}
