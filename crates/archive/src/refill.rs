//! Gives new disks the fragments that their predecessors held.
//!
//! An unfinished job is packed again before the voters change, but the packs of finished jobs and
//! of uploads would lose a fragment with each disk. Each voter surveys an equal share of the pack
//! names, and rebuilds the lost fragments of a pack once its slack is used up. So a large cluster
//! decodes a pack once for many lost disks. The voters that are not draining do the same among
//! themselves, while the fragments of the others can still be read. A drain cannot wait for a voter
//! that is down, so the next live voter surveys its share.
//!
//! A pack whose layout cannot survive a minority of the current voters gets a further encoding.

use crate::coding::PackLayout;
use crate::encodings::{get_name_range, iterate_layouts};
use crate::packer::BATCH_BYTES;
use crate::{ArchiveError, Result, state::State};
use futures::future::join_all;
use hashfold_model::{ClusterView, DiskId, Hash, MAX_VOTERS_WITHOUT_PACKS, MemberRole, NodeIndex};
use hashfold_replication::split_by_size;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

pub const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The fragments that all nodes together list in one round.
const ROUND_FRAGMENT_COUNT: usize = 1 << 18;
/// A survey is skipped while at most one in this many disks has changed since the last. It then
/// leaves every pack that many spare fragments. A new pack has one for every 20 disks.
const TOLERANCE_DIVISOR: usize = 50;
/// The packs that are examined or rebuilt at once. Most are far smaller than a batch, and one at a
/// time they would be rebuilt no faster than a busy cluster creates them.
const CONCURRENT_PACK_COUNT: usize = 64;
/// Every pack was created on a majority of at least seven voters.
const MIN_HOLDER_COUNT: usize = MAX_VOTERS_WITHOUT_PACKS / 2 + 1;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

#[derive(Clone, Serialize, Deserialize)]
pub struct ListFragments {
    pub first_pack: Hash,
    pub last_pack: Hash,
    pub limit: usize,
}

#[derive(Serialize, Deserialize)]
pub struct FragmentPage {
    /// Each pack's name, the fragment's index and its renewal time.
    pub fragments: Vec<(Hash, usize, u64)>,
    /// The page covers the names up to this one.
    last_pack: Hash,
}

impl Rpc for ListFragments {
    const METHOD: u16 = 323;
    const LANE: Lane = Lane::Small;
    type Reply = Result<FragmentPage>;
}

#[derive(Default)]
struct PackSurvey {
    /// The fragment of each node that has one, also of those that the refill does not count.
    indexes: BTreeMap<NodeIndex, usize>,
    renewed_at_ms: u64,
}

impl PackSurvey {
    /// The distinct fragments on `nodes`.
    fn list_indexes(&self, nodes: &[NodeIndex]) -> BTreeSet<usize> {
        nodes.iter().filter_map(|node| self.indexes.get(node).copied()).collect()
    }

    fn count_readable_fragments(&self) -> usize {
        BTreeSet::from_iter(self.indexes.values()).len()
    }
}

/// The last refill of this node's own share of the packs.
#[derive(Default)]
pub struct ShareSurvey {
    /// Packs that are created during a drain suit these, so its end needs another survey.
    all_voters: Vec<DiskId>,
    staying_voters: Vec<DiskId>,
    /// The survey has missed any pack that only these nodes hold.
    silent_nodes: BTreeSet<NodeIndex>,
}

impl ShareSurvey {
    /// Whether the survey may have missed a pack that another one would find now.
    fn may_find_missed_packs(&self, view: &ClusterView) -> bool {
        let down_count = self.silent_nodes.iter().filter(|node| !view.is_up(**node)).count();
        self.silent_nodes.len() >= MIN_HOLDER_COUNT && down_count < MIN_HOLDER_COUNT
    }
}

/// The shares whose packs do not depend on the draining voters.
#[derive(Default)]
pub struct DrainSurvey {
    /// The staying voters that define the shares.
    voters: Vec<DiskId>,
    share_owners: BTreeSet<NodeIndex>,
}

/// Which voters a refill must give a fragment, if a pack has too few.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RefillScope {
    AllVoters,
    /// Enough for a drain, provided that the live voters can then decode the pack.
    LiveVoters,
}

