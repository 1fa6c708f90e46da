//! Repeats requests on random nodes, and appends each attempt to the history.

use crate::connection::{CONNECT_TIMEOUT, Connection, CreatedTenant, UploadMode};
use crate::history::{
    Event, FaultClass, History, JobDefinition, JobState, JobSummary, Milestone, Reply, Request,
};
use crate::limited_load::MonthlyLimit;
use crate::tenant_load::TenantCatalog;
use crate::workload::{GraphSpecification, Workload, list_trees};
use anyhow::Result;
use bytes::Bytes;
use chrono::{DateTime, Datelike, Months, NaiveTime};
use hashfold_client::api::{Role, TokenRequest};
use hashfold_client::{Client, ClientOptions};
use hashfold_model::{Hash, JobId, Object, Priority};
use parking_lot::{Mutex, RwLock};
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, UNIX_EPOCH};

const MAX_DRAW_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Of the created tenants, in turn. The first tenant has the default.
const WEIGHTS: [u32; 3] = [3, 20, 1];
const PRIORITIES: [Priority; 3] = [Priority::Low, Priority::Normal, Priority::High];

/// The time until the calendar month ends in UTC.
fn measure_rest_of_month_us() -> Option<u64> {
    let now = DateTime::from_timestamp_micros(UNIX_EPOCH.elapsed().ok()?.as_micros() as i64)?;
    let next_month = now.date_naive().with_day(1)? + Months::new(1);
    Some((next_month.and_time(NaiveTime::MIN).and_utc() - now).num_microseconds()? as u64)
}

pub struct Recorder {
    runtime: tokio::runtime::Runtime,
    options: ClientOptions,
    /// One for each tenant.
    connections: RwLock<Vec<Arc<Connection>>>,
    pub(crate) tenant_catalog: Mutex<TenantCatalog>,
    pub(crate) monthly_limit: Mutex<MonthlyLimit>,
    pub(crate) is_under_load: AtomicBool,
    origin: Instant,
    pub(crate) seed: u64,
    pub(crate) history: Mutex<History>,
    uploaded_objects: Mutex<BTreeSet<Hash>>,
    /// The nodes at which the last attempt failed after [`CONNECT_TIMEOUT`] or longer.
    silent_nodes: Mutex<BTreeSet<usize>>,
}

impl Recorder {
    /// `seed` determines the data, which must be new to the cluster.
    pub fn new(options: ClientOptions, seed: u64) -> Result<Self> {
        Ok(Self {
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()?,
            connections: RwLock::new(vec![Arc::new(Connection::new(options.clone())?)]),
            tenant_catalog: Mutex::default(),
            monthly_limit: Mutex::default(),
            options,
            is_under_load: false.into(),
            origin: Instant::now(),
            seed,
            history: Mutex::new(History {
                month_end_us: measure_rest_of_month_us(),
                ..History::default()
            }),
            uploaded_objects: Mutex::default(),
            silent_nodes: Mutex::default(),
        })
    }

    /// Adds `count` new tenants, whose clients also delete and release, and whose bills are checked.
    /// One more has a monthly limit. The token must be the operator's.
    pub fn create_tenants(&self, count: usize) -> Result<()> {
        if count == 0 {
            return Ok(());
        }
        let client = Client::new(self.options.clone())?;
        let create_token = |name: String| {
            let request = TokenRequest { tenant: Some(name), role: Role::Submitter };
            self.runtime
                .block_on(client.create_token(&request))
                .map(|r| r.token.unwrap_or_default())
        };
        for weight in WEIGHTS.into_iter().cycle().take(count + 1) {
            let name = format!("history-{}-{}", self.seed, self.count_tenants());
            let (token, recipient) = (create_token(name.clone())?, format!("{name}-recipient"));
            let mut connection = Connection::new(ClientOptions { token, ..self.options.clone() })?;
            let (operator_token, recipient_token) =
                (self.options.token.clone(), create_token(recipient.clone())?);
            let tenant = CreatedTenant { name, weight, operator_token, recipient, recipient_token };
            self.runtime.block_on(client.set_quotas(&tenant.name, &tenant.create_quotas(None)))?;
            connection.tenant = tenant;
            self.connections.write().push(Arc::new(connection));
        }
        self.set_initial_limit()
    }

    pub(crate) fn count_tenants(&self) -> usize {
        self.connections.read().len()
    }

