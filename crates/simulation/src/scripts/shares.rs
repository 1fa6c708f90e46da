//! A recipient submits a shared graph while its owner unshares, releases and deletes, and nodes stop.
//!
//! The checker knows nothing of shares, so the recipient's requests are judged here.

use super::{OTHER_TENANT as RECIPIENT, OWNER, Script, list_root_hashes};
use crate::checker::Job;
use crate::client::{Client, Result, describe_error};
use crate::faults::RECOVERY_TIMEOUT;
use crate::workload::Workload;
use bytes::Bytes;
use hashfold_control::Share;
use hashfold_model::{Hash, JobId};
use hashfold_node::{Answer, JobError, JobOptions, ObjectStatus};
use hashfold_oracle::{Expectation, Interval, ShareOracle};
use std::sync::Arc;
use tokio::time::sleep;

const ROUND_COUNT: u8 = 8;
const MAX_RACE_OFFSET_MS: u64 = 150;

impl Client {
    /// Every attempt passes one revision, as the real client's do.
    async fn change_share(&mut self, share: Share, is_added: bool) -> Result<Interval> {
        let start = self.advance_time();
        loop {
            let reading = self.call(|node| async move {
                node.control().wait_for_read_barrier().await.map_err(describe_error)?;
                Ok(Some(node.control().get_shares().get_revision(share.owner)))
            });
            let revision = reading.await?;
            let changing = self.call(|node| async move {
                let result = match is_added {
                    true => node.retention.share_job(share, revision).await,
                    false => {
                        let revision = revision.map(|revision| (share.owner, revision));
                        node.retention.unshare_job(share, revision).await.map(drop)
                    }
                };
                match result {
                    Err(JobError::Refused(_)) => Ok(false),
                    result => result.map(|()| true).map_err(describe_error),
                }
            });
            if changing.await? {
                return Ok(Interval { start, end: self.advance_time() });
            }
        }
    }

    /// Returns whether the job has started.
    async fn submit_variation(
        &mut self,
        job: JobId,
        description: Bytes,
        execute_twice: bool,
    ) -> Result<bool> {
        self.call(|node| {
            let (description, options) =
                (description.clone(), JobOptions { execute_twice, ..JobOptions::default() });
            async move {
                match node.jobs.submit_job(RECIPIENT, job, description, options).await {
                    Err(JobError::UnknownObjects(_)) => {
                        node.control().wait_for_read_barrier().await.map_err(describe_error)?;
                        Ok(node.control().get_job(job).map_err(describe_error)?.is_some())
                    }
                    result => result.map(|()| true).map_err(describe_error),
                }
            }
        })
        .await
    }
}

impl Script {
    pub(super) async fn run_shares(&mut self) -> Result<()> {
        let mut oracle = ShareOracle::default();
        for round in 0..ROUND_COUNT {
            let workload =
                Arc::new(Workload::generate(self.random.draw_seed(), 20, &[], &mut self.random));
            let job =
                self.client.upload_and_submit_job(OWNER, &workload, workload.graph.clone()).await?;
            let answers = self.client.wait_for_outputs(&job).await?;
            let results =
                Vec::from_iter(answers.iter().filter_map(|answer| Some(answer.get_result()?.hash)));
            let share =
                Share { owner: OWNER, job: job.id, recipient: RECIPIENT, expires_at_ms: None };
            oracle.record_share(
                job.id,
                results.iter().copied().collect(),
                self.client.change_share(share, true).await?,
            );
            if self.random.draw_bool(0.5) {
                self.client.release_job(OWNER, job.id).await?;
                self.restart_running_nodes().await?;
            }
            self.check_access(&oracle, &results).await?;

            let variation = JobId([round + 1; 16]);
            let (has_started, unshare) = self.race_variation(&job, share, variation).await?;
            oracle.record_unshare(job.id, unshare);
            if has_started {
                self.check_variation(variation, &answers).await?;
            }
            // A node may have stopped between borrowing and the job's start.
            sleep(2 * super::SWEEP_DURATION).await;
            self.check_access(&oracle, &[results, list_root_hashes(&workload.inputs)].concat())
                .await?;
        }
        self.check_all_objects().await
    }

