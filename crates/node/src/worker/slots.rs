//! The threads that execute steps. At most `slot_count` of them run steps of one class of jobs at once.

use super::execution::{Attempt, Ending};
use super::running::Phase;
use super::sharing::QUANTUM;
use super::{State, Task, Worker};
use crate::types::Stop;
use hashfold_scheduler::RetryReason;
use parking_lot::MutexGuard;
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::Instant;

const POLLING_TIME: Duration = Duration::from_micros(500);
/// Threads poll whenever they may if two thirds of their polls find a step, and otherwise rarely.
const POLLING_REWARD: i32 = 4;
const POLLING_PENALTY: i32 = 8;
const MAX_POLLING_CREDIT: i32 = 64;
/// Together they take about 50 µs.
const LOCK_ATTEMPT_COUNT: u32 = 256;
const PAUSES_PER_LOCK_ATTEMPT: u32 = 8;

/// Ends the threads when the node's tasks are dropped.
struct CloseGuard(Worker);

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.step_available.notify_all();
    }
}

impl State {
    fn take_polling_turn(&mut self) -> bool {
        if self.polling_count >= self.count_free_slots() || !self.queue.expects_short_step() {
            return false;
        }
        self.polling_credit += i32::from(self.polling_credit <= 0);
        self.polling_credit > 0
    }
}

impl Worker {
    pub(super) fn start_slots(&self) -> std::io::Result<()> {
        if self.tasks.is_simulated() {
            (0..self.options.count_running_threads())
                .for_each(|_| self.tasks.spawn(self.clone().run_simulated_slot()));
            return Ok(());
        }
        let guard = CloseGuard(self.clone());
        self.tasks.spawn(async move {
            let _guard = guard;
            std::future::pending().await
        });
        self.tasks.spawn(self.clone().enforce_timeouts());
        let mut state = self.state.lock();
        (0..self.options.slot_count).try_for_each(|_| self.start_thread(&mut state))
    }

    fn start_thread(&self, state: &mut State) -> std::io::Result<()> {
        let worker = self.clone();
        #[expect(clippy::disallowed_methods, reason = "a simulated node starts no thread")]
        std::thread::Builder::new()
            .name(format!("execution-{}", state.thread_count))
            .stack_size(self.options.execution_stack_bytes)
            .spawn(move || worker.run_execution_thread())?;
        state.thread_count += 1;
        Ok(())
    }

    /// Wakes the executions that can continue, and a thread for a step that can start.
    pub(super) fn wake_slot(&self, state: &mut State) {
        let mut resuming = state.executions.iter().filter(|entry| entry.phase == Phase::Resuming);
        if state.executions.resuming_count() > 0
            && resuming.any(|entry| state.can_resume(entry.get_class()))
        {
            self.slot_available.notify_all();
        }
        if !state.can_start_step() {
            return;
        }
        if self.tasks.is_simulated() {
            self.simulated_step_available.notify_one();
        } else if state.polling_count > 0 {
            self.step_signal.fetch_add(1, Ordering::Relaxed);
        } else if state.executions.iter().len() < state.thread_count {
            self.step_available.notify_one();
        } else if let Err(error) = self.start_thread(state) {
            tracing::warn!(%error, state.thread_count, "cannot start another execution thread");
        }
    }

    /// Returns the next step with its cancellation group.
    fn take_slot(&self, state: &mut State) -> Option<(Task, u64)> {
        let task = state.start_step()?;
        let group = state.executions.insert(&task, self.compute_timeout(&task));
        Some((task, group))
    }

    fn release_slot(&self, state: &mut State, (task, group): (Task, u64), mut attempt: Attempt) {
        self.advance_clock(state);
        let (interruption, history) = state.executions.remove(group);
        attempt.continuation.history = history;
        let (step, duration_us) = (task.step_id.step, attempt.executing.as_micros() as u64);
        let (partition, input_count) = (task.step_id.run.partition, task.values.len());
        let waiting_us = attempt.waiting.as_micros() as u64;
        tracing::trace!(target: "execution", step, duration_us, waiting_us, partition, input_count);
        if history.memory_bytes > 0 {
            self.memory_available.notify_all();
        }
        self.conclude_attempt(state, task, attempt, interruption);
    }

