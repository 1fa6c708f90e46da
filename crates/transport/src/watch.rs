//! The subset of `tokio::sync::watch` that nodes use, with the same behaviour.
//!
//! Tokio wakes a channel's receivers in a random order that only an unstable feature can seed.
//! This channel wakes them in the order in which they began to wait, so that simulations repeat.

use parking_lot::{RecursiveRwLock, RecursiveRwLockReadGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use tokio::sync::Notify;

/// Holds a read lock, which blocks senders. Its thread may borrow the value again.
pub type Ref<'a, T> = RecursiveRwLockReadGuard<'a, T>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("every sender was dropped")]
pub struct RecvError;

struct Shared<T> {
    /// A fair lock would deadlock a nested borrow as soon as a sender waits for the outer one.
    value: RecursiveRwLock<T>,
    /// Changes only under the write lock.
    version: AtomicU64,
    sender_count: AtomicUsize,
    change: Notify,
}

pub struct Sender<T>(Arc<Shared<T>>);

pub struct Receiver<T> {
    shared: Arc<Shared<T>>,
    seen_version: u64,
}

pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        let (version, sender_count) = (AtomicU64::new(0), AtomicUsize::new(1));
        Self(Arc::new(Shared {
            value: RecursiveRwLock::new(value),
            version,
            sender_count,
            change: Notify::new(),
        }))
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { shared: self.0.clone(), seen_version: self.0.version.load(SeqCst) }
    }

    pub fn borrow(&self) -> Ref<'_, T> {
        self.0.value.read()
    }

    /// Notifies the receivers if `modify` returns true.
    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        let mut value = self.0.value.write();
        let is_modified = modify(&mut value);
        if is_modified {
            self.0.version.fetch_add(1, SeqCst);
            drop(value);
            self.0.change.notify_waiters();
        }
        is_modified
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.send_if_modified(|value| {
            modify(value);
            true
        });
    }

    pub fn send_replace(&self, mut value: T) -> T {
        self.send_modify(|previous| std::mem::swap(previous, &mut value));
        value
    }
}

impl<T: Default> Default for Sender<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.0.sender_count.fetch_add(1, SeqCst);
        Self(self.0.clone())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        if self.0.sender_count.fetch_sub(1, SeqCst) == 1 {
            self.0.change.notify_waiters();
        }
    }
}

impl<T> Shared<T> {
    /// Returns the first version that differs from `seen_version`.
    async fn wait_for_change(&self, seen_version: u64) -> Result<u64, RecvError> {
        tokio::task::consume_budget().await;
        loop {
            let change = self.change.notified();
            // Read first, so that a last value is seen before the closure.
            let is_closed = self.sender_count.load(SeqCst) == 0;
            match self.version.load(SeqCst) {
                version if version != seen_version => return Ok(version),
                _ if is_closed => return Err(RecvError),
                _ => change.await,
            }
        }
    }
}

impl<T> Receiver<T> {
    pub fn borrow(&self) -> Ref<'_, T> {
        self.shared.value.read()
    }

    pub fn borrow_and_update(&mut self) -> Ref<'_, T> {
        let value = self.shared.value.read();
        self.seen_version = self.shared.version.load(SeqCst);
        value
    }

    pub fn mark_unchanged(&mut self) {
        self.seen_version = self.shared.version.load(SeqCst);
    }

    /// Waits for a value that this receiver has not seen. Cancel-safe.
    pub async fn changed(&mut self) -> Result<(), RecvError> {
        self.seen_version = self.shared.wait_for_change(self.seen_version).await?;
        Ok(())
    }

    /// Waits until the current or a later value satisfies `predicate`. Cancel-safe.
    pub async fn wait_for(
        &mut self,
        mut predicate: impl FnMut(&T) -> bool,
    ) -> Result<Ref<'_, T>, RecvError> {
        tokio::task::consume_budget().await;
        loop {
            {
                let value = self.shared.value.read();
                self.seen_version = self.shared.version.load(SeqCst);
                if predicate(&value) {
                    return Ok(value);
                }
            }
            self.shared.wait_for_change(self.seen_version).await?;
        }
    }
}

impl<T> Clone for Receiver<T> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), seen_version: self.seen_version }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn last_value_is_seen_before_the_closure() {
        let (sender, mut receiver) = channel(0);
        assert!(!sender.send_if_modified(|_| false));
        assert_eq!(receiver.changed().now_or_never(), None);
        assert_eq!(sender.send_replace(1), 0);
        drop(sender);
        assert_eq!(receiver.changed().await, Ok(()));
        assert_eq!(receiver.changed().await, Err(RecvError));
        assert!(receiver.wait_for(|value| *value == 1).await.is_ok());
        assert!(receiver.wait_for(|value| *value == 2).await.is_err());
    }

    #[test]
    #[allow(clippy::disallowed_methods)]
    fn waiting_sender_does_not_block_a_nested_borrow() {
        let (sender, receiver) = channel(0);
        let outer_value = receiver.borrow();
        let thread = std::thread::spawn(move || sender.send_replace(1));
        // The lock does not show when the sender begins to wait.
        for _ in 0..100 {
            std::thread::sleep(std::time::Duration::from_millis(1));
            assert_eq!(receiver.shared.value.try_read().as_deref(), Some(&0));
        }
        drop(outer_value);
        assert_eq!((thread.join().unwrap(), *receiver.borrow()), (0, 1));
    }

    #[tokio::test]
    async fn receivers_wake_in_waiting_order() {
        let (sender, order) = (Sender::new(false), Sender::new(Vec::new()));
        for index in 0..20 {
            let (mut receiver, order) = (sender.subscribe(), order.clone());
            tokio::spawn(async move {
                drop(receiver.wait_for(|is_set| *is_set).await);
                order.send_modify(|order| order.push(index));
            });
        }
        tokio::task::yield_now().await;
        sender.send_replace(true);
        let mut order = order.subscribe();
        assert_eq!(
            *order.wait_for(|order| order.len() == 20).await.unwrap(),
            Vec::from_iter(0..20)
        );
    }
}
