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
