//! One thread of the load generator.
//!
//! A request goes to the node with the fewest outstanding requests, so a paused node soon gets
//! none. It is sent again elsewhere after an error, or after the hedge delay.

use crate::http::Connection;
use crate::keys::{KeyDistribution, derive_key, derive_result};
use anyhow::Result;
use hashfold_client::api::AnswerStatus;
use hashfold_client::api::binary::decode_value;
use hdrhistogram::Histogram;
use rand::rngs::Xoshiro256PlusPlus;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tokio::task::{LocalSet, spawn_local};
use tokio_rustls::TlsConnector;

/// For each node and thread. Further requests wait, and their latency includes that.
const MAX_CONNECTION_COUNT: usize = 64;
/// A node is left alone for this long after an error.
const ERROR_BACKOFF: Duration = Duration::from_millis(100);
/// After the last request is scheduled, unanswered ones count as lost after this time.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub enum Pacing {
    FixedRate { interval: Duration, hedge_delay: Duration },
    ClosedLoop { request_count: usize },
}

#[derive(Clone)]
pub struct Plan {
    pub endpoints: Vec<String>,
    pub connector: TlsConnector,
    pub request_head: String,
    pub keys: KeyDistribution,
    pub batch_size: u32,
    pub pacing: Pacing,
    pub starts_at: Instant,
    pub duration: Duration,
}

#[derive(Default)]
pub struct Measurements {
    /// In microseconds, by the second in which the request was scheduled.
    pub latencies: Vec<Histogram<u64>>,
    pub request_count: u64,
    pub answered_count: u64,
    pub wrong_count: u64,
    pub error_count: u64,
    pub hedge_count: u64,
}

pub fn create_histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two significant digits are supported")
}

struct Request {
    scheduled_at: Instant,
    numbers: Vec<u64>,
    bytes: Vec<u8>,
    last_node: Cell<Option<usize>>,
    is_answered: Cell<bool>,
}

#[derive(Default)]
struct Node {
    idle_connections: Vec<Connection>,
    outstanding_count: usize,
    failed_at: Option<Instant>,
}

struct Generator {
    plan: Plan,
    random: Xoshiro256PlusPlus,
    nodes: Vec<Node>,
    next_node: usize,
    backlog: VecDeque<Rc<Request>>,
    /// Requests with the time at which each is hedged, oldest first.
    hedges: VecDeque<(Instant, Rc<Request>)>,
    measurements: Measurements,
}

type SharedGenerator = Rc<RefCell<Generator>>;

impl Generator {
    fn create_request(&mut self, scheduled_at: Instant) {
        let plan = &self.plan;
        let numbers: Vec<_> =
            (0..plan.batch_size).map(|_| plan.keys.draw_number(&mut self.random)).collect();
        let mut bytes = plan.request_head.as_bytes().to_vec();
        numbers.iter().for_each(|number| bytes.extend(derive_key(*number).0));
        let (last_node, is_answered) = Default::default();
        self.backlog.push_back(Rc::new(Request {
            scheduled_at,
            numbers,
            bytes,
            last_node,
            is_answered,
        }));
        self.measurements.request_count += 1;
    }

    /// Creates the requests that are due, and queues the hedges that are due.
    fn schedule_requests(&mut self, now: Instant) {
        let Plan { starts_at, duration, pacing, .. } = self.plan;
        loop {
            let Measurements { request_count, answered_count, .. } = self.measurements;
            let scheduled_at = match pacing {
                Pacing::FixedRate { interval, .. } => {
                    starts_at + interval.mul_f64(request_count as f64)
                }
                Pacing::ClosedLoop { request_count: limit }
                    if request_count - answered_count >= limit as u64 =>
                {
                    break;
                }
                Pacing::ClosedLoop { .. } => now.max(starts_at),
            };
            if scheduled_at > now || scheduled_at >= starts_at + duration {
                break;
            }
            self.create_request(scheduled_at);
        }
        while let Some((_, request)) = self.hedges.pop_front_if(|(hedge_at, _)| *hedge_at <= now) {
            if !request.is_answered.get() {
                self.measurements.hedge_count += 1;
                self.backlog.push_back(request);
            }
        }
    }

