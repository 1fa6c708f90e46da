//! Builds a job's coverage: asks each object's packer for its packs, and packs the manifest.

use crate::coding::Piece;
use crate::manifest::{Manifest, ShortHash, shorten_hash};
use crate::packer::{Input, PackingOptions, Receipt, sum_weights};
use crate::requirement::Requirement;
use crate::transfer::NewPack;
use crate::{ArchiveError, PackingEstimate, Priority, Result, state::State};
use futures::{StreamExt, stream};
use hashfold_control::{Command, Protection, RetentionCommand};
use hashfold_model::{
    Coverage, DiskId, Handle, Hash, Kind, Location, MAX_VOTERS_WITHOUT_PACKS, MemberRole,
    NodeIndex, NodeList, Object, REPLICA_COUNT, Set, TenantId, Tree,
};
use hashfold_replication::{FencingToken, PersistError, TransferMeter};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

/// A packer that dies fails its call at once, so this bounds only a packer that is stuck.
const PACKING_TIMEOUT: Duration = Duration::from_secs(600);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_INLINE_MANIFEST_BYTES: usize = 2048;
/// Each failed attempt excludes packers. After all holders, another node packs an object.
const ATTEMPT_COUNT: usize = REPLICA_COUNT + 2;
/// The objects of a large job from which its unpacked bytes are first estimated.
const SAMPLE_COUNT: usize = 15;
const MIN_SAMPLED_OBJECT_COUNT: usize = 128;
pub const TREE_READ_CONCURRENCY: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
struct PackObjects {
    requirement: Arc<Requirement>,
    inputs: Vec<Input>,
    options: PackingOptions,
    packer_count: usize,
}

impl Rpc for PackObjects {
    const METHOD: u16 = 310;
    const LANE: Lane = Lane::Small;
    /// `None` if the packer needs more time.
    type Reply = Result<Option<Receipt>>;
}

/// What a job needs for its acceptance.
#[derive(Serialize, Deserialize)]
pub struct CoverJob {
    pub token: FencingToken,
    /// The job's description, with its stored inputs or else with its outputs and report.
    pub hashes: Vec<Hash>,
    /// The job's current coverage, if it is being replaced.
    pub previous_coverage: Option<Coverage>,
    pub options: PackingOptions,
}

impl Rpc for CoverJob {
    const METHOD: u16 = 312;
    const LANE: Lane = Lane::Small;
    type Reply = Result<Coverage>;
}

pub fn register_handlers(state: &Arc<State>) {
    state.register_relayed(|state, request: PackObjects| async move {
        let PackObjects { requirement, inputs, options, packer_count } = request;
        state.pack_objects(&requirement, inputs, options, packer_count).await
    });
    state.register(|state, request: CoverJob| async move { state.cover_job(request).await });
}

/// The handles in a tree. Any other object has none.
pub fn list_entries(object: &Object) -> Vec<Handle> {
    let tree = (object.handle().kind == Kind::Tree).then(|| Tree::decode(object.bytes()));
    tree.iter().flatten().flat_map(Tree::entries).map(|entry| entry.handle).collect()
}