    async fn race_variation(
        &mut self,
        job: &Job,
        share: Share,
        variation: JobId,
    ) -> Result<(bool, Interval)> {
        let delays = [(); 3].map(|()| self.random.draw_duration(MAX_RACE_OFFSET_MS));
        let mut stopped_nodes = self.random.shuffle_items(self.cluster.list_machines());
        stopped_nodes.truncate(self.random.draw_count(0..3));
        let [mut recipient, mut owner] = [(); 2]
            .map(|()| Client::new(self.cluster.clone(), self.random.draw_seed(), RECOVERY_TIMEOUT));
        let executes_twice = self.random.draw_bool(0.5);
        let submitting = async {
            sleep(delays[0]).await;
            recipient.submit_variation(variation, job.graph.encode().into(), executes_twice).await
        };
        let removing = async {
            sleep(delays[1]).await;
            let interval = owner.change_share(share, false).await?;
            owner.release_job(OWNER, job.id).await?;
            owner.delete_objects(OWNER, list_root_hashes(&job.workload.inputs), true).await?;
            Result::<_>::Ok(interval)
        };
        let stopping = async {
            sleep(delays[2]).await;
            self.stop_nodes(&stopped_nodes).await
        };
        let (has_started, unshare, ()) = futures::join!(submitting, removing, stopping);
        self.start_nodes(&stopped_nodes).await?;
        Ok((has_started?, unshare?))
    }

    /// The job must return the owner's results, and keep its inputs until it is released.
    async fn check_variation(&mut self, job: JobId, expected: &[Answer]) -> Result<()> {
        let waiting = self.client.call(|node| async move {
            node.jobs.wait_for_report(RECIPIENT, job).await.map_err(describe_error)
        });
        let outputs = waiting.await?.outputs;
        if !outputs.iter().map(Answer::get_result).eq(expected.iter().map(Answer::get_result)) {
            return Err(format!("the recipient's job returns {outputs:?}, expected {expected:?}"));
        }
        sleep(super::SWEEP_DURATION).await;
        self.restart_running_nodes().await?;
        for output in outputs.iter().filter(|output| output.get_result().is_some()).take(2) {
            let computation = output.computation;
            let verifying = self.client.call(|node| async move {
                node.jobs.verify_step(RECIPIENT, computation, true).await.map_err(describe_error)
            });
            let answer = verifying.await?;
            if answer.status != output.status {
                return Err(format!("the recipient's verification returns {answer:?}"));
            }
        }
        let releasing = self.client.call(|node| async move {
            node.retention.release_job(RECIPIENT, job).await.map_err(describe_error)
        });
        releasing.await.map(drop)
    }

    async fn check_access(&mut self, oracle: &ShareOracle, hashes: &[Hash]) -> Result<()> {
        let start = self.client.advance_time();
        let locating = self.client.call(|node| {
            let hashes = hashes.to_vec();
            async move {
                let statuses = node.retention.locate_readable_objects(RECIPIENT, &hashes).await;
                let is_conclusive = !statuses.contains(&ObjectStatus::Unreachable);
                is_conclusive.then_some(statuses).ok_or("an object is unreachable".into())
            }
        });
        let (statuses, end) = (locating.await?, self.client.advance_time());
        for (hash, status) in hashes.iter().zip(statuses) {
            let expectation = oracle.get_expectation(*hash, Interval { start, end });
            if matches!(status, ObjectStatus::Readable(_)) != (expectation == Expectation::Readable)
            {
                return Err(format!(
                    "the recipient finds {hash} as {status:?}, expected {expectation:?}"
                ));
            }
        }
        Ok(())
    }
}
