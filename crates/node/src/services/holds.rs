//! Keeps values live. A value is never evicted, on any node, while a [`Hold`] of it exists.
//!
//! A node that sends a value without its bytes grants a *remote pin*: it keeps its own hold until the
//! receiver drops the hold that it made of that pin. A lost release only keeps the value until its
//! run ends.

use super::AwaitReservation;
use hashfold_model::{NodeIndex, NodeList};
use hashfold_replication::BlobReader;
use hashfold_scheduler::{RemotePin, RunId};
use hashfold_store::PinGuard;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::mpsc;

#[derive(Clone)]
pub(crate) struct Hold(Arc<Reason>);

enum Reason {
    Pin(PinGuard),
    Remote(Option<Release>, mpsc::UnboundedSender<Release>),
    /// Counts the state of a finished nested run.
    Memory {
        _reservation: AwaitReservation,
    },
    /// Keeps the chunks that a suspended execution has read.
    Chunks {
        _reader: Box<BlobReader>,
    },
    /// For a value that consists of others.
    All(Vec<Hold>),
}

/// What to tell other nodes when a hold ends.
pub(crate) enum Release {
    RemotePin(RunId, RemotePin),
    /// A finished nested run, whose outputs are live on its workers.
    Run(RunId, NodeList),
}

impl Hold {
    pub fn is_pin(&self) -> bool {
        matches!(*self.0, Reason::Pin(_))
    }

    /// Lets the store free the bytes as soon as the value is dead.
    pub fn allow_discarding(&self) {
        if let Reason::Pin(pin) = &*self.0 {
            pin.allow_discarding();
        }
    }
}

impl From<PinGuard> for Hold {
    fn from(pin: PinGuard) -> Self {
        Self(Arc::new(Reason::Pin(pin)))
    }
}

impl From<AwaitReservation> for Hold {
    fn from(reservation: AwaitReservation) -> Self {
        Self(Arc::new(Reason::Memory { _reservation: reservation }))
    }
}

impl From<BlobReader> for Hold {
    fn from(reader: BlobReader) -> Self {
        Self(Arc::new(Reason::Chunks { _reader: Box::new(reader) }))
    }
}

impl FromIterator<Hold> for Hold {
    fn from_iter<I: IntoIterator<Item = Hold>>(holds: I) -> Self {
        Self(Arc::new(Reason::All(holds.into_iter().collect())))
    }
}

impl Drop for Reason {
    fn drop(&mut self) {
        match self {
            Self::Pin(_) | Self::Memory { .. } | Self::Chunks { .. } => {}
            Self::Remote(release, sender) => {
                drop(release.take().map(|release| sender.send(release)))
            }
            // Without recursion, since a chain of steps may each wrap the last one's tree.
            Self::All(holds) => {
                while let Some(Hold(reason)) = holds.pop() {
                    if let Some(Self::All(inner)) = &mut Arc::into_inner(reason) {
                        holds.append(inner);
                    }
                }
            }
        }
    }
}

/// The values that this node has pinned for others, and the releases that it has yet to send.
pub(crate) struct RemotePins {
    holds: Mutex<BTreeMap<(RunId, u64), Hold>>,
    next_id: AtomicU64,
    releases: mpsc::UnboundedSender<Release>,
}

impl RemotePins {
    /// `seed` must differ between the processes of one node.
    pub fn new(seed: u64) -> (Self, mpsc::UnboundedReceiver<Release>) {
        let (releases, receiver) = mpsc::unbounded_channel();
        // A short identifier keeps messages small.
        (Self { holds: Mutex::default(), next_id: (seed >> 40).into(), releases }, receiver)
    }

    pub fn pin_value(&self, holder: NodeIndex, run: RunId, hold: Hold) -> RemotePin {
        tracing::trace!(target: "mechanism", "loan");
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.holds.lock().insert((run, id), hold);
        RemotePin { holder, partition: run.partition, id }
    }

    /// The hold that causes `release` when it ends.
    pub fn create_hold(&self, release: Release) -> Hold {
        Hold(Arc::new(Reason::Remote(Some(release), self.releases.clone())))
    }

    pub fn end_pins(&self, remote_pins: &[(RunId, u64)]) {
        let mut state = self.holds.lock();
        let holds: Vec<Hold> = remote_pins.iter().filter_map(|key| state.remove(key)).collect();
        drop(state);
        drop(holds);
    }

    pub fn end_run(&self, run: RunId) {
        let mut state = self.holds.lock();
        let holds: Vec<_> = state.extract_if((run, 0)..=(run, u64::MAX), |_, _| true).collect();
        drop(state);
        drop(holds);
    }
}
