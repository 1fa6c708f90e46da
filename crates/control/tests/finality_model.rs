//! A bounded model of fencing tokens, as `docs/retention.md` describes them.
//!
//! A job stores one blob, may pack it, and ends. A worker and a restoration write their grants at
//! any later time. The tenant may upload the blob, release the job and delete the blob, and the
//! record may be lost once. `retention_model.rs` covers a removal's steps, so here it is atomic.

use stateright::{Checker, Model, Property};

const FINALITY: &str = "a removed blob stays revoked until it is uploaded again";
const SAFETY: &str = "a release keeps an upload that a record or a pack has";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Complete,
    /// The others leave out one safeguard.
    WriteInCurrentEpoch,
    ReadJobBeforeEpoch,
    SkipTombstoneWithoutRecord,
    RestoreAsUpload,
    IgnoreManifestUploads,
    SkipUploadLog,
    SkipUploadLogWithoutRecord,
}
use Variant::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Job {
    #[default]
    Running,
    Ended,
    Released,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    step: u8,
    epoch: u8,
    has_seen_end: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Of an upload, or of a restoration that counts as one.
    upload_epoch: Option<u8>,
    root_epoch: Option<u8>,
    was_record_lost: bool,
    epoch: u8,
    tombstone: u8,
    logged_upload: Option<u8>,
    job: Job,
    /// Whether the blob may be an upload, as the job's acceptance read it and then committed it.
    read_manifest: Option<bool>,
    manifest: Option<bool>,
    was_packed_before_loss: bool,
    /// The worker and the restoration.
    writers: [Writer; 2],
    uploader: Writer,
    has_deleted: bool,
    is_removed: bool,
    has_released_upload: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    StepWorker,
    StepRestoration,
    StepUploader,
    StepAcceptance,
    EndJob,
    Release,
    Delete,
    LoseRecord,
}

impl State {
    fn is_valid(&self, epoch: Option<u8>) -> bool {
        epoch >= Some(self.tombstone)
    }

    fn is_granted(&self) -> bool {
        self.is_valid(self.upload_epoch.max(self.root_epoch))
    }
}

impl Variant {
    fn step_writer(self, state: &mut State, index: usize, may_be_upload: bool) -> Option<()> {
        let writer = &mut state.writers[index];
        match (writer.step, self == ReadJobBeforeEpoch) {
            (0, false) | (1, true) => writer.epoch = state.epoch,
            (0, true) | (1, false) => writer.has_seen_end = state.job != Job::Running,
            (2, _) => {
                // The job started in epoch 0.
                let is_fenced = writer.has_seen_end && self != WriteInCurrentEpoch;
                let epoch = if is_fenced { 0 } else { writer.epoch };
                let known =
                    if may_be_upload { &mut state.upload_epoch } else { &mut state.root_epoch };
                *known = Some(epoch).max(*known);
            }
            _ => return None,
        }
        writer.step += 1;
        Some(())
    }

    fn step_uploader(self, state: &mut State) -> Option<()> {
        match state.uploader.step {
            0 => {
                (state.uploader.epoch, state.upload_epoch) = (state.epoch, Some(state.epoch));
                state.is_removed = false;
            }
            1 => {
                let is_held = state.is_valid(state.root_epoch) && self != SkipUploadLog;
                if is_held || !state.is_granted() && self != SkipUploadLogWithoutRecord {
                    state.logged_upload = Some(state.uploader.epoch);
                }
            }
            _ => return None,
        }
        state.uploader.step += 1;
        Some(())
    }

    fn remove_blob(self, state: &mut State) {
        if state.is_granted() || self != SkipTombstoneWithoutRecord {
            state.tombstone = state.epoch;
        }
        state.is_removed = true;
    }

    fn release_job(self, state: &mut State) {
        let packed_upload = state.manifest.filter(|is_set| *is_set).map(|_| 0);
        let packed_upload = packed_upload.filter(|_| self != IgnoreManifestUploads);
        let is_upload = state.is_valid(state.upload_epoch.max(state.logged_upload))
            || state.was_record_lost && state.is_valid(packed_upload);
        (state.job, state.epoch) = (Job::Released, state.epoch + 1);
        if !is_upload {
            state.has_released_upload = state.uploader.step == 2
                && (!state.was_record_lost
                    || state.manifest.is_some() && state.was_packed_before_loss);
            self.remove_blob(state);
        }
        state.is_removed |= state.uploader.step == 0;
    }
}

impl Model for Variant {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // A cancelled job may not have stored the blob yet.
        [None, Some(0)].map(|root_epoch| State { root_epoch, ..State::default() }).into()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([StepWorker, StepRestoration, StepUploader, StepAcceptance]);
        actions.extend([EndJob, Release, Delete, LoseRecord]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match (action, state.job) {
            (Action::StepWorker, _) => self.step_writer(&mut next, 0, false)?,
            (Action::StepRestoration, _) => {
                self.step_writer(&mut next, 1, state.manifest? || *self == RestoreAsUpload)?
            }
            (Action::StepUploader, _) => self.step_uploader(&mut next)?,
            (Action::StepAcceptance, Job::Running) if state.read_manifest.is_some() => {
                next.manifest = state.read_manifest
            }
            (Action::StepAcceptance, Job::Running) if state.is_granted() => {
                next.read_manifest = Some(state.is_valid(state.upload_epoch));
                next.was_packed_before_loss = !state.was_record_lost;
            }
            (Action::EndJob, Job::Running) => next.job = Job::Ended,
            (Action::Release, Job::Ended) => self.release_job(&mut next),
            (Action::Delete, Job::Released) if !state.has_deleted => {
                (next.has_deleted, next.epoch) = (true, state.epoch + 1);
                self.remove_blob(&mut next);
            }
            (Action::LoseRecord, _) if !state.was_record_lost => {
                (next.upload_epoch, next.root_epoch, next.was_record_lost) = (None, None, true)
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FINALITY, |_, state: &State| !state.is_removed || !state.is_granted()),
            Property::always(SAFETY, |_, state: &State| !state.has_released_upload),
            Property::sometimes("a lost blob is restored", |_, state: &State| {
                let has_other_writer = state.writers[0].step + state.uploader.step > 0;
                state.was_record_lost && state.is_granted() && !has_other_writer
            }),
        ]
    }
}

#[test]
fn a_removal_is_final_and_a_release_keeps_uploads() {
    Complete.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn leaving_out_any_safeguard_violates_a_property() {
    for (variant, property) in [
        (WriteInCurrentEpoch, FINALITY),
        (ReadJobBeforeEpoch, FINALITY),
        (SkipTombstoneWithoutRecord, FINALITY),
        (RestoreAsUpload, FINALITY),
        (IgnoreManifestUploads, SAFETY),
        (SkipUploadLog, SAFETY),
        (SkipUploadLogWithoutRecord, SAFETY),
    ] {
        let discovery = variant.checker().spawn_bfs().join().discovery(property);
        assert!(discovery.is_some(), "{variant:?} does not violate {property:?}");
    }
}
