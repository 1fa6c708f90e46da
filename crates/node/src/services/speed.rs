//! Compares this node's CPU, disk and link with those of its peers, and logs it if it is an outlier.
//!
//! A node is the only author of its entry, since only it knows its own load. It measures only while
//! it works, is slow, or has a sign of being so, and the log changes only if the verdict does.

use super::Services;
use super::cpu_history::{CpuHistory, Measurement, weigh_traffic};
use crate::logging::LogError;
use crate::rpc::{GetSpeed, Speed};
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use hashfold_control::{Command, Control};
use hashfold_model::{NodeList, SlowResource};
use hashfold_replication::SpeedMonitor;
use hashfold_store::{Delays, MIN_SLOW_DISK_DELAY, MeteredDisk};
use hashfold_transport::watch;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, timeout};

/// How many times slower than its peers a resource is when it becomes an outlier, and while it stays one.
const CPU_FACTORS: [u32; 2] = [3, 2];
const DISK_FACTORS: [u32; 2] = [8, 4];
/// A node whose reads are this many times slower than its peers' probes its link.
const READ_RATE_FACTOR: u64 = 8;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REFERENCE_LIFETIME: Duration = Duration::from_secs(30);
const DELAYED_REFERENCE_LIFETIME: Duration = Duration::from_secs(5);
/// A new outlier is compared with a reference of at most this age, since a load may have slowed all nodes.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(200);
/// A saturated host delays reads, syncs and probes by itself, but a job's messages saturate it only
/// for seconds. This also spans four probes of a slow link.
const MAX_VERDICT_DEFERRAL: Duration = Duration::from_secs(20);
const READ_PROBE_TIMEOUT: Duration = Duration::from_millis(80);
const ASKED_PEER_COUNT: usize = 4;
/// The reference is the median of the first replies, so one slow peer neither delays nor changes it.
const REPLY_COUNT: usize = 3;
const MIN_REPLY_COUNT: usize = 2;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The peers' speed, as this node last asked for it.
struct Reference {
    speed: Option<Speed>,
    time: Instant,
    /// This node's disk has been delayed ever since. Otherwise the peers' delays may be long over.
    covers_disk_delay: bool,
}

pub(crate) struct SpeedSensors {
    control: Control,
    disk: Arc<MeteredDisk>,
    check_signal: Arc<Notify>,
    is_link_slow: AtomicBool,
    pub(super) execution_signal: Notify,
    is_host_slow: watch::Sender<bool>,
    is_cpu_check_due: AtomicBool,
    cpu_history: Mutex<Option<CpuHistory>>,
}

impl SpeedSensors {
    pub(super) fn new(control: Control, disk: Arc<MeteredDisk>, check_signal: Arc<Notify>) -> Self {
        Self {
            control,
            disk,
            check_signal,
            is_link_slow: false.into(),
            execution_signal: Notify::new(),
            is_host_slow: watch::Sender::new(false),
            is_cpu_check_due: false.into(),
            cpu_history: Mutex::default(),
        }
    }

    /// Call it periodically while steps run.
    pub(crate) fn request_host_check(&self) {
        self.execution_signal.notify_waiters();
    }

    pub(super) fn set_host_slow(&self, is_slow: bool) {
        self.is_host_slow.send_replace(is_slow);
        self.request_check();
    }

    /// Other checks omit the CPU, whose measurement occupies a core here and on each asked peer.
    pub(crate) fn request_cpu_check(&self) {
        self.is_cpu_check_due.store(true, Relaxed);
        self.request_check();
    }
}

impl std::fmt::Debug for SpeedSensors {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SpeedSensors")
    }
}

impl SpeedMonitor for SpeedSensors {
    fn list_slow_nodes(&self) -> NodeList {
        self.control.get_slow_nodes().list_nodes_with_slow_io()
    }

    fn set_link_slow(&self, is_slow: bool) {
        self.is_link_slow.store(is_slow, Relaxed);
        self.request_check();
    }

