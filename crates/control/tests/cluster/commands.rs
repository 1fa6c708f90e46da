//! What each command does, in a cluster without failures.

use crate::harness::*;
use hashfold_control::{
    Command, ControlError, Coverage, Fault, Lookup, Principal, Quotas, Rejection, RetentionCommand,
    ReviewCommand, Role, Settlement, hash_token,
};
use hashfold_model::{Hash, StatementId, TenantId};
use std::time::Duration;
use tokio::time::Instant;

fn reject<T>(rejection: Rejection) -> Result<T, ControlError> {
    Err(rejection.into())
}

#[tokio::test(start_paused = true)]
async fn clusters_of_any_size_form_and_publish() {
    for node_count in [1, 2, 3, 8, 60] {
        let cluster = Cluster::start(node_count).await;
        cluster.publish_range(node_count - 1, 0..10).await;
        cluster.assert_published(0..10).await;
        assert_eq!(cluster.get_view(0).members().len(), node_count as usize);
        assert_eq!(cluster.get_control(0).get_status().term, 2, "one election suffices");
    }
}

#[tokio::test(start_paused = true)]
async fn commit_waits_for_one_sync_and_no_timer() {
    let cluster = Cluster::start(5).await;
    let (sync_latency, delay) = (Duration::from_millis(10), Duration::from_millis(1));
    cluster.publish_range(0, 0..1).await;
    cluster.disks.values().for_each(|disk| disk.set_sync_latency(sync_latency));
    let (leader, follower) = (cluster.find_leader().unwrap(), cluster.list_followers()[0]);
    for (node, hop_count) in [(leader, 2), (follower, 4)] {
        let started_at = Instant::now();
        cluster.publish_range(node, 0..1).await;
        assert_eq!(started_at.elapsed(), sync_latency + delay * hop_count);
    }
}

#[tokio::test(start_paused = true)]
async fn large_publish_is_split_and_precedes_the_rest_of_its_batch() {
    let cluster = Cluster::start(3).await;
    let batch = vec![create_start(1, 0, None), create_publish(0..50_000), create_finish(1)];
    cluster.propose(1, Command::Batch(batch)).await.unwrap();
    assert!(cluster.get_control(1).get_status().applied_index > 17);
    assert!(cluster.get_control(1).get_job(derive_job(1)).unwrap().unwrap().end.is_some());
    cluster.assert_published(0..50_000).await;
    let publications = cluster.get_control(2).scan_publications(Hash::default(), 60_000).unwrap();
    assert_eq!(publications.len(), 50_000);
}