/// Rendezvous hashing, so that every caller picks the same of `nodes` whatever their order.
pub fn select_node(key: &Hash, nodes: impl Iterator<Item = NodeIndex>) -> Option<NodeIndex> {
    nodes.max_by_key(|node| {
        let value = (key.get_prefix() ^ u64::from(*node)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (value ^ value >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9)
    })
}

impl State {
    pub fn group_by_packer(
        &self,
        inputs: Vec<Input>,
        excluded_nodes: &Set<NodeIndex>,
    ) -> BTreeMap<NodeIndex, Vec<Input>> {
        let view = self.get_view();
        let nodes = view.members().iter().map(|member| member.index);
        let candidates: Set<NodeIndex> =
            nodes.filter(|n| self.is_available(&view, *n) && !excluded_nodes.contains(n)).collect();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for input in inputs {
            let holders = input.location.holders.iter().copied();
            let packer = select_node(&input.hash(), holders.filter(|n| candidates.contains(n)));
            // Any node can read a striped blob, whose only listed holder may be down.
            let packer = packer.or_else(|| select_node(&input.hash(), candidates.iter().copied()));
            groups
                .entry(packer.unwrap_or(self.transport.get_local_index()))
                .or_default()
                .push(input);
        }
        groups
    }

    /// Locating a large job's inputs takes a message for every node. In a large cluster another
    /// node does that, because the coordinator is the job's bottleneck. Its knowledge of the voters
    /// may be stale, but the control log validates the coverage.
    pub async fn delegate_coverage(&self, request: CoverJob) -> Result<Coverage> {
        if request.options.is_deferrable && request.hashes.len() >= MIN_SAMPLED_OBJECT_COUNT {
            self.estimate_from_sample(&request).await?;
        }
        let (local_index, leader) =
            (self.transport.get_local_index(), self.control.get_status().leader);
        let mut nodes = self.list_relays(local_index);
        nodes.retain(|node| *node != local_index && Some(*node) != leader);
        if nodes.is_empty() {
            return self.cover_job(request).await;
        }
        let node = nodes[self.delegation_count.fetch_add(1, Relaxed) % nodes.len()];
        let reply = self.call_node(node, request, 2 * PACKING_TIMEOUT).await;
        reply.unwrap_or(Err(ArchiveError::Unavailable))
    }

    /// Fails with `Deferred` if a few objects show that the job's inputs are mostly new and large.
    /// That spares a short job a message to every node.
    async fn estimate_from_sample(&self, request: &CoverJob) -> Result<()> {
        let voters = self.control.get_voters();
        let Some(requirement) = self.find_pack_requirement(&voters, &voters).map(Arc::new) else {
            return Ok(());
        };
        let mut hashes = request.hashes.clone();
        let (sample, ..) = hashes.select_nth_unstable(SAMPLE_COUNT);
        let mut requests = Vec::new();
        for location in self.replication.locate_objects(None, sample).await.into_iter().flatten() {
            // A new tree may have only old entries, or share them with other trees.
            if location.handle.kind != Kind::Blob {
                continue;
            }
            let input = Input { length: location.handle.size, location };
            for (node, inputs) in self.group_by_packer(vec![input], &Set::default()) {
                let (requirement, options) = (requirement.clone(), request.options);
                requests
                    .push((node, PackObjects { requirement, inputs, options, packer_count: 1 }));
            }
        }
        let replies = self.call_nodes(requests, SAMPLE_TIMEOUT).await;
        let mut sizes = Vec::from_iter(replies.into_iter().map(|reply| match reply {
            Some(Err(ArchiveError::Deferred(estimate))) => estimate.unpacked_bytes,
            _ => 0,
        }));
        sizes.resize(SAMPLE_COUNT, 0);
        self.check_sample(sizes, request.hashes.len())
    }

    async fn cover_job(&self, request: CoverJob) -> Result<Coverage> {
        let CoverJob { token, hashes, previous_coverage, options } = request;
        // A new coverage is built from replicas, so the old one first restores any that are lost.
        if let Some(coverage @ Coverage::Packs { .. }) = previous_coverage {
            self.restore_lost_objects(&coverage, token, hashes.clone(), &|_| {}).await?;
        }
        let locations = self.replication.locate_objects(None, &hashes).await;
        let roots = locations.into_iter().zip(&hashes).map(|(result, hash)| {
            result.map_err(|error| {
                tracing::debug!(%hash, ?error, "cannot locate an object of a job");
                ArchiveError::Unavailable
            })
        });
        let roots: Vec<Location> = roots.collect::<Result<_>>()?;
        if roots.is_empty() {
            return Ok(Coverage::Empty);
        }
        self.run_for_voters(|voters, pending_voters| {
            self.cover_objects(token.tenant, roots.clone(), voters, pending_voters, options)
        })
        .await
    }

    /// Makes the objects survive any minority. A restoration finds their packs in the control log.
    pub async fn protect_objects(&self, tenant: TenantId, roots: Vec<Location>) -> Result<()> {
        if roots.is_empty() {
            return Ok(());
        }
        let removal_epoch = self.control.get_retention_status(tenant).get_closed_epoch();
        // A removal may have ended since the caller located `roots`.
        let mut hashes = Vec::from_iter(roots.iter().map(|root| root.handle.hash));
        hashes.retain(|hash| self.control.read_tombstone(tenant, *hash) != Ok(0));
        if !hashes.is_empty()
            && self
                .replication
                .locate_objects(Some(tenant), &hashes)
                .await
                .iter()
                .any(|r| r.is_err())
        {
            return Err(ArchiveError::Unavailable);
        }
        let covering = self.run_for_voters(|voters, pending_voters| {
            self.cover_objects(
                tenant,
                roots.clone(),
                voters,
                pending_voters,
                Priority::Awaited.into(),
            )
        });
        if let coverage @ Coverage::Packs { .. } = covering.await? {
            let command = RetentionCommand::AddProtection(Protection { coverage, removal_epoch });
            let result = self.control.propose(Command::Retention(tenant, command)).await;
            result.map_err(|_| ArchiveError::Unavailable)?;
        }
        Ok(())
    }

    /// Calls `protect` with the voters and the pending ones or, if too few of those are available,
    /// with the voters twice. A membership change that cannot be covered waits; the job does not.
    async fn run_for_voters<T, F: Future<Output = Result<T>>>(
        &self,
        protect: impl Fn(Vec<DiskId>, Vec<DiskId>) -> F,
    ) -> Result<T> {
        let (voters, pending_voters) =
            (self.control.get_voters(), self.control.get_pending_voters());
        if pending_voters != voters {
            match protect(voters.clone(), pending_voters).await {
                Err(ArchiveError::Unavailable) => {}
                result => return result,
            }
        }
        protect(voters.clone(), voters).await
    }

    /// Returns `None` if three replicas already meet every majority.
    fn find_pack_requirement(
        &self,
        voters: &[DiskId],
        pending_voters: &[DiskId],
    ) -> Option<Requirement> {
        (voters.len().max(pending_voters.len()) > MAX_VOTERS_WITHOUT_PACKS)
            .then(|| Requirement::new(&self.get_view(), voters, pending_voters))
    }

    async fn pack_closures(
        &self,
        tenant: TenantId,
        requirement: &Requirement,
        roots: Vec<Location>,
        options: PackingOptions,
    ) -> Result<Receipt> {
        let target_count = self.list_available_disks(requirement).len();
        requirement.choose_data_count(target_count).ok_or(ArchiveError::Unavailable)?;
        let inputs = self.expand_trees(roots).await?;
        let finding = self.find_non_uploads(tenant, inputs.iter().map(Input::hash).collect());
        let (receipt, non_uploads) =
            tokio::join!(biased; self.request_packs(requirement, inputs, options), finding);
        let mut receipt = receipt?;
        receipt.listings.iter_mut().for_each(|listing| listing.mark_non_uploads(&non_uploads));
        Ok(receipt)
    }

    /// Those of `hashes` whose complete records show no upload. One replica suffices to show one.
    async fn find_non_uploads(&self, tenant: TenantId, mut hashes: Vec<Hash>) -> Set<ShortHash> {
        for merges_replicas in [false, true] {
            if hashes.is_empty() {
                break;
            }
            let results = self.replication.read_grants(tenant, &hashes, merges_replicas).await;
            let objects = results.into_iter().flatten().filter(|object| {
                !object.may_be_upload(true) && object.is_complete == merges_replicas
            });
            hashes = objects.map(|object| object.hash).collect();
        }
        hashes.iter().map(shorten_hash).collect()
    }

    async fn cover_objects(
        &self,
        tenant: TenantId,
        roots: Vec<Location>,
        voters: Vec<DiskId>,
        pending_voters: Vec<DiskId>,
        options: PackingOptions,
    ) -> Result<Coverage> {
        let Some(mut requirement) = self.find_pack_requirement(&voters, &pending_voters) else {
            if options.is_deferrable {
                self.check_verification_cost(&roots, voters.len()).await?;
            }
            return self.cover_with_replicas(tenant, roots, &voters).await;
        };
        requirement.blocks_promotion =
            pending_voters.iter().any(|d| voters.binary_search(d).is_err())
                && options.job.is_some_and(|job| self.control.list_blocking_jobs().contains(&job));
        let mut receipt = self.pack_closures(tenant, &requirement, roots, options).await?;
        let mut manifest = Manifest::Listings(std::mem::take(&mut receipt.listings)).encode();
        if manifest.len() > MAX_INLINE_MANIFEST_BYTES {
            let object = Object::from_blob(manifest);
            let piece =
                Piece { handle: object.handle(), position: 0, bytes: object.bytes().clone() };
            let targets = self.list_available_disks(&requirement);
            let NewPack { pack, status, .. } =
                self.create_pack(&requirement, targets, vec![piece]).await?;
            receipt.include_pack(&requirement, &status);
            manifest = Manifest::Packed { pack, hash: object.handle().hash }.encode();
        }
        Ok(Coverage::Packs {
            holders: requirement.disks,
            required_count: receipt.required_count as u32,
            renewed_at_ms: receipt.renewed_at_ms,
            manifest: manifest.into(),
        })
    }

    async fn check_verification_cost(&self, roots: &[Location], voter_count: usize) -> Result<()> {
        let max_bytes = roots.iter().map(|root| root.handle.size).fold(0, u64::saturating_add);
        if self.check_immediate_verification(max_bytes, voter_count).is_ok() {
            return Ok(());
        }
        // The size of a tree counts a blob once for each entry that names it.
        let inputs = self.expand_trees(roots.to_vec()).await?;
        self.check_immediate_verification(inputs.iter().map(|i| i.length).sum(), voter_count)
    }

    /// Two of the replicas may be lost next, so each is read, and replaced if it is damaged or gone.
    async fn cover_with_replicas(
        &self,
        tenant: TenantId,
        roots: Vec<Location>,
        voters: &[DiskId],
    ) -> Result<Coverage> {
        let view = self.get_view();
        let mut disks = voters.to_vec();
        disks.retain(|(node, incarnation)| {
            let member = view.find_member(*node);
            member.is_some_and(|m| m.role == MemberRole::Voter && m.incarnation == *incarnation)
        });
        for result in self.replication.confirm_objects(tenant, roots).await {
            result.map_err(|error| match error {
                PersistError::Missing(handle) => ArchiveError::Missing(handle.hash),
                PersistError::Unavailable => ArchiveError::Unavailable,
            })?;
        }
        // A member that was promoted meanwhile may hold one of the confirmed replicas.
        if self.control.get_voters() != voters {
            return Err(ArchiveError::Unavailable);
        }
        Ok(Coverage::Replicas { disks })
    }

    /// Lists the distinct objects that `roots` reach, with their holders.
    async fn expand_trees(&self, roots: Vec<Location>) -> Result<Vec<Input>> {
        let mut seen_hashes = Set::with_capacity_and_hasher(roots.len(), Default::default());
        let (mut inputs, mut level) = (Vec::with_capacity(roots.len()), roots);
        let meter = TransferMeter::default();
        while !level.is_empty() {
            level.retain(|location| seen_hashes.insert(location.handle.hash));
            self.fill_missing_holders(&mut level).await;
            let mut reads = Vec::new();
            for location in std::mem::take(&mut level) {
                if location.handle.kind == Kind::Blob {
                    inputs.push(Input { length: location.handle.size, location });
                    continue;
                }
                let (hash, holders) = (location.handle.hash, location.holders.clone());
                let read = self.replication.fetch_by_hash(hash, holders, &meter);
                reads.push(async move { (location, read.await) });
            }
            let mut reads = stream::iter(reads).buffered(TREE_READ_CONCURRENCY);
            while let Some((location, object)) = reads.next().await {
                let object = object?;
                inputs.push(Input { location, length: object.bytes().len() as u64 });
                let handles = list_entries(&object).into_iter();
                level.extend(handles.map(|handle| Location { handle, holders: NodeList::new() }));
            }
        }
        Ok(inputs)
    }

    async fn fill_missing_holders(&self, locations: &mut [Location]) {
        let unknown: Vec<_> = locations.iter_mut().filter(|l| l.holders.is_empty()).collect();
        let hashes: Vec<Hash> = unknown.iter().map(|location| location.handle.hash).collect();
        if !hashes.is_empty() {
            let results = self.replication.locate_objects(None, &hashes).await;
            for (location, result) in unknown.into_iter().zip(results) {
                location.holders = result.map(|found| found.holders).unwrap_or_default();
            }
        }
    }

    async fn request_packs(
        &self,
        requirement: &Requirement,
        mut inputs: Vec<Input>,
        mut options: PackingOptions,
    ) -> Result<Receipt> {
        let requirement = Arc::new(requirement.clone());
        self.initialize_horizon().await?;
        let mut receipt = Receipt::new(self.get_renewal_time_ms());
        let (mut failed_nodes, mut failed_attempt_count) = (Set::default(), 0);
        while failed_attempt_count < ATTEMPT_COUNT {
            let groups = self.group_by_packer(std::mem::take(&mut inputs), &failed_nodes);
            // The packers of a deferrable request only estimate, so that either all pack or none does.
            options.is_deferrable &=
                groups.values().any(|g| !self.is_packing_immediate(sum_weights(g)));
            let requests = groups.iter().map(|(node, inputs)| {
                let (requirement, inputs) = (requirement.clone(), inputs.clone());
                (*node, PackObjects { requirement, inputs, options, packer_count: groups.len() })
            });
            let replies = self.call_nodes(requests.collect::<Vec<_>>(), PACKING_TIMEOUT).await;
            let (mut failed_count, mut estimates) = (0, Vec::new());
            let group_count = groups.len();
            for ((node, group), reply) in groups.into_iter().zip(replies) {
                match reply {
                    Some(Ok(Some(part))) => receipt.merge(part),
                    Some(Ok(None)) => inputs.extend(group),
                    Some(Err(missing @ ArchiveError::Missing(_))) => return Err(missing),
                    Some(Err(ArchiveError::Deferred(estimate))) => {
                        estimates.push(estimate);
                        inputs.extend(group);
                    }
                    Some(Err(ArchiveError::Unavailable | ArchiveError::Lost)) | None => {
                        failed_count += 1;
                        failed_nodes.insert(node);
                        inputs.extend(group);
                    }
                }
            }
            options.is_deferrable &= estimates.is_empty();
            if estimates.iter().any(|estimate| !self.is_packing_immediate(estimate.unpacked_bytes))
                && let Some(estimate) = estimates.into_iter().reduce(PackingEstimate::merge)
            {
                return Err(ArchiveError::Deferred(estimate));
            }
            if inputs.is_empty() {
                return Ok(receipt);
            }
            failed_attempt_count += usize::from(failed_count > 0);
            // When most packers fail, the fault is not theirs, and others would fail too.
            if failed_count > REPLICA_COUNT.max(group_count / 2) {
                break;
            }
        }
        Err(ArchiveError::Unavailable)
    }
}
