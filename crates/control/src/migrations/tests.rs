//! Decodes golden bytes that the types of commit `c489607` encoded, of `84dff27` for checkpoint 5, or of
//! `ca8a570d` for checkpoint 6. Never regenerate them.

use super::*;
use crate::entry::{Position, Transition};
use crate::record::{Record, Value};
use crate::*;
use hashfold_model::{Evidence, Failure, Handle, Hash, JobId, Kind, Outcome, TenantId, wire};

const JOB: JobId = JobId([21; 16]);
const TENANT: TenantId = TenantId(0);
const TOTALS: JobTotals = JobTotals {
    step_count: 31,
    execution_count: 32,
    memo_hit_count: 33,
    transferred_bytes: 34,
    price: 35,
};

/// The states of all released versions, from version 1, without their version byte.
const CHECKPOINTS: [&[u8]; FORMAT_VERSION as usize - 1] = [
    include_bytes!("golden/checkpoint-1.bin"),
    include_bytes!("golden/checkpoint-2.bin"),
    include_bytes!("golden/checkpoint-3.bin"),
    include_bytes!("golden/checkpoint-4.bin"),
    include_bytes!("golden/checkpoint-5.bin"),
    include_bytes!("golden/checkpoint-6.bin"),
];

fn load_checkpoint(version: u8) -> Vec<u8> {
    [&[version], CHECKPOINTS[usize::from(version) - 1]].concat()
}

/// The checkpoints of `first_version` and later.
fn decode_states(first_version: u8) -> impl Iterator<Item = State> {
    let versions = first_version..FORMAT_VERSION;
    versions.map(|version| decode_any_version(&load_checkpoint(version)).unwrap())
}

fn check_job(job: &JobEntry) {
    assert_eq!((job.id, job.coordinator, job.epoch, job.is_cancel_requested), (JOB, 23, 24, true));
    assert_eq!(job.spec.description, Attachment::Inline("description".into()));
    assert_eq!((&job.spec.options[..], job.spec.submitted_at_ms), (&b"options"[..], 22));
    let (holders, manifest) = (vec![(25, 26)], "manifest".into());
    let coverage = Coverage::Packs { holders, required_count: 27, renewed_at_ms: 28, manifest };
    assert_eq!(job.coverage, Some(coverage));
    let report = Attachment::Stored(Handle { kind: Kind::Blob, size: 29, hash: Hash([1; 32]) });
    let end = JobEnd { state: EndState::Failed, totals: TOTALS, report, finished_at_ms: 30 };
    assert_eq!(job.end, Some(end));
}

#[test]
fn every_checkpoint_keeps_its_members() {
    for state in decode_states(1) {
        assert_eq!((state.cluster_id, state.table_index), (1, 4));
        assert_eq!(state.position, Position { term: 2, index: 300 });
        let membership = &state.membership;
        assert_eq!((membership.version, membership.removed[&11]), (5, (12, 13)));
        let transition = Transition { promoted: vec![6], removed: vec![14] };
        assert_eq!(membership.transition, Some(transition));
        let member = &membership.members[&6];
        assert_eq!((member.incarnation, member.disk_nonce), (8, 9));
        assert_eq!(member.voting_incarnation, Some(7));
        let NodeDescriptor { address, endpoint, slot_count, failure_domain } = &member.descriptor;
        assert_eq!([address, endpoint, failure_domain], ["address", "endpoint", "domain"]);
        assert_eq!(*slot_count, 10);
        // Each of the five members has one flag.
        assert_eq!(membership.members.len(), 5);
        for (offset, m) in membership.members.values().enumerate() {
            let flags = [m.is_up, m.is_suspect, m.is_draining, m.is_drained, m.is_leaving];
            assert_eq!(flags, std::array::from_fn(|index| index == offset));
        }
    }
}

