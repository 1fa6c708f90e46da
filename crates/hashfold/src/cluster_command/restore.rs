//! `hashfold cluster restore`: marks the data directories of stopped nodes, which then found a new
//! cluster when they start.

use super::launch::{has_store, lock_directory};
use super::process::assign_ports;
use anyhow::{Context, Result, ensure};
use hashfold_client::ClusterDirectory;
use hashfold_control::{CopySummary, DirectoryCopy};
use hashfold_model::NodeIndex;
use hashfold_node::{count_object_records, remove_stop_check_marker};
use hashfold_store::RealDisk;
use hashfold_transport::Tasks;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

/// `None` if `data_directory` has no usable control log. Fails while a node uses it.
fn open_copy(data_directory: &Path) -> Result<Option<DirectoryCopy>> {
    let open = || {
        let disk = RealDisk::open(data_directory.join("store"))?;
        anyhow::Ok(DirectoryCopy::open(Arc::new(disk), &Tasks::new())?)
    };
    open().with_context(|| format!("cannot open {}", data_directory.display()))
}

fn open_local_copy(
    directory: &ClusterDirectory,
    index: NodeIndex,
) -> Result<Option<DirectoryCopy>> {
    let path = directory.get_data_directory(index);
    let copy = if has_store(directory, index) { open_copy(&path)? } else { None };
    let Some(copy) = copy else { return Ok(None) };
    let (path, found) = (path.display(), copy.summary.index);
    ensure!(found == index, "data directory {path} belongs to node {found}, not {index}");
    Ok(Some(copy))
}

fn open_local_copies(directory: &ClusterDirectory) -> impl Iterator<Item = Result<DirectoryCopy>> {
    directory.nodes.iter().filter_map(|node| open_local_copy(directory, node.index).transpose())
}

/// The copies of the nodes that have left `cluster.json`, but are members in one of `copies`. They were
/// removed during a rolling backup, and may have data that the earlier copies lack.
fn open_removed_copies(
    directory: &ClusterDirectory,
    copies: &[DirectoryCopy],
    absent_nodes: &BTreeSet<NodeIndex>,
) -> Result<Vec<DirectoryCopy>> {
    let mut indexes = BTreeSet::from_iter(copies.iter().flat_map(|copy| &copy.members).copied());
    indexes.retain(|index| {
        !absent_nodes.contains(index) && directory.nodes.iter().all(|node| node.index != *index)
    });
    indexes.into_iter().filter_map(|index| open_local_copy(directory, index).transpose()).collect()
}

fn find_newest_copy<'a>(
    copies: impl IntoIterator<Item = &'a DirectoryCopy>,
) -> Option<&'a DirectoryCopy> {
    copies.into_iter().max_by_key(|copy| copy.summary.get_log_version())
}

/// Two of `copies` that no restore combines.
fn find_unrelated_nodes(copies: &[DirectoryCopy]) -> Option<[NodeIndex; 2]> {
    let newest = &find_newest_copy(copies)?.summary;
    let other = copies.iter().find(|copy| !copy.summary.shares_history_with(newest))?;
    Some([newest.index, other.summary.index])
}

/// The members in the newest of `copies` that `cluster up` does not start.
fn list_unlisted_members(directory: &ClusterDirectory, copies: &[DirectoryCopy]) -> Vec<NodeIndex> {
    let newest = copies.iter().max_by_key(|copy| copy.summary.commit_index);
    let members = newest.into_iter().flat_map(|copy| copy.members.iter().copied());
    members.filter(|index| directory.nodes.iter().all(|node| node.index != *index)).collect()
}

async fn mark_copies(
    copies: impl IntoIterator<Item = &DirectoryCopy>,
    absent_nodes: &BTreeSet<NodeIndex>,
) -> Result<()> {
    for copy in copies {
        copy.mark_for_restore(rand::random(), absent_nodes.clone()).await?;
        remove_stop_check_marker(&*copy.disk)?;
    }
    Ok(())
}

/// Only an operator's copies may be from different times, so the copy of a whole directory needs none.
fn add_record_counts(copy: &mut DirectoryCopy) -> Result<()> {
    if copy.needs_record_counts() {
        let counts = count_object_records(copy.disk.clone(), &Tasks::new());
        let index = copy.summary.index;
        copy.record_counts =
            counts.with_context(|| format!("cannot read the records of node {index}"))?;
    }
    Ok(())
}

pub async fn mark_data_directory(path: &Path, absent_nodes: BTreeSet<NodeIndex>) -> Result<()> {
    let copy = if path.join("store").exists() { open_copy(path)? } else { None };
    let mut copy = copy.with_context(|| {
        format!(
            "{} has no intact control log; a node without one needs no mark, and joins the restored \
             cluster as a new disk",
            path.display()
        )
    })?;
    let (index, member_count) = (copy.summary.index, copy.members.len());
    ensure!(!absent_nodes.contains(&index), "--without lists node {index}, whose copy this is");
    add_record_counts(&mut copy)?;
    mark_copies(&[copy], &absent_nodes).await?;
    eprintln!(
        "Marked the copy of node {index}, from a cluster of {member_count} nodes. Mark the other \
         copies, and start all nodes."
    );
    Ok(())
}

