//! The command line's grammar.

use crate::ExitStatus;
use clap::{Args, CommandFactory, Parser, Subcommand};
use std::{io::Write, path::PathBuf};

/// Deterministic, memoized serverless compute.
#[derive(Parser)]
#[command(name = "hashfold", version)]
pub struct Arguments {
    #[command(flatten)]
    pub global: GlobalOptions,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Args, Clone, Default)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// The directory of a local cluster
    #[arg(long, global = true, env = "HASHFOLD_CLUSTER", value_name = "DIR")]
    pub cluster: Option<PathBuf>,
    /// The URLs of nodes. The token is read from HASHFOLD_TOKEN
    #[arg(
        long,
        global = true,
        env = "HASHFOLD_ENDPOINT",
        value_name = "URL",
        value_delimiter = ','
    )]
    pub endpoint: Vec<String>,
    /// The cluster's CA certificate in PEM format, for https endpoints
    #[arg(long, global = true, env = "HASHFOLD_CA_CERTIFICATE", value_name = "FILE")]
    pub ca_certificate: Option<PathBuf>,
    /// Write JSON Lines to standard output
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a small climate audit on a temporary local cluster
    Demo,
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

pub fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<ExitStatus> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "hashfold", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitStatus::Success)
}
