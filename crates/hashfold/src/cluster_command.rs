//! `hashfold cluster`: local clusters, and the membership of any cluster.

mod bucket_restore;
mod credentials;
mod divergence;
mod launch;
mod process;
mod removal;
mod restore;
mod status;
mod stopping;
mod storage_policy;

use crate::ExitStatus;
use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::founding_permit::PermitFile;
use crate::node_command::{
    DEVELOPMENT_NOTICE, MAX_SLOT_COUNT, create_private_directory, raise_file_limit,
};
use anyhow::{Context, Result, ensure};
use bucket_restore::RestoreArguments;
use clap::{Subcommand, value_parser};
use hashfold_client::{ClusterDirectory, CredentialsDirectory};
use hashfold_control::FoundingPermit;
use hashfold_model::{MIN_PRODUCTION_NODE_COUNT, NodeIndex};
use launch::{Launch, discard_node, has_store, lock_directory};
use std::path::{Path, PathBuf};
use std::time::Duration;

const MAX_LOCAL_NODE_COUNT: i64 = 3000;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Start a local cluster in --cluster DIR, or restart its nodes
    Up {
        /// The number of nodes. A larger number than before adds nodes [default: 5]
        #[arg(long, value_parser = value_parser!(u32).range(1..=MAX_LOCAL_NODE_COUNT))]
        nodes: Option<u32>,
        /// Concurrent executions on each node [default: the cores, divided among the nodes]
        #[arg(long, value_parser = value_parser!(u32).range(1..=i64::from(MAX_SLOT_COUNT)))]
        slots: Option<u32>,
        #[command(flatten)]
        restore: RestoreArguments,
    },
    /// List the nodes with their health and free space
    Status,
    /// Exit with 0 only if a node can be lost without breaking a promise
    OkToStop {
        /// The node [default: any one node]
        index: Option<NodeIndex>,
        /// Answer for all nodes of this failure domain at once
        #[arg(long, value_name = "NAME", conflicts_with = "index")]
        failure_domain: Option<String>,
        /// How long to wait for the answer to become yes
        #[arg(long, value_name = "SECONDS", default_value_t = 5)]
        wait: u32,
    },
    /// Accept that the data of the lost ring segments is gone, and give up leaving nodes that are down
    AcknowledgeLoss,
    /// List the uploads that are disputed because the control log has lost entries
    Divergence,
    /// Decide the disputed uploads, and let the nodes collect removed objects again
    AcknowledgeDivergence {
        /// Which requests prevail
        #[arg(long, ignore_case = true, default_value = "uploads")]
        keep: divergence::ResolutionName,
    },
    /// Show or change which blobs are stored as stripes instead of replicas
    StoragePolicy(storage_policy::PolicyArguments),
    /// Stop a local cluster's nodes, and keep their data
    Down,
    /// Start one local node. The next unused index adds a node
    StartNode { index: NodeIndex },
    /// Move a node's replicas and steps to other nodes
    Drain { index: NodeIndex },
    /// Drain a node, and wait until it has left the cluster
    Remove { index: NodeIndex },
    /// Mark copied data directories, so that they start as a new cluster with the backup's contents
    Restore {
        /// This machine's data directory [default: those of all nodes in --cluster DIR]
        #[arg(long, value_name = "DIR")]
        data_directory: Option<PathBuf>,
        /// The nodes that will not run, not even with an empty data directory. Equal on all machines
        #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
        without: Vec<NodeIndex>,
    },
    /// Create the CA and admin token of a cluster of real machines
    CreateCredentials { directory: PathBuf },
    /// Let the first seed found a new cluster once. Run it on that seed's machine, and only if no
    /// cluster with these credentials exists
    PermitFounding {
        /// The credentials directory
        directory: PathBuf,
    },
}

