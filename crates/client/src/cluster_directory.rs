//! The directory of a local cluster, and the credentials directory of any cluster.
//!
//! ```text
//! cluster.json   the nodes and their ports
//! credentials/   ca.pem, ca-key.pem, admin-token
//! graph-cache/   the last large graphs that clients submitted
//! node-N/        a node's data directory
//! origin         the path for which the ports were assigned
//! restore-source the options of the restore from a bucket that founded the cluster, if one did
//! shared-ports   exists while the ports are those that an earlier release assigned
//! logs/ run/     each node's log, and its process ID in a file that is locked while it runs
//! ```

use crate::ClientOptions;
use hashfold_model::NodeIndex;
use serde::{Deserialize, Serialize};
use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

const FORMAT_VERSION: u32 = 1;
const ORIGIN_FILE: &str = "origin";
const FINISHED_RESTORE_FILE: &str = "restore-finished";
const RESTORE_SOURCE_FILE: &str = "restore-source";
const SHARED_PORTS_FILE: &str = "shared-ports";

fn add_path(path: &Path, error: impl Into<io::Error>) -> io::Error {
    let error = error.into();
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn read_text(path: &Path) -> io::Result<String> {
    std::fs::read_to_string(path).map_err(|error| add_path(path, error))
}

/// Atomically and durably replaces `path` with a file that only its owner can read.
pub fn write_private_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let parent = path.parent().unwrap_or(Path::new("."));
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(parent)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(parent)?.sync_all()
    };
    write().map_err(|error| add_path(path, error))
}

#[derive(Clone, Debug)]
pub struct CredentialsDirectory(pub PathBuf);

impl CredentialsDirectory {
    pub const CA_CERTIFICATE: &str = "ca.pem";
    pub const CA_KEY: &str = "ca-key.pem";
    pub const ADMIN_TOKEN: &str = "admin-token";

    /// The file's text without surrounding white space.
    pub fn read_file(&self, name: &str) -> io::Result<String> {
        Ok(read_text(&self.0.join(name))?.trim().to_owned())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalNode {
    pub index: NodeIndex,
    pub peer_port: u16,
    pub api_port: u16,
}

impl LocalNode {
    pub fn get_endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.api_port)
    }
}

/// The directory for which the ports in a `cluster.json` were assigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DirectoryOrigin {
    SamePath,
    /// The directory was copied or renamed.
    OtherPath,
    /// An earlier release assigned the ports, and did not record it. A copy may have them too.
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterDirectory {
    #[serde(skip)]
    path: PathBuf,
    version: u32,
    /// The slots of each node. `None` divides the machine's cores among the nodes.
    pub slot_count: Option<u32>,
    /// Sorted by index.
    pub nodes: Vec<LocalNode>,
}

impl ClusterDirectory {
    pub const MANIFEST: &str = "cluster.json";