#[test]
fn every_checkpoint_keeps_its_jobs_tenants_and_faults() {
    for state in decode_states(1) {
        check_job(&state.unfinished_jobs[&JOB]);
        let tenant = &state.tenants[0];
        assert_eq!((&tenant.name[..], tenant.job_count, tenant.totals), ("tenant", 39, TOTALS));
        assert_eq!(tenant.quotas.storage_bytes, Some(36));
        assert_eq!(tenant.quotas.unfinished_job_count, Some(37));
        assert_eq!(tenant.quotas.queued_step_count, Some(38));
        assert_eq!((tenant.deletion_epoch, &tenant.pending_deletion), (40, &Some("items".into())));
        let token = &state.tokens[&Hash([2; 32])];
        assert_eq!(token.principal, Principal { tenant: TENANT, role: Role::Auditor });
        assert_eq!((token.created_at_ms, token.is_revoked), (41, true));
        let fault = Fault {
            key: Hash([3; 32]),
            related_keys: vec![Hash([4; 32])],
            evidence: vec![Evidence { outcome: Outcome::Failure(Failure::Exit(42)), node: 43 }],
            engines: vec!["engine".into()],
            tenants: vec![TENANT],
        };
        assert_eq!(state.faults.find(&Hash([4; 32])), Some(&fault));
        assert_eq!((state.faults.log_index, state.pack_horizon_ms), (44, 45));
    }
}

#[test]
fn checkpoints_from_version_2_keep_reviews_retention_and_settlements() {
    for state in decode_states(2) {
        assert_eq!(state.faults.suspects(), [(46, 47)]);
        assert_eq!(
            state.faults.get_invalidation_version(),
            InvalidationVersion { key_count: 1, suspect_count: 1 }
        );
        assert!(state.faults.needs_review() && state.sampled_jobs.contains(&JOB));
        assert_eq!((state.retention.has_only_rooted_trees, state.retention.clock_ms), (true, 48));
        let retention = &state.retention.tenants[&TENANT];
        assert_eq!((retention.open_removal, retention.tree_root_count), (Some(49), 50));
        assert_eq!(retention.indexed_roots, RootSet::from_counts(2, 3));
        assert_eq!((retention.has_migrated, &retention.deadlines[&51][..]), (true, &[JOB][..]));
        assert_eq!((state.settlement_count, state.placement_log_index), (52, 53));
        let queue = &state.provisional_queues[&TENANT];
        assert_eq!((queue.added_count, queue.verified_count), (56, 55));
        assert_eq!(queue.inconclusive_log_index, 54);
    }
}

#[test]
fn checkpoints_from_version_3_keep_unconfirmed_changes_and_drains() {
    for state in decode_states(3) {
        let stability = state.earlier_stability.unwrap();
        assert_eq!([6, 7].map(|node| !stability.changed_nodes.contains(&node)), [false, true]);
        assert_eq!([6, 7].map(|node| stability.lost_nodes.contains(&node)), [false, true]);
        let drain = DrainState { generation: 57, is_marked: true, has_handed_off: false };
        assert_eq!((state.drains[&8], state.protection_counts[&TENANT]), (drain, 58));
    }
}

#[test]
fn checkpoints_from_version_4_keep_their_history_and_machines() {
    for state in decode_states(4) {
        let point = (300_u64, Some((2_u64, 59_u64, Some(60_u32))));
        assert_eq!(wire::encode(&state.get_history_point()), wire::encode(&point));
        assert_eq!(state.machine_suspect_counts[&6], 61);
    }
}

#[test]
fn checkpoints_from_version_5_keep_their_restore_point_changes_and_policy() {
    use hashfold_model::{ChangeId, Layout, Resources, SlowResource};
    for state in decode_states(5) {
        let point = state.restore_point.unwrap();
        assert_eq!((point.cluster_id, point.position), (62, Position { term: 63, index: 64 }));
        assert_eq!(state.membership.members[&6].move_count, 65);
        assert_eq!(state.capacities[&6], Resources { memory_bytes: 66, disk_bytes: 67 });
        assert_eq!(state.slow_nodes.0[&6], [SlowResource::Link].into());
        assert_eq!((state.refunded_price, &*state.bypassed_holders), (68, &[69].into()));
        let (version, policy) = state.storage_policy.unwrap();
        assert_eq!((version, policy.min_striped_bytes, policy.uploads), (70, 71, Layout::Stripes));
        let stability = state.stability.unwrap();
        assert_eq!(stability.find_change(ChangeId::DiskLoss(7)).unwrap().view_version, 5);
    }
}

