//! Carries the messages with which idle workers take steps from busy ones.

use super::deliveries::is_pushed;
use super::{Departure, Worker};
use crate::rpc::{Assign, CALL_TIMEOUT, RequestSteps, StepReply};
use hashfold_model::{ClusterView, Edge, NodeIndex};
use hashfold_scheduler::{Assignment, MAX_HANDOVER_INLINE_BYTES, StepRequest};
use tokio::time::Instant;

/// With a grid, a worker offers its steps to this many of the next workers in its row and in its
/// column, which need neither a relay nor a new connection.
const GRID_PEER_COUNT: usize = 2;

fn select_peers(
    view: &ClusterView,
    local_node: NodeIndex,
    near_peer_count: usize,
    grid_width: Option<NodeIndex>,
) -> Vec<NodeIndex> {
    let members = view.members().iter().filter(|member| member.can_execute());
    let mut nodes: Vec<NodeIndex> = members.map(|member| member.index).collect();
    let start = nodes.partition_point(|node| *node < local_node);
    nodes.rotate_left(start);
    nodes.retain(|node| *node != local_node);
    if let Some(width) = grid_width {
        let row = nodes.iter().filter(|node| *node / width == local_node / width);
        let column = nodes.iter().filter(|node| *node % width == local_node % width);
        let mut peers =
            Vec::from_iter(row.take(GRID_PEER_COUNT).chain(column.take(GRID_PEER_COUNT)));
        // The next worker connects all of them, also if few nodes execute.
        peers.extend(nodes.first().filter(|next| !peers.contains(next)));
        return peers.into_iter().copied().collect();
    }
    let is_peer = |offset: usize| offset < near_peer_count || offset.is_power_of_two();
    nodes.into_iter().enumerate().filter(|(offset, _)| is_peer(*offset)).map(|(_, n)| n).collect()
}

fn trace_handover(assignment: &Assignment, receiver: NodeIndex) {
    if tracing::enabled!(target: "mechanism", tracing::Level::TRACE) {
        for assigned in &assignment.steps {
            tracing::trace!(target: "mechanism", step = assigned.step, receiver, "handover");
        }
        let is_moved = |edge: &Edge| assignment.steps.iter().any(|s| Edge::Strict(s.step) == *edge);
        if assignment.steps.iter().flat_map(|assigned| &assigned.edges).any(is_moved) {
            tracing::trace!(target: "mechanism", "moved successors");
        }
    }
}

impl Worker {
    /// The workers that are offered any step of this one.
    pub(super) fn list_peers(&self, view: &ClusterView) -> Vec<NodeIndex> {
        let near_peer_count = self.options.scale().near_peer_count;
        select_peers(view, self.index, near_peer_count, self.transport.get_grid_width())
    }

    /// A suspect, slow or cut-off node, or one with a full disk, gets no steps from coordinators either.
    pub(super) fn can_take_steps(&self) -> bool {
        self.get_view().find_member(self.index).is_some_and(|member| member.can_execute())
            && !self.store.is_cache_failing()
            && !self.control.is_cut_off()
            && !self.control.get_slow_nodes().contains(self.index)
    }

    pub(super) async fn request_steps(self, (from, request): (NodeIndex, StepRequest)) {
        let start_time = Instant::now();
        let reply = match self.can_take_steps() && !self.coordinator.is_dedicated() {
            true => {
                self.transport.call(from, RequestSteps(request.clone()), CALL_TIMEOUT).await.ok()
            }
            false => None,
        };
        // If a reply with steps is lost, their coordinator finds this node idle and sends them.
        let Some(StepReply { handover, wait }) = reply else {
            return self.update_worker(|state| {
                state.queue.handle_request_reply((from, &request), 0, None)
            });
        };
        let round_trip = start_time.elapsed();
        let step_count = handover.as_ref().map_or(0, |assign| assign.assignment.steps.len() as u32);
        if let Some(handover) = handover {
            let (run, owner) = (handover.run, handover.owner);
            let is_new = self.state.lock().queue.find_attachment(run).is_none();
            // The run may have ended here already, or without an `EndRun` for this node.
            if self.take_assignment(handover).is_some() && is_new {
                self.tasks.spawn(self.clone().remove_ended_runs(owner, vec![run]));
            }
        }
        self.update_worker(|state| {
            state.queue.record_round_trip(round_trip);
            state.queue.handle_request_reply((from, &request), step_count, wait);
        });
    }

    pub(super) fn hand_over_steps(&self, to: NodeIndex, request: &StepRequest) -> StepReply {
        let is_usable = self.view.borrow().find_member(to).is_some_and(|m| m.can_execute());
        let (departure, wait) = self.update_worker(|state| match is_usable {
            true => {
                let reply = state.queue.handle_step_request(to, request, state.count_free_slots());
                reply.0.iter().for_each(|departure| state.end_batch_after_handover(departure.run));
                reply
            }
            false => (None, None),
        });
        departure.iter().for_each(|departure| trace_handover(&departure.assignment, to));
        StepReply { handover: departure.map(|departure| self.pack_departure(departure)), wait }
    }

    fn pack_departure(&self, departure: Departure) -> Assign {
        let Departure { run, context, attachment, mut assignment, holds } = departure;
        let mut remaining_bytes = MAX_HANDOVER_INLINE_BYTES;
        for (value, hold) in assignment.values.iter_mut().zip(holds) {
            let Some((hold, is_sent)) = hold else { continue };
            let handle = value.location.handle;
            if is_sent && is_pushed(&handle, 1) && handle.size <= remaining_bytes {
                remaining_bytes -= handle.size;
                value.bytes = self.read_small_blob(&handle);
            }
            self.pin_unless_pushed((run, &attachment), value, Some(&hold));
        }
        Assign { run, owner: attachment.get_owner(), context, assignment }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Member;

    #[test]
    fn peers_are_all_other_workers_of_a_small_cluster_and_few_of_a_large_one() {
        let create_member = |index| Member { slot_count: 1, ..Member::new_voter(index) };
        let create_view = |count| ClusterView::new(1, (0..count).map(create_member).collect());
        assert_eq!(select_peers(&create_view(5), 3, 24, None), [4, 0, 1, 2]);
        assert_eq!(select_peers(&create_view(3000), 2999, 24, None).len(), 24 + 7);
        assert_eq!(select_peers(&create_view(100), 98, 24, Some(10)), [99, 90, 8, 18]);
        assert_eq!(select_peers(&create_view(100), 89, 24, Some(10)), [80, 81, 99, 9, 90]);
    }
}
