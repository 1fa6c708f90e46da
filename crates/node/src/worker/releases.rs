//! Tells other nodes that this node has dropped the holds of their values.

use super::Worker;
use crate::rpc::{EndRun, ReleasePins};
use crate::services::Release;
use hashfold_model::NodeIndex;
use hashfold_scheduler::{RemotePin, RunId};
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::mpsc;

/// Nothing waits for a release, so releases are collected. More nodes mean more holders, and so
/// fewer releases for each message.
const RELEASE_DELAY_PER_NODE: Duration = Duration::from_millis(1);
const MIN_RELEASE_DELAY: Duration = Duration::from_millis(25);
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(250);

impl Worker {
    pub(super) async fn send_releases(self, mut receiver: mpsc::UnboundedReceiver<Release>) {
        let mut releases = Vec::new();
        while receiver.recv_many(&mut releases, usize::MAX).await > 0 {
            let mut messages: BTreeMap<NodeIndex, Vec<(RunId, u64)>> = BTreeMap::new();
            for release in releases.drain(..) {
                match release {
                    Release::RemotePin(run, RemotePin { holder, partition, id }) => {
                        messages
                            .entry(holder)
                            .or_default()
                            .push((run.with_partition(partition), id));
                    }
                    Release::Run(run, workers) => {
                        self.coordinator.close_channel(run, 0);
                        self.transport.multicast(&workers, EndRun { run, epoch: 0 });
                    }
                }
            }
            for (holder, remote_pins) in messages {
                self.transport.send(holder, ReleasePins(remote_pins));
            }
            let delay = RELEASE_DELAY_PER_NODE * self.view.borrow().members().len() as u32;
            tokio::time::sleep(delay.clamp(MIN_RELEASE_DELAY, MAX_RELEASE_DELAY)).await;
        }
    }
}