    /// Records that the process of `node` has ended, and with it every request that it had received.
    pub fn declare_stop(&self, node: usize) {
        self.history.lock().stops.push((node, self.get_time_us()));
    }

    /// Records that a fault may make all three replicas of a record unreachable. Call it first.
    pub fn declare_outage(&self) {
        self.history.lock().outage_start_us.get_or_insert(self.get_time_us());
    }

    /// Records that later requests reach a cluster that is restored from a current backup.
    pub fn declare_restore(&self) {
        self.history.lock().restore_us = Some(self.get_time_us());
    }

    pub fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    pub fn get_history(&self) -> History {
        self.history.lock().clone()
    }

    /// As [`History::count_events`].
    pub fn count_events(&self) -> BTreeMap<String, usize> {
        self.history.lock().count_events()
    }

    /// Must precede the first fault of `class`.
    pub fn declare_fault_class(&self, class: FaultClass) {
        self.history.lock().fault_classes.entry(class).or_insert(self.get_time_us());
    }

    pub fn create_workload(&self, specification: GraphSpecification) -> Workload {
        let workload = Workload::create(self.seed, specification);
        self.define_workload(&workload);
        workload
    }

    pub(crate) fn define_workload(&self, workload: &Workload) {
        let mut history = self.history.lock();
        history.steps.extend(workload.steps.clone());
        history.trees.extend(workload.trees.clone());
    }

    /// Opens a client that repeats requests for `retry_timeout`.
    pub fn open_session(&self, index: u64, retry_timeout: Duration) -> Session<'_> {
        let random = SmallRng::seed_from_u64(self.seed.wrapping_mul(1_000_003).wrapping_add(index));
        let request_timeout = retry_timeout.clamp(Duration::from_secs(3), Duration::from_secs(15));
        let mut session = Session {
            recorder: self,
            random,
            node: 0,
            tenant: 0,
            permitted_nodes: (0..self.options.endpoints.len()).collect(),
            avoids_silent_nodes: true,
            retry_timeout,
            request_timeout,
        };
        session.change_node();
        session
    }
}

/// One client. It changes to a random node after an indefinite reply.
pub struct Session<'a> {
    recorder: &'a Recorder,
    pub(crate) random: SmallRng,
    /// The index of the endpoint for the next request.
    node: usize,
    pub(crate) tenant: usize,
    permitted_nodes: Vec<usize>,
    /// Without it, a paused node soon blocks every client, and the other nodes get no load.
    pub(crate) avoids_silent_nodes: bool,
    pub(crate) retry_timeout: Duration,
    request_timeout: Duration,
}

