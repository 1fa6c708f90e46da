//! Finds and removes what nothing needs, whatever failure or race left it.
//!
//! Each node compares its copies with their records, and its records with the roots. What is unused
//! in two successive sweeps is only a candidate: collection or a removal decides, as after a
//! release. The interval therefore saves work in progress from being repeated, but no confirmed
//! object depends on it.

use super::Retention;
use super::decision::Purpose;
use super::index::REPORT_PIN;
use super::maintenance::select_maintainer;
use super::removal::MAX_REMOVAL_OBJECT_COUNT;
use crate::logging::LogError;
use crate::rpc::{CALL_TIMEOUT, ReportUnusedObjects};
use crate::types::JobError;
use hashfold_control::{Root, TreeRoot};
use hashfold_model::{Hash, Kind, Map, Set, TenantId};
use hashfold_replication::{GrantState, GrantedObject, Unavailable};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{mem::take, sync::Arc, time::Duration};
use tokio::time::sleep;

/// Limits a sweep to 16,000 copies or records a second.
const PAGE_DELAY: Duration = Duration::from_millis(250);

/// An input may be sent days before its job starts. This is a week at the default interval.
const UNUSED_INPUT_SWEEP_COUNT: u32 = 168;

/// A value for at most [`MAX_REMOVAL_OBJECT_COUNT`] objects of each tenant. Later sweeps find the rest.
type Candidates<T> = BTreeMap<TenantId, BTreeMap<Hash, T>>;

fn add_candidate<T>(candidates: &mut Candidates<T>, tenant: TenantId, hash: Hash, value: T) {
    let values = candidates.entry(tenant).or_default();
    if values.len() < MAX_REMOVAL_OBJECT_COUNT {
        values.insert(hash, value);
    }
}

/// Remembers for one sweep which pins have a retained job or ref, or an uploaded tree.
struct PinCache<'a> {
    retention: &'a Retention,
    pins: Map<(TenantId, u64), bool>,
}

