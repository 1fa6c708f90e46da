//! Borrows the values that a run's next plan depends on.

use super::Coordinator;
use super::driver::{Event, RunDriver};
use crate::rpc::{BorrowValues, CALL_TIMEOUT, LentValue, LentValues};
use crate::services::{Hold, Release};
use futures::future::join_all;
use hashfold_model::{Handle, NodeIndex, StepIndex};
use hashfold_scheduler::{Lender, RunId};

/// Keeps a request below 1 MiB.
const MAX_REQUESTED_VALUE_COUNT: usize = 16_384;

#[derive(Default)]
pub(crate) struct BorrowedValues {
    loans: Vec<(StepIndex, Lender, Hold)>,
    awaited_steps: Vec<StepIndex>,
}

impl Coordinator {
    /// A node that does not answer lends nothing.
    async fn borrow_from_node(
        &self,
        run: RunId,
        node: NodeIndex,
        values: &[(StepIndex, Handle)],
    ) -> BorrowedValues {
        let request = BorrowValues { run, values: values.to_vec() };
        let reply = self.transport.call(node, request, CALL_TIMEOUT).await;
        let log_error = |error: &_| tracing::debug!(%error, node, "cannot borrow values");
        let take_loan = |LentValue { step, loan, has_closure }| {
            (step, Lender { node, has_closure }, self.loans.create_hold(Release::Loan(run, loan)))
        };
        let LentValues { values, awaited_steps } = reply.inspect_err(log_error).unwrap_or_default();
        BorrowedValues { loans: values.into_iter().map(take_loan).collect(), awaited_steps }
    }
}

impl RunDriver {
    pub(super) fn borrow_values(&mut self) {
        let Some(mut requests) = self.progress.take_value_requests() else { return };
        tracing::trace!(target: "mechanism", "survey");
        let (coordinator, run) = (self.coordinator.clone(), self.id);
        let view = coordinator.get_view();
        requests.retain(|node, _| coordinator.is_responsive(&view, *node));
        self.spawn_event(async move {
            let batches = requests.iter().flat_map(|(node, values)| {
                values.chunks(MAX_REQUESTED_VALUE_COUNT).map(|batch| (*node, batch))
            });
            let calls = batches.map(|(node, batch)| coordinator.borrow_from_node(run, node, batch));
            let calls: Vec<_> = calls.collect();
            let mut values = BorrowedValues::default();
            for BorrowedValues { loans, awaited_steps } in join_all(calls).await {
                values.loans.extend(loans);
                values.awaited_steps.extend(awaited_steps);
            }
            Event::Borrowed(values)
        });
    }

    /// Keeps one loan of each value.
    pub(super) fn handle_borrowed_values(&mut self, borrowed: BorrowedValues) {
        let BorrowedValues { loans: mut values, awaited_steps } = borrowed;
        values.sort_by_key(|(step, lender, _)| (*step, !lender.has_closure));
        values.dedup_by_key(|(step, ..)| *step);
        self.progress.handle_lenders(
            values.iter().map(|(step, lender, _)| (*step, *lender)),
            &awaited_steps,
        );
        self.borrowed_values.extend(values.into_iter().map(|(step, _, hold)| (step, hold)));
    }

    pub(super) fn release_borrowed_values(&mut self) {
        self.progress.release_dead_values();
        self.borrowed_values.retain(|step, _| self.progress.is_borrowed(*step));
    }
}