    /// The thread that finishes a step sends its value and starts the next one, so that an edge of
    /// the graph wakes no other thread of this node.
    fn run_execution_thread(self) {
        (self.options.initialize_execution_thread)();
        let clock = self.options.processor.create_thread_clock();
        let mut state = self.state.lock();
        let mut has_polled = false;
        while !state.is_closed {
            let next = self.take_slot(&mut state);
            let effects = self.poll_worker(&mut state);
            if let Some((mut task, group)) = next {
                state.executions.get_mut(group).stalls.clock = clock.clone();
                drop(state);
                self.perform_effects(effects);
                let attempt = self.execute_task(&mut task, group);
                state = self.lock_state_without_parking();
                self.release_slot(&mut state, (task, group), attempt);
                has_polled = false;
            } else if !effects.is_empty() {
                MutexGuard::unlocked(&mut state, || self.perform_effects(effects));
            } else if !has_polled && state.take_polling_turn() {
                has_polled = !self.poll_for_step(&mut state);
            } else {
                self.step_available.wait(&mut state);
                self.advance_clock(&mut state);
            }
        }
    }

    /// Other slots hold the lock for a few microseconds, and waking a parked thread takes much longer.
    fn lock_state_without_parking(&self) -> MutexGuard<'_, State> {
        let try_lock = |_| {
            self.state.try_lock().or_else(|| {
                (0..PAUSES_PER_LOCK_ATTEMPT).for_each(|_| std::hint::spin_loop());
                None
            })
        };
        (0..LOCK_ATTEMPT_COUNT).find_map(try_lock).unwrap_or_else(|| self.state.lock())
    }

    /// Waits briefly without sleeping, since waking a thread takes as long as a short step.
    /// Returns whether a step became runnable.
    fn poll_for_step(&self, state: &mut MutexGuard<State>) -> bool {
        let signal = &self.step_signal;
        let (initial_count, deadline) =
            (signal.load(Ordering::Relaxed), Instant::now() + POLLING_TIME);
        state.polling_count += 1;
        MutexGuard::unlocked(state, || {
            while signal.load(Ordering::Relaxed) == initial_count && Instant::now() < deadline {
                std::thread::yield_now();
            }
        });
        state.polling_count -= 1;
        self.advance_clock(state);
        let has_step = signal.load(Ordering::Relaxed) != initial_count;
        let change = if has_step { POLLING_REWARD } else { -POLLING_PENALTY };
        state.polling_credit = MAX_POLLING_CREDIT.min(state.polling_credit + change);
        has_step
    }

    async fn run_simulated_slot(self) {
        let mut next = None;
        loop {
            let Some((mut task, group)) =
                next.or_else(|| self.update_worker(|s| self.take_slot(s)))
            else {
                self.simulated_step_available.notified().await;
                next = None;
                continue;
            };
            let (start_time, timeout) = (Instant::now(), self.compute_timeout(&task));
            let mut attempt = self.execute_task(&mut task, group);
            let fuel = attempt.continuation.usage.fuel;
            let fuel_per_second = self.options.processor.measure_fuel_per_second();
            let duration =
                Duration::from_secs(fuel) / fuel_per_second.try_into().unwrap_or(u32::MAX);
            let wait_for_interruption = async {
                while !self.state.lock().executions.get(group).is_interrupted() {
                    self.simulated_interruption.notified().await;
                }
            };
            if tokio::time::timeout(duration.min(timeout), wait_for_interruption).await.is_ok() {
                attempt.ending = Ending::Stopped(Stop::Unable(RetryReason::Cancelled));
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
        group: u64,
        is_optional: bool,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        if self.tasks.is_simulated() {
            return None;
        }
        let is_released = self.update_worker(|state| {
            let is_released = state.executions.blocked_count() < self.options.count_spare_threads();
            if is_released {
                state.executions.set_phase(group, Phase::Blocked);
            }
            state.executions.set_blocked(group, is_released || !is_optional);
            is_released
        });
        if is_optional && !is_released {
            return None;
        }
        let result = futures::executor::block_on(self.tasks.spawn_with_result(future));
        let mut state = self.state.lock();
        if is_released {
            self.advance_clock(&mut state);
            state.executions.set_phase(group, Phase::Resuming);
            // An interrupted execution only releases its instance, which another may be waiting for.
            while let entry = state.executions.get(group)
                && !entry.is_interrupted()
                && !state.can_resume(entry.get_class())
            {
                self.slot_available.wait_for(&mut state, QUANTUM);
            }
            state.executions.set_phase(group, Phase::Running);
        }
        state.executions.set_blocked(group, false);
        result
    }
}