pub async fn mark_local_cluster(path: &Path, absent_nodes: BTreeSet<NodeIndex>) -> Result<()> {
    let mut directory = ClusterDirectory::open(path)?;
    let _lock = lock_directory(path)?;
    ensure!(!directory.is_running(), "some nodes are running; first run `hashfold cluster down`");
    let mut copies = open_local_copies(&directory).collect::<Result<Vec<_>>>()?;
    let late_copies =
        Vec::from_iter(copies.extract_if(.., |copy| absent_nodes.contains(&copy.summary.index)));
    ensure!(!copies.is_empty(), "no data directory in {} has a control log", path.display());
    let removed_copies = open_removed_copies(&directory, &copies, &absent_nodes)?;
    let removed_nodes = Vec::from_iter(removed_copies.iter().map(|copy| copy.summary.index));
    assign_ports(&mut directory, &removed_nodes)?;
    copies.extend(removed_copies);
    if let Some([first, second]) = find_unrelated_nodes(&copies) {
        anyhow::bail!("the copies of nodes {first} and {second} are from different clusters");
    }
    let mut unlisted = list_unlisted_members(&directory, &copies);
    unlisted.retain(|index| !absent_nodes.contains(index));
    ensure!(
        unlisted.is_empty(),
        "members {unlisted:?} of the backup are not in {}; restore that file too, or pass --without",
        ClusterDirectory::MANIFEST
    );
    copies.iter_mut().try_for_each(add_record_counts)?;
    copies.extend(late_copies);
    mark_copies(&copies, &absent_nodes).await?;
    if !removed_nodes.is_empty() {
        directory.save()?;
        eprintln!(
            "Nodes {removed_nodes:?} have left {}, and return with their copies. Remove them again \
             after `hashfold cluster ok-to-stop`.",
            ClusterDirectory::MANIFEST
        );
    }
    eprintln!("Marked {} copies. `hashfold cluster up` starts the restored cluster.", copies.len());
    Ok(())
}

/// Gives a stopped local cluster a new ID if too few nodes have kept their ports to commit the moves of
/// the others. Unless that loses nothing, it needs the operator's command. Returns the nodes whose copies
/// were already marked.
pub async fn separate_relocated_cluster(
    path: &Path,
    directory: &ClusterDirectory,
) -> Result<Vec<NodeIndex>> {
    if directory.is_running() {
        return Ok(Vec::new());
    }
    // A node reports its own error when it starts.
    let copies = Vec::from_iter(open_local_copies(directory).flatten());
    let addresses = BTreeSet::from_iter(
        directory.nodes.iter().map(|node| (node.index, format!("127.0.0.1:{}", node.peer_port))),
    );
    let summaries = Vec::from_iter(copies.iter().map(|copy| &copy.summary));
    let has_address =
        |copy: &&&CopySummary| addresses.contains(&(copy.index, copy.address.clone()));
    let unmoved_count = summaries.iter().filter(has_address).count();
    let is_majority = |count: usize| 2 * count > directory.nodes.len();
    let outdated_nodes = CopySummary::list_outdated_nodes(&summaries);
    let has_all_members = list_unlisted_members(directory, &copies).is_empty();
    let cannot_move = unmoved_count < copies.len() && !is_majority(unmoved_count);
    let marked_copy = find_newest_copy(copies.iter().filter(|copy| copy.absent_nodes.is_some()));
    if let Some(DirectoryCopy { summary, absent_nodes: Some(absent_nodes), .. }) = marked_copy {
        // A restore is in progress, and its command may have been interrupted.
        let is_unmarked = |copy: &&DirectoryCopy| {
            copy.summary.cluster_id == summary.cluster_id && copy.absent_nodes.is_none()
        };
        mark_copies(copies.iter().filter(is_unmarked), absent_nodes).await?;
    } else if cannot_move {
        ensure!(
            is_majority(copies.len())
                && summaries.iter().all(|copy| copy.cluster_id == summaries[0].cluster_id)
                && outdated_nodes.is_empty()
                && has_all_members,
            "the cluster in {} has new ports, and some data directories are missing or \
             out of date; to continue without their data, run `hashfold cluster restore`",
            path.display()
        );
        let settings = find_newest_copy(&copies).and_then(|copy| copy.backup_settings.as_ref());
        ensure!(
            !settings.is_some_and(|settings| settings.is_synchronous),
            "the cluster in {} has new ports, and a new ID would stop its synchronous backup; run \
             `hashfold cluster restore` and `cluster up`, and then start a backup under a new prefix",
            path.display()
        );
        eprintln!("The cluster has new ports, so it gets a new ID.");
        if settings.is_some() {
            eprintln!("That stops its backup. Start another under a new prefix.");
        }
        mark_copies(&copies, &BTreeSet::new()).await?;
    } else if has_all_members && !outdated_nodes.is_empty() {
        ensure!(
            is_majority(copies.len() - outdated_nodes.len()),
            "the data directories of nodes {outdated_nodes:?} are old copies, and the others are no \
             majority; to continue from the copies, run `hashfold cluster restore`"
        );
    }
    let marked_copies = copies.iter().filter(|copy| copy.absent_nodes.is_some());
    Ok(marked_copies.map(|copy| copy.summary.index).collect())
}
