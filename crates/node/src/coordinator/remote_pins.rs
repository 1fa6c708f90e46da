//! Acquires remote pins of the values that a run's next plan depends on.

use super::Coordinator;
use super::driver::{Event, RunDriver};
use crate::rpc::{AcquirePins, CALL_TIMEOUT, PinnedValue, PinnedValues};
use crate::services::{Hold, Release};
use futures::future::join_all;
use hashfold_model::{Handle, NodeIndex, StepIndex};
use hashfold_scheduler::{PinHolder, RunId};

/// Keeps a request below 1 MiB.
const MAX_REQUESTED_VALUE_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct AcquiredPins {
    remote_pins: Vec<(StepIndex, PinHolder, Hold)>,
    awaited_steps: Vec<StepIndex>,
}

impl Coordinator {
    /// A node that does not answer pins nothing.
    async fn acquire_pins_from_node(
        &self,
        run: RunId,
        node: NodeIndex,
        values: &[(StepIndex, Handle)],
    ) -> AcquiredPins {
        let request = AcquirePins { run, values: values.to_vec() };
        let reply = self.transport.call(node, request, CALL_TIMEOUT).await;
        let log_error = |error: &_| tracing::debug!(%error, node, "cannot pin values");
        let accept_pin = |PinnedValue { step, remote_pin, has_closure }| {
            (
                step,
                PinHolder { node, has_closure },
                self.remote_pins.create_hold(Release::RemotePin(run, remote_pin)),
            )
        };
        let PinnedValues { values, awaited_steps } =
            reply.inspect_err(log_error).unwrap_or_default();
        AcquiredPins { remote_pins: values.into_iter().map(accept_pin).collect(), awaited_steps }
    }
}

impl RunDriver {
    pub(super) fn acquire_remote_pins(&mut self) {
        let Some(mut requests) = self.progress.take_value_requests() else { return };
        tracing::trace!(target: "mechanism", "survey");
        let (coordinator, run) = (self.coordinator.clone(), self.id);
        let view = coordinator.get_view();
        requests.retain(|node, _| coordinator.is_responsive(&view, *node));
        self.spawn_event(async move {
            let batches = requests.iter().flat_map(|(node, values)| {
                values.chunks(MAX_REQUESTED_VALUE_COUNT).map(|batch| (*node, batch))
            });
            let calls =
                batches.map(|(node, batch)| coordinator.acquire_pins_from_node(run, node, batch));
            let calls: Vec<_> = calls.collect();
            let mut values = AcquiredPins::default();
            for AcquiredPins { remote_pins, awaited_steps } in join_all(calls).await {
                values.remote_pins.extend(remote_pins);
                values.awaited_steps.extend(awaited_steps);
            }
            Event::PinsAcquired(values)
        });
    }

    /// Keeps one remote pin of each value.
    pub(super) fn handle_acquired_pins(&mut self, acquired: AcquiredPins) {
        let AcquiredPins { remote_pins: mut values, awaited_steps } = acquired;
        values.sort_by_key(|(step, holder, _)| (*step, !holder.has_closure));
        values.dedup_by_key(|(step, ..)| *step);
        self.progress.handle_pin_holders(
            values.iter().map(|(step, holder, _)| (*step, *holder)),
            &awaited_steps,
        );
        self.remote_pin_holds.extend(values.into_iter().map(|(step, _, hold)| (step, hold)));
    }

    pub(super) fn release_remote_pins(&mut self) {
        self.progress.release_dead_values();
        self.remote_pin_holds.retain(|step, _| self.progress.is_pinned(*step));
    }
}
