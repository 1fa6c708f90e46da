//! Clients of the created tenants. They upload, delete, compute on and release the same few objects.

use crate::connection::UploadMode;
use crate::history::{Milestone, Reply, Request};
use crate::load::{RETRY_TIMEOUT, draw_item, draw_skewed_index};
use crate::workload::create_tree;
use crate::{Recorder, Session, Workload};
use hashfold_model::{Hash, JobId, Object};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

/// Clients move on to new objects, because a failed upload leaves an object's state unknown.
const DATASET_INTERVAL_US: u64 = 4_000_000;
const FILE_COUNT: usize = 6;
/// A graph reads one of the first so many uploads of a dataset. The others are large or nested.
const INPUT_COUNT: usize = 5;
const REF_NAME_COUNT: u64 = 4;
const GRAPH_KEY_COUNT: u64 = 3;
/// Of the order of an upload's duration.
const MAX_RACE_OFFSET_MS: u64 = 20;
/// Later reads fall on both sides of the expiry.
const MAX_SHARE_DURATION_MS: u64 = 2000;

/// Determines a graph.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct GraphKey {
    dataset: u64,
    input: usize,
    key: u64,
}

/// What the clients have submitted, oldest first. Each item begins with its tenant.
#[derive(Default)]
pub(crate) struct TenantCatalog {
    graphs: BTreeSet<(usize, GraphKey)>,
    finished_jobs: Vec<(usize, JobId)>,
    steps: Vec<(usize, Hash)>,
    results: Vec<(usize, Hash)>,
    /// The name's index and the number of each version.
    refs: Vec<(usize, u64, u64)>,
    /// One result of each job that was shared.
    shared_results: Vec<(usize, Hash)>,
}

/// Some files, and snapshots of a directory, which share files and a subdirectory. Each item is a
/// blob, or everything that a tree reaches and then the tree.
fn generate_dataset(seed: u64, index: u64) -> Vec<Vec<Object>> {
    let mut random = SmallRng::seed_from_u64(seed ^ index.rotate_left(32));
    let mut create_file = |max_size: usize| {
        let mut bytes = vec![0; random.random_range(max_size * 3 / 4..max_size)];
        random.fill(&mut bytes[..]);
        Object::from_blob(bytes)
    };
    let files: Vec<_> = (0..FILE_COUNT).map(|file| create_file(100 << (3 * (file % 3)))).collect();
    let subdirectory = create_tree(files[3..].to_vec());
    let entries = [&files[..2], &subdirectory[3..]].concat();
    let nested = [&files[3..], &create_tree(entries)].concat();
    let last_file = create_file(if index % 4 == 3 { 1_500_000 } else { 100 });
    let trees = [create_tree(files[..4].to_vec()), create_tree(files[1..5].to_vec()), subdirectory];
    [&[vec![files[1].clone()], vec![files[3].clone()]], &trees[..], &[nested, vec![last_file]]]
        .concat()
}

fn get_root(upload: &[Object]) -> Hash {
    upload[upload.len() - 1].handle().hash
}

fn draw_upload<'a>(session: &mut Session<'_>, dataset: &'a [Vec<Object>]) -> &'a [Object] {
    dataset.choose(&mut session.random).expect("a dataset has objects")
}

fn send_upload(session: &mut Session<'_>, upload: &[Object]) -> bool {
    let modes = [UploadMode::Direct, UploadMode::Put, UploadMode::Upload];
    let mode = *modes.choose(&mut session.random).expect("there are modes");
    session.send_objects(upload, mode)
}

fn read_upload(session: &mut Session<'_>, upload: &[Object]) {
    for object in upload {
        session.change_node();
        session.send_request(&Request::Get(object.handle().hash));
    }
}

fn delete_and_read(session: &mut Session<'_>, dataset: &[Vec<Object>]) {
    let count = *[1, 1, 2, dataset.len()].choose(&mut session.random).expect("there are counts");
    let uploads: Vec<_> = dataset.sample(&mut session.random, count).collect();
    let hashes = uploads.iter().map(|upload| get_root(upload)).collect();
    let is_recursive = session.random.random_bool(0.7);
    session.send_request(&Request::Delete { hashes, is_recursive });
    read_upload(session, uploads[0]);
}

