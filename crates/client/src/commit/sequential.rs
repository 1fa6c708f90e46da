//! Replaces entries one at a time, where the file system or the permissions allow no atomic step.
//!
//! An error undoes the changes. The metadata files are absent meanwhile, so after a crash no reader
//! opens the output, and the next write restores its earlier version.

use super::file_system::{
    Duplicate, copy_contents, find_metadata, get_parent, link_tree, rename_entry, sync_parents,
    sync_paths,
};
use super::journal::{Journal, NEW, OLD, SPARE};
use super::plan::Plan;
use super::{Commit, Result, RetiredEntries, WithPath};
use hashfold_model::{Map, Set};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// It exists if the first target is a metadata file or a directory, which is briefly absent.
pub const MARKER_NAME: &str = "removes-first-target";

pub fn apply_plan(plan: &Plan, commit: &Commit, retired: &mut RetiredEntries) -> Result<()> {
    let sources: Map<&Path, _> =
        plan.changes.iter().map(|change| (&*change.target, change.source.as_deref())).collect();
    let is_separate_file = |path: &&PathBuf| {
        path.is_file() && !path.ancestors().skip(1).any(|parent| sources.contains_key(parent))
    };
    let mut targets: Vec<_> =
        commit.metadata_paths.iter().filter(is_separate_file).cloned().collect();
    let metadata_count = targets.len();
    for change in &plan.changes {
        if !targets[..metadata_count].contains(&change.target) {
            targets.push(change.target.clone());
        }
    }
    let journal = Journal::create(&plan.group_by_mount()?[0].0, &plan.roots[0], targets.clone())
        .or_else(|_| Journal::create(&std::env::temp_dir(), &plan.roots[0], targets))?;
    let mut result = save_targets(&journal, metadata_count > 0 || journal.targets[0].is_dir())
        .and_then(|()| commit.preconditions.check_files(&Set::default()));
    if result.is_ok() {
        result = replace_targets(&journal, &sources, metadata_count);
        if let Err(error) = &result
            && let Err(second_error) = restore_targets(&journal)
        {
            let message = format!(
                "{}; restoring the earlier entries from {} failed too: {second_error}",
                error.cause,
                journal.get_directory().display()
            );
            return Err(std::io::Error::other(message)).with_path(&error.path);
        }
    }
    retired.journals.push(journal);
    result
}

/// A file is saved as `old/INDEX`. An empty `new/INDEX` records that the target was absent.
fn save_targets(journal: &Journal, removes_first_target: bool) -> Result<()> {
    let mut new_paths = journal.list_own_paths();
    for (index, target) in journal.targets.iter().enumerate() {
        match find_metadata(target)? {
            None => fs::write(journal.get_entry(NEW, index), "").with_path(target)?,
            Some(metadata) if metadata.is_dir() => {}
            Some(metadata) => new_paths.extend(link_tree(
                target,
                &journal.get_entry(OLD, index),
                if metadata.is_symlink() { Duplicate::Verbatim } else { Duplicate::Backup },
            )?),
        }
    }
    if removes_first_target {
        let marker = journal.get_directory().join(MARKER_NAME);
        fs::write(&marker, "").with_path(&marker)?;
    }
    sync_paths(&new_paths)
}

fn replace_targets(
    journal: &Journal,
    sources: &Map<&Path, Option<&Path>>,
    metadata_count: usize,
) -> Result<()> {
    let targets = &journal.targets;
    for (index, target) in targets[..metadata_count].iter().enumerate() {
        rename_entry(target, &journal.get_entry(SPARE, index))?;
    }
    sync_parents(&targets[..metadata_count])?;
    update_in_reverse(journal, |index, target| {
        let spare = journal.get_entry(SPARE, index);
        let source = sources.get(target).copied().unwrap_or(Some(&spare));
        move_entry(source, target, &journal.get_entry(OLD, index))
    })
}

fn restore_targets(journal: &Journal) -> Result<()> {
    update_in_reverse(journal, |index, target| {
        let [old, new, spare] = [OLD, NEW, SPARE].map(|version| journal.get_entry(version, index));
        match (find_metadata(&old)?, find_metadata(&new)?) {
            (Some(_), _) => move_entry(Some(&old), target, &spare),
            (None, Some(_)) => move_entry(None, target, &spare),
            (None, None) => Ok(()),
        }
    })
}

/// The first target makes the output readable, so all others are durable before it.
fn update_in_reverse(
    journal: &Journal,
    update_target: impl Fn(usize, &Path) -> Result<()>,
) -> Result<()> {
    for (index, target) in journal.targets.iter().enumerate().skip(1).rev() {
        update_target(index, target)?;
    }
    // A failed commit has removed the directories that it created.
    sync_parents(journal.targets[1..].iter().filter(|target| get_parent(target).exists()))?;
    update_target(0, &journal.targets[0])?;
    sync_parents(&journal.targets[..1])
}

/// A directory at `target` moves to `backup`.
fn move_entry(source: Option<&Path>, target: &Path, backup: &Path) -> Result<()> {
    let earlier = find_metadata(target)?;
    match &earlier {
        Some(metadata) if metadata.is_dir() => rename_entry(target, backup)?,
        Some(_) if source.is_none_or(Path::is_dir) => fs::remove_file(target).with_path(target)?,
        _ => {}
    }
    let Some(source) = source else { return Ok(()) };
    let get_inode = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    if earlier.map(get_inode) == Some(get_inode(source.symlink_metadata().with_path(source)?)) {
        return Ok(());
    }
    match rename_entry(source, target) {
        // The file is a mount point, or its directory is read-only.
        Err(error) if error.is_unsupported() && source.is_file() => {
            copy_contents(source, target)?;
            sync_paths(&[target.into()])
        }
        result => result,
    }
}

/// Restores an output that no reader can open. Any other may have been changed since the crash.
pub fn recover_journal(journal: &Journal) -> Result<()> {
    let marker = find_metadata(&journal.get_directory().join(MARKER_NAME))?;
    match (marker, journal.targets.first()) {
        (Some(marker), Some(first)) if find_metadata(first)?.is_none() => {
            // Another user's journal could name any of this user's files. The file system may
            // give all files one owner, so the comparison is with a new file.
            let own_file = tempfile::tempfile_in(journal.get_directory());
            if own_file.and_then(|file| file.metadata()).with_path(first)?.uid() != marker.uid() {
                return Err(rustix::io::Errno::ACCESS).with_path(journal.get_directory());
            }
            restore_targets(journal)
        }
        _ => Ok(()),
    }
}
