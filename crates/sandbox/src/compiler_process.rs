//! Compiles each module in a child process, under limits of CPU time and memory.
//!
//! A module of a few kilobytes can cost the compiler gigabytes, and a thread cannot be stopped.
//! The child reads a request from standard input, watches its own usage, and writes the result to
//! standard output. It counts CPU time, so a paused or busy machine does not exceed the limit.
//! While its compiler runs it writes heartbeats, and the parent kills a child that stops doing so.

use crate::compiler::{Compilation, Rejection, compile_module};
use crate::runtime::{Runtime, RuntimeKind};
use crate::{Backend, NanCanonicalization, SandboxOptions};
use bytes::Bytes;
use hashfold_model::{CompilationPriority, Limit, wire};
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use std::io::{self, Read, Write};
use std::os::unix::process::{ExitStatusExt, parent_id};
use std::process::{ChildStdin, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

/// With the memory limit, this bounds the memory of all compilations of a node.
const MAX_PROCESS_COUNT: usize = 4;
/// A background compilation has one more process, with one thread. At this nice value it gets a
/// tenth of a busy core, so it still finishes on a machine that other programs keep busy.
const BACKGROUND_NICE_VALUE: i32 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The child writes this at each poll by which the compiler has used another `HEARTBEAT_CPU_TIME`.
const HEARTBEAT_BYTE: u8 = 0;
const RESULT_BYTE: u8 = 1;
const HEARTBEAT_CPU_TIME: Duration = Duration::from_millis(1);
/// The parent counts intervals instead of reading a clock, so a pause of both does not count.
const SILENCE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SILENT_INTERVAL_COUNT: u32 = 15;
/// A process causes these itself. Any other signal comes from outside, as when memory runs out.
const CRASH_SIGNALS: [i32; 5] =
    [libc::SIGABRT, libc::SIGSEGV, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP];
/// Each limit grows by its base value for this many bytes of the module. CPython with NumPy then
/// takes a fifth of the default time and a third of the default memory.
const MODULE_BYTES_PER_TIME_LIMIT: f64 = (4 << 20) as f64;
const MODULE_BYTES_PER_MEMORY_LIMIT: f64 = (32 << 20) as f64;
/// A new compiler may need more than the one that first compiled the module.
const FALLBACK_LIMIT_FACTOR: f64 = 16.0;

/// The limits for a small module.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CompilationLimits {
    pub cpu_ms: u64,
    pub memory_bytes: u64,
}

impl Default for CompilationLimits {
    fn default() -> Self {
        Self { cpu_ms: 60_000, memory_bytes: 2 << 30 }
    }
}

impl CompilationLimits {
    fn scale_to_module(self, module_bytes: usize, runtime_kind: RuntimeKind) -> Self {
        let factor = if runtime_kind.is_fallback { FALLBACK_LIMIT_FACTOR } else { 1.0 };
        let scale = |base: u64, unit: f64| {
            (factor * base as f64 * (1.0 + module_bytes as f64 / unit)) as u64
        };
        Self {
            cpu_ms: scale(self.cpu_ms, MODULE_BYTES_PER_TIME_LIMIT),
            memory_bytes: scale(self.memory_bytes, MODULE_BYTES_PER_MEMORY_LIMIT),
        }
    }

    /// The limit that this process has exceeded, if any.
    fn find_violation(self) -> Option<Limit> {
        // SAFETY: all zeros are a valid `rusage`, and `getrusage` writes only to it.
        let usage = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_SELF, &mut usage);
            usage
        };
        let convert = |time: libc::timeval| time.tv_sec as u64 * 1000 + time.tv_usec as u64 / 1000;
        if convert(usage.ru_utime) + convert(usage.ru_stime) > self.cpu_ms {
            return Some(Limit::CompilationMilliseconds(self.cpu_ms));
        }
        // On Linux, `ru_maxrss` includes the parent's peak. On macOS it is in bytes.
        let peak_bytes =
            if cfg!(target_os = "linux") { read_peak_bytes()? } else { usage.ru_maxrss as u64 };
        (peak_bytes > self.memory_bytes).then_some(Limit::CompilationBytes(self.memory_bytes))
    }
}

fn read_peak_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(1024 * value.split_whitespace().next()?.parse::<u64>().ok()?)
}

#[derive(Serialize, Deserialize)]
struct Request {
    runtime_kind: RuntimeKind,
    backend: Backend,
    nan_canonicalization: NanCanonicalization,
    thread_count: usize,
    priority: CompilationPriority,
    limits: CompilationLimits,
    parent_id: u32,
    wasm: Bytes,
}

