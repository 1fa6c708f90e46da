//! Retries requests on other nodes. Every request must be safe to repeat.
//!
//! A request has no timeout, since a job or transfer may take any time. While it is outstanding,
//! the node is probed on a second connection, which detects a paused or partitioned node.

use super::{AttemptError, Connection, Endpoint, MAX_SMALL_BODY_BYTES, Request};
use crate::{ClientError, Result};
use bytes::Bytes;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// One client may have transfers with thousands of nodes.
const TRANSFER_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The first probe timeout of a request. It doubles with each attempt, so a slow node is not
/// abandoned forever.
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);
/// A transfer may fill the link's queues, and is expensive to repeat.
const TRANSFER_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a failed holder is not tried first.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(20);
/// The retry timeout while every connection has failed outright, which usually means that no node
/// runs. A silent node may only be overloaded.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
/// The most nodes that are tried between two delays.
const MAX_ROUND_LENGTH: usize = 16;
const INITIAL_DELAY: Duration = Duration::from_millis(20);
const MAX_DELAY: Duration = Duration::from_secs(1);

impl Connection {
    /// Completes when `endpoint` misses a probe.
    async fn wait_for_silence(
        &self,
        endpoint: &Endpoint,
        interval: Duration,
        probe_timeout: Duration,
    ) {
        loop {
            sleep(interval).await;
            let probe = async {
                let mut probed_at = endpoint.probed_at.lock().await;
                if probed_at.is_some_and(|time| time.elapsed() < interval) {
                    return true;
                }
                let is_alive = self.probe_path(&endpoint.url, "/v1/health", probe_timeout).await;
                *probed_at = is_alive.then(Instant::now);
                is_alive
            };
            if timeout(probe_timeout, probe).await != Ok(true) {
                return;
            }
        }
    }

    /// Starts a request that goes to the first available of `holder_urls`, or else to any node.
    pub fn start_retries(&self, holder_urls: &[String], is_transfer: bool) -> Retries<'_> {
        let find_holder = |url: &String| {
            let mut holders = self.holders.lock();
            if !holders.contains_key(url) {
                holders.insert(url.clone(), Endpoint::parse(url).ok()?);
            }
            holders.get(url).cloned()
        };
        Retries {
            connection: self,
            is_transfer,
            holders: holder_urls.iter().filter_map(find_holder).collect(),
            probe_interval: if is_transfer { TRANSFER_PROBE_INTERVAL } else { PROBE_INTERVAL },
            probe_timeout: if is_transfer { TRANSFER_PROBE_TIMEOUT } else { PROBE_TIMEOUT },
            first_failure_at: None,
            failure_count: 0,
            failed_urls: Vec::new(),
            delay: INITIAL_DELAY,
        }
    }

    /// Sends `request` until a node answers with a body that `decode` accepts.
    pub async fn call<T>(
        &self,
        request: &Request,
        holder_urls: &[String],
        decode: impl Fn(Bytes) -> Result<T, String>,
    ) -> Result<T> {
        let is_transfer = request.body.len() > MAX_SMALL_BODY_BYTES;
        let mut retries = self.start_retries(holder_urls, is_transfer);
        loop {
            let endpoint = retries.select_endpoint();
            let attempt = async {
                decode(self.exchange_bodies(&endpoint, request).await?)
                    .map_err(AttemptError::from_invalid_reply)
            };
            if let Some(value) = retries.run_attempt(&endpoint, attempt).await? {
                return Ok(value);
            }
        }
    }
}

fn is_available(holder: &&Arc<Endpoint>) -> bool {
    holder.failed_at.lock().is_none_or(|time| time.elapsed() > AVOIDANCE_PERIOD)
}

/// The retry state of one request.
pub(crate) struct Retries<'a> {
    connection: &'a Connection,
    is_transfer: bool,
    holders: Vec<Arc<Endpoint>>,
    probe_interval: Duration,
    probe_timeout: Duration,
    first_failure_at: Option<Instant>,
    failure_count: usize,
    /// The nodes that have failed since the last delay.
    failed_urls: Vec<String>,
    delay: Duration,
}

