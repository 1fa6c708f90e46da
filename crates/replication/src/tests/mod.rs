//! Tests of whole clusters on the simulated network and disk.

mod cluster;
mod collection;
mod downloads;
mod fast_reads;
mod faults;
mod incarnations;
mod intact_copies;
mod known_bugs;
mod minority_loss;
mod objects;
mod overload;
mod quotas;
mod record_traffic;
mod records;
mod repair;
mod stripes;
mod transfers;

/// Callers spawn these futures, and the compiler checks `Send` only where one is used.
#[expect(dead_code, reason = "it only has to compile")]
fn require_sendable_futures(replication: crate::Replication) -> impl Send {
    let (tenant, meter) = (cluster::TENANT, crate::TransferMeter::default());
    let location = cluster::create_location(&cluster::create_blob(0, 0), &[]);
    async move {
        _ = replication.read_step_records(&[], crate::Effort::Thorough).await;
        _ = replication.write_step_records(Vec::new()).await;
        _ = replication.locate_objects(None, &[]).await;
        _ = replication.store_objects(tenant, 0, Vec::new()).await;
        _ = replication
            .store_stream(&crate::Grant::for_upload(tenant, 0), 0, None, futures::stream::empty())
            .await;
        _ = replication.restore_objects(&crate::Grant::for_upload(tenant, 0), Vec::new()).await;
        _ = replication.persist_objects(crate::Grant::for_root(tenant, 0), Vec::new()).await;
        _ = replication.fetch_closures(Vec::new(), &meter).await;
        _ = replication.fetch_by_hash(location.handle.hash, Default::default(), &meter).await;
        _ = replication.read_range(&location, 0, 0, &meter).await;
        _ = replication.run_within_quota(tenant, 0, 0, async {}).await;
        _ = replication.read_grants(tenant, &[], true).await;
        replication.wait_until_drained().await;
    }
}