/// Starts processes in the order of their requests.
#[derive(Default)]
struct ProcessQueue {
    request_count: AtomicUsize,
    exit_count: Mutex<usize>,
    process_exited: Condvar,
}

impl ProcessQueue {
    fn run_in_turn<T>(&self, max_process_count: usize, run_process: impl FnOnce() -> T) -> T {
        let index = self.request_count.fetch_add(1, Relaxed);
        let is_queued = |exit_count: &mut usize| index >= *exit_count + max_process_count;
        self.process_exited.wait_while(&mut self.exit_count.lock(), is_queued);
        let result = run_process();
        *self.exit_count.lock() += 1;
        self.process_exited.notify_all();
        result
    }
}

pub struct CompilerProcess {
    create_command: fn() -> io::Result<Command>,
    limits: CompilationLimits,
    foreground_queue: ProcessQueue,
    background_queue: ProcessQueue,
}

impl CompilerProcess {
    /// # Safety
    /// The command must call [`serve_compilation`] of this build. Its output runs as native code.
    pub unsafe fn new(
        create_command: fn() -> io::Result<Command>,
        limits: CompilationLimits,
    ) -> Self {
        Self {
            create_command,
            limits,
            foreground_queue: ProcessQueue::default(),
            background_queue: ProcessQueue::default(),
        }
    }

    pub(crate) fn compile_module(
        &self,
        wasm: Bytes,
        runtime_kind: RuntimeKind,
        priority: CompilationPriority,
        options: &SandboxOptions,
    ) -> Compilation {
        let (queue, max_process_count, thread_count) = match priority {
            CompilationPriority::Foreground => {
                (&self.foreground_queue, MAX_PROCESS_COUNT, options.compiler_thread_count)
            }
            CompilationPriority::Background => (&self.background_queue, 1, 1),
        };
        let request = Request {
            runtime_kind,
            backend: options.backend,
            nan_canonicalization: options.nan_canonicalization,
            thread_count,
            priority,
            limits: self.limits.scale_to_module(wasm.len(), runtime_kind),
            parent_id: std::process::id(),
            wasm,
        };
        let run_process = || {
            let input = wire::encode(&request);
            drop(request);
            run_with_own_descriptors(|| self.run_process(input))
        };
        let result = queue.run_in_turn(max_process_count, run_process);
        result.map_err(|error| format!("the compiler process failed: {error}"))?
    }

    fn run_process(&self, input: Vec<u8>) -> io::Result<Compilation> {
        let mut child =
            (self.create_command)()?.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let (heartbeats, receiver) = mpsc::sync_channel(1);
        let exchange = move || exchange_messages(stdin, stdout, input, heartbeats);
        let thread = std::thread::Builder::new().spawn(exchange);
        let is_silent = wait_for_exchange(&receiver).is_err();
        if is_silent {
            child.kill()?;
        }
        let status = child.wait()?;
        if is_silent {
            let timeout = SILENCE_INTERVAL * MAX_SILENT_INTERVAL_COUNT;
            return Err(io::Error::other(format!("it used no CPU time for {timeout:?}")));
        }
        let output = thread?.join().expect("the exchange does not panic");
        if status.signal().is_some_and(|signal| CRASH_SIGNALS.contains(&signal)) {
            return Ok(Ok(Err(Rejection::CompilerFailure(status.to_string()))));
        } else if !status.success() {
            return Err(io::Error::other(status.to_string()));
        }
        wire::decode(&output?).map_err(io::Error::other)
    }
}

/// Runs `run` on a thread that has only the standard descriptors. Until its `exec`, a child has all
/// of its thread's, and would keep the lock and the listeners of a node that is killed meanwhile.
fn run_with_own_descriptors<T: Send>(run: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, || {
            // A signal handler on this thread would lack the descriptor by which it wakes the runtime.
            set_external_signals_blocked(true);
            // It fails before Linux 5.9, where the thread then shares the descriptors.
            // SAFETY: the call closes only this thread's copies, and `run` uses none of them.
            #[cfg(target_os = "linux")]
            unsafe {
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
            };
            run()
        })?;
        thread.join().expect("starting a process does not panic")
    })
}