/// Who has answered one round of a survey.
struct SurveyAnswers {
    /// Only the voters that the refill counts.
    nodes: Vec<NodeIndex>,
    voter_count: usize,
    /// The voters that have not answered, including those that are draining, but not those that
    /// are removed while they are down.
    silent_count: usize,
    /// They are all down, and the scope does not wait for those.
    is_silence_excused: bool,
}

/// The fragments to rebuild for one pack.
struct Refill {
    /// An encoding that can be decoded.
    source: Hash,
    layout: PackLayout,
    /// Each node with the index of its new fragment.
    targets: Vec<(NodeIndex, usize)>,
    renewed_at_ms: u64,
    /// The pack then has enough fragments.
    is_sufficient: bool,
}

pub fn start_tasks(state: &Arc<State>) {
    state.register_relayed(|state, request: ListFragments| async move {
        let fragments = state.fragments.clone();
        let list = move || {
            let ListFragments { first_pack, last_pack, limit } = request;
            let (records, scanned_pack) = fragments.scan_records(first_pack, limit)?;
            let stored = records.into_iter().filter(|(pack, record)| {
                *pack <= last_pack && fragments.objects.is_durable(&record.hash)
            });
            let fragments = stored.map(|(pack, record)| (pack, record.index, record.renewed_at_ms));
            let last_pack = scanned_pack.map_or(last_pack, |pack| pack.min(last_pack));
            Ok(FragmentPage { fragments: fragments.collect(), last_pack })
        };
        state.tasks.run_blocking(list).await
    });
    state.tasks.spawn(state.clone().run_refills());
}

/// The first and last pack name of share `ordinal` of `count`.
fn compute_share(ordinal: usize, count: usize) -> (Hash, Hash) {
    let compute_bound = |ordinal: usize| ((ordinal as u128) << 64) / count as u128;
    let (mut first, mut last) = (Hash([0; 32]), Hash([u8::MAX; 32]));
    first.0[..8].copy_from_slice(&(compute_bound(ordinal) as u64).to_be_bytes());
    last.0[..8].copy_from_slice(&((compute_bound(ordinal + 1) - 1) as u64).to_be_bytes());
    (first, last)
}

fn exceeds_tolerance(voters: &[DiskId], surveyed_voters: &[DiskId]) -> bool {
    let count_absent = |left: &[DiskId], right: &[DiskId]| {
        left.iter().filter(|disk| right.binary_search(disk).is_err()).count()
    };
    count_absent(voters, surveyed_voters).max(count_absent(surveyed_voters, voters))
        > voters.len() / TOLERANCE_DIVISOR
}

impl State {
    /// The voters that are not draining.
    fn list_staying_voters(&self) -> Vec<DiskId> {
        let (mut voters, view) = (self.control.get_voters(), self.get_view());
        voters.retain(|(node, _)| {
            view.find_member(*node).is_none_or(|member| member.role != MemberRole::Draining)
        });
        voters
    }

    pub fn is_refill_pending(&self) -> bool {
        let (all_voters, voters) = (self.control.get_voters(), self.list_staying_voters());
        // No disk has been added, replaced, drained or removed since the founding.
        let has_only_founders = !self.control.has_removed_members()
            && self.control.get_placement_log_index() == 0
            && voters.iter().copied().eq((0..all_voters.len() as u32).map(|n| (n, 0)));
        let (view, survey) = (self.get_view(), self.last_survey.lock());
        all_voters.len() > MAX_VOTERS_WITHOUT_PACKS
            && !has_only_founders
            && (survey.may_find_missed_packs(&view)
                || exceeds_tolerance(&voters, &survey.staying_voters)
                || exceeds_tolerance(&all_voters, &survey.all_voters))
    }

