//! Finds fast workers for the wide steps of a job, while the job is prepared.
//!
//! One machine receives all inputs of such a step, and equal machines differ in speed by a factor of two
//! or more.

use super::Coordinator;
use crate::rpc::{CALL_TIMEOUT, GetSpeed, Speed};
use hashfold_model::{Graph, NodeIndex};
use hashfold_scheduler::may_need_gatherer;
use parking_lot::Mutex;
use std::sync::Arc;

const CANDIDATE_COUNT: usize = 12;

/// The fuel a second of each worker that has answered.
#[derive(Clone, Default)]
pub(crate) struct SpeedSurvey(Arc<Mutex<Vec<(u64, NodeIndex)>>>);

impl SpeedSurvey {
    /// Fastest first. It waits for no reply.
    pub fn list_fast_nodes(&self) -> Vec<NodeIndex> {
        let mut speeds = self.0.lock();
        speeds.sort_unstable();
        speeds.iter().rev().map(|(_, node)| *node).collect()
    }
}

impl Coordinator {
    /// Asks nobody unless `graph` may need a gatherer.
    pub(crate) fn start_speed_survey(&self, graph: &Graph) -> SpeedSurvey {
        let (survey, view) = (SpeedSurvey::default(), self.get_view());
        let node_count = view.members().len();
        if node_count < self.options.scale().workers_per_gatherer
            || !may_need_gatherer(graph, node_count)
        {
            return survey;
        }
        // The neighbors of this node and of the leader relay their messages.
        let width = self.transport.get_grid_width();
        let leader = self.control.get_status().leader.unwrap_or(self.index);
        let is_relay = |node: NodeIndex| {
            let is_neighbor = |other: NodeIndex| {
                width.is_some_and(|width| {
                    node / width == other / width || node % width == other % width
                })
            };
            [self.index, leader].into_iter().any(|other| node == other || is_neighbor(other))
        };
        let mut workers = self.list_workers(&view);
        workers.retain(|worker| !is_relay(worker.node));
        // Concurrent jobs ask different workers.
        let stride = workers.len().div_ceil(CANDIDATE_COUNT).max(1);
        let candidates =
            workers.iter().skip(self.create_serial() as usize % stride).step_by(stride);
        for node in candidates.map(|worker| worker.node) {
            let (transport, survey) = (self.transport.clone(), survey.clone());
            self.tasks.spawn(async move {
                if let Ok(Speed { fuel_per_second: Some(fuel_per_second), .. }) =
                    transport.call(node, GetSpeed { measures_cpu: true }, CALL_TIMEOUT).await
                {
                    tracing::debug!(node, fuel_per_second, "a worker has measured its speed");
                    survey.0.lock().push((fuel_per_second, node));
                }
            });
        }
        survey
    }
}
