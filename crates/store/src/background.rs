//! Background work that ends with its owner.

use crate::Result;
use hashfold_transport::Tasks;
use parking_lot::RwLock;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::Notify;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Lets an owner stop its background work, so that its files can be reopened or removed.
#[derive(Default)]
pub(crate) struct Shutdown {
    is_requested: AtomicBool,
    /// Held for reading by each piece of running work.
    activity: RwLock<()>,
    requested: Notify,
}

impl Shutdown {
    pub fn is_requested(&self) -> bool {
        self.is_requested.load(Ordering::SeqCst)
    }

    /// Runs `work` whenever `trigger` is notified, `delay` later, and retries it after an error.
    pub fn spawn_worker(
        self: &Arc<Self>,
        tasks: &Tasks,
        trigger: Arc<Notify>,
        delay: Duration,
        work: impl Fn() -> Result<()> + Clone + Send + Sync + 'static,
    ) {
        let (shutdown, runner) = (self.clone(), tasks.clone());
        tasks.spawn(async move {
            loop {
                let requested = shutdown.requested.notified();
                if shutdown.is_requested() {
                    return;
                }
                tokio::select! {
                    biased;
                    () = requested => return,
                    () = trigger.notified() => {}
                }
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                let (shutdown, work) = (shutdown.clone(), work.clone());
                let guarded_work = move || {
                    let _activity = shutdown.activity.read();
                    if shutdown.is_requested() { Ok(()) } else { work() }
                };
                if let Err(error) = runner.run_blocking(guarded_work).await {
                    tracing::warn!(%error, "background storage work failed and will be retried");
                    tokio::time::sleep(RETRY_DELAY).await;
                    trigger.notify_one();
                }
            }
        });
    }
}

/// Requests the shutdown when dropped, and waits for running work to notice it.
pub(crate) struct ShutdownGuard(pub Arc<Shutdown>);

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        self.0.is_requested.store(true, Ordering::SeqCst);
        self.0.requested.notify_waiters();
        drop(self.0.activity.write());
    }
}