pub fn run_cluster_command(global: &GlobalOptions, command: ClusterCommand) -> Result<ExitStatus> {
    raise_file_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let get_path = || {
        global.cluster.as_deref().context("this command needs --cluster DIR or HASHFOLD_CLUSTER")
    };
    match command {
        ClusterCommand::Up { nodes, slots, restore } => {
            runtime.block_on(start_cluster(get_path()?, nodes, slots, restore))?;
        }
        ClusterCommand::Status => return runtime.block_on(status::print_status(global)),
        ClusterCommand::OkToStop { index, failure_domain, wait } => {
            let timeout = Duration::from_secs(wait.into());
            return runtime.block_on(stopping::check_stop(global, index, failure_domain, timeout));
        }
        ClusterCommand::AcknowledgeLoss => {
            runtime.block_on(async { anyhow::Ok(connect(global)?.acknowledge_loss().await?) })?;
            eprintln!("The loss is acknowledged.");
        }
        ClusterCommand::Divergence => runtime.block_on(divergence::print_divergence(global))?,
        ClusterCommand::AcknowledgeDivergence { keep } => {
            runtime.block_on(divergence::acknowledge_divergence(global, keep))?;
        }
        ClusterCommand::StoragePolicy(arguments) => {
            runtime.block_on(storage_policy::update_storage_policy(global, arguments))?;
        }
        ClusterCommand::Down => {
            let directory = ClusterDirectory::open(get_path()?)?;
            let _lock = lock_directory(get_path()?)?;
            process::stop_nodes(&directory, &list_indexes(&directory))?;
            eprintln!("The cluster is down.");
        }
        ClusterCommand::StartNode { index } => runtime.block_on(start_node(get_path()?, index))?,
        ClusterCommand::Drain { index } => {
            runtime.block_on(async { anyhow::Ok(connect(global)?.drain_node(index).await?) })?;
            eprintln!("Node {index} is draining.");
        }
        ClusterCommand::Remove { index } => runtime.block_on(remove_node(global, index))?,
        ClusterCommand::Restore { data_directory: Some(path), without } => {
            runtime.block_on(restore::mark_data_directory(&path, without.into_iter().collect()))?;
        }
        ClusterCommand::Restore { data_directory: None, without } => {
            let path = get_path().context("pass --data-directory DIR, or name a local cluster")?;
            runtime.block_on(restore::mark_local_cluster(path, without.into_iter().collect()))?;
        }
        ClusterCommand::CreateCredentials { directory } => {
            credentials::create_credentials(&CredentialsDirectory(directory.clone()))?;
            eprintln!("Created the credentials in {}. Keep them secret.", directory.display());
            eprintln!(
                "If the first seed uses a copy, run `hashfold cluster permit-founding` on that copy."
            );
        }
        ClusterCommand::PermitFounding { directory } => {
            let (path, credentials) =
                (directory.display(), CredentialsDirectory(directory.clone()));
            ensure!(credentials::has_credentials(&credentials), "{path} holds no credentials");
            PermitFile::new(&credentials).create()?;
            eprintln!(
                "The first seed may found a cluster with {path} once, until the next reboot."
            );
        }
    }
    Ok(ExitStatus::Success)
}

/// Whether `path` holds a cluster of which no node runs.
pub fn is_cluster_down(path: &Path) -> bool {
    ClusterDirectory::open(path).is_ok_and(|directory| !directory.is_running())
}

fn list_indexes(directory: &ClusterDirectory) -> Vec<NodeIndex> {
    directory.nodes.iter().map(|node| node.index).collect()
}

fn get_next_index(directory: &ClusterDirectory) -> NodeIndex {
    directory.nodes.last().map_or(0, |node| node.index + 1)
}

fn has_node_data(directory: &ClusterDirectory) -> bool {
    directory.nodes.iter().any(|node| has_store(directory, node.index))
}

/// Without either, the nodes would wait for a member forever.
fn require_data_or_permit(directory: &ClusterDirectory) -> Result<()> {
    let credentials = directory.get_credentials();
    ensure!(
        has_node_data(directory) || PermitFile::new(&credentials).is_valid(),
        "the data directories of all nodes are empty, and a cluster is founded only once. Restore \
         them, or start an empty cluster: in a new directory, or after `hashfold cluster \
         permit-founding {}`",
        credentials.0.display()
    );
    Ok(())
}

