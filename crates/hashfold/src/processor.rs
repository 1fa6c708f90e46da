//! Measures this machine's CPU with the kernel's clocks.

use hashfold_node::{CpuTimes, Processor};
use std::hint::black_box;
use std::time::{Duration, Instant};

/// Several time slices, so that other processes on the core get their turns.
const MEASURED_CPU_TIME: Duration = Duration::from_millis(15);
const ITERATIONS_PER_ROUND: u64 = 100_000;
/// The WebAssembly instructions that one iteration would take.
const FUEL_PER_ITERATION: u64 = 12;

#[derive(Debug)]
pub struct RealProcessor;

fn read_clock(clock: libc::clockid_t) -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable. The clock of a thread that has ended yields an error.
    let status = unsafe { libc::clock_gettime(clock, &mut time) };
    (status == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// The sum of `idle` and `iowait` in the text of /proc/stat, whose unit is 10 ms.
fn parse_idle_time(text: &str) -> Option<Duration> {
    let mut ticks = text.split_whitespace().skip(4).map(|word| word.parse::<u64>().ok());
    Some(Duration::from_millis(10 * (ticks.next()?? + ticks.next()??)))
}

impl Processor for RealProcessor {
    fn measure_fuel_per_second(&self) -> u64 {
        let start_timer = |clock| {
            let read_time =
                move || read_clock(clock).expect("POSIX defines the caller's CPU clocks");
            let start_time = read_time();
            move || read_time().saturating_sub(start_time)
        };
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
        let start_time = Instant::now();
        let get_process_time = start_timer(libc::CLOCK_PROCESS_CPUTIME_ID);
        let get_thread_time = start_timer(libc::CLOCK_THREAD_CPUTIME_ID);
        let mut fuel = 0;
        while get_thread_time() < MEASURED_CPU_TIME {
            let mix = |state: u64, index: u64| (state ^ index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            black_box((0..ITERATIONS_PER_ROUND).fold(black_box(fuel), mix));
            fuel += ITERATIONS_PER_ROUND * FUEL_PER_ITERATION;
        }
        let thread_time = get_thread_time();
        let own_load_time = get_process_time().saturating_sub(thread_time) / core_count;
        let duration = start_time.elapsed().saturating_sub(own_load_time).max(thread_time);
        (fuel as f64 / duration.as_secs_f64()) as u64
    }

    fn read_cpu_times(&self) -> Option<CpuTimes> {
        // Some sandboxes count nothing there, and no real host has never been idle.
        let idle = parse_idle_time(&std::fs::read_to_string("/proc/stat").ok()?)
            .filter(|time| !time.is_zero())?;
        Some(CpuTimes { process: read_clock(libc::CLOCK_PROCESS_CPUTIME_ID)?, idle })
    }

    #[cfg(target_os = "linux")]
    fn create_thread_clock(&self) -> Option<hashfold_node::ThreadClock> {
        let mut clock = 0;
        // SAFETY: the calling thread exists, and `clock` is writable.
        let status = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
        (status == 0).then(|| std::sync::Arc::new(move || read_clock(clock)) as _)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_includes_waits_for_the_disk_but_no_stolen_time() {
        let text = "cpu  1 2 3 400 50 6 7 8000 0 0\ncpu0 1 2 3 4 5 6 7 8 0 0\n";
        assert_eq!(parse_idle_time(text), Some(Duration::from_millis(4500)));
        assert_eq!(parse_idle_time("cpu  1 2 3"), None);
    }
}
