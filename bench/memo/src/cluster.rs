//! Runs the `hashfold` binary against a local cluster.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::path::PathBuf;
use std::process::Command;

#[derive(clap::Args)]
pub struct LocalCluster {
    /// The directory of `hashfold cluster up`.
    #[arg(long = "cluster")]
    pub directory: PathBuf,
    /// Defaults to the `hashfold` beside this program.
    #[arg(long = "hashfold")]
    binary: Option<PathBuf>,
}

/// A line of `hashfold cluster status`.
#[derive(Deserialize)]
pub struct NodeStatus {
    pub index: u32,
    pub pid: Option<i32>,
    pub data_directory: PathBuf,
    #[serde(default)]
    pub is_leader: bool,
}

impl LocalCluster {
    /// Returns standard output. An unsuccessful exit status is an error.
    pub fn run_command(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let beside = std::env::current_exe()?.with_file_name("hashfold");
        let binary = self.binary.as_ref().unwrap_or(&beside);
        let mut command = Command::new(binary);
        let output = command.args(arguments).env("HASHFOLD_CLUSTER", &self.directory).output();
        let output = output.with_context(|| format!("cannot run {}", binary.display()))?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "hashfold {arguments:?}: {}: {message}", output.status);
        Ok(output.stdout)
    }

    pub fn list_nodes(&self) -> Result<Vec<NodeStatus>> {
        let output = self.run_command(&["cluster", "status", "--json"])?;
        Ok(serde_json::Deserializer::from_slice(&output).into_iter().collect::<Result<_, _>>()?)
    }
}