impl Retries<'_> {
    pub fn select_endpoint(&self) -> Arc<Endpoint> {
        let Connection { endpoints, current_index, .. } = self.connection;
        let (earlier, later) = endpoints.split_at(current_index.load(Relaxed));
        let mut candidates = self.holders.iter().filter(is_available).chain(later).chain(earlier);
        candidates.find(|endpoint| self.is_untried(endpoint)).unwrap_or(&later[0]).clone()
    }

    /// Whether a holder other than `endpoint` would get the next attempt.
    pub fn has_other_holder(&self, endpoint: &Endpoint) -> bool {
        let mut holders = self.holders.iter().filter(is_available);
        holders.any(|holder| holder.url != endpoint.url && self.is_untried(holder))
    }

    /// Passes over the first holder if another request has found it lagging. Returns whether it did.
    pub fn skip_lagging_holder(&mut self) -> bool {
        let endpoint = self.select_endpoint();
        let is_lagging = endpoint.lagging_until.lock().is_some_and(|time| time > Instant::now());
        let is_skipped = is_lagging && self.has_other_holder(&endpoint);
        self.failed_urls.extend(is_skipped.then(|| endpoint.url.clone()));
        is_skipped
    }

    /// Makes this request pass over `endpoint`, and for `duration` those that may be rerouted.
    pub fn record_lag(&mut self, endpoint: &Endpoint, duration: Duration) {
        let mut lagging_until = endpoint.lagging_until.lock();
        *lagging_until = (*lagging_until).max(Some(Instant::now() + duration));
        self.failed_urls.push(endpoint.url.clone());
    }

    fn is_untried(&self, endpoint: &Endpoint) -> bool {
        !self.failed_urls.contains(&endpoint.url)
    }

    /// Restarts the retry timeout, after an attempt made progress.
    pub fn reset_timeout(&mut self) {
        self.first_failure_at = None;
    }

    /// Returns `None` if the caller should make another attempt.
    pub async fn run_attempt<T>(
        &mut self,
        endpoint: &Arc<Endpoint>,
        attempt: impl Future<Output = Result<T, AttemptError>>,
    ) -> Result<Option<T>> {
        let (transfers, is_transfer) = (&self.connection.transfers, self.is_transfer);
        let attempt = async {
            if is_transfer { transfers.run_transfer(attempt).await } else { attempt.await }
        };
        let result = tokio::select! {
            biased;
            result = attempt => result,
            () = self.connection.wait_for_silence(endpoint, self.probe_interval, self.probe_timeout) => {
                self.connection.may_have_running_node.store(true, Relaxed);
                self.probe_timeout = MAX_PROBE_TIMEOUT.min(self.probe_timeout * 2);
                Err(AttemptError::from_message("the node does not answer"))
            }
        };
        let (error, delay) = match result {
            Ok(value) => return Ok(Some(value)),
            Err(AttemptError::Node { message, retry_after, .. }) => {
                let error = ClientError::Unavailable(format!("{}: {message}", endpoint.url));
                (error, self.record_failure(endpoint, retry_after))
            }
            Err(AttemptError::Client(error @ ClientError::Overloaded { retry_after, .. })) => {
                self.first_failure_at
                    .take_if(|time| is_transfer && transfers.has_progressed_since(*time));
                (error, retry_after.max(INITIAL_DELAY))
            }
            Err(AttemptError::Client(error)) => return Err(error),
        };
        let Connection { retry_timeout, may_have_running_node, endpoints, .. } = self.connection;
        let retry_timeout = match may_have_running_node.load(Relaxed) {
            true => *retry_timeout,
            false => FIRST_CONTACT_TIMEOUT.min(*retry_timeout),
        };
        let elapsed = self.first_failure_at.get_or_insert_with(Instant::now).elapsed();
        // Silent nodes can use up the timeout before the others have been tried once.
        let is_first_round = delay.is_zero()
            && self.failure_count < endpoints.len()
            && endpoints.iter().chain(&self.holders).any(|endpoint| self.is_untried(endpoint));
        if elapsed + delay > retry_timeout && !is_first_round {
            return Err(error);
        }
        if !delay.is_zero() {
            sleep(delay.mul_f64(rand::random_range(1.0..1.25))).await;
        }
        Ok(None)
    }

    /// Moves on from `endpoint`, and returns the delay before the next attempt.
    fn record_failure(&mut self, endpoint: &Arc<Endpoint>, retry_after: Duration) -> Duration {
        *endpoint.failed_at.lock() = Some(Instant::now());
        self.failed_urls.push(endpoint.url.clone());
        let Connection { endpoints, current_index, .. } = self.connection;
        let Some(index) = endpoints.iter().position(|other| Arc::ptr_eq(other, endpoint)) else {
            return Duration::ZERO;
        };
        // Adjacent nodes tend to fail together, so a large cluster is searched at random.
        let next_index = match endpoints.len() {
            ..=MAX_ROUND_LENGTH => (index + 1) % endpoints.len(),
            count => rand::random_range(0..count),
        };
        // A concurrent request may have moved on already.
        let _ = current_index.compare_exchange(index, next_index, Relaxed, Relaxed);
        self.failure_count += 1;
        if !self.failure_count.is_multiple_of(endpoints.len().min(MAX_ROUND_LENGTH)) {
            return Duration::ZERO;
        }
        self.failed_urls.clear();
        let delay = self.delay.max(retry_after);
        self.delay = MAX_DELAY.min(self.delay * 2);
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientOptions;

    #[tokio::test(start_paused = true)]
    async fn refused_transfer_waits_only_while_another_one_runs() {
        const TRANSFER_TIME: Duration = Duration::from_secs(600);
        let options = ClientOptions::new(vec!["http://node.invalid".into()], "token".into());
        let (connection, start_time) = (Connection::new(&options).unwrap(), Instant::now());
        let start_transfer = || {
            let mut retries = connection.start_retries(&[], true);
            retries.probe_interval = 2 * TRANSFER_TIME;
            (retries.select_endpoint(), retries)
        };
        let admitted = async {
            let (endpoint, mut retries) = start_transfer();
            let attempt = async {
                sleep(TRANSFER_TIME).await;
                Ok(())
            };
            retries.run_attempt(&endpoint, attempt).await.unwrap();
        };
        let run_refused = async || {
            let (endpoint, mut retries) = start_transfer();
            let refuse = async || {
                sleep(Duration::from_secs(10)).await;
                let error =
                    ClientError::Overloaded { message: String::new(), retry_after: MAX_DELAY };
                Err::<(), _>(AttemptError::Client(error))
            };
            while retries.run_attempt(&endpoint, refuse()).await.is_ok() {
                assert!(start_time.elapsed() < 2 * TRANSFER_TIME, "refusals count as progress");
            }
            assert!(start_time.elapsed() > TRANSFER_TIME);
        };
        tokio::join!(admitted, run_refused(), run_refused());
    }

    #[tokio::test(start_paused = true)]
    async fn silent_holders_are_tried_once_before_the_other_nodes() {
        let urls: Vec<_> = (1..=5).map(|index| format!("http://node-{index}.invalid")).collect();
        let connection =
            Connection::new(&ClientOptions::new(urls.clone(), "token".into())).unwrap();
        let (mut retries, mut tried_urls) =
            (connection.start_retries(&urls[..3], true), Vec::new());
        loop {
            let endpoint = retries.select_endpoint();
            tried_urls.push(endpoint.url.clone());
            assert!(tried_urls.len() <= urls.len(), "{tried_urls:?}");
            // The clock advances as for a probe's timeout, and the attempt never starts a probe.
            sleep(MAX_PROBE_TIMEOUT + PROBE_INTERVAL).await;
            let attempt = async { Err::<(), _>(AttemptError::from_message("silent")) };
            if retries.run_attempt(&endpoint, attempt).await.is_err() {
                break;
            }
        }
        tried_urls[3..].sort();
        assert_eq!(tried_urls, urls);
    }
}