    /// The owners of the shares that this node must survey before a draining voter may leave: itself,
    /// and the `voters` directly before it that are down.
    fn list_shares_blocking_drains(&self, voters: &[DiskId]) -> Vec<NodeIndex> {
        let (view, local_index) = (self.get_view(), self.transport.get_local_index());
        let mut survey = self.drain_survey.lock();
        let has_draining_voter = voters.len() < self.control.get_voters().len();
        if !has_draining_voter || exceeds_tolerance(voters, &survey.voters) {
            *survey = DrainSurvey::default();
        }
        let ordinal = voters.iter().position(|(node, _)| *node == local_index);
        let needs_packs = has_draining_voter && voters.len() > MAX_VOTERS_WITHOUT_PACKS;
        let Some(ordinal) = ordinal.filter(|_| needs_packs) else { return Vec::new() };
        let predecessors = voters[ordinal + 1..].iter().chain(&voters[..ordinal]).rev();
        let down_nodes = predecessors.map(|(node, _)| *node).take_while(|node| !view.is_up(*node));
        let owners = self.is_refill_pending().then_some(local_index).into_iter().chain(down_nodes);
        owners.filter(|owner| !survey.share_owners.contains(owner)).collect()
    }

    pub fn is_refill_blocking_drains(&self) -> bool {
        !self.list_shares_blocking_drains(&self.list_staying_voters()).is_empty()
    }

    async fn refill_own_share(&self) -> Result<()> {
        if !self.is_refill_pending() {
            return Ok(());
        }
        let (all_voters, voters) = (self.control.get_voters(), self.list_staying_voters());
        let owner = self.transport.get_local_index();
        let mut result = self.refill_share(&all_voters, owner, RefillScope::AllVoters).await;
        if voters != all_voters && voters.len() > MAX_VOTERS_WITHOUT_PACKS {
            // A leaving voter that is down must not hold up the others' removal.
            result = self.refill_share(&voters, owner, RefillScope::AllVoters).await;
        }
        let survey = ShareSurvey { all_voters, staying_voters: voters, silent_nodes: result? };
        if survey.may_find_missed_packs(&self.get_view()) {
            return Err(ArchiveError::Unavailable);
        }
        *self.last_survey.lock() = survey;
        Ok(())
    }

    async fn refill_shares_for_drains(&self) -> Result<()> {
        let voters = self.list_staying_voters();
        for owner in self.list_shares_blocking_drains(&voters) {
            self.refill_share(&voters, owner, RefillScope::LiveVoters).await?;
            let mut survey = self.drain_survey.lock();
            if survey.share_owners.is_empty() {
                survey.voters.clone_from(&voters);
            }
            survey.share_owners.insert(owner);
        }
        Ok(())
    }

    async fn run_refills(self: Arc<Self>) {
        let (mut views, mut retry_delay) = (self.view.clone(), MIN_RETRY_DELAY);
        loop {
            self.control.wait_until_ready().await;
            views.mark_unchanged();
            if !self.is_refill_blocking_drains() && !self.is_refill_pending() {
                if views.changed().await.is_err() {
                    return;
                }
                continue;
            }
            let result = self.refill_own_share().await;
            match self.refill_shares_for_drains().await.and(result) {
                Ok(()) => retry_delay = MIN_RETRY_DELAY,
                Err(error) => {
                    tracing::debug!(%error, "cannot rebuild all lost fragments yet");
                    retry_delay = tokio::select! {
                        biased;
                        _ = views.changed() => MIN_RETRY_DELAY,
                        () = self.replication.wait_for_retry(retry_delay) => {
                            MAX_RETRY_DELAY.min(2 * retry_delay)
                        }
                    };
                    tokio::time::sleep(MIN_RETRY_DELAY).await;
                }
            }
        }
    }

    /// For a node that has lost its records, and so cannot tell which packs have lost a fragment.
    pub async fn refill_all_packs(&self) -> Result<()> {
        let voters = self.control.get_voters();
        if voters.len() <= MAX_VOTERS_WITHOUT_PACKS {
            return Ok(());
        }
        let silent_nodes =
            self.refill_range(&voters, compute_share(0, 1), RefillScope::AllVoters).await?;
        (silent_nodes.len() < MIN_HOLDER_COUNT).then_some(()).ok_or(ArchiveError::Unavailable)
    }

    async fn refill_share(
        &self,
        voters: &[DiskId],
        owner: NodeIndex,
        scope: RefillScope,
    ) -> Result<BTreeSet<NodeIndex>> {
        let Some(ordinal) = voters.iter().position(|(node, _)| *node == owner) else {
            return Ok(BTreeSet::new());
        };
        self.refill_range(voters, compute_share(ordinal, voters.len()), scope).await
    }

