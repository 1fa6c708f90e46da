//! Lets the root locate the objects that owners miss. Only it has the job's literals and lazy thunks,
//! and one restoration serves every partition.

use super::{PartitionEvent, RETRY_DELAY};
use crate::coordinator::Coordinator;
use crate::coordinator::driver::{Event, RunDriver};
use crate::rpc::CALL_TIMEOUT;
use crate::rpc::partitions::{LocateInputs, LocatedInputs};
use hashfold_model::{Hash, Map, Set};
use hashfold_scheduler::ROOT_PARTITION;
use tokio::sync::oneshot;

/// The owners' requests that one attempt of the root answers.
#[derive(Default)]
pub(in crate::coordinator) struct InputRequests(
    Vec<(LocateInputs, oneshot::Sender<LocatedInputs>)>,
);

impl InputRequests {
    /// Adds the requested objects to the root's own.
    pub fn add_objects(&self, missing_hashes: &mut Vec<Hash>, indexes: &mut Vec<u32>) {
        for (request, _) in &self.0 {
            missing_hashes.extend(&request.missing_hashes);
            indexes.extend(&request.indexes);
        }
        missing_hashes.sort_unstable();
        missing_hashes.dedup();
        indexes.sort_unstable();
        indexes.dedup();
    }

    pub fn send_replies(self, located: &LocatedInputs) {
        for (request, reply) in self.0 {
            let indexes = Set::from_iter(request.indexes);
            let locations = located.locations.iter().filter(|(index, _)| indexes.contains(index));
            let lost_hashes = located.lost_hashes.clone();
            reply
                .send(LocatedInputs {
                    locations: locations.cloned().collect(),
                    lost_hashes,
                    ..*located
                })
                .ok();
        }
    }
}

impl Coordinator {
    pub(super) fn register_input_handler(&self) {
        self.register(|coordinator, _, request: LocateInputs| async move {
            let run = request.run;
            coordinator
                .query_driver(run, |reply| PartitionEvent::InputRequest(request, reply))
                .await
        });
    }
}

impl RunDriver {
    /// Drops `reply` unless the driver is a root whose graph has the requested objects.
    pub(super) fn queue_input_request(
        &mut self,
        request: LocateInputs,
        reply: oneshot::Sender<LocatedInputs>,
    ) {
        let object_count = self.progress.graph().objects().len();
        if let Some(root) = self.find_root()
            && request.indexes.iter().all(|index| (*index as usize) < object_count)
        {
            root.input_requests.0.push((request, reply));
        }
    }

    pub(in crate::coordinator) fn take_input_requests(&mut self) -> InputRequests {
        self.find_root().map(|root| std::mem::take(&mut root.input_requests)).unwrap_or_default()
    }

    /// `indexes` are local.
    pub(in crate::coordinator) fn request_inputs(
        &self,
        missing_hashes: Vec<Hash>,
        indexes: Vec<u32>,
    ) {
        let get_global_object = |index: &u32| self.progress.get_global_object(*index);
        let global_indexes = Vec::from_iter(indexes.iter().map(get_global_object));
        let local_indexes = Map::from_iter(global_indexes.iter().copied().zip(indexes));
        let (coordinator, root) = (self.coordinator.clone(), self.partitions().owners[0].node);
        let run = self.id.with_partition(ROOT_PARTITION);
        let request = LocateInputs { run, missing_hashes, indexes: global_indexes };
        self.spawn_event(async move {
            let reply = coordinator.call_owner(root, || request.clone(), CALL_TIMEOUT).await;
            let Ok(Some(mut located)) = reply else {
                tokio::time::sleep(RETRY_DELAY).await;
                return Event::Located(LocatedInputs::default());
            };
            let localize = |(index, location)| Some((*local_indexes.get(&index)?, location));
            located.locations = located.locations.into_iter().filter_map(localize).collect();
            Event::Located(located)
        });
    }
}
