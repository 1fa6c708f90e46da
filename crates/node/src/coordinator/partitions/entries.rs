//! Carries entries between the owners of one run.

use super::{OwnerUnreachable, PartitionEvent, RETRY_DELAY};
use crate::coordinator::Coordinator;
use crate::coordinator::driver::{Event, RunDriver};
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::partitions::ExchangeEntries;
use hashfold_scheduler::{Acknowledgement, PartitionIndex, RunOwner};
use std::sync::Arc;

impl Coordinator {
    pub(super) fn register_entry_handler(&self) {
        self.register(|coordinator, _, ExchangeEntries { run, message }| async move {
            let message = Arc::unwrap_or_clone(message);
            coordinator.query_driver(run, |reply| PartitionEvent::Entries(message, reply)).await
        });
    }
}

impl RunDriver {
    /// An entry waits for no record. A report implies that its execution is recorded, and the
    /// records under computation hashes are complete before any seal.
    pub(in crate::coordinator) fn send_entries(&mut self) {
        while self.partitions.is_some()
            && let Some(message) = self.progress.poll_owner_message()
        {
            let ((partition, _), message) = (message.receiver, Arc::new(message));
            let owner = self.partitions().owners[usize::from(partition)];
            let (coordinator, run) = (self.coordinator.clone(), self.id.with_partition(partition));
            self.spawn_event(async move {
                let create_request = || ExchangeEntries { run, message: message.clone() };
                let reply = coordinator.call_owner(owner.node, create_request, CALL_TIMEOUT).await;
                // The peer may not have received its partition yet.
                if !matches!(reply, Ok(Some(_))) {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Event::Partition(PartitionEvent::EntriesReply((partition, owner), reply))
            });
        }
    }

    pub(super) fn handle_entries_reply(
        &mut self,
        (partition, owner): (PartitionIndex, RunOwner),
        reply: Result<Option<Acknowledgement>, OwnerUnreachable>,
    ) {
        match reply {
            Ok(Some(acknowledgement)) => self.progress.handle_acknowledgement(acknowledgement),
            Ok(None) => self.progress.resend_entries(),
            Err(OwnerUnreachable) => {
                _ = self.partitions_mut().unreachable_peers.insert(partition, owner)
            }
        }
    }
}
