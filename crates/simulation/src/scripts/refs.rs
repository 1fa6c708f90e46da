//! Refs are set while their objects are deleted or released, and while nodes stop.

use super::{OWNER, Script, create_nested_directory};
use crate::client::{Client, Result, describe_error};
use crate::faults::RECOVERY_TIMEOUT;
use hashfold_model::{Hash, TenantId};
use hashfold_node::{JobError, RefUpdate};
use hashfold_oracle::{Interval, RefKey};
use tokio::time::sleep;

const ROUND_COUNT: usize = 12;
const MAX_RACE_OFFSET_MS: u64 = 40;
const NAME: &str = "nightly";

impl Client {
    /// `None` if the tenant lacks the object.
    pub(super) async fn set_ref(
        &mut self,
        tenant: TenantId,
        hash: Hash,
        request_id: u128,
    ) -> Result<Option<RefKey>> {
        let update = RefUpdate { name: NAME.into(), hash, if_version: None, request_id };
        self.call(|node| {
            let update = update.clone();
            async move {
                match node.retention.set_ref(tenant, update).await {
                    Ok(version) => Ok(Some((version.name, version.number))),
                    Err(JobError::UnknownObjects(_) | JobError::Refused(_)) => Ok(None),
                    Err(error) => Err(describe_error(error)),
                }
            }
        })
        .await
    }
}

impl Script {
    pub(super) async fn run_refs(&mut self) -> Result<()> {
        let (checker, mut keys) = (self.cluster.checker.clone(), Vec::new());
        for round in 0..ROUND_COUNT {
            let (hash, job) = self.create_ref_target(round % 2 == 0).await?;
            let delays = [(); 4].map(|()| self.random.draw_duration(MAX_RACE_OFFSET_MS));
            let mut stopped_nodes = self.random.shuffle_items(self.cluster.list_machines());
            stopped_nodes.truncate(self.random.draw_count(0..3));
            let [mut first, mut second, mut remover] = [(); 3].map(|()| {
                Client::new(self.cluster.clone(), self.random.draw_seed(), RECOVERY_TIMEOUT)
            });
            let set_ref = async |client: &mut Client, index: usize| {
                sleep(delays[index]).await;
                let request_id = (2 * round + index) as u128;
                let key = client.set_ref(OWNER, hash, request_id).await?;
                if let Some(key) = key.clone() {
                    checker.update_retention(OWNER, |o, time| {
                        o.confirm_ref(key, request_id, hash, time)
                    });
                }
                Result::<_>::Ok(key)
            };
            let removing = async {
                sleep(delays[2]).await;
                match job {
                    Some(job) => remover.release_job(OWNER, job).await,
                    None => remover.delete_objects(OWNER, vec![hash], true).await.map(drop),
                }
            };
            let stopping = async {
                sleep(delays[3]).await;
                self.stop_nodes(&stopped_nodes).await
            };
            let (first, second, removal, ()) =
                futures::join!(set_ref(&mut first, 0), set_ref(&mut second, 1), removing, stopping);
            keys.extend(first?.into_iter().chain(second?));
            removal?;
            self.start_nodes(&stopped_nodes).await?;
            if let Some(key) = self.random.choose_item(&keys).filter(|_| round % 3 == 2) {
                self.delete_versions(key.1..=key.1).await?;
            }
        }
        self.restart_running_nodes().await?;
        self.check_all_objects().await?;
        self.check_versions(&keys).await?;
        self.delete_versions(1..=2 * ROUND_COUNT as u64).await
    }

    /// An uploaded directory, or a job with one of its results.
    async fn create_ref_target(
        &mut self,
        is_upload: bool,
    ) -> Result<(Hash, Option<hashfold_model::JobId>)> {
        if !is_upload {
            let (job, keys) = self.run_job().await?;
            let answers = self.client.lookup_results(OWNER, keys).await?;
            if let Some(result) = answers.iter().find_map(|answer| answer.get_result()) {
                return Ok((result.hash, Some(job)));
            }
        }
        let directory = create_nested_directory(&self.generate_files(6));
        self.client.upload_objects(OWNER, std::slice::from_ref(&directory)).await?;
        Ok((directory.get_handle().hash, None))
    }

    async fn delete_versions(&mut self, numbers: std::ops::RangeInclusive<u64>) -> Result<()> {
        self.cluster.checker.update_retention(OWNER, |oracle, time| {
            numbers
                .clone()
                .for_each(|number| oracle.refs.start_deletion((NAME.into(), number), time))
        });
        let deleting = self.client.call(|node| {
            let numbers = numbers.clone();
            async move {
                node.retention
                    .delete_ref_versions(OWNER, NAME, numbers)
                    .await
                    .map_err(describe_error)
            }
        });
        deleting.await.map(drop)
    }

    /// The log must have exactly the confirmed versions that were not deleted.
    async fn check_versions(&mut self, keys: &[RefKey]) -> Result<()> {
        let listing = self.client.call(|node| async move {
            node.retention.list_ref_versions(OWNER, NAME).await.map_err(describe_error)
        });
        let versions = listing.await?;
        let found = Vec::from_iter(versions.iter().rev().map(|v| (v.number, v.object.hash)));
        self.cluster.checker.update_retention(OWNER, |oracle, time| {
            let read = Interval { start: time, end: time };
            let find_hash =
                |key: &RefKey| Some((key.1, oracle.refs.find_retained_hash(key, read)?));
            let mut expected = Vec::from_iter(keys.iter().filter_map(find_hash));
            expected.sort_unstable();
            let conflicts = oracle.refs.list_conflicts();
            (found == expected && conflicts.is_empty()).then_some(()).ok_or(format!(
                "the versions are {found:?}, expected {expected:?}; conflicts: {conflicts:?}"
            ))
        })
    }
}