    fn request_check(&self) {
        self.check_signal.notify_one();
    }
}

/// The CPU and the disk, if they are outliers. `logged` has those that have been so far.
fn find_outliers(
    own: Speed,
    reference: Speed,
    logged: &BTreeSet<SlowResource>,
) -> BTreeSet<SlowResource> {
    let cpu_factor = CPU_FACTORS[usize::from(logged.contains(&SlowResource::Cpu))];
    let disk_factor = DISK_FACTORS[usize::from(logged.contains(&SlowResource::Disk))];
    let is_delayed = |own, reference| own >= MIN_SLOW_DISK_DELAY.max(disk_factor * reference);
    let is_cpu_slow = (own.fuel_per_second.zip(reference.fuel_per_second))
        .is_some_and(|(own, reference)| own <= reference / u64::from(cpu_factor));
    let is_disk_slow = is_delayed(own.read_delay, reference.read_delay)
        || is_delayed(own.sync_delay, reference.sync_delay);
    let resources =
        [is_cpu_slow.then_some(SlowResource::Cpu), is_disk_slow.then_some(SlowResource::Disk)];
    resources.into_iter().flatten().collect()
}

/// Of two middle values, it takes the slower one.
fn compute_median(mut speeds: Vec<Speed>) -> Speed {
    let index = speeds.len() / 2;
    speeds.sort_unstable_by_key(|speed| std::cmp::Reverse(speed.read_bytes_per_second));
    Speed {
        read_bytes_per_second: speeds[index].read_bytes_per_second,
        fuel_per_second: speeds
            .select_nth_unstable_by_key(index, |s| std::cmp::Reverse(s.fuel_per_second))
            .1
            .fuel_per_second,
        read_delay: speeds.select_nth_unstable_by_key(index, |s| s.read_delay).1.read_delay,
        sync_delay: speeds.select_nth_unstable_by_key(index, |s| s.sync_delay).1.sync_delay,
    }
}

impl Services {
    pub(crate) async fn monitor_speed(self) {
        let (mut reference, mut examined_rate) = (None, None);
        // Since then, every check has found a delay of the disk or the link that is not logged.
        let mut deferral_time: Option<Instant> = None;
        loop {
            sleep(MIN_CHECK_INTERVAL).await;
            let signal = self.speed.check_signal.notified();
            let is_requested = timeout(RECOVERY_CHECK_INTERVAL, signal).await.is_ok();
            let logged = self.control.get_slow_resources(self.index);
            let is_due = is_requested || !logged.is_empty() || deferral_time.is_some();
            if !self.control.is_ready() || !is_due {
                deferral_time = None;
                continue;
            }
            if !is_requested && deferral_time.is_some() {
                self.replication.probe_local_disk().await;
            }
            let link = self.speed.is_link_slow.load(Relaxed).then_some(SlowResource::Link);
            let mut host = self.speed.is_host_slow.subscribe();
            let is_new = |is_slow: &bool| *is_slow && !logged.contains(&SlowResource::Host);
            // Peers would answer late, so a new entry for the link or the host does not wait for them.
            let mut resources = match link {
                Some(link) if !logged.contains(&link) => logged.clone(),
                _ => tokio::select! {
                    biased;
                    _ = host.wait_for(is_new) => logged.clone(),
                    resources = self.compare_with_peers(&mut reference, &logged) => resources,
                },
            };
            resources.extend(link);
            let is_new_delay = |resource: &SlowResource| {
                matches!(resource, SlowResource::Disk | SlowResource::Link)
                    && !logged.contains(resource)
            };
            let is_deferred = resources.iter().any(is_new_delay)
                && match deferral_time {
                    Some(time) if time.elapsed() >= MAX_VERDICT_DEFERRAL => false,
                    // The measurements may still be those of the saturated host.
                    Some(_) if !is_requested => true,
                    _ => self.is_host_saturated().await,
                };
            deferral_time = is_deferred.then(|| deferral_time.unwrap_or_else(Instant::now));
            if is_deferred {
                resources.retain(|resource| !is_new_delay(resource));
            }
            resources.extend(host.borrow().then_some(SlowResource::Host));
            if let Some(peer_rate) =
                reference.as_ref().and_then(|known| known.speed?.read_bytes_per_second)
                && let Some(own_rate) = self.replication.get_read_bytes_per_second()
                && own_rate <= peer_rate / READ_RATE_FACTOR
                && examined_rate.replace(own_rate) != Some(own_rate)
            {
                self.replication.start_link_examination(peer_rate);
            }
            if resources != logged {
                match resources.is_empty() {
                    true => tracing::info!("this node is no longer slower than its peers"),
                    false => tracing::warn!(?resources, "this node is much slower than its peers"),
                }
                let command = Command::SetSlowResources { node: self.index, resources };
                self.control.propose(command).await.log_error("log the node's slow resources");
            } else if !logged.is_empty() {
                sleep(RECOVERY_CHECK_INTERVAL).await;
                if logged.contains(&SlowResource::Disk) {
                    // A timeout would let a hung disk collect threads.
                    self.speed.disk.probe_reads(&self.tasks, Duration::MAX).await;
                    self.replication.probe_local_disk().await;
                }
            }
        }
    }

