//! Admits a tenant's uploads under its storage quota, on one node: the tenant's *quota coordinator*.
//!
//! The quota coordinator keeps an upper bound: its last measurement, the uploads that were in progress
//! when that began, and those that it has admitted since. It measures again before it refuses,
//! and then counts each object once, whether it is stored already or is in several uploads.
//!
//! Reservations are only in memory, so each is a lease: an upload pauses when its lease ends, until
//! it is admitted again. A new quota coordinator admits nothing before its predecessor's leases
//! have ended.

use crate::messages::{ReleaseStorage, ReserveStorage, UploadId};
use crate::{QuotaError, UploadContents, state::State};
use hashfold_model::{ClusterView, Hash, Kind, Map, NodeIndex, Set, TenantId};
use parking_lot::Mutex;
use std::collections::{VecDeque, hash_map::Entry};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// Results are never refused and reserve nothing, so they count at most this late.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const LEASE_DURATION: Duration = Duration::from_secs(4);
/// Exceeds `LEASE_DURATION` by an allowance for the messages in flight.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
const ADMISSION_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(15);
/// A reservation outlasts its node by this long.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Accounts {
    by_tenant: Mutex<Map<TenantId, Arc<Account>>>,
    /// Oldest first, each with the time by which the leases of earlier views have ended.
    recent_views: Mutex<VecDeque<(Arc<ClusterView>, Instant)>>,
}

#[derive(Default)]
struct Account {
    /// Locked during an admission.
    bound: tokio::sync::Mutex<Option<Bound>>,
    reservations: Mutex<Map<UploadId, Reservation>>,
}

/// An upload in progress.
struct Reservation {
    contents: UploadContents,
    renewed_at: Instant,
    /// The view in which this node found room for it. `None` if a renewal created the reservation,
    /// which may have arrived after the end of its lease.
    admission_view_version: Option<u64>,
    /// An admission or a measurement has added it to the bound.
    is_counted: bool,
}

#[derive(Clone, Copy)]
struct Bound {
    size_bytes: u64,
    /// The part of `size_bytes` that its measurement found stored, and not merely reserved.
    stored_bytes: u64,
    /// When its measurement began.
    measured_at: Instant,
    /// In a later view, another quota coordinator may have admitted uploads.
    view_version: u64,
}

/// The hash and the size of objects. The size is part of the key, since a client may declare any.
type ObjectSet = Set<(Hash, u64)>;

fn sum_sizes<'a>(unhashed_bytes: u64, objects: impl IntoIterator<Item = &'a (Hash, u64)>) -> u64 {
    objects.into_iter().fold(unhashed_bytes, |sum, (_, size_bytes)| sum.saturating_add(*size_bytes))
}

fn select_quota_coordinator(view: &ClusterView, tenant: TenantId) -> Option<NodeIndex> {
    view.select_holders(ClusterView::find_owned_position(tenant.0, 0)).first().copied()
}