    fn select_node(&mut self, now: Instant, excluded: Option<usize>) -> Option<usize> {
        self.next_node += 1;
        let node_count = self.nodes.len();
        let indexes = (0..node_count).map(|offset| (self.next_node + offset) % node_count);
        let usable = indexes.filter(|index| {
            let node = &self.nodes[*index];
            node.outstanding_count < MAX_CONNECTION_COUNT
                && node.failed_at.is_none_or(|failed_at| now > failed_at + ERROR_BACKOFF)
        });
        usable.min_by_key(|index| (Some(*index) == excluded, self.nodes[*index].outstanding_count))
    }

    fn record_reply(&mut self, request: &Request, body: &[u8]) {
        let expected =
            request.numbers.iter().map(|number| match *number < self.plan.keys.key_count {
                true => AnswerStatus::Ok(derive_result(*number)),
                false => AnswerStatus::NotFound,
            });
        let answers = decode_value::<Vec<AnswerStatus>>(body);
        let measurements = &mut self.measurements;
        measurements.wrong_count += u64::from(!answers.is_ok_and(|answers| expected.eq(answers)));
        if !request.is_answered.replace(true) {
            measurements.answered_count += 1;
            let second = (request.scheduled_at - self.plan.starts_at).as_secs() as usize;
            let latency_us = request.scheduled_at.elapsed().as_micros() as u64;
            measurements.latencies[second].record(latency_us).expect("the histogram grows");
        }
    }
}

fn send_requests(shared: &SharedGenerator) {
    let (generator, now) = (&mut *shared.borrow_mut(), Instant::now());
    generator.schedule_requests(now);
    while let Some(request) = generator.backlog.pop_front() {
        if request.is_answered.get() {
            continue;
        }
        let Some(node) = generator.select_node(now, request.last_node.get()) else {
            return generator.backlog.push_front(request);
        };
        // Only a first attempt is hedged at once, which bounds the extra load.
        if let Pacing::FixedRate { hedge_delay, .. } = generator.plan.pacing
            && request.last_node.get().is_none()
        {
            generator.hedges.push_back((now + hedge_delay, request.clone()));
        }
        request.last_node.set(Some(node));
        generator.nodes[node].outstanding_count += 1;
        spawn_local(run_attempt(shared.clone(), node, request));
    }
}

async fn run_attempt(shared: SharedGenerator, node: usize, request: Rc<Request>) {
    let idle_connection = shared.borrow_mut().nodes[node].idle_connections.pop();
    let attempt = async {
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => {
                let endpoint = shared.borrow().plan.endpoints[node].clone();
                let connector = shared.borrow().plan.connector.clone();
                Connection::open(&endpoint, connector).await?
            }
        };
        let body = connection.exchange(&request.bytes).await?;
        shared.borrow_mut().record_reply(&request, body);
        anyhow::Ok(connection)
    };
    let result = attempt.await;
    {
        let generator = &mut *shared.borrow_mut();
        let node = &mut generator.nodes[node];
        node.outstanding_count -= 1;
        if let Ok(connection) = result {
            node.idle_connections.push(connection);
        } else {
            node.idle_connections.clear();
            node.failed_at = Some(Instant::now());
            generator.measurements.error_count += 1;
            generator.backlog.push_front(request);
        }
    }
    send_requests(&shared);
}

pub fn run_generator(plan: Plan) -> Result<Measurements> {
    let ends_at = plan.starts_at + plan.duration;
    let latencies = vec![create_histogram(); plan.duration.as_secs() as usize];
    let shared = Rc::new(RefCell::new(Generator {
        nodes: plan.endpoints.iter().map(|_| Node::default()).collect(),
        plan,
        random: rand::SeedableRng::seed_from_u64(rand::random()),
        next_node: 0,
        backlog: VecDeque::new(),
        hedges: VecDeque::new(),
        measurements: Measurements { latencies, ..Measurements::default() },
    }));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        let mut ticks = tokio::time::interval(Duration::from_millis(1));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        loop {
            let now = ticks.tick().await.into_std();
            send_requests(&shared);
            let measurements = &mut shared.borrow_mut().measurements;
            let is_drained = measurements.answered_count == measurements.request_count;
            if now > ends_at && is_drained || now > ends_at + DRAIN_TIMEOUT {
                return Ok(std::mem::take(measurements));
            }
        }
    })
}
