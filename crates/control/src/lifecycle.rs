//! The relation between a data directory and its cluster, and the task that changes it.
//!
//! Only a member sends consensus messages, or contacts the addresses in its log. No state but
//! [`Lifecycle::Member`] changes the log or the table before a cluster has admitted the directory.

use crate::ControlOptions;
use crate::applier::clear_table;
use crate::backup::import_table;
use crate::consensus::{Consensus, ConsensusOptions, LogWrite, SavedState, Termination};
use crate::divergence::{create_divergence_report, report_lost_entries};
use crate::driver::{Driver, Input};
use crate::entry::Applicant;
use crate::join::{Joiner, Origin};
use crate::log_file::{LogContents, LogFile};
use crate::moves::ClaimAddress;
use crate::restore::{MarkedCopy, Participant, RestoreMark};
use crate::shared::{LeaseStatus, Shared};
use crate::snapshot::fetch_diverged_state;
use crate::state::State;
use hashfold_model::NodeIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub enum Lifecycle {
    #[default]
    Starting,
    /// The directory has no usable control log, and applies as a new disk.
    Joining(Applicant),
    /// The operator has marked the directory as part of a backup to restore.
    Restoring(Arc<Participant>),
    /// The directory was written at another address, and waits for its cluster to commit the move.
    Moving,
    Member,
    /// A peer knows a later state of the directory, which applies as a new disk.
    Stale,
    /// The member was removed, or continues at another address. This lasts until the process ends.
    Retired,
}

impl Lifecycle {
    /// `None` for a member, whose reason depends on the consensus.
    pub fn explain_unavailability(&self) -> Option<&'static str> {
        Some(match self {
            Self::Starting | Self::Member => return None,
            Self::Joining(_) => {
                "not yet admitted; a majority must be up, and no running node may have this index"
            }
            Self::Restoring(_) => "the restore waits for other nodes",
            Self::Moving => {
                "the data directory was written at another address; a move needs a running majority, \
                 with a member in --seeds; to start a separate cluster from copies, or if most \
                 addresses have changed, use `hashfold cluster restore`"
            }
            Self::Stale => {
                "the data directory is an old copy, and needs a majority with current disks; if \
                 there is none, use `hashfold cluster restore`"
            }
            Self::Retired => {
                "this node was removed or replaced, or has continued at another address; empty its \
                 data directory to add it again"
            }
        })
    }
}

/// What outlives one incarnation of the node.
pub struct Supervisor {
    pub shared: Arc<Shared>,
    pub options: ControlOptions,
    pub log_file: LogFile,
    pub joiner: Arc<Joiner>,
    pub inputs: mpsc::Receiver<Input>,
}

/// Each method that returns an `Option<SavedState>` returns what the next incarnation starts from, or
/// `None` if the directory is retired.
impl Supervisor {
    pub async fn run_incarnations(mut self, contents: LogContents) {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(self.options.seed);
        let mut next = match contents {
            LogContents::Intact(saved) => Some(saved),
            LogContents::Marked(saved, mark) => self.restore_copy(saved, mark, random).await,
            LogContents::Empty(Some(nonce)) => self.join_without_log(nonce, false, random).await,
            LogContents::Empty(None) => {
                let nonce = random.random();
                // A founder that crashes before it is admitted must return as the same voter.
                self.log_file.save_disk_nonce(nonce).await;
                self.join_without_log(nonce, true, random).await
            }
            LogContents::Damaged => self.replace_damaged_log(random).await,
        };
        while let Some(saved) = next {
            self.shared.transport.set_cluster_id(saved.checkpoint.cluster_id);
            // No other node has heard of a new cluster yet, so a crash before this loses nothing.
            self.joiner.revoke_founding_permit().await;
            next = match saved.location.address == self.options.descriptor.address {
                true => self.run_member(saved, random).await,
                false => self.move_member(saved).await,
            };
        }
        self.set_lifecycle(Lifecycle::Retired);
        self.shared.jobs.send_replace(());
    }

