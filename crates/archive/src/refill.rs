//! Gives new disks the fragments that their predecessors held.
//!
//! An unfinished job is packed again before the voters change, but the packs of finished jobs and
//! of uploads would lose a fragment with each disk. Each voter surveys an equal share of the pack
//! names, and rebuilds the lost fragments of a pack once its slack is used up. So a large cluster
//! decodes a pack once for many lost disks. The voters that are not draining do the same among
//! themselves, while the fragments of the others can still be read. A drain cannot wait for a voter
//! that is down, so the next live voter surveys its share.

use crate::coding::PackLayout;
use crate::packer::BATCH_BYTES;
use crate::{ArchiveError, Result, state::State};
use futures::future::join_all;
use hashfold_model::{DiskId, Hash, MAX_VOTERS_WITHOUT_PACKS, MemberRole, NodeIndex};
use hashfold_replication::split_by_size;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// The fragments that all nodes together list in one round.
const ROUND_FRAGMENT_COUNT: usize = 1 << 18;
/// A survey is skipped while at most one in this many disks has changed since the last. It then
/// leaves every pack that many spare fragments. A new pack has one for every 20 disks.
const TOLERANCE_DIVISOR: usize = 50;
/// The packs that are examined or rebuilt at once. Most are far smaller than a batch, and one at a
/// time they would be rebuilt no faster than a busy cluster creates them.
const CONCURRENT_PACK_COUNT: usize = 64;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

#[derive(Clone, Serialize, Deserialize)]
struct ListFragments {
    first_pack: Hash,
    last_pack: Hash,
    limit: usize,
}

#[derive(Serialize, Deserialize)]
struct FragmentPage {
    /// Each pack's name, the fragment's index and its renewal time.
    fragments: Vec<(Hash, usize, u64)>,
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
    /// The voters that have not answered, including those that are draining.
    silent_count: usize,
    /// They are all down, and the scope does not wait for those.
    is_silence_excused: bool,
}

/// The fragments to rebuild for one pack.
struct Refill {
    layout: PackLayout,
    /// Each node with the index of its new fragment.
    targets: Vec<(NodeIndex, usize)>,
    renewed_at_ms: u64,
    /// The pack then has enough fragments, or can get no more.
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
        let (voter_count, voters) = (self.control.get_voters().len(), self.list_staying_voters());
        // As while a cluster forms: no disk has been replaced, drained or removed.
        let has_all_first_disks = !self.control.has_removed_members()
            && voters.iter().copied().eq((0..voter_count as u32).map(|n| (n, 0)));
        voter_count > MAX_VOTERS_WITHOUT_PACKS
            && !has_all_first_disks
            && exceeds_tolerance(&voters, &self.surveyed_voters.lock())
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
        result.map(|()| *self.surveyed_voters.lock() = voters)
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
                    retry_delay = match timeout(retry_delay, views.changed()).await {
                        Ok(_) => MIN_RETRY_DELAY,
                        Err(_) => MAX_RETRY_DELAY.min(2 * retry_delay),
                    };
                    tokio::time::sleep(MIN_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Succeeds if every pack of the share of `owner` has enough fragments, or can get no more.
    async fn refill_share(
        &self,
        voters: &[DiskId],
        owner: NodeIndex,
        scope: RefillScope,
    ) -> Result<()> {
        let Some(ordinal) = voters.iter().position(|(node, _)| *node == owner) else {
            return Ok(());
        };
        let (first_pack, last_pack) = compute_share(ordinal, voters.len());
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
            let silent_count = silent.clone().count();
            let is_silence_excused = scope == RefillScope::LiveVoters && silent.all(|m| !m.is_up);
            let mut nodes: Vec<NodeIndex> = pages.into_keys().collect();
            nodes.retain(|node| voters.binary_search_by_key(node, |(node, _)| *node).is_ok());
            let answers = SurveyAnswers {
                nodes,
                voter_count: voters.len(),
                silent_count,
                is_silence_excused,
            };
            let packs: Vec<_> =
                packs.into_iter().filter(|(pack, _)| *pack <= covered_pack).collect();
            for packs in packs.chunks(CONCURRENT_PACK_COUNT) {
                result = self.refill_packs(packs, &answers).await.and(result);
            }
            next_pack = covered_pack.get_successor();
        }
        result
    }

    async fn refill_packs(
        &self,
        packs: &[(Hash, PackSurvey)],
        answers: &SurveyAnswers,
    ) -> Result<()> {
        let plans = packs.iter().map(|(pack, survey)| self.plan_refill(*pack, survey, answers));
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

    async fn plan_refill(
        &self,
        pack: Hash,
        survey: &PackSurvey,
        answers: &SurveyAnswers,
    ) -> Result<Option<Refill>> {
        let SurveyAnswers { ref nodes, voter_count, silent_count, is_silence_excused } = *answers;
        let indexes: BTreeSet<usize> =
            nodes.iter().filter_map(|node| survey.indexes.get(node).copied()).collect();
        if indexes.len() == voter_count || survey.renewed_at_ms < self.control.get_pack_horizon_ms()
        {
            return Ok(None);
        }
        let holder = *survey.indexes.keys().next().expect("a surveyed pack has a holder");
        let layout @ PackLayout { data_count, fragment_count, .. } =
            self.read_layout(holder, pack).await?;
        let required_count = data_count + (voter_count - 1) / 2 + voter_count / TOLERANCE_DIVISOR;
        if indexes.len() >= required_count.min(fragment_count) {
            return Ok(None);
        }
        let lost_indexes = (0..fragment_count).filter(|index| !indexes.contains(index));
        let free_nodes = nodes.iter().copied().filter(|node| !survey.indexes.contains_key(node));
        let targets: Vec<(NodeIndex, usize)> = free_nodes.zip(lost_indexes).collect();
        let has_all_answers = nodes.len() == voter_count;
        let readable_count = BTreeSet::from_iter(survey.indexes.values()).len();
        // Fewer fragments are left of a failed attempt to pack, or after the loss of a majority.
        if readable_count < data_count {
            let is_undecodable = (has_all_answers || is_silence_excused)
                && readable_count + silent_count < data_count;
            return is_undecodable.then_some(None).ok_or(ArchiveError::Unavailable);
        }
        let refilled_count = indexes.len() + targets.len();
        let is_sufficient = has_all_answers
            || refilled_count >= required_count
            || is_silence_excused && refilled_count >= data_count;
        if targets.is_empty() {
            return is_sufficient.then_some(None).ok_or(ArchiveError::Unavailable);
        }
        Ok(Some(Refill { layout, targets, renewed_at_ms: survey.renewed_at_ms, is_sufficient }))
    }

    async fn rebuild_fragments(&self, refill: &Refill) -> Result<()> {
        let (layout, payload) = self.read_payload(refill.layout.pack).await?;
        let fragments = self.tasks.run_blocking(move || layout.encode_fragments(payload)).await;
        let fragments = fragments.ok_or(ArchiveError::Unavailable)?;
        let selected = refill.targets.iter().map(|(node, index)| (*node, &fragments[*index]));
        self.send_rebuilt_fragments(selected.collect(), refill.renewed_at_ms).await?;
        let fragment_count = refill.targets.len();
        tracing::debug!(pack = %layout.pack, fragment_count, "rebuilt lost fragments");
        refill.is_sufficient.then_some(()).ok_or(ArchiveError::Unavailable)
    }
}