async fn start_cluster(
    path: &Path,
    node_count: Option<u32>,
    slot_count: Option<u32>,
    restore: RestoreArguments,
) -> Result<()> {
    create_private_directory(path)?;
    if path.read_dir()?.next().is_none() {
        // It is often inside a repository, and will hold the CA key and the operator's token.
        std::fs::write(path.join(".gitignore"), "*\n")?;
    }
    let lock = lock_directory(path)?;
    let is_new = !path.join(ClusterDirectory::MANIFEST).exists();
    let mut directory =
        if is_new { ClusterDirectory::new(path) } else { ClusterDirectory::open(path) }?;
    restore.check_directory(&directory, is_new)?;
    if is_new && !credentials::has_credentials(&directory.get_credentials()) {
        credentials::create_credentials(&directory.get_credentials())?;
    }
    let default_count = if is_new { MIN_PRODUCTION_NODE_COUNT } else { directory.nodes.len() };
    let requested_count = node_count.map_or(default_count, |count| count as usize);
    if requested_count < directory.nodes.len() {
        eprintln!("The cluster keeps all its nodes; `hashfold cluster remove` removes one.");
    }
    let added_count = requested_count.saturating_sub(directory.nodes.len());
    // A removed node may have left its data directory.
    let is_unused = |index: &NodeIndex| is_new || !has_store(&directory, *index);
    let added: Vec<_> =
        (get_next_index(&directory)..).filter(is_unused).take(added_count).collect();
    process::assign_ports(&mut directory, &added)?;
    directory.slot_count = slot_count.or(directory.slot_count);
    let founds_cluster = is_new && !has_node_data(&directory);
    if founds_cluster || restore.is_founding_repeated(&directory) {
        restore.save_source(&directory)?;
        PermitFile::new(&directory.get_credentials()).create()?;
    }
    require_data_or_permit(&directory)?;
    directory.save()?;
    drop(lock);

    let indexes = list_indexes(&directory);
    let was_stopped = |index: &&NodeIndex| directory.find_process(**index).is_none();
    let started: Vec<_> = indexes.iter().filter(was_stopped).copied().collect();
    let mut launch = Launch::new(path, &directory, &indexes);
    launch.restore_arguments = restore.list_node_arguments();
    let members = match launch.wait_until_ready().await {
        Ok(members) => members,
        Err(error) => {
            process::stop_nodes(&directory, &started)?;
            if founds_cluster {
                restore.discard_unfounded_cluster(path)?;
            }
            return Err(error);
        }
    };
    indexes.into_iter().filter(|index| !members.contains(index)).for_each(report_removal);
    restore.report_restore(path).await?;
    eprintln!("The cluster in {} is up. Nodes: {}.", path.display(), members.len());
    if members.len() < MIN_PRODUCTION_NODE_COUNT {
        eprintln!("note: {DEVELOPMENT_NOTICE}");
    }
    Ok(())
}

async fn start_node(path: &Path, index: NodeIndex) -> Result<()> {
    let lock = lock_directory(path)?;
    let mut directory = ClusterDirectory::open(path)?;
    let next_index = get_next_index(&directory);
    ensure!(
        index <= next_index,
        "node {index} does not exist, and the next unused index is {next_index}"
    );
    if !list_indexes(&directory).contains(&index) {
        process::assign_ports(&mut directory, &[index])?;
        directory.save()?;
    }
    drop(lock);
    let mut launch = Launch::new(path, &directory, &[index]);
    launch.start_stopped_nodes().await?;
    // Waiting without a majority would block a script that starts the nodes one by one.
    let is_running = |index: &NodeIndex| directory.find_process(*index).is_some();
    let running_count = list_indexes(&directory).into_iter().filter(is_running).count();
    if 2 * running_count <= directory.nodes.len() {
        eprintln!("Node {index} is running, and serves once a majority of the nodes is up.");
        return Ok(());
    }
    ensure!(
        launch.wait_until_ready().await? == [index],
        "node {index} was removed from the cluster; delete {} to add it again",
        directory.get_data_directory(index).display()
    );
    eprintln!("Node {index} is up.");
    Ok(())
}

async fn remove_node(global: &GlobalOptions, index: NodeIndex) -> Result<()> {
    let client = connect(global)?;
    client.remove_node(index).await?;
    eprintln!("Waiting until node {index} has handed over its data...");
    removal::wait_for_removal(&client, index).await?;
    if let Some(path) = &global.cluster {
        discard_node(path, index)?;
    }
    report_removal(index);
    Ok(())
}

fn report_removal(index: NodeIndex) {
    eprintln!(
        "Node {index} has left the cluster. Its data directory can be deleted, unless a rolling \
         backup is in progress and has no copy of it yet."
    );
}