    fn set_lifecycle(&self, lifecycle: Lifecycle) {
        if let Lifecycle::Moving | Lifecycle::Stale | Lifecycle::Retired = lifecycle
            && let Some(explanation) = lifecycle.explain_unavailability()
        {
            tracing::warn!("not serving: {explanation}");
        }
        *self.shared.lifecycle.lock() = lifecycle;
    }

    fn publish_saved_tokens(&self, saved: &SavedState) {
        let entries = saved.list_entries().unwrap_or_default();
        *self.shared.saved_tokens.lock() = saved.checkpoint.clone().compute_tokens(&entries);
    }

    /// The other seeds, starting after the local index, so that nodes ask different ones first.
    fn list_seeds(&self) -> Vec<NodeIndex> {
        let local_index = self.shared.transport.get_local_index();
        let mut seeds = Vec::from_iter(self.options.peers.iter().map(|(node, _)| *node));
        seeds.retain(|node| *node != local_index);
        seeds.sort_by_key(|node| node.wrapping_sub(local_index));
        seeds
    }

    fn create_applicant(&self, disk_nonce: u64) -> Applicant {
        let index = self.shared.transport.get_local_index();
        Applicant { index, disk_nonce, descriptor: self.options.descriptor.clone() }
    }

    async fn join_without_log(
        &self,
        disk_nonce: u64,
        is_new_disk: bool,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<SavedState> {
        let applicant = self.create_applicant(disk_nonce);
        self.set_lifecycle(Lifecycle::Joining(applicant.clone()));
        let admission = self.joiner.join_cluster(&applicant, Origin::Empty, random).await?;
        self.discard_table().await;
        let image_table = self.joiner.image_table.lock().take();
        while let Some(table) = image_table.clone()
            && let Err(error) = import_table(&self.shared, table, admission.1.position.index).await
        {
            tracing::warn!(%error, "cannot write the control table of the backup; retrying");
            sleep(RETRY_INTERVAL).await;
        }
        Some(self.save_admission(admission, is_new_disk).await)
    }

    async fn replace_damaged_log(&self, random: &mut Xoshiro256PlusPlus) -> Option<SavedState> {
        tracing::warn!("the control log is damaged; joining with a new ID");
        self.join_without_log(random.random(), true, random).await
    }

    /// The disk keeps its objects, which may stem from lost entries of `stale_state` too.
    async fn replace_stale_disk(
        &self,
        stale_state: &State,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<SavedState> {
        self.set_lifecycle(Lifecycle::Stale);
        self.shared.transport.retire_disk();
        let applicant = self.create_applicant(random.random());
        let admission = self.joiner.join_cluster(&applicant, Origin::Stale, random).await?;
        if admission.1.contradicts(stale_state.get_history_point()) {
            create_divergence_report(&self.shared, stale_state, &admission.1, random.random());
        }
        self.discard_table().await;
        Some(self.save_admission(admission, true).await)
    }

    async fn move_member(&self, saved: SavedState) -> Option<SavedState> {
        self.set_lifecycle(Lifecycle::Moving);
        self.publish_saved_tokens(&saved);
        let claim = ClaimAddress::new(&saved, self.options.descriptor.clone());
        let location = claim.wait_for_grant(&self.shared, &self.list_seeds()).await?;
        self.log_file.save_location(location.clone()).await;
        tracing::info!(location.move_count, "the cluster has committed the move");
        Some(SavedState { location, ..saved })
    }

    async fn restore_copy(
        &self,
        saved: SavedState,
        mark: RestoreMark,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<SavedState> {
        let (applicant, seeds) = (self.create_applicant(mark.disk_nonce), self.list_seeds());
        self.publish_saved_tokens(&saved);
        let origin = Origin::Backup { cluster_id: saved.checkpoint.cluster_id };
        let token_hash = self.options.operator_token_hash;
        let Some(copy) =
            MarkedCopy::new(self.shared.clone(), applicant.clone(), token_hash, saved, mark)
        else {
            return self.replace_damaged_log(random).await;
        };
        self.set_lifecycle(Lifecycle::Restoring(copy.get_participant()));
        loop {
            let cluster_id = random.random_range(1..=u64::MAX);
            let result = tokio::select! {
                biased;
                participants = copy.wait_until_source(&seeds) => {
                    copy.found_cluster(cluster_id, &participants, &self.options.tuning).await
                }
                admission = self.joiner.join_cluster(&applicant, origin, random) => {
                    let (_, state) = admission?;
                    copy.update_table(&state).await.map(|()| state)
                }
            };
            match result {
                Ok(state) => {
                    let incarnation = state.membership.find_incarnation(&applicant)?;
                    return Some(self.save_admission((incarnation, state), false).await);
                }
                Err(error) => tracing::warn!(%error, "cannot restore the control table; retrying"),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn save_admission(&self, (incarnation, state): (u32, State), is_new: bool) -> SavedState {
        tracing::info!(incarnation, "admitted to the cluster");
        let disk = (self.shared.transport.get_local_index(), incarnation);
        let saved = SavedState::new(disk, state.clone(), is_new);
        self.log_file.save_admission(disk, saved.location.clone(), state).await;
        saved
    }

    /// What the table holds may be from another log.
    async fn discard_table(&self) {
        while self.shared.table.has_records()
            && let Err(error) = clear_table(&self.shared).await
        {
            tracing::warn!(%error, "cannot clear the control table; retrying");
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Replaces the log and the table of a diverged node. It keeps its vote, which the cluster may
    /// need, because the rolled-back node loses its own.
    async fn adopt_state(
        &self,
        mut driver: Driver,
        checkpoint: State,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<SavedState> {
        driver.finish_work().await;
        let Driver { disk, mut consensus, .. } = driver;
        report_lost_entries(&consensus, &checkpoint);
        create_divergence_report(&self.shared, consensus.get_state(), &checkpoint, random.random());
        let (index, incarnation) = disk;
        if checkpoint.membership.members.get(&index).is_none_or(|m| m.incarnation != incarnation) {
            return self.replace_damaged_log(random).await;
        }
        // After a crash in between, the old log still diverges.
        self.discard_table().await;
        let update = consensus.create_replacement_update(&checkpoint);
        let write = LogWrite { checkpoint: Some(checkpoint.clone()), update: update.clone() };
        // A move among the lost entries is repeated.
        let saved =
            SavedState { updates: vec![update], ..SavedState::new(disk, checkpoint, false) };
        self.log_file.clone().save_write(disk, saved.location.clone(), write).await;
        Some(saved)
    }

    async fn run_member(
        &mut self,
        saved: SavedState,
        random: &mut Xoshiro256PlusPlus,
    ) -> Option<SavedState> {
        let (shared, options, seeds) = (&self.shared, &self.options, self.list_seeds());
        let consensus_options = ConsensusOptions {
            local_index: shared.transport.get_local_index(),
            seed_peers: options.peers.iter().map(|(node, _)| *node).collect(),
            seed: random.random(),
            tuning: options.tuning.clone(),
        };
        let claim = ClaimAddress::new(&saved, options.descriptor.clone());
        let (log_file, location) = (self.log_file.clone(), saved.location.clone());
        let Some(consensus) = Consensus::new(Instant::now(), consensus_options, saved) else {
            return self.replace_damaged_log(random).await;
        };
        self.set_lifecycle(Lifecycle::Member);
        let mut driver = Driver::new(shared.clone(), log_file, consensus, location, &options.peers);
        loop {
            let termination = tokio::select! {
                biased;
                termination = driver.run_events(&mut self.inputs) => termination,
                () = claim.wait_for_refusal(shared, &seeds) => {
                    shared.transport.retire_disk();
                    Termination::Removed
                }
            };
            shared.lease.send_replace(LeaseStatus::default());
            match termination {
                Termination::Removed => {
                    driver.finish_work().await;
                    return None;
                }
                Termination::StaleDisk => {
                    driver.finish_work().await;
                    return self.replace_stale_disk(driver.consensus.get_state(), random).await;
                }
                Termination::Diverged { leader } => {
                    let state = driver.consensus.get_state();
                    if let Some(state) = fetch_diverged_state(shared, state, leader).await {
                        return self.adopt_state(driver, state, random).await;
                    }
                    driver.consensus.cancel_termination();
                }
            }
        }
    }
}