pub(crate) fn sleep_randomly(session: &mut Session<'_>) {
    sleep(Duration::from_millis(session.random.random_range(0..MAX_RACE_OFFSET_MS)));
}

impl Recorder {
    /// Prefers the first created tenant, so that its requests race. It omits the limited one.
    fn draw_tenant(&self, session: &mut Session<'_>) -> usize {
        1 + draw_skewed_index(session, self.get_limited_tenant() - 1)
    }

    fn create_priced_workload(&self, graph: GraphKey, demands_all: bool) -> Workload {
        let input = &generate_dataset(self.seed, graph.dataset)[graph.input];
        Workload::create_priced(self.seed, graph.key, input, demands_all)
    }

    /// Every graph that `tenant` has submitted, with all steps demanded.
    pub(crate) fn list_complete_workloads(&self, tenant: usize) -> Vec<Workload> {
        let graphs = self.tenant_catalog.lock().graphs.clone().into_iter();
        graphs
            .filter(|(owner, _)| *owner == tenant)
            .map(|(_, graph)| self.create_priced_workload(graph, true))
            .collect()
    }

    pub(crate) fn send_tenant_request(&self, session: &mut Session<'_>) {
        session.tenant = self.draw_tenant(session);
        let newest_index = self.get_time_us() / DATASET_INTERVAL_US;
        let age = match session.random.random_bool(0.7) {
            true => 0,
            false => draw_skewed_index(session, newest_index as usize + 1) as u64,
        };
        let dataset_index = newest_index - age;
        if session.random.random_bool(0.08) {
            return self.send_limited_requests(session, dataset_index);
        }
        let dataset = &generate_dataset(self.seed, dataset_index);
        let upload = draw_upload(session, dataset);
        let write = |session: &mut Session<'_>, submits: bool| {
            if submits {
                let budget =
                    session.random.random_bool(0.15).then(|| session.random.random_range(1..150));
                self.submit_priced_graph(session, dataset_index, budget);
            } else if send_upload(session, upload) {
                if session.random.random_bool(0.2) {
                    self.use_refs(session, get_root(upload));
                }
                read_upload(session, upload);
            }
        };
        match session.random.random_range(0..100) {
            choice @ ..30 => write(session, choice < 12),
            30..42 => delete_and_read(session, dataset),
            42..50 => read_upload(session, upload),
            choice @ 50..75 => {
                let mut other = self.open_session(session.random.random(), RETRY_TIMEOUT);
                other.tenant = if session.random.random_bool(0.8) {
                    session.tenant
                } else {
                    self.draw_tenant(session)
                };
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        sleep_randomly(&mut other);
                        delete_and_read(&mut other, dataset);
                    });
                    sleep_randomly(session);
                    write(session, choice < 56);
                });
            }
            choice => self.send_step_request(session, choice),
        }
    }

    /// Sets a ref to `hash`. Then reads an earlier version, and usually deletes it.
    fn use_refs(&self, session: &mut Session<'_>, hash: Hash) {
        let (index, request_id) =
            (session.random.random_range(0..REF_NAME_COUNT), session.random.random());
        let refs = self.tenant_catalog.lock().refs.clone().into_iter();
        let numbers = refs.filter(|version| (version.0, version.1) == (session.tenant, index));
        let newest_number = numbers.map(|(.., number)| number).max().unwrap_or(0);
        let if_version = session
            .random
            .random_bool(0.3)
            .then(|| newest_number.saturating_sub(session.random.random_range(0..2)));
        let request = Request::SetRef { name: index.to_string(), hash, request_id, if_version };
        if let Reply::Refs(records) = session.send_request(&request) {
            self.tenant_catalog.lock().refs.push((session.tenant, index, records[0].version));
        }
        let mut refs = self.tenant_catalog.lock().refs.clone();
        refs.retain(|(tenant, ..)| *tenant == session.tenant);
        let Some((_, index, number)) = draw_item(session, &refs) else { return };
        session.change_node();
        session.send_request(&Request::GetRef((index.to_string(), number)));
        if session.random.random_bool(0.7) {
            session.send_request(&Request::DeleteRef((index.to_string(), number)));
            session.change_node();
            session.send_request(&Request::GetRef((index.to_string(), number)));
        }
    }

    /// `choice` is from 75 to 99.
    fn send_step_request(&self, session: &mut Session<'_>, choice: u32) {
        let catalog = self.tenant_catalog.lock();
        let (job, step, result) = (
            draw_item(session, &catalog.finished_jobs),
            draw_item(session, &catalog.steps),
            draw_item(session, &catalog.results),
        );
        let shared_result = draw_item(session, &catalog.shared_results);
        drop(catalog);
        if let Some((tenant, hash)) = shared_result {
            let own_tenant = std::mem::replace(&mut session.tenant, tenant);
            session.send_request(&Request::GetShared(hash));
            session.tenant = own_tenant;
        }
        let request = match choice {
            ..87 => job.map(|(tenant, job)| (tenant, Request::Release(job))),
            87..90 => result.map(|(tenant, hash)| (tenant, Request::Get(hash))),
            90..93 => step.map(|(tenant, step)| (tenant, Request::Lookup(vec![step]))),
            93..97 => step.map(|(tenant, step)| (tenant, Request::Evaluate(step))),
            _ => step.map(|(tenant, step)| (tenant, Request::Verify(step))),
        };
        let Some((tenant, request)) = request else { return };
        // Another tenant must learn nothing.
        if matches!(request, Request::Release(_)) || session.random.random_bool(0.8) {
            session.tenant = tenant;
        }
        session.send_request(&request);
    }

    /// Returns the graph's steps.
    pub(crate) fn submit_priced_graph(
        &self,
        session: &mut Session<'_>,
        dataset: u64,
        budget: Option<u64>,
    ) -> Vec<Hash> {
        let (input, key) = (
            session.random.random_range(0..INPUT_COUNT),
            session.random.random_range(0..GRAPH_KEY_COUNT),
        );
        let (graph, tenant) = (GraphKey { dataset, input, key }, session.tenant);
        let mut workload = self.create_priced_workload(graph, false);
        workload.budget = budget;
        self.define_workload(&workload);
        // Otherwise the job relies on an earlier upload, which may be deleted or another tenant's.
        let upload_count = if session.random.random_bool(0.85) { 2 } else { 1 };
        if !workload.uploads[..upload_count].iter().all(|upload| send_upload(session, upload)) {
            return Vec::new();
        }
        let mut catalog = self.tenant_catalog.lock();
        catalog.graphs.insert((tenant, graph));
        catalog.steps.extend(workload.steps.keys().map(|step| (tenant, *step)));
        drop(catalog);
        if session.random.random_bool(0.3) {
            // An identical job at the same time, whose cancellation must not affect the next one.
            let (job, summary) = session.submit_job(&workload, Milestone::Accepted);
            if summary.is_some() && session.random.random_bool(0.5) {
                session.send_request(&Request::Cancel(job));
            }
        }
        session.change_node();
        let (job, summary) = session.submit_job(&workload, Milestone::Finished);
        let mut catalog = self.tenant_catalog.lock();
        if let Some(summary) = summary.filter(|summary| summary.state.is_finished()) {
            catalog.finished_jobs.push((tenant, job));
            let results = Vec::from_iter(summary.outputs.iter().filter_map(|answer| answer.result));
            catalog.results.extend(results.iter().map(|result| (tenant, *result)));
            drop(catalog);
            if let Some(result) = results.first().filter(|_| session.random.random_bool(0.3)) {
                self.use_refs(session, *result);
            }
            if let Some(result) = results.last().filter(|_| session.random.random_bool(0.6)) {
                self.share_job(session, job, *result);
            }
        }
        workload.steps.into_keys().collect()
    }

    /// Shares `job` until an expiry or an unshare, and has the recipient read `result`.
    fn share_job(&self, session: &mut Session<'_>, job: JobId, result: Hash) {
        let expire_after_ms = session
            .random
            .random_bool(0.5)
            .then(|| session.random.random_range(0..MAX_SHARE_DURATION_MS));
        let unshare = expire_after_ms.is_none().then_some(Request::Unshare(job));
        for request in [Request::Share { job, expire_after_ms }].into_iter().chain(unshare) {
            session.send_request(&request);
            session.change_node();
            session.send_request(&Request::GetShared(result));
        }
        self.tenant_catalog.lock().shared_results.push((session.tenant, result));
    }
}
