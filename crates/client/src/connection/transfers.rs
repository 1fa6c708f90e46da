//! Tells whether a node refuses a transfer because the client's other transfers have its memory.

use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::Instant;

/// A node refuses a request within half of this time, so an older one was admitted.
const MAX_ADMISSION_TIME: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Transfers {
    start_times: Mutex<Vec<Weak<Instant>>>,
    last_success_time: Mutex<Option<Instant>>,
}

impl Transfers {
    pub async fn run_transfer<T, E>(
        &self,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let start_time = Arc::new(Instant::now());
        {
            let mut start_times = self.start_times.lock();
            start_times.retain(|time| time.strong_count() > 0);
            start_times.push(Arc::downgrade(&start_time));
        }
        transfer.await.inspect(|_| *self.last_success_time.lock() = Some(Instant::now()))
    }

    pub fn has_progressed_since(&self, time: Instant) -> bool {
        let is_admitted = |start_time: Arc<Instant>| start_time.elapsed() > MAX_ADMISSION_TIME;
        *self.last_success_time.lock() > Some(time)
            || self.start_times.lock().iter().filter_map(Weak::upgrade).any(is_admitted)
    }
}
