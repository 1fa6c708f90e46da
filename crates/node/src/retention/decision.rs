//! Decides what a removal does with one object, apart from the roots that may need it.

use crate::storage::ObjectStatus;
use hashfold_model::{Hash, JobId, Set};

/// What a removal gives up.
pub(super) enum Purpose {
    /// Uploads of at most `max_epoch`. A later one follows the deletion, so a delayed copy of the
    /// request cannot remove it. Without `is_recursive`, the entries of a tree become uploads.
    Deletion { max_epoch: u64, is_recursive: bool },
    /// These jobs with their inputs, and no upload. `outputs` is what their results reach.
    Release { jobs: Set<JobId>, outputs: Set<Hash> },
    /// These inputs, and no job or upload. It spares what unfinished jobs have stored so far.
    Sweep { inputs: Set<Hash> },
}

/// What a removal knows of one object.
pub(super) struct Candidate {
    pub hash: Hash,
    pub status: ObjectStatus<GrantSummary>,
    pub tombstone: u64,
    /// Whether the control log or a pack's manifest shows an upload. `None` if neither can tell.
    pub is_listed_as_upload: Option<bool>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct GrantSummary {
    pub is_tree: bool,
    pub is_input: bool,
    pub is_upload: bool,
    /// Also true if the grant replaces a lost one that may have been an upload's.
    pub may_be_upload: bool,
    /// The grant has every acknowledged epoch.
    pub is_complete: bool,
    /// When a client last sent the object.
    pub sending_epoch: Option<u64>,
    /// The grant's epoch, if a rollback has lost its log entry. It precedes this attempt.
    pub lost_epoch: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Keep,
    /// The object gets a tombstone unless a root needs it.
    Remove,
    /// No root needs an absent object. Its tombstone revokes a write that has yet to arrive.
    Fence,
    Unavailable(&'static str),
}

/// `initial_epoch` is the tenant's epoch when the removal's attempt began.
pub(super) fn decide_removal(
    purpose: &Purpose,
    initial_epoch: u64,
    candidate: &Candidate,
) -> Decision {
    use {Decision::*, ObjectStatus::*, Purpose::*};
    let Candidate { ref hash, ref status, tombstone, is_listed_as_upload } = *candidate;
    let remove_if = |is_given_up| if is_given_up { Remove } else { Keep };
    match (purpose, status) {
        (_, Unreachable) => Unavailable("its record is unreachable"),

        (&Deletion { max_epoch, .. }, Readable(grant)) => {
            // Once `max_epoch` has ended, another attempt may have been confirmed, and an upload may
            // have followed it.
            let is_delayed = max_epoch < initial_epoch;
            let last_epoch = Some(max_epoch).max(grant.lost_epoch.filter(|_| !is_delayed));
            // A restored upload has lost its epoch, but follows its tombstone.
            let upload_epoch = grant.sending_epoch.max(grant.may_be_upload.then_some(tombstone));
            if grant.is_tree {
                // A tree's later upload is a root, which keeps it unless a rollback has lost that root.
                remove_if(!is_delayed || !grant.is_upload || grant.sending_epoch <= last_epoch)
            } else if upload_epoch > last_epoch {
                Keep
            } else if is_delayed && !grant.is_complete {
                Unavailable("a later upload of it may be on nodes that are down")
            } else {
                Remove
            }
        }
        (Deletion { max_epoch, .. }, _) if tombstone > *max_epoch => Keep,
        (Deletion { .. }, Lost) => Remove,
        (Deletion { .. }, Absent(_)) => Fence,

        _ if is_listed_as_upload == Some(true) => Keep,
        (_, Readable(grant)) if grant.is_upload => Keep,
        (_, Readable(grant)) if grant.may_be_upload && is_listed_as_upload.is_none() => Keep,

        (Release { .. }, Readable(grant)) if grant.is_complete => Remove,
        (Release { .. }, Readable(_)) => {
            Unavailable("an upload of it may be on nodes that are down")
        }
        // Any other object may be a lost upload, which must still be reported as lost.
        (Release { outputs, .. }, Lost) => {
            remove_if(outputs.contains(hash) || is_listed_as_upload.is_some())
        }
        (Release { outputs, .. }, Absent(_)) if outputs.contains(hash) => Fence,
        (Release { .. }, Absent(_)) => Keep,

        (Sweep { inputs }, Readable(grant)) => {
            remove_if(grant.is_complete && (!grant.is_input || inputs.contains(hash)))
        }
        (Sweep { .. }, Lost | Absent(_)) => Keep,
    }
}

#[cfg(test)]
mod tests {
    use super::{Decision::*, *};
    use ObjectStatus::*;

    /// The decisions of a deletion, the releases of an output and of an input, and the sweep.
    fn list_decisions(
        status: ObjectStatus<GrantSummary>,
        tombstone: u64,
        is_listed_as_upload: Option<bool>,
    ) -> [Decision; 4] {
        let hash = Hash::default();
        let purposes = [
            Purpose::Deletion { max_epoch: 3, is_recursive: false },
            Purpose::Release { jobs: Set::default(), outputs: Set::from_iter([hash]) },
            Purpose::Release { jobs: Set::default(), outputs: Set::default() },
            Purpose::Sweep { inputs: Set::default() },
        ];
        let candidate = Candidate { hash, status, tombstone, is_listed_as_upload };
        purposes.map(|purpose| decide_removal(&purpose, tombstone.max(3), &candidate))
    }

    #[test]
    fn an_object_without_a_record_gets_a_tombstone_unless_it_may_be_a_kept_upload() {
        assert_eq!(list_decisions(Absent(<_>::default()), 0, None), [Fence, Fence, Keep, Keep]);
        assert_eq!(list_decisions(Lost, 0, None), [Remove, Remove, Keep, Keep]);
        assert_eq!(list_decisions(Lost, 0, Some(false)), [Remove, Remove, Remove, Keep]);
        assert_eq!(list_decisions(Lost, 0, Some(true)), [Remove, Keep, Keep, Keep]);
        assert!(list_decisions(Unreachable, 0, None).iter().all(|d| matches!(d, Unavailable(_))));
    }

    #[test]
    fn only_a_deletion_removes_an_upload() {
        let result = GrantSummary { is_complete: true, ..GrantSummary::default() };
        let restored = GrantSummary { may_be_upload: true, ..result };
        let upload = GrantSummary { is_upload: true, ..restored };
        assert_eq!(list_decisions(Readable(restored), 0, None), [Remove, Keep, Keep, Keep]);
        assert_eq!(list_decisions(Readable(restored), 0, Some(false)), [Remove; 4]);
        assert_eq!(list_decisions(Readable(result), 0, None), [Remove; 4]);
        assert_eq!(list_decisions(Readable(result), 0, Some(true)), [Remove, Keep, Keep, Keep]);
        assert_eq!(list_decisions(Readable(upload), 0, Some(false)), [Remove, Keep, Keep, Keep]);
    }

    #[test]
    fn a_delayed_deletion_keeps_an_upload_that_has_lost_its_record() {
        let restored = GrantSummary { may_be_upload: true, is_complete: true, ..<_>::default() };
        assert_eq!(list_decisions(Readable(restored), 4, None)[0], Keep);
        assert_eq!(list_decisions(Lost, 4, None)[0], Keep);
    }
}