/// Applies to the calling thread, and to the threads and processes that it starts later.
fn set_external_signals_blocked(is_blocked: bool) {
    let operation = if is_blocked { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK };
    // SAFETY: all zeros are a valid `sigset_t`, and the calls access only `signals`.
    unsafe {
        let mut signals: libc::sigset_t = std::mem::zeroed();
        libc::sigfillset(&mut signals);
        for signal in CRASH_SIGNALS {
            libc::sigdelset(&mut signals, signal);
        }
        libc::pthread_sigmask(operation, &signals, std::ptr::null_mut());
    }
}

/// Returns the encoded result, and signals `heartbeats` whenever the child writes.
fn exchange_messages(
    mut stdin: ChildStdin,
    mut stdout: ChildStdout,
    input: Vec<u8>,
    heartbeats: SyncSender<()>,
) -> io::Result<Vec<u8>> {
    // The child writes nothing before the end of its input.
    stdin.write_all(&input)?;
    drop((stdin, input));
    let mut marker = [HEARTBEAT_BYTE];
    while marker == [HEARTBEAT_BYTE] {
        stdout.read_exact(&mut marker)?;
        _ = heartbeats.try_send(());
    }
    let mut output = Vec::new();
    while (&mut stdout).take(1 << 20).read_to_end(&mut output)? > 0 {
        _ = heartbeats.try_send(());
    }
    Ok(output)
}

/// Waits until the sender of `heartbeats` is dropped, or has been silent for too long.
fn wait_for_exchange(heartbeats: &Receiver<()>) -> Result<(), RecvTimeoutError> {
    let mut silent_interval_count = 0;
    while silent_interval_count < MAX_SILENT_INTERVAL_COUNT {
        match heartbeats.recv_timeout(SILENCE_INTERVAL) {
            Ok(()) => silent_interval_count = 0,
            Err(RecvTimeoutError::Timeout) => silent_interval_count += 1,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
    Err(RecvTimeoutError::Timeout)
}

/// The CPU time of this process, without that of the calling thread.
fn read_other_threads_time() -> Duration {
    let read_clock = |clock| {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call writes only to `time`.
        unsafe { libc::clock_gettime(clock, &mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    };
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID)
        .saturating_sub(read_clock(libc::CLOCK_THREAD_CPUTIME_ID))
}

/// The child's main function. The process must exit when it returns, which ends the compiler.
pub fn serve_compilation() -> io::Result<()> {
    set_external_signals_blocked(false);
    // If the machine runs out of memory first, Linux should kill this process and not the node.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    let request: Request = {
        let mut input = Vec::new();
        io::stdin().read_to_end(&mut input)?;
        wire::decode(&input).map_err(io::Error::other)?
    };
    if request.priority == CompilationPriority::Background {
        // SAFETY: the call accesses no memory. The compiler's threads inherit the value.
        unsafe { libc::nice(BACKGROUND_NICE_VALUE) };
    }
    let Request { runtime_kind, backend, nan_canonicalization, limits, wasm, .. } = request;
    let options = SandboxOptions {
        instance_count: 1,
        compiler_thread_count: request.thread_count,
        backend,
        nan_canonicalization,
        ..SandboxOptions::default()
    };
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().stack_size(crate::EXECUTION_STACK_BYTES).spawn(move || {
        let runtime = Runtime::new(runtime_kind, &options).map_err(|error| format!("{error:#}"));
        sender.send(runtime.and_then(|runtime| compile_module(wasm, &runtime, &options)))
    })?;
    let (mut output, mut heartbeat_time) = (io::stdout().lock(), Duration::ZERO);
    let compilation: Compilation = loop {
        match (receiver.recv_timeout(POLL_INTERVAL), limits.find_violation()) {
            // Validity is an outcome, so it does not depend on the limits once it is known.
            (Ok(Ok(Err(rejection))), _) => break Ok(Err(rejection)),
            (_, Some(limit)) => break Ok(Err(Rejection::Exceeded(limit))),
            (Ok(compilation), _) => break compilation,
            (Err(RecvTimeoutError::Disconnected), _) => {
                break Ok(Err(Rejection::CompilerFailure("it panicked".into())));
            }
            _ if parent_id() != request.parent_id => return Ok(()),
            _ => {}
        }
        let cpu_time = read_other_threads_time();
        if cpu_time >= heartbeat_time + HEARTBEAT_CPU_TIME {
            heartbeat_time = cpu_time;
            output.write_all(&[HEARTBEAT_BYTE])?;
            output.flush()?;
        }
    };
    output.write_all(&[RESULT_BYTE])?;
    output.write_all(&wire::encode(&compilation))?;
    output.flush()
}