    /// `reference` caches the peers' speed with its time. Without one, the node is no outlier.
    async fn compare_with_peers(
        &self,
        reference: &mut Option<Reference>,
        logged: &BTreeSet<SlowResource>,
    ) -> BTreeSet<SlowResource> {
        let is_cpu_slow = logged.contains(&SlowResource::Cpu);
        let measures_cpu = self.speed.is_cpu_check_due.swap(false, Relaxed) || is_cpu_slow;
        let measuring = OptionFuture::from(measures_cpu.then(|| self.measure_cpu()));
        let (cpu, ()) = tokio::join!(biased; measuring, self.confirm_slow_read(logged));
        let read_delays = self.speed.disk.get_read_delays();
        let own = Speed {
            fuel_per_second: cpu.map(|cpu| match is_cpu_slow {
                true => cpu.latest.fuel_per_second,
                false => cpu.compute_best_rate(),
            }),
            read_delay: match logged.contains(&SlowResource::Disk) {
                true => read_delays.compute_median(),
                false => read_delays.compute_median().min(read_delays.get_latest()),
            },
            sync_delay: self.speed.disk.get_sync_delays().compute_median(),
            read_bytes_per_second: self.replication.get_read_bytes_per_second(),
        };
        let compare = |speed: Option<Speed>| {
            speed.map(|speed| find_outliers(own, speed, logged)).unwrap_or_default()
        };
        let is_disk_delayed = own.read_delay.max(own.sync_delay) >= MIN_SLOW_DISK_DELAY;
        if let Some(Reference { speed, time, covers_disk_delay }) = reference {
            let outliers = compare(*speed);
            *covers_disk_delay &= is_disk_delayed;
            let max_age = if !outliers.is_subset(logged) || is_disk_delayed && !*covers_disk_delay {
                MAX_CONFIRMATION_AGE
            } else if is_disk_delayed {
                DELAYED_REFERENCE_LIFETIME
            } else {
                REFERENCE_LIFETIME
            };
            let lacks_cpu = speed.is_some_and(|speed| speed.fuel_per_second.is_none());
            if time.elapsed() < max_age && !(measures_cpu && lacks_cpu) {
                return outliers;
            }
        }
        let speed = self.query_peer_speed(measures_cpu).await;
        *reference =
            Some(Reference { speed, time: Instant::now(), covers_disk_delay: is_disk_delayed });
        compare(speed)
    }

