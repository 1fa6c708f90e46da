//! The classification of a compiler process that ends without a result.

mod common;

use common::{Step, create_sandbox};
use hashfold_model::Abort;
use hashfold_sandbox::{CompilationLimits, CompilerProcess, SandboxOptions};
use std::{io, process::Command};

fn execute_with_compiler(create_command: fn() -> io::Result<Command>) -> Abort {
    // SAFETY: no command of these tests succeeds, so none has output that runs.
    let process = unsafe { CompilerProcess::new(create_command, CompilationLimits::default()) };
    let sandbox = create_sandbox(SandboxOptions::default()).with_compiler_process(process);
    Step::from_text(r#"(module (func (export "_start")))"#).execute_on(&sandbox).result.unwrap_err()
}

fn create_signaled_command(signal: &str) -> io::Result<Command> {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -c 0; kill -{signal} $$")]);
    Ok(command)
}

#[test]
fn crash_is_a_failure_of_the_compiler() {
    let abort = execute_with_compiler(|| create_signaled_command("ABRT"));
    assert!(matches!(&abort, Abort::CompilerFailure(text) if text.contains("SIGABRT")), "{abort}");
}

#[test]
fn killed_or_unstarted_process_is_retried() {
    let killed = execute_with_compiler(|| create_signaled_command("KILL"));
    let unstarted = execute_with_compiler(|| Err(io::ErrorKind::OutOfMemory.into()));
    for abort in [killed, unstarted] {
        assert!(matches!(abort, Abort::Transient(_)), "{abort}");
    }
}

#[test]
fn stopped_process_is_killed_and_retried() {
    let abort = execute_with_compiler(|| create_signaled_command("STOP"));
    assert!(matches!(&abort, Abort::Transient(text) if text.contains("no CPU time")), "{abort}");
}

/// A descriptor that the child has before its `exec` outlives a node that is killed meanwhile.
#[test]
#[cfg(target_os = "linux")]
fn process_never_has_its_parents_descriptors() {
    use std::os::{fd::AsRawFd, unix::process::CommandExt};
    use std::sync::OnceLock;
    static DESCRIPTOR: OnceLock<i32> = OnceLock::new();
    let file = tempfile::tempfile().unwrap();
    // SAFETY: the call accesses no memory. The child's own pipes have lower numbers.
    let descriptor = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_DUPFD_CLOEXEC, 200) };
    assert!(*DESCRIPTOR.get_or_init(|| descriptor) >= 200);
    let abort = execute_with_compiler(|| {
        let mut command = create_signaled_command("ABRT")?;
        let descriptor = *DESCRIPTOR.wait();
        // SAFETY: `fcntl` is async-signal-safe, and accesses no memory.
        let check_descriptor = move || match unsafe { libc::fcntl(descriptor, libc::F_GETFD) } {
            -1 => Ok(()),
            _ => Err(io::Error::from_raw_os_error(libc::EBUSY)),
        };
        // SAFETY: the closure neither allocates nor locks.
        unsafe { command.pre_exec(check_descriptor) };
        Ok(command)
    });
    assert!(matches!(&abort, Abort::CompilerFailure(text) if text.contains("SIGABRT")), "{abort}");
}

/// The thread that starts the process lacks the descriptor to which a node's handler writes.
#[test]
fn signal_handler_never_runs_on_the_thread_that_starts_the_process() {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    static SIGNAL_COUNT: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn count_signal(_: libc::c_int) {
        SIGNAL_COUNT.fetch_add(1, SeqCst);
    }
    // SAFETY: the handler is async-signal-safe.
    unsafe { libc::signal(libc::SIGTERM, count_signal as *const () as libc::sighandler_t) };
    execute_with_compiler(|| {
        // SAFETY: the call accesses no memory.
        unsafe { libc::raise(libc::SIGTERM) };
        create_signaled_command("ABRT")
    });
    assert_eq!(SIGNAL_COUNT.load(SeqCst), 0);
    // SAFETY: the call accesses no memory.
    unsafe { libc::raise(libc::SIGTERM) };
    assert_eq!(SIGNAL_COUNT.load(SeqCst), 1, "the caller's thread still handles signals");
}
