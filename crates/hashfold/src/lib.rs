//! The `hashfold` command as a library, so that the Python package can ship it too.

mod allocator;
mod arguments;
mod client_commands;
mod cluster_command;
mod connection;
mod demo;
mod descriptor;
mod destination;
mod exit_status;
mod founding_permit;
mod graph_source;
mod node_command;
mod output;
mod processor;
mod progress;
mod replay_command;

pub use allocator::{Allocator, defer_arenas};
use arguments::{Arguments, Command};
use clap::Parser;
pub use exit_status::ExitStatus;
use std::ffi::OsString;

/// Runs the command line `arguments`, whose first item is the program name, and returns the exit
/// status. It must not be called from an async runtime.
pub fn run_cli(arguments: impl IntoIterator<Item = OsString>) -> u8 {
    let arguments = match Arguments::try_parse_from(arguments) {
        Ok(arguments) => arguments,
        Err(error) => {
            // Nothing can be reported if the standard streams are closed.
            let _ = error.print();
            return error.exit_code() as u8;
        }
    };
    let status = run_command(arguments).unwrap_or_else(|error| {
        eprintln!("error: {}", output::escape_control_characters(&format!("{error:#}")));
        ExitStatus::from_error(&error)
    });
    status as u8
}

fn run_command(Arguments { mut global, command }: Arguments) -> anyhow::Result<ExitStatus> {
    global.apply_environment();
    if !matches!(command, Command::Node(_)) {
        allocator::allow_arenas();
    }
    match command {
        Command::Demo => demo::run_demo(global.json),
        Command::Client(command) => client_commands::run_client_command(&global, command),
        Command::Cluster(command) => cluster_command::run_cluster_command(&global, command),
        Command::Node(arguments) => node_command::run_node(*arguments),
        Command::CompileModule => {
            hashfold_sandbox::serve_compilation()?;
            Ok(ExitStatus::Success)
        }
        Command::Hash { graph } => graph_source::print_hashes(&graph, global.json),
        Command::Replay(arguments) => replay_command::run_replay(arguments, global.json),
        Command::Completions { shell } => arguments::print_completions(shell),
    }
}
