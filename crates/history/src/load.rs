//! Concurrent clients that send every kind of request to random nodes, with skewed keys.

use crate::history::{Milestone, Reply, Request};
use crate::workload::EXPENSIVE_SPIN_COUNT;
use crate::{GraphSpecification, Recorder, Session};
use hashfold_model::{Hash, JobId, Kind};
use parking_lot::Mutex;
use rand::RngExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the load, and so the length of the history.
const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const POPULAR_KEY_COUNT: usize = 200;
const PROTECTED_BLOB_COUNT: usize = 3;

/// What the clients have learned, oldest first.
#[derive(Default)]
struct Catalog {
    objects: Vec<Hash>,
    jobs: Vec<JobId>,
    /// None of them is cancelled.
    finished_jobs: Vec<JobId>,
    /// The outputs of submitted graphs, which may not be returned yet.
    outputs: Vec<Hash>,
    /// Every step of finished jobs.
    steps: Vec<Hash>,
}

/// An index below `count`, with a probability that is inversely proportional to its rank.
pub(crate) fn draw_skewed_index(session: &mut Session<'_>, count: usize) -> usize {
    (((count + 1) as f64).powf(session.random.random()) as usize - 1).min(count - 1)
}

/// Prefers recent items, which are the most likely to be on too few nodes.
pub(crate) fn draw_item<T: Copy>(session: &mut Session<'_>, items: &[T]) -> Option<T> {
    let last_index = items.len().checked_sub(1)?;
    Some(items[last_index - draw_skewed_index(session, items.len())])
}

fn draw_range_request(session: &mut Session<'_>, blob: &[u8]) -> Request {
    let offset = session.random.random_range(0..blob.len());
    let length = session.random.random_range(1..=blob.len() - offset);
    let expected = Kind::Blob.hash_bytes(&blob[offset..][..length]);
    Request::GetRange { hash: Kind::Blob.hash_bytes(blob), offset, length, expected }
}

impl Recorder {
    /// Runs `client_count` clients of the first tenant until `action` returns, and half as many of
    /// the created tenants. Each call needs another `phase`.
    pub fn run_under_load<T>(
        &self,
        client_count: u64,
        phase: u64,
        action: impl FnOnce() -> T,
    ) -> T {
        struct StopGuard<'a>(&'a AtomicBool);
        impl Drop for StopGuard<'_> {
            fn drop(&mut self) {
                self.0.store(false, Ordering::Relaxed);
            }
        }
        let (is_under_load, catalog) = (&self.is_under_load, &Mutex::default());
        is_under_load.store(true, Ordering::Relaxed);
        std::thread::scope(|scope| {
            let _guard = StopGuard(is_under_load);
            let other_count = if self.count_tenants() > 1 { client_count.div_ceil(2) } else { 0 };
            for index in 0..client_count + other_count {
                let mut session = self.open_session((phase + 1) << 16 | index, RETRY_TIMEOUT);
                session.avoids_silent_nodes = index % 2 == 1;
                scope.spawn(move || {
                    while is_under_load.load(Ordering::Relaxed) {
                        session.change_node();
                        match index < client_count {
                            true => self.send_random_request(&mut session, catalog),
                            false => self.send_tenant_request(&mut session),
                        }
                        std::thread::sleep(REQUEST_INTERVAL);
                    }
                });
            }
            action()
        })
    }

    fn send_random_request(&self, session: &mut Session<'_>, catalog: &Mutex<Catalog>) {
        let choice = session.random.random_range(0..100);
        if choice < 15 {
            return self.submit_random_graph(session, catalog);
        } else if choice == 15 {
            // No job names these blobs, so only the protection packs them.
            let hashes = self.protect_new_blobs(session, PROTECTED_BLOB_COUNT);
            return catalog.lock().objects.extend(hashes);
        }
        let known = catalog.lock();
        let request = match choice {
            ..37 => draw_item(session, &known.objects).map(Request::Get),
            37..40 => draw_item(session, &known.finished_jobs)
                .zip(draw_item(session, &known.finished_jobs))
                .map(|(first, second)| Request::Compare(first, second)),
            40..55 => draw_item(session, &known.jobs).map(Request::Status),
            55..63 => draw_item(session, &known.jobs).map(Request::Wait),
            63..88 => {
                let mut hashes = vec![Hash(session.random.random())];
                hashes.extend((0..4).filter_map(|_| draw_item(session, &known.outputs)));
                hashes.extend(draw_item(session, &known.steps));
                Some(Request::Lookup(hashes))
            }
            88..96 => draw_item(session, &known.steps).map(Request::Evaluate),
            _ => draw_item(session, &known.steps).map(Request::Verify),
        };
        drop(known);
        if let Some(Reply::Answers(answers)) = request.map(|request| session.send_request(&request))
        {
            catalog.lock().objects.extend(answers.iter().filter_map(|answer| answer.result));
        }
    }

    fn submit_random_graph(&self, session: &mut Session<'_>, catalog: &Mutex<Catalog>) {
        let key = match session.random.random_bool(0.5) {
            true => draw_skewed_index(session, POPULAR_KEY_COUNT) as u64,
            false => session.random.random(),
        };
        // Faults must find unfinished jobs.
        let spin_count = if key % 11 == 10 { EXPENSIVE_SPIN_COUNT } else { 0 };
        let execute_twice = key % 3 == 2;
        // Enough for a report that does not fit into the control log.
        let extra_output_count = if key % 23 == 22 { 80 } else { 0 };
        let specification = GraphSpecification {
            key,
            spin_count,
            execute_twice,
            extra_output_count,
            has_dynamic_steps: key % 5 == 4,
        };
        let workload = self.create_workload(specification);
        if !session.upload_inputs(&workload) {
            return;
        }
        let inputs = workload.uploads.iter().flatten().map(|object| object.handle().hash);
        catalog.lock().objects.extend(inputs);
        catalog.lock().outputs.extend(&workload.outputs);
        session.change_node();
        let request = draw_range_request(session, workload.get_private_input());
        session.send_request(&request);
        if spin_count > 0 {
            // A concurrent job on the same graph, whose cancellation must not affect the next one.
            let (job, _) = session.submit_job(&workload, Milestone::Accepted);
            catalog.lock().jobs.push(job);
            if session.random.random_bool(0.5) {
                session.change_node();
                session.send_request(&Request::Cancel(job));
            }
        }
        session.change_node();
        let milestone =
            if session.random.random_bool(0.5) { Milestone::Accepted } else { Milestone::Finished };
        let (job, summary) = session.submit_job(&workload, milestone);
        let mut catalog = catalog.lock();
        catalog.jobs.push(job);
        if let Some(summary) = summary.filter(|summary| summary.state.is_finished()) {
            catalog.finished_jobs.push(job);
            catalog.steps.extend(workload.steps.keys());
            catalog.objects.extend(summary.outputs.iter().filter_map(|answer| answer.result));
        }
    }
}