    /// Succeeds if every pack from `first_pack` to `last_pack` has enough fragments, or cannot be
    /// decoded. Returns the voters that did not answer.
    async fn refill_range(
        &self,
        voters: &[DiskId],
        (first_pack, last_pack): (Hash, Hash),
        scope: RefillScope,
    ) -> Result<BTreeSet<NodeIndex>> {
        let mut silent_nodes = BTreeSet::new();
        let (mut next_pack, mut result) = (Some(first_pack), Ok(()));
        while let Some(first_pack) = next_pack.filter(|pack| *pack <= last_pack) {
            let limit = ROUND_FRAGMENT_COUNT / voters.len();
            let request = ListFragments { first_pack, last_pack, limit };
            let mut pages = BTreeMap::new();
            for (node, reply) in self.call_available_nodes(request, QUERY_TIMEOUT).await {
                pages.extend(reply.ok().map(|page| (node, page)));
            }
            let covered_pack = pages.values().map(|page| page.last_pack).min();
            let covered_pack = covered_pack.ok_or(ArchiveError::Unavailable)?;
            let mut packs = BTreeMap::<Hash, PackSurvey>::new();
            for (node, page) in &pages {
                for (pack, index, renewed_at_ms) in &page.fragments {
                    let survey = packs.entry(*pack).or_default();
                    survey.indexes.insert(*node, *index);
                    survey.renewed_at_ms = survey.renewed_at_ms.max(*renewed_at_ms);
                }
            }
            let view = self.get_view();
            let mut silent = view.members().iter().filter(|member| {
                member.role != MemberRole::Learner && !pages.contains_key(&member.index)
            });
            silent_nodes.extend(silent.clone().map(|member| member.index));
            let removals = self.control.list_blocked_removals();
            let is_staying = |node: NodeIndex| removals.iter().all(|(other, _)| *other != node);
            let silent_count = silent.clone().filter(|member| is_staying(member.index)).count();
            let is_silence_excused = scope == RefillScope::LiveVoters && silent.all(|m| !m.is_up);
            let mut nodes: Vec<NodeIndex> = pages.into_keys().collect();
            nodes.retain(|node| voters.binary_search_by_key(node, |(node, _)| *node).is_ok());
            let answers = SurveyAnswers {
                nodes,
                voter_count: voters.len(),
                silent_count,
                is_silence_excused,
            };
            // The end of a page must not separate the encodings of one pack.
            let range_start = get_name_range(covered_pack).0;
            next_pack = match covered_pack < last_pack && range_start > first_pack {
                true => Some(range_start),
                false => covered_pack.get_successor(),
            };
            let is_covered = |pack: &Hash| next_pack.is_none_or(|next| *pack < next);
            let encodings = Vec::from_iter(packs.into_iter().filter(|(pack, _)| is_covered(pack)));
            let packs = encodings.chunk_by(|a, b| get_name_range(a.0) == get_name_range(b.0));
            for packs in Vec::from_iter(packs).chunks(CONCURRENT_PACK_COUNT) {
                result = self.refill_packs(packs, &answers).await.and(result);
            }
        }
        result.map(|()| silent_nodes)
    }

    async fn refill_packs(
        &self,
        packs: &[&[(Hash, PackSurvey)]],
        answers: &SurveyAnswers,
    ) -> Result<()> {
        let plans = packs.iter().map(|encodings| self.plan_refill(encodings, answers));
        let (mut refills, mut result) = (Vec::new(), Ok(()));
        for plan in join_all(plans).await {
            result = plan.map(|refill| refills.extend(refill)).and(result);
        }
        let get_size = |refill: &Refill| refill.layout.payload_length as u64;
        for (batch, _) in split_by_size(&refills, BATCH_BYTES, get_size).collect::<Vec<_>>() {
            let started_at = Instant::now();
            let results = join_all(batch.iter().map(|refill| self.rebuild_fragments(refill))).await;
            // Lost redundancy may take half of a busy node's time.
            self.background.wait_until_idle(Instant::now() + started_at.elapsed()).await;
            result = results.into_iter().fold(result, Result::and);
        }
        result
    }

