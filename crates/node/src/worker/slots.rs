//! The threads that execute steps. At most `slot_count` of them run at once.

use super::execution::{Attempt, Ending, Stop};
use super::{State, Task};
use crate::Node;
use parking_lot::MutexGuard;
use std::time::Duration;
use tokio::time::Instant;

/// Virtual time that one unit of fuel takes in the simulation.
const SIMULATED_NANOSECONDS_PER_FUEL: u64 = 1;

/// Ends the threads when the node's tasks are dropped.
struct CloseGuard(Node);

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.0.worker.state.lock().is_closed = true;
        self.0.worker.step_available.notify_all();
    }
}

impl Node {
    pub(super) fn start_slots(&self) -> std::io::Result<()> {
        if self.tasks.is_simulated() {
            (0..self.options.slot_count)
                .for_each(|_| self.tasks.spawn(self.clone().run_simulated_slot()));
            return Ok(());
        }
        let guard = CloseGuard(self.clone());
        self.tasks.spawn(async move {
            let _guard = guard;
            std::future::pending().await
        });
        self.tasks.spawn(self.clone().enforce_timeouts());
        for index in 0..self.options.count_execution_threads() {
            let node = self.clone();
            #[expect(clippy::disallowed_methods, reason = "a simulated node has returned above")]
            std::thread::Builder::new()
                .name(format!("execution-{index}"))
                .stack_size(self.options.execution_stack_bytes)
                .spawn(move || node.run_execution_thread())?;
        }
        Ok(())
    }

    /// Returns the next step with its cancellation group.
    fn take_slot(&self, state: &mut State) -> Option<(Task, u64)> {
        let is_free = state.count_free_slots() > 0 && state.resuming_count == 0;
        let task = is_free.then(|| state.queue.start_step()).flatten()?;
        state.busy_slot_count += 1;
        let group = state.executions.insert(&task, self.compute_timeout(&task));
        Some((task, group))
    }

    fn release_slot(&self, state: &mut State, (task, group): (Task, u64), attempt: Attempt) {
        self.advance_clock(state);
        state.busy_slot_count -= 1;
        let interruption = state.executions.remove(group);
        self.conclude_attempt(state, task, attempt, interruption);
    }

    /// The thread that finishes a step sends its value and starts the next one, so that an edge of
    /// the graph wakes no other thread of this node.
    fn run_execution_thread(self) {
        let mut state = self.worker.state.lock();
        while !state.is_closed {
            let next = self.take_slot(&mut state);
            let effects = self.poll_worker(&mut state);
            if let Some((mut task, group)) = next {
                let attempt = MutexGuard::unlocked(&mut state, || {
                    self.perform_effects(effects);
                    self.execute_task(&mut task, group)
                });
                self.release_slot(&mut state, (task, group), attempt);
            } else if !effects.is_empty() {
                MutexGuard::unlocked(&mut state, || self.perform_effects(effects));
            } else {
                self.worker.step_available.wait(&mut state);
                self.advance_clock(&mut state);
            }
        }
    }

    async fn run_simulated_slot(self) {
        let mut next = None;
        loop {
            let Some((mut task, group)) =
                next.or_else(|| self.update_worker(|s| self.take_slot(s)))
            else {
                self.worker.simulated_step_available.notified().await;
                next = None;
                continue;
            };
            let (start_time, timeout) = (Instant::now(), self.compute_timeout(&task));
            let mut attempt = self.execute_task(&mut task, group);
            let fuel = attempt.continuation.usage.fuel;
            let duration = Duration::from_nanos(fuel * SIMULATED_NANOSECONDS_PER_FUEL);
            let wait_for_interruption = async {
                while !self.worker.state.lock().executions.is_interrupted(group) {
                    self.worker.simulated_interruption.notified().await;
                }
            };
            if tokio::time::timeout(duration.min(timeout), wait_for_interruption).await.is_ok() {
                attempt.ending = Ending::Stopped(Stop::Unable);
            } else if duration > timeout {
                attempt.ending = Ending::Stopped(Stop::TimedOut);
            }
            attempt.executing = duration.min(start_time.elapsed());
            next = self.update_worker(|state| {
                self.release_slot(state, (task, group), attempt);
                self.take_slot(state)
            });
        }
    }

    /// Blocks the calling execution on `future`, and lends its slot to another step meanwhile.
    ///
    /// If no thread is spare, it keeps the slot, or with `is_optional` returns `None` at once.
    /// A future that needs a slot must be optional. It also returns `None` when the node stops.
    pub(super) fn block_without_slot<T: Send + 'static>(
        &self,
        cancellation_group: u64,
        is_optional: bool,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        if self.tasks.is_simulated() {
            return None;
        }
        let spare_count = self.options.count_execution_threads() - self.options.slot_count;
        let is_released = self.update_worker(|state| {
            let is_released = state.blocked_count < spare_count;
            state.blocked_count += u32::from(is_released);
            state.busy_slot_count -= u32::from(is_released);
            state.executions.set_blocked(cancellation_group, is_released || !is_optional);
            is_released
        });
        if is_optional && !is_released {
            return None;
        }
        let result = futures::executor::block_on(self.tasks.spawn_with_result(future));
        let mut state = self.worker.state.lock();
        if is_released {
            state.resuming_count += 1;
            while state.busy_slot_count >= self.options.slot_count {
                self.worker.slot_available.wait(&mut state);
            }
            self.advance_clock(&mut state);
            state.resuming_count -= 1;
            state.blocked_count -= 1;
            state.busy_slot_count += 1;
            self.wake_slot(&state);
        }
        state.executions.set_blocked(cancellation_group, false);
        result
    }
}