    /// A cluster without nodes. Nothing is written until `save`.
    pub fn new(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        Ok(Self { path, version: FORMAT_VERSION, slot_count: None, nodes: Vec::new() })
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let manifest = path.join(Self::MANIFEST);
        let text = read_text(&manifest).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => {
                let path = path.display();
                let message =
                    format!("{path} holds no cluster: create one with `hashfold cluster up`");
                io::Error::new(error.kind(), message)
            }
            _ => error,
        })?;
        let Versioned { version } =
            serde_json::from_str(&text).map_err(|error| add_path(&manifest, error))?;
        if version != FORMAT_VERSION {
            let message = format!("format version is {version}, expected {FORMAT_VERSION}");
            return Err(add_path(&manifest, io::Error::other(message)));
        }
        let directory = serde_json::from_str(&text).map_err(|error| add_path(&manifest, error))?;
        Ok(Self { path: std::path::absolute(path)?, ..directory })
    }

    pub fn save(&self) -> io::Result<()> {
        write_private_file(&self.path.join(Self::MANIFEST), &serde_json::to_vec_pretty(self)?)
    }

    fn encode_path(&self) -> io::Result<Vec<u8>> {
        Ok(self.path.canonicalize()?.into_os_string().into_encoded_bytes())
    }

    pub fn read_origin(&self) -> io::Result<DirectoryOrigin> {
        Ok(match std::fs::read(self.path.join(ORIGIN_FILE)) {
            Ok(path) if path != self.encode_path()? => DirectoryOrigin::OtherPath,
            Ok(_) if !self.path.join(SHARED_PORTS_FILE).exists() => DirectoryOrigin::SamePath,
            Err(_)
                if self.nodes.iter().any(|node| self.is_log_copied(node.index) == Some(true)) =>
            {
                DirectoryOrigin::OtherPath
            }
            _ => DirectoryOrigin::Unknown,
        })
    }

    /// Whether the node's log was created after its first line was written. No program that copies
    /// files preserves their creation times. `None` without a log, or if its file system has none.
    fn is_log_copied(&self, index: NodeIndex) -> Option<bool> {
        let file = File::open(self.get_log_path(index)).ok()?;
        let created_at = file.metadata().ok()?.created().ok()?;
        let line = BufReader::new(file).lines().next()?.ok()?;
        Some(created_at > humantime::parse_rfc3339(line.split(' ').next()?).ok()?)
    }

    /// The backup from which `cluster up` has restored this cluster, or is restoring it.
    pub fn read_restore_source(&self) -> Option<String> {
        read_text(&self.path.join(RESTORE_SOURCE_FILE)).ok()
    }

    pub fn save_restore_source(&self, source: &str) -> io::Result<()> {
        if self.has_finished_restore() {
            let marker = self.path.join(FINISHED_RESTORE_FILE);
            std::fs::remove_file(&marker).map_err(|error| add_path(&marker, error))?;
        }
        write_private_file(&self.path.join(RESTORE_SOURCE_FILE), source.as_bytes())
    }

    /// Whether `cluster up` has seen the end of that restore.
    pub fn has_finished_restore(&self) -> bool {
        self.path.join(FINISHED_RESTORE_FILE).exists()
    }

    pub fn record_finished_restore(&self) -> io::Result<()> {
        write_private_file(&self.path.join(FINISHED_RESTORE_FILE), &[])
    }

    /// Records the path, and whether the saved ports were assigned for it.
    pub fn save_origin(&self, has_own_ports: bool) -> io::Result<()> {
        let marker = self.path.join(SHARED_PORTS_FILE);
        if !has_own_ports {
            write_private_file(&marker, &[])?;
        } else if marker.exists() {
            std::fs::remove_file(&marker).map_err(|error| add_path(&marker, error))?;
        }
        write_private_file(&self.path.join(ORIGIN_FILE), &self.encode_path()?)
    }

    /// The node's process ID, if it is running.
    pub fn find_process(&self, index: NodeIndex) -> Option<u32> {
        let file = File::open(self.get_pid_path(index)).ok()?;
        let is_locked = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        is_locked.then(|| io::read_to_string(file).ok()?.trim().parse().ok())?
    }

    pub fn is_running(&self) -> bool {
        self.nodes.iter().any(|node| self.find_process(node.index).is_some())
    }

    /// Fails if the endpoints may be those of the directory's original, which accepts the same tokens.
    pub fn validate_endpoints(&self) -> io::Result<()> {
        let has_data =
            || self.nodes.iter().any(|node| self.get_data_directory(node.index).exists());
        if self.read_origin()? == DirectoryOrigin::SamePath || self.is_running() || !has_data() {
            return Ok(());
        }
        Err(io::Error::other(
            "the cluster does not run, and its directory was copied, renamed or upgraded, so its \
             ports may belong to another cluster; start it with `hashfold cluster up`",
        ))
    }

    /// The endpoints of all nodes, and the admin token.
    pub fn get_client_options(&self) -> io::Result<ClientOptions> {
        let token = self.get_credentials().read_file(CredentialsDirectory::ADMIN_TOKEN)?;
        let endpoints = self.nodes.iter().map(LocalNode::get_endpoint).collect();
        let cache_directory = Some(self.path.join("graph-cache"));
        Ok(ClientOptions { cache_directory, ..ClientOptions::new(endpoints, token) })
    }

    pub fn get_credentials(&self) -> CredentialsDirectory {
        CredentialsDirectory(self.path.join("credentials"))
    }

    pub fn get_data_directory(&self, index: NodeIndex) -> PathBuf {
        self.path.join(format!("node-{index}"))
    }

    pub fn get_log_path(&self, index: NodeIndex) -> PathBuf {
        self.path.join(format!("logs/node-{index}.log"))
    }

    pub fn get_pid_path(&self, index: NodeIndex) -> PathBuf {
        self.path.join(format!("run/node-{index}.pid"))
    }
}