impl PinCache<'_> {
    fn is_retained(&self, tenant: TenantId, root: Root) -> Result<bool, JobError> {
        let TreeRoot { is_input, trees, .. } = self.retention.read_retained_trees(tenant, root)?;
        Ok(!is_input && !trees.is_empty()
            || self.retention.read_retained_ref(tenant, root)?.is_some()
            || self.retention.read_retained_job(tenant, root)?.is_some())
    }

    /// Whether a later release or deletion will judge `object`, or it is kept for good.
    fn is_accounted_for(&mut self, object: &GrantedObject) -> Result<bool, JobError> {
        let (grant, was_record_lost) =
            (object.get_grant(), self.retention.storage.was_record_lost(&object.hash));
        if object.may_be_upload(was_record_lost)
            || grant.pins.contains(&REPORT_PIN)
            || self.retention.control.read_logged_upload(grant.tenant, object.hash)?.is_some()
        {
            return Ok(true);
        }
        // Its pins may be from before its removal.
        if object.has_tombstone() {
            return Ok(false);
        }
        for key in grant.pins.iter().map(|pin| (grant.tenant, *pin)) {
            if !self.pins.contains_key(&key) {
                let roots = self.retention.control.read_pin_roots(key.0, key.1)?;
                let mut results = roots.iter().rev().map(|root| self.is_retained(key.0, root));
                let result = results.find(|result| !matches!(result, Ok(false)));
                self.pins.insert(key, result.transpose()?.is_some());
            }
            if self.pins[&key] {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Retention {
    pub(super) fn start_sweeps(&self) {
        let reported = Arc::new(Mutex::new(Candidates::new()));
        self.tasks.spawn(self.clone().run_sweeps());
        self.tasks.spawn(self.clone().remove_unused_objects(reported.clone()));
        self.transport.register(move |_, ReportUnusedObjects { tenant, objects }| {
            let mut reported = reported.lock();
            for (hash, is_input) in objects {
                add_candidate(&mut reported, tenant, hash, is_input);
            }
            async {}
        });
    }

    async fn run_sweeps(self) {
        let interval = self.options.sweep_interval;
        // A random phase spreads the nodes.
        let random_bits = Kind::Blob.hash_bytes(&self.options.seed.to_le_bytes()).get_prefix();
        sleep(interval.mul_f64(random_bits as f64 / u64::MAX as f64)).await;
        let (mut unrecorded_hashes, mut unused_counts) = Default::default();
        loop {
            self.control.wait_until_ready().await;
            unrecorded_hashes =
                self.sweep_copies(&unrecorded_hashes).await.unwrap_or_else(|error| {
                    tracing::debug!(%error, "cannot sweep the copies");
                    Set::default()
                });
            unused_counts = self.sweep_grants(&unused_counts).await.unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot sweep the grants");
                Candidates::new()
            });
            sleep(interval).await;
        }
    }

    /// Collects the local copies that are revoked, or have had no record since the previous sweep.
    /// Returns those that remain without a valid grant.
    async fn sweep_copies(&self, previous_hashes: &Set<Hash>) -> Result<Set<Hash>, Unavailable> {
        let (mut next_hash, mut remaining_hashes) = (Some(Hash::default()), Set::default());
        while let Some(start) = next_hash {
            let mut copies;
            (copies, next_hash) = self.replication.scan_ungranted_copies(start).await?;
            let hashes = Vec::from_iter(copies.iter().map(|copy| copy.hash));
            // A copy whose record is lost may be all that is left of confirmed data.
            copies.retain(|copy| {
                previous_hashes.contains(&copy.hash) && self.has_kept_record(&copy.hash)
            });
            self.replication.abandon_objects(&copies).await.log_error("abandon copies");
            self.replication.collect_objects(hashes.clone()).await;
            remaining_hashes
                .extend(hashes.into_iter().filter(|hash| self.store.has_durable_data(hash)));
            sleep(PAGE_DELAY).await;
        }
        Ok(remaining_hashes)
    }

    /// Whether a record of `hash` would have a replica that is neither lost nor down.
    fn has_kept_record(&self, hash: &Hash) -> bool {
        let position = hash.get_prefix();
        self.maintenance
            .find_losses()
            .is_some_and(|l| !l.was_lost(position) && !l.is_unreachable(position))
    }

    /// Visits each grant in the local records that no retained root seems to need.
    pub(super) async fn scan_unused_objects(
        &self,
        page_delay: Duration,
        mut visit: impl FnMut(GrantedObject),
    ) -> Result<(), JobError> {
        let mut cache = PinCache { retention: self, pins: Map::default() };
        let mut next_hash = Some(Hash::default());
        while let Some(start) = next_hash {
            let page = self.replication.scan_held_objects(start).await;
            let objects;
            (objects, next_hash) = page.map_err(super::create_unavailable_error)?;
            for object in objects {
                if !cache.is_accounted_for(&object)? {
                    visit(object);
                }
            }
            sleep(page_delay).await;
        }
        Ok(())
    }

    /// Counts the successive sweeps in which no retained root seemed to need each object of the local
    /// records, and reports those that have been unused for long enough.
    async fn sweep_grants(
        &self,
        previous_counts: &Candidates<u32>,
    ) -> Result<Candidates<u32>, JobError> {
        let (mut counts, mut due_objects) = (Candidates::new(), Candidates::new());
        let count_object = |object: GrantedObject| {
            let (tenant, hash) = (object.get_grant().tenant, object.hash);
            let previous_count = previous_counts.get(&tenant).and_then(|c| c.get(&hash));
            let count = previous_count.map_or(1, |count| count + 1);
            let is_input = object.state == GrantState::Input;
            if count > if is_input { UNUSED_INPUT_SWEEP_COUNT } else { 1 } {
                add_candidate(&mut due_objects, tenant, hash, is_input);
            }
            add_candidate(&mut counts, tenant, hash, count);
        };
        self.scan_unused_objects(PAGE_DELAY, count_object).await?;
        for (tenant, objects) in due_objects {
            if let Some(node) = select_maintainer(&self.get_view(), tenant) {
                let request = ReportUnusedObjects { tenant, objects: Vec::from_iter(objects) };
                self.transport
                    .call(node, request, CALL_TIMEOUT)
                    .await
                    .log_error("report unused objects");
            }
        }
        Ok(counts)
    }

    /// One removal for each tenant and interval, so that its roots are not read for every node.
    async fn remove_unused_objects(self, reported: Arc<Mutex<Candidates<bool>>>) {
        loop {
            sleep(self.options.sweep_interval).await;
            let candidates = take(&mut *reported.lock());
            for (tenant, mut objects) in candidates {
                let hashes = Vec::from_iter(objects.keys().copied());
                objects.retain(|_, is_input| *is_input);
                let purpose = Purpose::Sweep { inputs: objects.into_keys().collect() };
                if let Err(error) = self.remove_objects(tenant, &purpose, &hashes).await {
                    tracing::debug!(tenant = tenant.0, %error, "cannot remove unused objects");
                }
            }
        }
    }
}
