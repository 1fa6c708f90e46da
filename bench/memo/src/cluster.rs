//! The cluster under test. Only a local one can be controlled with the `hashfold` binary.

use anyhow::{Context, Result, ensure};
use hashfold_client::{ClientOptions, ClusterDirectory, CredentialsDirectory};
use hashfold_model::NodeIndex;
use hashfold_transport::tls::{Credentials, PROTOCOL_VERSION, TlsOptions, start_transport};
use hashfold_transport::{Tasks, Transport};
use serde::Deserialize;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;

#[derive(clap::Args, Clone)]
pub struct Cluster {
    /// The directory of `hashfold cluster up`.
    #[arg(long = "cluster", required_unless_present = "endpoints")]
    directory: Option<PathBuf>,
    /// The URLs of nodes, instead of --cluster.
    #[arg(
        long = "endpoint",
        value_delimiter = ',',
        requires = "credentials",
        conflicts_with = "directory"
    )]
    endpoints: Vec<String>,
    /// The directory of `hashfold cluster create-credentials`.
    #[arg(long)]
    credentials: Option<PathBuf>,
    /// Defaults to the `hashfold` beside this program.
    #[arg(long = "hashfold")]
    binary: Option<PathBuf>,
}

/// A line of `hashfold cluster status`.
#[derive(Deserialize)]
pub struct NodeStatus {
    pub index: u32,
    pub pid: Option<i32>,
    #[serde(default)]
    pub is_leader: bool,
}

pub fn start_node_transport(
    credentials: Credentials,
    index: NodeIndex,
    address: String,
    listener: TcpListener,
    tasks: &Tasks,
) -> Result<Transport> {
    let options = TlsOptions { index, address, credentials, protocol_version: PROTOCOL_VERSION };
    Ok(start_transport(options, listener, tasks)?)
}

impl Cluster {
    fn get_directory(&self) -> Result<&PathBuf> {
        self.directory.as_ref().context("this command needs --cluster")
    }

    pub fn open_directory(&self) -> Result<ClusterDirectory> {
        Ok(ClusterDirectory::open(self.get_directory()?)?)
    }

    fn read_credential(&self, name: &str) -> Result<String> {
        let directory = match &self.credentials {
            Some(path) => CredentialsDirectory(path.clone()),
            None => self.open_directory()?.get_credentials(),
        };
        Ok(directory.read_file(name)?)
    }

    pub fn read_credentials(&self) -> Result<Credentials> {
        Ok(Credentials {
            ca_certificate_pem: self.read_credential(CredentialsDirectory::CA_CERTIFICATE)?,
            ca_key_pem: self.read_credential(CredentialsDirectory::CA_KEY)?,
        })
    }

    pub fn get_client_options(&self) -> Result<ClientOptions> {
        if let Some(directory) = &self.directory {
            return Ok(ClusterDirectory::open(directory)?.get_client_options()?);
        }
        let token = self.read_credential(CredentialsDirectory::ADMIN_TOKEN)?;
        let ca_certificate_pem = Some(self.read_credentials()?.ca_certificate_pem);
        Ok(ClientOptions {
            ca_certificate_pem,
            ..ClientOptions::new(self.endpoints.clone(), token)
        })
    }

    /// Returns standard output. An unsuccessful exit status is an error.
    pub fn run_command(&self, arguments: &[&str]) -> Result<Vec<u8>> {
        let beside = std::env::current_exe()?.with_file_name("hashfold");
        let binary = self.binary.as_ref().unwrap_or(&beside);
        let mut command = Command::new(binary);
        let output =
            command.args(arguments).env("HASHFOLD_CLUSTER", self.get_directory()?).output();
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