    /// `surveys` has the encodings of one pack, of which one must have enough fragments.
    async fn plan_refill(
        &self,
        surveys: &[(Hash, PackSurvey)],
        answers: &SurveyAnswers,
    ) -> Result<Option<Refill>> {
        let SurveyAnswers { ref nodes, voter_count, silent_count, is_silence_excused } = *answers;
        let renewed_at_ms = surveys.iter().map(|(_, s)| s.renewed_at_ms).max().unwrap_or(0);
        if renewed_at_ms < self.control.get_pack_horizon_ms() {
            return Ok(None);
        }
        let mut encodings = Vec::new();
        for (pack, survey) in surveys {
            let holder_offset = pack.get_prefix() as usize % survey.indexes.len();
            let holder = survey.indexes.keys().nth(holder_offset).expect("the offset is in range");
            encodings.push((self.read_layout(*holder, *pack).await?, survey));
        }
        let has_all_answers = nodes.len() == voter_count;
        let source = encodings.iter().find(|(l, s)| s.count_readable_fragments() >= l.data_count);
        // Fewer fragments are left of a failed attempt to pack, or after the loss of a majority.
        let Some(&(source, _)) = source else {
            let is_undecodable = (has_all_answers || is_silence_excused)
                && encodings.iter().all(|(layout, survey)| {
                    survey.count_readable_fragments() + silent_count < layout.data_count
                });
            return is_undecodable.then_some(None).ok_or(ArchiveError::Unavailable);
        };

        let count_required = |layout: &PackLayout| {
            layout.data_count + (voter_count - 1) / 2 + voter_count / TOLERANCE_DIVISOR
        };
        // An encoding that expires before another would not last for the job that renewed that one.
        encodings.retain(|(layout, survey)| {
            let holder_count = nodes.iter().filter(|n| survey.indexes.contains_key(n)).count();
            let max_count = survey.list_indexes(nodes).len() + voter_count - holder_count;
            survey.renewed_at_ms == renewed_at_ms
                && max_count.min(layout.fragment_count) >= count_required(layout)
        });
        let count_lacking = |(layout, survey): &(PackLayout, &PackSurvey)| {
            count_required(layout).saturating_sub(survey.list_indexes(nodes).len())
        };
        let empty_survey = PackSurvey::default();
        let encoding = encodings.into_iter().min_by_key(count_lacking).or_else(|| {
            let is_unused = |layout: &PackLayout| surveys.iter().all(|s| s.0 != layout.pack);
            Some((iterate_layouts(source, voter_count).find(is_unused)?, &empty_survey))
        });
        let encoding @ (layout, survey) = encoding.ok_or(ArchiveError::Unavailable)?;
        if count_lacking(&encoding) == 0 {
            return Ok(None);
        }

        let indexes = survey.list_indexes(nodes);
        let lost_indexes = (0..layout.fragment_count).filter(|index| !indexes.contains(index));
        let free_nodes = nodes.iter().copied().filter(|node| !survey.indexes.contains_key(node));
        let targets: Vec<(NodeIndex, usize)> = free_nodes.zip(lost_indexes).collect();
        let refilled_count = indexes.len() + targets.len();
        let is_sufficient = refilled_count >= count_required(&layout)
            || is_silence_excused && refilled_count >= layout.data_count;
        if targets.is_empty() {
            return is_sufficient.then_some(None).ok_or(ArchiveError::Unavailable);
        }
        Ok(Some(Refill { source: source.pack, layout, targets, renewed_at_ms, is_sufficient }))
    }

    async fn rebuild_fragments(&self, refill: &Refill) -> Result<()> {
        let (layout, (_, payload)) = (refill.layout, self.read_payload(refill.source).await?);
        let fragments = self.tasks.run_blocking(move || layout.encode_fragments(payload)).await;
        let fragments = fragments.ok_or(ArchiveError::Unavailable)?;
        let selected = refill.targets.iter().map(|(node, index)| (*node, &fragments[*index]));
        self.send_rebuilt_fragments(selected.collect(), refill.renewed_at_ms).await?;
        let fragment_count = refill.targets.len();
        tracing::debug!(pack = %layout.pack, fragment_count, "rebuilt lost fragments");
        refill.is_sufficient.then_some(()).ok_or(ArchiveError::Unavailable)
    }
}
