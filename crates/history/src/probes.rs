//! Requests to chosen nodes, for the rare placements that the random load would seldom reach.

use crate::connection::UploadMode;
use crate::history::{Reply, Request};
use crate::workload::{create_tree, generate_input};
use crate::{Recorder, Session};
use hashfold_model::{Hash, Object};
use std::time::Duration;

const CLIENT_COUNT: usize = 50;
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const LARGE_BLOB_BYTES: usize = 1_500_000;
/// Of the order of a directory's upload.
const MAX_RACE_OFFSET_MS: u64 = 50;

fn create_random_blob(size_bytes: usize) -> Object {
    let mut bytes = vec![0; size_bytes];
    rand::fill(&mut bytes[..]);
    Object::from_blob(bytes)
}

/// Deletes the tree that ends `objects`, with its entries.
fn create_deletion(objects: &[Object]) -> Request {
    Request::Delete { hashes: vec![objects[objects.len() - 1].handle().hash], is_recursive: true }
}

impl Recorder {
    /// Uploads up to `count` new blobs through `nodes`, and returns the acknowledged ones.
    pub fn upload_new_blobs(&self, nodes: &[usize], count: usize) -> Vec<Hash> {
        let keys: Vec<u64> = (0..count).map(|_| rand::random()).collect();
        self.run_clients(nodes, &keys, RETRY_TIMEOUT, |session, key| {
            let blob = generate_input(self.seed, *key, 0);
            session.upload_objects(std::slice::from_ref(&blob)).then(|| blob.handle().hash)
        })
    }

    /// Uploads a directory of `count` new blobs, and protects it. Returns the acknowledged objects.
    pub fn protect_new_blobs(&self, session: &mut Session<'_>, count: usize) -> Vec<Hash> {
        let objects = create_tree((0..count).map(|_| create_random_blob(300)).collect());
        let hashes = Vec::from_iter(objects.iter().map(|object| object.handle().hash));
        let is_protected = session.send_objects(&objects, UploadMode::Upload)
            && session.send_request(&Request::Protect(vec![hashes[count]])) == Reply::Stored;
        if is_protected { hashes } else { Vec::new() }
    }

    /// Makes one attempt to read each of `hashes` through `nodes`. The checkers judge the replies.
    pub fn read_objects(&self, nodes: &[usize], hashes: &[Hash]) {
        self.run_clients(nodes, hashes, Duration::ZERO, |session, hash| {
            Some(session.send_request(&Request::Get(*hash)))
        });
    }

    /// Uploads `count` new blobs that are large enough for their repair to take a while.
    pub fn upload_large_blobs(&self, nodes: &[usize], count: usize) {
        self.run_clients(nodes, &vec![(); count], UPLOAD_TIMEOUT, |session, ()| {
            Some(session.upload_objects(&[create_random_blob(LARGE_BLOB_BYTES)]))
        });
    }

    /// Opens a client of the first created tenant.
    fn open_tenant_session(&self, retry_timeout: Duration) -> Session<'_> {
        let mut session = self.open_session(rand::random(), retry_timeout);
        session.tenant = 1;
        session
    }

    /// Stores a new directory of `file_count` files. Returns the files, and then their tree.
    fn upload_new_directory(&self, file_count: usize) -> Vec<Object> {
        let objects = create_tree((0..file_count).map(|_| create_random_blob(32)).collect());
        self.open_tenant_session(UPLOAD_TIMEOUT).send_objects(&objects, UploadMode::Upload);
        objects
    }

    /// Deletes a new directory recursively, while it stores the same directory with one more file.
    pub fn race_upload_with_deletion(&self, file_count: usize) {
        let mut objects = self.upload_new_directory(file_count);
        let deletion = create_deletion(&objects);
        objects[file_count] = create_random_blob(32);
        let open_delayed_session = || {
            std::thread::sleep(Duration::from_millis(rand::random_range(0..MAX_RACE_OFFSET_MS)));
            self.open_tenant_session(UPLOAD_TIMEOUT)
        };
        std::thread::scope(|scope| {
            scope.spawn(|| open_delayed_session().send_request(&deletion));
            open_delayed_session().send_objects(&create_tree(objects), UploadMode::Put);
        });
    }

    /// Deletes a new directory through `node` while `interrupt` runs, and then stores it again.
    pub fn interrupt_deletion(&self, node: usize, file_count: usize, interrupt: impl FnOnce()) {
        let objects = self.upload_new_directory(file_count);
        let mut session = self.open_tenant_session(Duration::ZERO);
        session.restrict_nodes(&[node]);
        std::thread::scope(|scope| {
            scope.spawn(|| session.send_request(&create_deletion(&objects)));
            interrupt();
        });
        self.open_tenant_session(UPLOAD_TIMEOUT).send_objects(&objects, UploadMode::Put);
    }

    /// Deletes a new directory between `stop_node` and `start_node`. Then it asks `node`, which has
    /// missed the deletion, for some of the files, and uploads the directory through it.
    pub fn upload_after_missed_deletion(
        &self,
        node: usize,
        file_count: usize,
        stop_node: impl FnOnce(),
        start_node: impl FnOnce(),
    ) {
        let objects = self.upload_new_directory(file_count);
        stop_node();
        let mut session = self.open_tenant_session(UPLOAD_TIMEOUT);
        session.send_request(&create_deletion(&objects));
        start_node();
        session.restrict_nodes(&[node]);
        for object in objects.iter().step_by(10) {
            session.send_request(&Request::Get(object.handle().hash));
        }
        session.send_objects(&objects, UploadMode::Upload);
    }

    fn run_clients<T: Sync, R: Send>(
        &self,
        nodes: &[usize],
        items: &[T],
        retry_timeout: Duration,
        send: impl Fn(&mut Session<'_>, &T) -> Option<R> + Sync,
    ) -> Vec<R> {
        let run_client = |items: &[T]| -> Vec<R> {
            let mut session = self.open_session(rand::random(), retry_timeout);
            session.restrict_nodes(nodes);
            items.iter().filter_map(|item| send(&mut session, item)).collect()
        };
        std::thread::scope(|scope| {
            let chunks = items.chunks(items.len().div_ceil(CLIENT_COUNT).max(1));
            let clients: Vec<_> = chunks.map(|items| scope.spawn(|| run_client(items))).collect();
            clients
                .into_iter()
                .flat_map(|client| client.join().expect("no client panics"))
                .collect()
        })
    }
}
