//! Requests to chosen nodes, for the rare placements that the random load would seldom reach.

use crate::history::Request;
use crate::workload::generate_input;
use crate::{Recorder, Session};
use hashfold_model::Hash;
use std::time::Duration;

const CLIENT_COUNT: usize = 50;
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);

impl Recorder {
    /// Uploads up to `count` new blobs through `nodes`, and returns the acknowledged ones.
    pub fn upload_new_blobs(&self, nodes: &[usize], count: usize) -> Vec<Hash> {
        let keys: Vec<u64> = (0..count).map(|_| rand::random()).collect();
        self.run_clients(nodes, &keys, RETRY_TIMEOUT, |session, key| {
            let blob = generate_input(self.seed, *key, 0);
            session.upload_objects(std::slice::from_ref(&blob)).then(|| blob.handle().hash)
        })
    }

    /// Makes one attempt to read each of `hashes` through `nodes`. The checkers judge the replies.
    pub fn read_objects(&self, nodes: &[usize], hashes: &[Hash]) {
        self.run_clients(nodes, hashes, Duration::ZERO, |session, hash| {
            Some(session.send_request(&Request::Get(*hash)))
        });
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
