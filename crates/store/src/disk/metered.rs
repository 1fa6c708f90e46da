//! Measures how long a disk's reads and syncs take, beyond the time that its load explains.

use super::{Disk, DiskFile, DiskSpace};
use crate::Result;
use bytes::Bytes;
use hashfold_transport::Tasks;
use parking_lot::Mutex;
use std::sync::{Arc, Weak, atomic::AtomicU64};
use std::time::Duration;
use tokio::{sync::Notify, time::Instant};

/// A disk with shorter delays is never slow.
pub const MIN_SLOW_DISK_DELAY: Duration = Duration::from_millis(50);
/// An operation is delayed only once a disk of 200 MB/s would have moved all requested bytes.
const NANOSECONDS_PER_BYTE: u64 = 5;
/// A faster disk, or the page cache, would otherwise accumulate an unbounded allowance.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
const SAMPLE_COUNT: usize = 5;
/// The page cache serves most reads even of a slow disk, so prompt reads yield one sample in this time.
const PROMPT_READ_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PROMPT_READ_TIME: Duration = Duration::from_millis(2);
const PROBE_BYTES: u64 = 4096;

/// The delays of the latest operations of one kind, newest first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delays([Duration; SAMPLE_COUNT]);

impl Delays {
    fn add_sample(&mut self, delay: Duration) {
        self.0.rotate_right(1);
        self.0[0] = delay;
    }

    pub fn get_latest(&self) -> Duration {
        self.0[0]
    }

    pub fn compute_median(mut self) -> Duration {
        *self.0.select_nth_unstable(SAMPLE_COUNT / 2).1
    }
}

struct Measurements {
    reads: Delays,
    syncs: Delays,
    /// The time that the nominal disk needs for all bytes so far, and when it would have moved them.
    total_load: Duration,
    backlog_end_time: Instant,
    next_prompt_read_time: Instant,
    /// The file and offset of the latest slow read.
    slow_read: Option<(Weak<dyn DiskFile>, u64)>,
}

/// The start of an operation.
#[derive(Clone, Copy)]
struct Start {
    time: Instant,
    completed_load: Duration,
}

impl Measurements {
    fn add_load(&mut self, time: Instant, length: usize) {
        let duration = Duration::from_nanos(length as u64 * NANOSECONDS_PER_BYTE);
        self.total_load += duration;
        self.backlog_end_time =
            (self.backlog_end_time.max(time) + duration).min(time + MAX_BACKLOG);
    }

    fn start_operation(&self) -> Start {
        let time = Instant::now();
        let backlog = self.backlog_end_time.saturating_duration_since(time);
        Start { time, completed_load: self.total_load.saturating_sub(backlog) }
    }

    /// The part of `duration` that neither the backlog at `start` nor the later load explains.
    fn compute_delay(&self, start: Start, duration: Duration) -> Duration {
        duration.saturating_sub(self.total_load - start.completed_load)
    }
}

struct Meter {
    measurements: Mutex<Measurements>,
    slowness_signal: Arc<Notify>,
}

impl Meter {
    fn add_sample(&self, delays: &mut Delays, delay: Duration) {
        delays.add_sample(delay);
        if delay >= MIN_SLOW_DISK_DELAY {
            self.slowness_signal.notify_one();
        }
    }
}

pub struct MeteredDisk {
    disk: Arc<dyn Disk>,
    meter: Arc<Meter>,
}

impl MeteredDisk {
    /// `slowness_signal` is notified after each delay of at least [`MIN_SLOW_DISK_DELAY`].
    pub fn new(disk: Arc<dyn Disk>, slowness_signal: Arc<Notify>) -> Self {
        let measurements = Mutex::new(Measurements {
            reads: Delays::default(),
            syncs: Delays::default(),
            total_load: Duration::ZERO,
            backlog_end_time: Instant::now(),
            next_prompt_read_time: Instant::now(),
            slow_read: None,
        });
        Self { disk, meter: Arc::new(Meter { measurements, slowness_signal }) }
    }

    pub fn get_read_delays(&self) -> Delays {
        self.meter.measurements.lock().reads
    }

    pub fn get_sync_delays(&self) -> Delays {
        self.meter.measurements.lock().syncs
    }

    /// Repeats the latest slow read past the page cache, and counts at most `max_time` of it.
    pub async fn probe_reads(&self, tasks: &Tasks, max_time: Duration) {
        let (slow_read, start) = {
            let measurements = self.meter.measurements.lock();
            (measurements.slow_read.clone(), measurements.start_operation())
        };
        if let Some((file, offset)) = slow_read
            && let Some(file) = file.upgrade()
        {
            let offset = offset - offset % PROBE_BYTES;
            // Only the time matters, and the range may exceed the file.
            let read = move || _ = file.read_range_directly(offset, PROBE_BYTES as usize);
            _ = tokio::time::timeout(max_time, tasks.run_blocking(read)).await;
        }
        let mut measurements = self.meter.measurements.lock();
        let delay = measurements.compute_delay(start, start.time.elapsed());
        measurements.reads.add_sample(delay);
    }

