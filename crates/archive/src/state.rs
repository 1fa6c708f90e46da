//! The state that all parts of the archive share.

use crate::ArchiveOptions;
use crate::background::BackgroundQueue;
use crate::deferral::PackingRate;
use crate::fragments::FragmentStore;
use crate::pack_index::PackIndex;
use crate::refill::{DrainSurvey, ShareSurvey};
use crate::restore::Restorer;
use hashfold_control::Control;
use hashfold_model::{ClusterView, Hash, NodeIndex, wire};
use hashfold_replication::Replication;
use hashfold_store::{Disk, ObjectStore, Table, TableOptions, Update};
use hashfold_transport::{Rpc, Tasks, Transport, watch};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize},
};
use tokio::{sync::Semaphore, time::Instant};

const RECORD_VERSION: u8 = 1;
const SCAN_LIMIT: usize = 4096;

pub struct State {
    pub options: ArchiveOptions,
    pub started_at: Instant,
    pub store: Arc<ObjectStore>,
    pub replication: Replication,
    pub control: Control,
    pub transport: Transport,
    pub tasks: Tasks,
    pub view: watch::Receiver<Arc<ClusterView>>,
    pub fragments: FragmentStore,
    pub pack_index: PackIndex,
    /// When the last small request's batch started. The lock is held for one batch. It bounds memory,
    /// and keeps concurrent requests from packing an object twice.
    pub batch_start_time: tokio::sync::Mutex<Option<Instant>>,
    /// The same lock for the batches of large requests.
    pub large_request_turn: tokio::sync::Mutex<()>,
    pub background: BackgroundQueue,
    pub packing_rate: PackingRate,
    pub restorer: Restorer,
    /// One permit for each byte of a received fragment, until it is synced.
    pub unsynced_budget: Semaphore,
    /// Rotates the choice of the node that builds a coverage.
    pub delegation_count: AtomicUsize,
    /// This node has not checked its fragments since its start or a loss, or must still rebuild one.
    pub is_fragment_repair_pending: AtomicBool,
    pub last_survey: parking_lot::Mutex<ShareSurvey>,
    pub drain_survey: parking_lot::Mutex<DrainSurvey>,
}

impl State {
    pub fn get_view(&self) -> Arc<ClusterView> {
        self.view.borrow().clone()
    }

    pub fn is_available(&self, view: &ClusterView, node: NodeIndex) -> bool {
        view.is_up(node) && self.transport.is_reachable(node)
    }

    pub fn list_available_nodes(&self) -> Vec<NodeIndex> {
        let view = self.get_view();
        let nodes = view.members().iter().map(|member| member.index);
        nodes.filter(|node| self.is_available(&view, *node)).collect()
    }

    pub fn register<R: Rpc, F: Future<Output = R::Reply> + Send + 'static>(
        self: &Arc<Self>,
        handler: fn(Arc<Self>, R) -> F,
    ) {
        self.transport.register_weakly(self, move |state, _, request| handler(state, request));
    }
}

/// Both of the archive's tables hold only what can be rebuilt.
pub fn open_table(disk: Arc<dyn Disk>, name: &str, tasks: &Tasks) -> hashfold_store::Result<Table> {
    let options = TableOptions {
        memory_table_bytes: 4 << 20,
        tolerates_data_loss: true,
        detects_old_log: true,
        ..Default::default()
    };
    Table::open(disk, name, options, tasks)
}

pub fn encode_record(record: &impl Serialize) -> Vec<u8> {
    wire::encode_versioned(RECORD_VERSION, record)
}

pub fn put_record(record: &impl Serialize) -> Update {
    Update::Put(encode_record(record))
}

/// A record of another format version reads as absent.
pub fn decode_record<T: DeserializeOwned>(value: Option<&[u8]>) -> Option<T> {
    wire::decode_versioned(RECORD_VERSION, value?).ok()
}

/// Calls `visit` with all records of `table`, a page at a time.
pub fn visit_records<T: DeserializeOwned>(
    table: &Table,
    mut visit: impl FnMut(Vec<(Hash, T)>) -> hashfold_store::Result<()>,
) -> hashfold_store::Result<()> {
    let mut next = Some(Hash::default());
    while let Some(start) = next {
        let page = table.scan(start, SCAN_LIMIT)?;
        next = page.get(SCAN_LIMIT - 1).and_then(|(key, _)| key.get_successor());
        let records = page.iter().filter_map(|(key, v)| Some((*key, decode_record(Some(v))?)));
        visit(records.collect())?;
    }
    Ok(())
}