impl Session<'_> {
    /// Sends all further requests to `nodes`.
    pub(crate) fn restrict_nodes(&mut self, nodes: &[usize]) {
        self.permitted_nodes = nodes.to_vec();
        self.change_node();
    }

    pub(crate) fn change_node(&mut self) {
        let silent_nodes = self.recorder.silent_nodes.lock();
        for _ in 0..MAX_DRAW_COUNT {
            self.node =
                *self.permitted_nodes.choose(&mut self.random).expect("a node is permitted");
            if !self.avoids_silent_nodes || !silent_nodes.contains(&self.node) {
                break;
            }
        }
    }

    /// Records attempts until one has a definite reply that `is_final` accepts, or until the timeout.
    fn repeat_request(
        &mut self,
        request: &Request,
        send: impl AsyncFn(&Connection, usize) -> Reply,
        is_final: impl Fn(&Reply) -> bool,
    ) -> Reply {
        let (recorder, deadline) = (self.recorder, Instant::now() + self.retry_timeout);
        let (tenant, connection) = (self.tenant, recorder.connections.read()[self.tenant].clone());
        loop {
            let (node, start_us) = (self.node, recorder.get_time_us());
            let attempt =
                async { tokio::time::timeout(self.request_timeout, send(&connection, node)).await };
            let reply = recorder.runtime.block_on(attempt);
            let reply = reply.unwrap_or_else(|_| Reply::Indefinite("timeout".into()));
            let is_indefinite = matches!(reply, Reply::Indefinite(_));
            let duration = Duration::from_micros(recorder.get_time_us() - start_us);
            match is_indefinite && duration >= CONNECT_TIMEOUT {
                true => recorder.silent_nodes.lock().insert(node),
                false => recorder.silent_nodes.lock().remove(&node),
            };
            let mut history = recorder.history.lock();
            let (end_us, request) = (recorder.get_time_us(), request.clone());
            if matches!(&reply, Reply::Indefinite(error) if error.contains("Connection refused")) {
                history.stops.push((node, start_us));
            }
            history.events.push(Event {
                node,
                tenant,
                start_us,
                end_us,
                request,
                reply: reply.clone(),
            });
            drop(history);
            if is_indefinite {
                self.change_node();
                std::thread::sleep(RETRY_DELAY);
            }
            if (!is_indefinite && is_final(&reply)) || Instant::now() >= deadline {
                return reply;
            }
        }
    }

    /// Sends any request other than an upload or a submission.
    pub(crate) fn send_request(&mut self, request: &Request) -> Reply {
        let send =
            async |connection: &Connection, node| connection.send_request(node, request).await;
        self.repeat_request(request, send, |reply| match (request, reply) {
            (Request::Wait(_), Reply::Job(summary)) => summary.state.is_finished(),
            (_, Reply::Jobs(bills)) => bills.iter().all(|bill| bill.is_final()),
            (_, Reply::StoredBytes(byte_count)) => *byte_count == 0,
            _ => true,
        })
    }

    /// Uploads the inputs that were never acknowledged. Returns whether all are now.
    pub fn upload_inputs(&mut self, workload: &Workload) -> bool {
        workload.uploads.iter().all(|objects| self.upload_objects(objects))
    }

    /// Uploads `objects` unless they were acknowledged before, for the tenant that deletes nothing.
    pub(crate) fn upload_objects(&mut self, objects: &[Object]) -> bool {
        let (uploaded, hash) = (&self.recorder.uploaded_objects, objects[0].handle().hash);
        if uploaded.lock().contains(&hash) {
            return true;
        }
        let is_stored = self.send_objects(objects, UploadMode::Direct);
        uploaded.lock().extend(is_stored.then_some(hash));
        is_stored
    }

    /// `objects` is a blob, or everything that a tree reaches and then the tree.
    pub(crate) fn send_objects(&mut self, objects: &[Object], mode: UploadMode) -> bool {
        self.recorder.history.lock().trees.extend(list_trees(objects));
        let request = Request::Put(objects.iter().map(|object| object.handle().hash).collect());
        let send = async |connection: &Connection, node| {
            connection.send_objects(node, objects, mode).await
        };
        self.repeat_request(&request, send, |_| true) == Reply::Stored
    }

    /// Returns whether `job` has finished, without reading its report.
    pub fn has_job_finished(&mut self, job: JobId) -> bool {
        matches!(self.send_request(&Request::Status(job)), Reply::Job(s) if s.state.is_finished())
    }

    /// Repeats one submission under one job ID. The summary is the last reply, if it is a status.
    pub fn submit_job(
        &mut self,
        workload: &Workload,
        milestone: Milestone,
    ) -> (JobId, Option<JobSummary>) {
        let (recorder, job) = (self.recorder, JobId(rand::random()));
        let inputs = workload.uploads.iter().flatten().map(|object| object.handle().hash).collect();
        let (outputs, expensive_step) = (workload.outputs.clone(), workload.expensive_step);
        let (steps, budget) = (workload.steps.keys().copied().collect(), workload.budget);
        let priority = *PRIORITIES.choose(&mut self.random).expect("there are priorities");
        let output_names = workload.output_names.clone();
        let definition = JobDefinition {
            inputs,
            steps,
            outputs,
            output_names,
            budget,
            priority,
            expensive_step,
        };
        recorder.history.lock().jobs.insert(job, definition);
        let (request, body) = (Request::Submit(job, milestone), Bytes::from(workload.text.clone()));
        let mut query =
            format!("execute_twice={}&priority={}", workload.execute_twice, priority.as_str());
        query.extend(budget.map(|budget| format!("&budget={budget}")));
        let send = async |connection: &Connection, node| {
            connection.send_http(node, &request, body.clone(), &query).await
        };
        let reply = self.repeat_request(&request, send, |reply| match (reply, milestone) {
            (Reply::Job(summary), Milestone::Accepted) => {
                summary.is_accepted || summary.state == JobState::Cancelled
            }
            (Reply::Job(summary), Milestone::Finished) => summary.state.is_finished(),
            _ => true,
        });
        (job, if let Reply::Job(summary) = reply { Some(summary) } else { None })
    }
}