    fn wrap_file(&self, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(MeteredFile { file, disk: self.disk.clone(), meter: self.meter.clone() })
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the wrapped disk's method")]
impl Disk for MeteredDisk {
    fn open_file(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.disk.open_file(name)?.map(|file| self.wrap_file(file)))
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(self.disk.create_file(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.disk.remove_file(name)
    }

    fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        self.disk.list_files(prefix)
    }

    fn sync_directory(&self) -> Result<()> {
        self.disk.sync_directory()
    }

    fn get_space(&self) -> Option<DiskSpace> {
        self.disk.get_space()
    }

    fn get_free_bytes(&self) -> Option<u64> {
        self.disk.get_free_bytes()
    }

    fn get_pending_bytes_counter(&self) -> Option<&AtomicU64> {
        self.disk.get_pending_bytes_counter()
    }

    fn get_simulated_latency(&self) -> Duration {
        self.disk.get_simulated_latency()
    }
}

struct MeteredFile {
    file: Arc<dyn DiskFile>,
    disk: Arc<dyn Disk>,
    meter: Arc<Meter>,
}

impl MeteredFile {
    fn measure_read<T>(&self, offset: u64, length: usize, read: impl FnOnce() -> T) -> T {
        let start = self.meter.measurements.lock().start_operation();
        let result = read();
        let duration = start.time.elapsed();
        let mut measurements = self.meter.measurements.lock();
        if duration > MAX_PROMPT_READ_TIME {
            measurements.add_load(start.time, length);
        } else if start.time >= measurements.next_prompt_read_time {
            measurements.next_prompt_read_time = start.time + PROMPT_READ_INTERVAL;
        } else {
            return result;
        }
        let delay = measurements.compute_delay(start, duration);
        if delay >= MIN_SLOW_DISK_DELAY {
            measurements.slow_read = Some((Arc::downgrade(&self.file), offset));
        }
        self.meter.add_sample(&mut measurements.reads, delay);
        result
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the wrapped file's method")]
impl DiskFile for MeteredFile {
    fn name(&self) -> &str {
        self.file.name()
    }

    fn read_at(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()> {
        self.measure_read(offset, length, || self.file.read_at(offset, length, buffer))
    }

    fn read_exact_at(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<()> {
        self.measure_read(offset, length, || self.file.read_exact_at(offset, length, buffer))
    }

    fn read_range(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        self.measure_read(offset, length, || self.file.read_range(offset, length))
    }

    fn read_range_directly(&self, offset: u64, length: usize) -> Result<Bytes> {
        self.measure_read(offset, length, || self.file.read_range_directly(offset, length))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.meter.measurements.lock().add_load(Instant::now(), bytes.len());
        self.file.write_at(offset, bytes)
    }

    fn write_directly(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.meter.measurements.lock().add_load(Instant::now(), bytes.len());
        self.file.write_directly(offset, bytes)
    }

    fn get_length(&self) -> Result<u64> {
        self.file.get_length()
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.file.truncate(length)
    }

    fn sync(&self) -> Result<()> {
        let start = self.meter.measurements.lock().start_operation();
        let result = self.file.sync();
        let duration = start.time.elapsed() + self.disk.get_simulated_latency();
        let mut measurements = self.meter.measurements.lock();
        let delay = measurements.compute_delay(start, duration);
        self.meter.add_sample(&mut measurements.syncs, delay);
        result
    }

    fn is_unlinked(&self) -> bool {
        self.file.is_unlinked()
    }

    fn start_write_back(&self, offset: u64, length: u64) {
        self.file.start_write_back(offset, length)
    }

    fn release_cache(&self, offset: u64, length: u64) {
        self.file.release_cache(offset, length)
    }

    fn release_appended_range(&self, range: std::ops::Range<u64>) {
        self.file.release_appended_range(range)
    }

    fn is_cached(&self, offset: u64) -> bool {
        self.file.is_cached(offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimulatedDisk;

    #[tokio::test(start_paused = true)]
    async fn sync_delay_excludes_the_time_that_written_bytes_explain() {
        for (written_bytes, expected_ms) in [(0, 60), (4_000_000, 40), (12_000_000, 0)] {
            let simulated = SimulatedDisk::new(0);
            simulated.set_sync_latency(Duration::from_millis(60));
            let disk = MeteredDisk::new(Arc::new(simulated), Arc::default());
            let file = disk.create_file("test").unwrap();
            file.write_at(0, &vec![0; written_bytes]).unwrap();
            file.sync().unwrap();
            assert_eq!(disk.get_sync_delays().get_latest().as_millis(), expected_ms);
            assert_eq!(disk.get_sync_delays().compute_median(), Duration::ZERO);
        }
    }
}
