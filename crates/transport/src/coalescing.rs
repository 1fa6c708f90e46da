//! Lets the relayed requests of one fan-out share a write for each relay.
//!
//! A connection's task may run on another thread as soon as it is woken, and then writes each packet alone.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Waker;

thread_local! {
    /// `None` unless this thread is polling [`coalesce_sends`].
    static DEFERRED_WAKERS: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

/// Restores the enclosing scope, also after a panic.
struct Scope(Option<Vec<Waker>>);

impl Drop for Scope {
    fn drop(&mut self) {
        DEFERRED_WAKERS.replace(self.0.take()).into_iter().flatten().for_each(Waker::wake);
    }
}

/// The relayed packets that one poll of `future` sends are written after that poll, which must be short.
pub async fn coalesce_sends<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    poll_fn(|context| {
        let _scope = Scope(DEFERRED_WAKERS.replace(Some(Vec::new())));
        future.as_mut().poll(context)
    })
    .await
}

/// Wakes a connection's task at the end of the current [`coalesce_sends`] poll, or else at once.
pub(crate) fn wake_after_poll(waker: Waker) {
    DEFERRED_WAKERS.with_borrow_mut(|wakers| match wakers {
        Some(wakers) => wakers.push(waker),
        None => waker.wake(),
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    struct WakeCount(AtomicU32);

    impl std::task::Wake for WakeCount {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[tokio::test]
    async fn waker_is_deferred_only_until_the_end_of_its_poll() {
        let count = Arc::new(WakeCount(0.into()));
        coalesce_sends(async {
            wake_after_poll(count.clone().into());
            assert_eq!(count.0.load(Relaxed), 0);
            tokio::task::yield_now().await;
            assert_eq!(count.0.load(Relaxed), 1);
        })
        .await;
        wake_after_poll(count.clone().into());
        assert_eq!(count.0.load(Relaxed), 2);
    }
}
