//! A node's task group, which can be shut down or paused as a whole.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Poll, Waker};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tracing::Span;

/// Spawns the tasks of one node. Clones share the group.
#[derive(Clone)]
pub struct Tasks {
    group: Arc<Group>,
    runtime: Handle,
}

#[derive(Default)]
struct Group {
    is_simulated: bool,
    span: Option<Span>,
    is_paused: AtomicBool,
    is_shut_down: AtomicBool,
    next_task_id: AtomicU64,
    /// Every task that has returned `Pending` and not ended. Ordered, so that simulations repeat.
    wakers: Mutex<BTreeMap<u64, Waker>>,
}

impl Group {
    fn wake_all_tasks(&self) {
        let wakers: Vec<Waker> = self.wakers.lock().values().cloned().collect();
        wakers.into_iter().for_each(Waker::wake);
    }

    async fn run_member(&self, future: impl Future<Output = ()>) {
        let mut future = pin!(future);
        let mut registration = None;
        poll_fn(|context| {
            let _entered = self.span.as_ref().map(Span::enter);
            if self.is_shut_down.load(Ordering::SeqCst) {
                return Poll::Ready(());
            }
            if !self.is_paused.load(Ordering::SeqCst) && future.as_mut().poll(context).is_ready() {
                return Poll::Ready(());
            }
            if registration.is_none() {
                let task_id = self.next_task_id.fetch_add(1, Ordering::Relaxed);
                self.wakers.lock().insert(task_id, context.waker().clone());
                registration = Some(Registration { group: self, task_id });
                // A shutdown on another thread may have missed this waker.
                if self.is_shut_down.load(Ordering::SeqCst) {
                    return Poll::Ready(());
                }
            }
            Poll::Pending
        })
        .await;
    }
}

struct Registration<'a> {
    group: &'a Group,
    task_id: u64,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let waker = self.group.wakers.lock().remove(&self.task_id);
        drop(waker);
    }
}

impl Tasks {
    /// Creates a group on the current runtime. Panics outside a runtime.
    #[expect(clippy::new_without_default, reason = "depends on the current runtime")]
    pub fn new() -> Self {
        Self { group: Arc::default(), runtime: Handle::current() }
    }

    /// Creates a group that runs blocking work inline, for a single-threaded runtime.
    pub fn simulated() -> Self {
        Self::simulated_with_span(Span::none())
    }

    /// Like `simulated`. Every task logs inside `span`, which tells the nodes of a process apart.
    pub fn simulated_with_span(span: Span) -> Self {
        let group = Arc::new(Group { is_simulated: true, span: Some(span), ..Group::default() });
        Self { group, runtime: Handle::current() }
    }

    /// The same group, spawning on `runtime`.
    pub fn with_runtime(&self, runtime: Handle) -> Self {
        Self { group: self.group.clone(), runtime }
    }

    /// Runs `future` until it ends or the group shuts down. Callable from any thread.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let group = self.group.clone();
        // Boxing keeps the wrapper from holding several copies of a large future.
        let future = Box::pin(future);
        self.runtime.spawn(async move { group.run_member(future).await });
    }

    /// Spawns `future` at once. The result is `None` if the group shuts down first.
    /// Dropping the returned future does not cancel the task.
    pub fn spawn_with_result<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        future: F,
    ) -> impl Future<Output = Option<T>> + Send + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        self.spawn(async move {
            let _ = sender.send(future.await);
        });
        async move { receiver.await.ok() }
    }

    /// Runs blocking or CPU-heavy work on a thread pool, or inline when simulated.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if self.is_simulated() {
            return work();
        }
        match self.runtime.spawn_blocking(work).await {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops the caller too.
            Err(_) => pending().await,
        }
    }

    pub fn is_simulated(&self) -> bool {
        self.group.is_simulated
    }

    pub fn is_shut_down(&self) -> bool {
        self.group.is_shut_down.load(Ordering::SeqCst)
    }

    /// Drops every task, present and future, without polling it again.
    pub fn shut_down(&self) {
        self.group.is_shut_down.store(true, Ordering::SeqCst);
        self.group.wake_all_tasks();
    }

    /// Stops polling every task, as SIGSTOP would. The clock keeps running.
    pub fn pause(&self) {
        self.group.is_paused.store(true, Ordering::SeqCst);
    }

    pub fn resume(&self) {
        self.group.is_paused.store(false, Ordering::SeqCst);
        self.group.wake_all_tasks();
    }
}