pub async fn record_accounting_views(state: Arc<State>) {
    let mut views = state.view.clone();
    state.record_accounting_view();
    while views.changed().await.is_ok() {
        state.record_accounting_view();
    }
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
            let coordinator = select_quota_coordinator(&self.get_view(), tenant)?;
            let size_bytes = size_of_val(&contents.objects[..]) as u64;
            let request = ReserveStorage { tenant, id, limit_bytes, contents: contents.clone() };
            self.call(coordinator, request, size_bytes).await
        };
        // Returns the end of the lease, which counts from the request: the reply may be read late.
        let request_admission = async || {
            let deadline = Instant::now() + ADMISSION_TIMEOUT;
            while Instant::now() < deadline {
                let expires_at = Instant::now() + LEASE_DURATION;
                match reserve_storage(Some(limit_bytes)).await {
                    Some(Ok(())) if Instant::now() >= expires_at => {}
                    Some(result) => return result.map(|()| expires_at),
                    None => sleep(ADMISSION_RETRY_INTERVAL).await,
                }
            }
            Err(QuotaError::Unavailable)
        };
        let renew_until_expired = async |mut expires_at: Instant| {
            let mut views = self.view.clone();
            drop(views.borrow_and_update());
            while Instant::now() < expires_at {
                let renewal = async {
                    tokio::select! {
                        biased;
                        Ok(()) = views.changed() => {}
                        () = sleep(RENEWAL_INTERVAL) => {}
                    }
                    let sent_at = Instant::now();
                    reserve_storage(None).await.map(|_| sent_at)
                };
                if let Ok(Some(sent_at)) = timeout_at(expires_at, renewal).await
                    && Instant::now() < expires_at
                {
                    expires_at = sent_at + LEASE_DURATION;
                }
            }
        };
        let mut expires_at = request_admission().await?;
        let mut upload = pin!(upload);
        let output = loop {
            tokio::select! {
                biased;
                () = renew_until_expired(expires_at) => {}
                output = &mut upload => break output,
            }
            // A refusal would tell the caller that the upload's body is unread.
            expires_at = request_admission().await.map_err(|_| QuotaError::Unavailable)?;
        };
        // Awaited, so that the client's next upload is not counted against this one twice.
        if let Some(request) = guard.request.take() {
            self.release_storage(request).await;
        }
        Ok(output)
    }

    /// Adds the current view to the recent ones.
    fn record_accounting_view(&self) {
        let mut views = self.accounts.recent_views.lock();
        let (view, now) = (self.get_view(), Instant::now());
        if !view.members().is_empty()
            && views.back().is_none_or(|(last, _)| last.version() != view.version())
        {
            // A new disk is a holder in its first view only if the cluster is new too.
            let has_no_predecessor = views.is_empty() && self.object_table.table.is_new();
            views.push_back((view, if has_no_predecessor { now } else { now + TAKEOVER_DELAY }));
        }
        while views.get(1).is_some_and(|(_, takeover_at)| *takeover_at <= now) {
            views.pop_front();
        }
    }

    /// Whether this node is the quota coordinator of `tenant`, and knows every lease that has not
    /// ended.
    fn has_taken_over_account(&self, tenant: TenantId) -> bool {
        self.record_accounting_view();
        let views = self.accounts.recent_views.lock();
        (views.iter().rev())
            .take_while(|(view, _)| {
                select_quota_coordinator(view, tenant) == Some(self.local_index)
            })
            .any(|(_, takeover_at)| *takeover_at <= Instant::now())
    }

    async fn release_storage(&self, request: ReleaseStorage) {
        if let Some(coordinator) = select_quota_coordinator(&self.get_view(), request.tenant) {
            self.call(coordinator, request, 0).await;
        }
    }

    fn get_account(&self, tenant: TenantId) -> Arc<Account> {
        self.accounts.by_tenant.lock().entry(tenant).or_default().clone()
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
        Some(Bound { size_bytes, stored_bytes: measured_bytes, measured_at, view_version })
    }
}

impl Account {
    /// Returns whether upload `id` was admitted in `view_version`. Every admission since its own has
    /// then counted it, since that view has no other quota coordinator.
    fn renew_admission(&self, id: UploadId, view_version: u64) -> bool {
        match self.reservations.lock().get_mut(&id) {
            Some(entry) if entry.admission_view_version == Some(view_version) => {
                entry.renewed_at = Instant::now();
                true
            }
            _ => false,
        }
    }

    /// The distinct objects of the unexpired reservations that satisfy `is_selected`.
    fn list_reserved_objects(&self, is_selected: impl Fn(&Reservation) -> bool) -> ObjectSet {
        let reservations = self.reservations.lock();
        let selected = (reservations.values()).filter(|entry| {
            entry.renewed_at.elapsed() < RESERVATION_LIFETIME && is_selected(entry)
        });
        selected.flat_map(|entry| entry.contents.objects.iter().copied()).collect()
    }

    /// The unhashed bytes and the distinct objects of the uploads in progress, for a measurement.
    fn merge_reservations(&self) -> (u64, ObjectSet) {
        let mut reservations = self.reservations.lock();
        reservations.retain(|_, entry| entry.renewed_at.elapsed() < RESERVATION_LIFETIME);
        reservations.values_mut().for_each(|entry| entry.is_counted = true);
        let uploads = reservations.values().map(|entry| &entry.contents);
        let unhashed_sizes = uploads.clone().map(|contents| contents.unhashed_bytes);
        let objects = uploads.flat_map(|contents| contents.objects.iter().copied());
        (unhashed_sizes.fold(0, u64::saturating_add), objects.collect())
    }
}