#[tokio::test(start_paused = true)]
async fn no_part_of_a_large_publish_is_applied_after_its_precondition_fails() {
    let removal = RetentionCommand::BeginRemoval { id: 1, last_epoch: 0, hashes: Vec::new() };
    for interruption in [Command::Retention(TENANT, removal), create_finish(1)] {
        let cluster = Cluster::start(3).await;
        let leader = cluster.find_leader().unwrap();
        cluster.propose(leader, create_start(1, 0, None)).await.unwrap();
        let batch = vec![
            Command::ExpectDeletionEpoch { tenant: TENANT, deletion_epoch: 0 },
            Command::Settle(Settlement::create_guard(derive_job(1), 0)),
            create_publish(0..100_000),
        ];
        let control = cluster.get_control(leader);
        let count_publications =
            |limit| control.scan_publications(Hash::default(), limit).unwrap().len();
        let interrupting = async {
            while count_publications(1) == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            cluster.propose(leader, interruption).await.unwrap();
            count_publications(100_000)
        };
        let publishing = cluster.propose(cluster.list_followers()[0], Command::Batch(batch));
        let (result, expected_count) = tokio::join!(publishing, interrupting);
        assert!(matches!(result, Err(ControlError::Rejected(_))), "{result:?}");
        control.wait_for_read_barrier().await.unwrap();
        assert_eq!(count_publications(100_000), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn different_outcome_is_a_fault_on_every_node_before_it_is_reported() {
    let cluster = Cluster::start(5).await;
    cluster.publish_range(0, 0..2).await;
    cluster.propose(0, create_start(1, 0, None)).await.unwrap();
    let keys = [derive_key(0), derive_key(1)];
    let isolated = cluster.list_followers()[3];
    cluster.assert_published(0..2).await;
    cluster.network.isolate_node(isolated);

    let entries = vec![(keys[0], derive_outcome(99))];
    let publish = Command::Publish { tenant: TENANT, last_fault_count: 0, entries };
    let applied = cluster.propose(1, Command::Batch(vec![publish, create_finish(1)])).await;
    assert_eq!(applied.unwrap().faulted_keys, [keys[0]]);
    let control = cluster.get_control(1);
    assert_eq!(control.list_unfinished_jobs().len(), 1, "the batch stops at the fault");
    assert_eq!(control.subscribe_faults().borrow().entries()[0].evidence.len(), 2);
    let stale = reject(Rejection::StaleFaultCount { expected: 1, found: 0 });
    assert_eq!(cluster.propose(1, create_publish(2..3)).await, stale);

    let isolated = cluster.get_control(isolated);
    let hit = Lookup::Found(derive_outcome(0));
    assert_eq!(isolated.lookup_publications(TENANT, &keys[..1]).await, Ok(vec![hit]));
    let lookups = control.lookup_publications(TENANT, &keys).await;
    assert_eq!(lookups, Ok(vec![Lookup::Faulted, Lookup::Found(derive_outcome(1))]));
    let answer = isolated.lookup_publications(TENANT, &keys[..1]).await;
    assert_eq!(answer, Err(ControlError::Unavailable));
}

fn create_disclosure(tenant: TenantId, key_index: u64) -> Command {
    let keys = vec![derive_key(key_index)];
    Command::Review(ReviewCommand::DiscloseFaults { tenant, keys })
}

#[tokio::test(start_paused = true)]
async fn related_key_is_faulted_only_for_tenants_that_reached_it() {
    let cluster = Cluster::start(3).await;
    let (keys, other_tenant) = ([0, 1, 2].map(derive_key), TenantId(1));
    let (related_keys, tenants) = (keys[1..].to_vec(), vec![TENANT, other_tenant]);
    let fault = Fault { key: keys[0], related_keys, tenants, ..Fault::default() };
    cluster.propose(0, Command::Fault(fault)).await.unwrap();
    cluster.propose(0, create_disclosure(TENANT, 1)).await.unwrap();
    cluster.propose(0, create_disclosure(other_tenant, 2)).await.unwrap();
    for node in 0..3 {
        let control = cluster.get_control(node);
        let lookups = control.lookup_publications(TENANT, &keys).await;
        assert_eq!(lookups, Ok(vec![Lookup::Faulted, Lookup::Faulted, Lookup::NotFound]));
        let lookups = control.lookup_publications(other_tenant, &keys).await;
        assert_eq!(lookups, Ok(vec![Lookup::Faulted, Lookup::NotFound, Lookup::Faulted]));
    }
}

#[tokio::test(start_paused = true)]
async fn fault_is_reported_before_leases_expire_when_every_node_has_it() {
    let cluster = Cluster::start(5).await;
    let (key, related_keys) = (derive_key(0), vec![derive_key(1)]);
    cluster.propose(2, create_disclosure(TENANT, 1)).await.unwrap();
    let fault = Fault { key, related_keys, tenants: vec![TENANT], ..Fault::default() };
    for _ in 0..2 {
        cluster.propose(2, Command::Fault(fault.clone())).await.unwrap();
    }
    let (control, started_at) = (cluster.get_control(2), Instant::now());
    let lookups = control.lookup_publications(TENANT, &[derive_key(1)]).await;
    assert_eq!(lookups, Ok(vec![Lookup::Faulted]));
    assert!(started_at.elapsed() < Duration::from_secs(1));
    assert_eq!(control.subscribe_faults().borrow().entries(), [fault]);
    let lookups = control.lookup_publications(TenantId(1), &[key]).await;
    assert_eq!(lookups, Ok(vec![Lookup::NotFound]));
}

#[tokio::test(start_paused = true)]
async fn job_commands_are_idempotent() {
    let cluster = Cluster::start(3).await;
    let job = derive_job(1);
    assert_eq!(cluster.propose(0, create_finish(1)).await, reject(Rejection::UnknownJob(job)));
    let accept = Command::Accept { job, coverage: Coverage::Empty };
    let commands =
        vec![create_start(1, 2, None), accept, Command::Cancel { job }, create_finish(1)];
    let batch = Command::Batch([commands.clone(), commands].concat());
    for node in 0..2 {
        cluster.propose(node, batch.clone()).await.unwrap();
    }
    let Command::Start { spec, .. } = create_start(2, 0, None) else { unreachable!() };
    let conflicting = Command::Start { job, spec, coordinator: 0, coverage: None };
    assert_eq!(cluster.propose(0, conflicting).await, reject(Rejection::JobConflict(job)));
    cluster.propose(0, create_start(3, 77, None)).await.unwrap();

    let control = cluster.get_control(2);
    control.wait_for_read_barrier().await.unwrap();
    let jobs = control.list_jobs(TENANT, 0, 10).unwrap();
    assert_eq!(jobs.iter().map(|job| job.id).collect::<Vec<_>>(), [derive_job(3), job]);
    assert!(jobs[0].coordinator < 3, "an unknown coordinator is replaced");
    assert!(jobs[1].is_cancel_requested && jobs[1].coverage.is_some() && jobs[1].end.is_some());
    assert_eq!(control.list_jobs(TENANT, 1, 10).unwrap(), jobs[1..]);
    assert_eq!(control.get_tenant(TENANT).unwrap().totals.price, 1);
}

#[tokio::test(start_paused = true)]
async fn tenants_have_separate_tokens_quotas_and_publications() {
    let cluster = Cluster::start(3).await;
    let control = cluster.get_control(1);
    assert_eq!(
        control.authenticate(ADMIN_TOKEN),
        Some(Principal { tenant: TENANT, role: Role::Admin })
    );
    control.propose(Command::CreateTenant { name: "other".into() }).await.unwrap();
    let tenant = control.find_tenant("other").unwrap().id;
    let (hash, principal) = (hash_token("secret"), Principal { tenant, role: Role::Auditor });
    let create_token = Command::CreateToken { hash, principal, created_at_ms: 0 };
    control.propose(create_token.clone()).await.unwrap();
    assert_eq!(control.authenticate("secret"), Some(principal));
    control
        .propose(Command::Batch(vec![Command::RevokeToken { hash }, create_token]))
        .await
        .unwrap();
    assert_eq!(control.authenticate("secret"), None);

    cluster.publish_range(0, 0..1).await;
    let keys = [derive_key(0)];
    assert_eq!(control.lookup_publications(tenant, &keys).await, Ok(vec![Lookup::NotFound]));
    let entries = vec![(keys[0], derive_outcome(0))];
    cluster.propose(2, Command::Publish { tenant, last_fault_count: 0, entries }).await.unwrap();
    let hit = Lookup::Found(derive_outcome(0));
    assert_eq!(control.lookup_publications(tenant, &keys).await, Ok(vec![hit]));

    let quotas = Quotas { unfinished_job_count: Some(1), ..Quotas::default() };
    control.propose(Command::SetQuotas { tenant: TENANT, quotas }).await.unwrap();
    control.propose(create_start(1, 0, None)).await.unwrap();
    let refusal = reject(Rejection::QuotaExceeded { limit: 1 });
    assert_eq!(control.propose(create_start(2, 0, None)).await, refusal);
}

#[tokio::test(start_paused = true)]
async fn packs_of_unfinished_jobs_do_not_expire() {
    let cluster = Cluster::start(7).await;
    let control = cluster.get_control(0);
    let create_coverage = |required_count, renewed_at_ms| Coverage::Packs {
        holders: control.get_voters(),
        required_count,
        renewed_at_ms,
        manifest: Default::default(),
    };
    control.propose(create_start(1, 0, Some(create_coverage(4, 100)))).await.unwrap();
    control.propose(Command::ExpirePacks { before_ms: 500 }).await.unwrap();
    assert_eq!(control.get_pack_horizon_ms(), 100);
    let job = derive_job(1);
    for coverage in [create_coverage(5, 100), create_coverage(4, 99)] {
        let result = control.propose(Command::Accept { job, coverage }).await;
        assert_eq!(result, reject(Rejection::InsufficientCoverage(job)));
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_and_submission_exclude_each_other() {
    let cluster = Cluster::start(1).await;
    let (control, tenant) = (cluster.get_control(0), TENANT);
    let create_begin =
        |job_count| Command::BeginDeletion { tenant, job_count, items: "items".into() };
    let create_submission = |number| {
        let guard = Command::ExpectDeletionEpoch { tenant, deletion_epoch: 0 };
        Command::Batch(vec![guard, create_start(number, 0, None)])
    };
    let stale = reject(Rejection::StaleDeletionState(tenant));
    control.propose(create_submission(1)).await.unwrap();
    assert_eq!(control.propose(create_begin(0)).await, stale);
    control.propose(create_begin(1)).await.unwrap();
    assert_eq!(control.propose(create_submission(2)).await, stale);
    for (deletion_epoch, is_pending) in [(0, true), (1, false)] {
        control.propose(Command::EndDeletion { tenant, deletion_epoch }).await.unwrap();
        assert_eq!(control.get_tenant(tenant).unwrap().pending_deletion.is_some(), is_pending);
    }
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_conflicting_claims_settles_whichever_names_the_other() {
    let cluster = Cluster::start(3).await;
    let create_settlement = |job: u8, conflicting_claims: &[u64]| Settlement {
        statements: vec![StatementId(job.into())],
        conflicting_claims: conflicting_claims.iter().copied().map(StatementId).collect(),
        ..Settlement::create_guard(derive_job(job.into()), 0)
    };
    for (first, second) in [
        (create_settlement(1, &[2]), create_settlement(2, &[])),
        (create_settlement(3, &[]), create_settlement(4, &[3])),
    ] {
        for settlement in [&first, &second] {
            let start = create_start(settlement.statements[0].0 as _, 0, None);
            cluster.propose(0, start).await.unwrap();
        }
        let batch = [&first, &second].map(|settlement| Command::Settle(settlement.clone()));
        let expected = reject(Rejection::StaleSettlement(second.job));
        assert_eq!(cluster.propose(0, Command::Batch(batch.into())).await, expected);
        assert_eq!(cluster.propose(0, Command::Settle(second.clone())).await, expected);
        let count_payments = |job| cluster.get_control(0).list_payments(job).unwrap().len();
        assert_eq!((count_payments(first.job), count_payments(second.job)), (1, 0));

        let stale_guard = Command::Settle(Settlement::create_guard(first.job, 0));
        assert!(cluster.propose(0, stale_guard).await.is_err());
        cluster.propose(0, Command::Settle(first.create_next_guard())).await.unwrap();
    }
}