    /// A step reads its chunks in turn, so its own reads would take long to show a slow disk. They are
    /// also late whenever its thread, which has a low priority, waits for a core.
    async fn confirm_slow_read(&self, logged: &BTreeSet<SlowResource>) {
        let delays = self.speed.disk.get_read_delays();
        let needs_probes = match delays.compute_median() >= MIN_SLOW_DISK_DELAY {
            true => !logged.contains(&SlowResource::Disk),
            false => delays.get_latest() >= MIN_SLOW_DISK_DELAY,
        };
        if needs_probes {
            let probe_reads = || self.speed.disk.probe_reads(&self.tasks, READ_PROBE_TIMEOUT);
            tokio::join!(biased; probe_reads(), probe_reads());
        }
    }

    async fn query_peer_speed(&self, measures_cpu: bool) -> Option<Speed> {
        let view = self.get_view();
        let peers =
            self.sample_peers(&view).into_iter().filter(|node| self.is_reachable(&view, *node));
        let calls: FuturesUnordered<_> = (peers.take(ASKED_PEER_COUNT))
            .map(|node| self.transport.call(node, GetSpeed { measures_cpu }, CALL_TIMEOUT))
            .collect();
        let replies = calls.filter_map(|reply| std::future::ready(reply.ok()));
        let speeds: Vec<Speed> = replies.take(REPLY_COUNT).collect().await;
        (speeds.len() >= MIN_REPLY_COUNT).then(|| compute_median(speeds))
    }

    /// An idle node's delays are old, so it syncs once more. A disk that the nodes share then makes
    /// none of them an outlier.
    pub(crate) async fn report_speed(self, GetSpeed { measures_cpu }: GetSpeed) -> Speed {
        let measuring = OptionFuture::from(measures_cpu.then(|| self.measure_cpu()));
        let (cpu, ()) = tokio::join!(biased; measuring, self.replication.probe_local_disk());
        let summarize = |delays: Delays| delays.compute_median().max(delays.get_latest());
        Speed {
            fuel_per_second: cpu.map(|cpu| cpu.latest.fuel_per_second),
            read_delay: summarize(self.speed.disk.get_read_delays()),
            sync_delay: summarize(self.speed.disk.get_sync_delays()),
            read_bytes_per_second: self.replication.get_read_bytes_per_second(),
        }
    }

    async fn measure_cpu(&self) -> CpuHistory {
        let mut history = self.speed.cpu_history.lock().await;
        if let Some(current) = history.filter(CpuHistory::is_current) {
            return current;
        }
        let read_traffic = || (Instant::now(), weigh_traffic(self.transport.get_traffic_counts()));
        let (processor, start) = (self.options.processor.clone(), read_traffic());
        let fuel_per_second =
            self.tasks.run_blocking(move || processor.measure_fuel_per_second()).await;
        let current = CpuHistory::new(
            *history,
            Measurement { fuel_per_second, traffic: [start, read_traffic()] },
        );
        *history.insert(current)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use SlowResource::{Cpu, Disk};

    fn create_speed(fuel_per_second: u64, delay_ms: u64) -> Speed {
        let sync_delay = Duration::from_millis(delay_ms);
        Speed {
            fuel_per_second: Some(fuel_per_second),
            read_delay: Duration::ZERO,
            sync_delay,
            read_bytes_per_second: None,
        }
    }

    #[test]
    fn outliers_are_relative_to_the_median_and_have_hysteresis() {
        let peers = [(1000, 20), (100, 900), (1200, 1)];
        let reference = compute_median(peers.map(|(rate, delay)| create_speed(rate, delay)).into());
        for (own, logged, expected) in [
            (create_speed(400, 100), &[][..], &[][..]),
            (create_speed(400, 100), &[Cpu, Disk], &[Cpu, Disk]),
            (create_speed(300, 100), &[], &[Cpu]),
            (create_speed(600, 160), &[Cpu], &[Disk]),
            (create_speed(600, 70), &[Cpu, Disk], &[]),
        ] {
            let outliers = find_outliers(own, reference, &logged.iter().copied().collect());
            assert_eq!(Vec::from_iter(outliers), expected, "{own:?} after {logged:?}");
        }
    }
}