pub async fn handle_reserve_storage(
    state: Arc<State>,
    _sender: NodeIndex,
    request: ReserveStorage,
) -> Option<Result<(), QuotaError>> {
    let (tenant, is_admission) = (request.tenant, request.limit_bytes.is_some());
    let view_version = state.get_view().version();
    if is_admission && !state.has_taken_over_account(tenant) {
        return None;
    }
    let result = update_reservation(&state, request, view_version).await?;
    // No lease may start after the view that names a successor.
    let is_quota_coordinator = state.wait_for_read_barrier().await
        && select_quota_coordinator(&state.get_view(), tenant) == Some(state.local_index);
    // The barrier may reveal views in which another quota coordinator admitted uploads.
    let is_stale = is_admission && state.get_view().version() != view_version;
    (is_quota_coordinator && !is_stale).then_some(result)
}

async fn update_reservation(
    state: &Arc<State>,
    ReserveStorage { tenant, id, limit_bytes, contents }: ReserveStorage,
    view_version: u64,
) -> Option<Result<(), QuotaError>> {
    let account = state.get_account(tenant);
    let Some(limit_bytes) = limit_bytes else {
        let renewed_at = Instant::now();
        match account.reservations.lock().entry(id) {
            Entry::Occupied(mut entry) => {
                entry.get_mut().renewed_at = renewed_at;
                return Some(Ok(()));
            }
            Entry::Vacant(entry) => {
                entry.insert(Reservation {
                    contents,
                    renewed_at,
                    admission_view_version: None,
                    is_counted: false,
                });
            }
        }
        *account.bound.lock().await = None;
        return Some(Ok(()));
    };
    let received_at = Instant::now();
    // A repetition that waited for other uploads' measurements could outlast its lease again.
    if account.renew_admission(id, view_version) {
        return Some(Ok(()));
    }
    let mut last_bound = account.bound.lock().await;
    if account.renew_admission(id, view_version) {
        return Some(Ok(()));
    }
    // Other uploads may have taken its room. The new measurement must not count it twice.
    if account.reservations.lock().remove(&id).is_some() {
        *last_bound = None;
    }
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
    let mut unadmitted_bytes = size_bytes;
    // The requests that share a measurement do not repeat it, so each must add only its new bytes.
    if bound.measured_at >= received_at {
        let counted = account.list_reserved_objects(|entry| entry.is_counted);
        // Other uploads may have taken the room of any other reservation.
        let admitted = account
            .list_reserved_objects(|entry| entry.admission_view_version == Some(view_version));
        let objects = contents.objects.iter().filter(|object| !admitted.contains(*object));
        let objects: ObjectSet = objects.copied().collect();
        let stored = state.select_counted_objects(tenant, &objects).await;
        unadmitted_bytes = sum_sizes(contents.unhashed_bytes, objects.difference(&stored));
        let uncounted = objects.difference(&stored).filter(|object| !counted.contains(*object));
        size_bytes = sum_sizes(contents.unhashed_bytes, uncounted);
    }
    let adds_nothing = unadmitted_bytes == 0 && !contents.objects.is_empty();
    if !has_room(&bound, size_bytes) && !adds_nothing {
        // Other uploads may still fail, so the refusal is final only if it holds without them.
        let objects = ObjectSet::from_iter(contents.objects.iter().copied());
        let stored = state.select_counted_objects(tenant, &objects).await;
        let size_bytes = sum_sizes(contents.unhashed_bytes, objects.difference(&stored));
        let (stored_bytes, reserved_bytes) =
            (bound.stored_bytes, bound.size_bytes - bound.stored_bytes);
        return Some(Err(match stored_bytes.saturating_add(size_bytes) <= limit_bytes {
            true => QuotaError::Reserved { limit_bytes, stored_bytes, reserved_bytes, size_bytes },
            false => QuotaError::Exceeded { limit_bytes, stored_bytes, size_bytes },
        }));
    }
    *last_bound = Some(Bound { size_bytes: bound.size_bytes + size_bytes, ..bound });
    let (renewed_at, admission_view_version) = (Instant::now(), Some(view_version));
    let reservation =
        Reservation { contents, renewed_at, admission_view_version, is_counted: true };
    account.reservations.lock().insert(id, reservation);
    Some(Ok(()))
}

pub async fn handle_release_storage(
    state: Arc<State>,
    _sender: NodeIndex,
    request: ReleaseStorage,
) -> Option<()> {
    let account = state.get_account(request.tenant);
    let is_unknown = account.reservations.lock().remove(&request.id).is_none();
    // Another quota coordinator, or this one before its restart, admitted an upload that the bound
    // may lack.
    if is_unknown {
        *account.bound.lock().await = None;
    }
    Some(())
}