#[test]
fn checkpoints_from_version_6_keep_refs_shares_and_limits() {
    for state in decode_states(6) {
        assert_eq!(state.tenant_weights.get_weight(TENANT), 72);
        let (refs, reference) = (&state.refs[&TENANT], state.refs[&TENANT].get_ref("name"));
        assert_eq!((refs.root_count, reference.last_number, reference.ordinals[&76]), (73, 75, 77));
        // These types have private fields, whose names only `Debug` shows.
        assert_eq!(
            format!("{:?}", state.shares).replace(&format!("{JOB:?}"), "JOB"),
            "Shares { by_recipient: {TenantId(78): {JOB: Share { owner: TenantId(0), job: JOB, \
             recipient: TenantId(78), expires_at_ms: Some(79) }}}, by_owner: {TenantId(0): \
             OwnedShares { revision: 80, jobs: {JOB: SharedJob { recipients: [TenantId(81)], \
             is_release_deferred: true }} }} }"
        );
        assert_eq!(
            format!("{:?}", state.monthly_credits[&TENANT]),
            "MonthlyCredits { limit: Some(86), prices: {Month(87, 88): 89} }"
        );
        assert_eq!(state.quota_versions[&TENANT], 98);
    }
}

#[test]
fn checkpoints_from_version_6_keep_their_backup() {
    for state in decode_states(6) {
        let (settings, origin) = (state.backup.settings.as_ref(), state.backup.origin.as_ref());
        let (settings, origin) = (settings.unwrap(), origin.unwrap());
        assert_eq!((state.backup.version, &settings.destination[..]), (82, &b"destination"[..]));
        assert_eq!((settings.is_synchronous, origin.is_take_over), (true, false));
        assert_eq!((&origin.url[..], origin.manifest_hash), ("url", Hash([5; 32])));
        assert_eq!((origin.sequence_number, origin.complete_through_ms), (83, 84));
        assert_eq!(origin.lost_object_count, Some(85));
    }
}

#[test]
fn checkpoints_from_version_6_keep_epochs_restarts_and_generations() {
    for state in decode_states(6) {
        assert_eq!(state.clean_job_epochs[&JOB], [90].into());
        assert_eq!(
            format!("{:?}", state.lineage),
            "Lineage { earlier_restore_points: [RestorePoint { cluster_id: 91, position: \
             Position { term: 92, index: 93 } }], min_tenant_id: 94, skipped_epochs: \
             {TenantId(95): SkippedEpochs([96, 97])} }"
        );
        let stamp = Stamp { process_nonce: 100, initial_sync_count: 101, sync_count: 102 };
        assert_eq!(state.restart_stamps[&6], (99, stamp));
        assert_eq!(*state.arbitrated_faults, [Hash([6; 32])].into());
        assert_eq!(state.unlogged_regrant_epochs.unwrap()[&TENANT], 103);
        assert_eq!(state.recovering_holders[&104], 105);
        assert_eq!(
            format!("{:?}", state.generations),
            "Generations { current: 106, last_creation: 107, tenants: {TenantId(0): \
             TenantGenerations { current: 108, ended: [(109, 110)], empty_epoch_count: 111 }} }"
        );
    }
}

#[test]
fn backed_up_state_of_every_version_with_backups_is_decoded() {
    for (version, expected) in (6..).zip(decode_states(6)) {
        let state = State::decode_portable(&load_checkpoint(version), 400).unwrap();
        let position = Position { term: 1, index: 401 };
        assert_eq!(
            state,
            State { position, table_index: 401, placement_log_index: 401, ..expected }
        );
    }
}

#[test]
fn current_version_is_decoded_and_a_later_one_is_refused() {
    let state = decode_states(FORMAT_VERSION - 1).next().unwrap();
    let decode_state = |version| decode_any_version(&wire::encode_versioned(version, &state)).ok();
    assert_eq!(decode_state(FORMAT_VERSION), Some(state.clone()));
    assert_eq!(decode_state(FORMAT_VERSION + 1), None);
}

#[test]
fn table_keeps_its_finished_jobs() {
    let record = Record::decode(include_bytes!("golden/finished-job.bin")).unwrap();
    let Value::FinishedJob(job) = record.value else { panic!("expected a job: {record:?}") };
    check_job(&job);
}
