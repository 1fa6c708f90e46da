//! Replaces several entries in one atomic step, without touching the entries beside them.
//!
//! The journal's link `current` points to `old`. Each target first becomes a link to
//! `current/INDEX`, which changes no contents. One rename points `current` to `new`, and the links
//! then become ordinary entries again. A link without a target stands for an absent entry.

use super::file_system::{
    Duplicate, create_symlink, exchange_entries, find_metadata, get_parent, get_relative_path,
    link_tree, rename_entry, sync_parents, sync_paths,
};
use super::foreign_changes::{Snapshot, find_entry_version, swap_entries, swap_if_unchanged};
use super::journal::{Journal, NEW, OLD, SPARE};
use super::plan::{Change, MovedEntries, Plan};
use super::preconditions::find_version;
use super::{MethodError, MethodResult, Preconditions, Result, RetiredEntries, WithPath};
use crate::FileVersion;
use hashfold_model::Set;
use rayon::prelude::*;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub const CURRENT: &str = "current";
/// Of the prepared replacements of `current`.
pub const LINK_SUFFIX: &str = ".link";
/// Of an earlier symbolic link with its original target. That of `old/INDEX` is absolute.
const VERBATIM_EXTENSION: &str = "verbatim";

/// Each file system has its own journal, and so its own atomic step.
pub fn apply_plan(
    plan: &Plan,
    preconditions: &Preconditions,
    retired: &mut RetiredEntries,
) -> MethodResult<()> {
    let groups = plan.group_by_mount()?;
    let (mut journals, moved) = (Vec::new(), MovedEntries::default());
    let mut published = Vec::new();
    let mut switch_targets = || {
        let (mut copies, mut replaced) = (Set::default(), Vec::new());
        for (parent, changes) in &groups {
            let targets = changes.iter().map(|change| change.target.clone()).collect();
            journals.push(Journal::create(parent, &plan.roots[0], targets)?);
            let journal = &journals[journals.len() - 1];
            create_links(journal, changes, plan.can_exchange, preconditions, &mut copies)?;
            let earlier_paths = (0..).map(|index| journal.get_entry(OLD, index));
            replaced.extend(changes.iter().copied().zip(earlier_paths));
            if !preconditions.is_empty() {
                published.push(Snapshot::read(&journal.get_directory().join(NEW))?);
            }
        }
        preconditions.check_files(&copies)?;
        journals.iter().try_for_each(|journal| switch_version(journal, NEW))?;
        preconditions.check_replaced_entries(&replaced, &copies)?;
        sync_paths(&journals.iter().map(|item| item.get_directory().into()).collect::<Vec<_>>())?;
        replaced.iter().try_for_each(|(change, earlier)| change.keep_added_entries(earlier, &moved))
    };
    let result = switch_targets();
    if result.is_err() {
        moved.undo_moves()?;
    }
    let mut is_settled = true;
    for (index, (journal, (_, changes))) in journals.into_iter().zip(&groups).enumerate() {
        let selected =
            if result.is_ok() { Ok(()) } else { undo_switch(&journal, published.get(index)) };
        // After an error here, the links still give the right version. The next write removes them.
        let Ok(has_exchange) = selected.and_then(|()| remove_links(&journal)) else {
            is_settled = false;
            continue;
        };
        retired.journals.push(journal);
        let is_replaced_directory =
            |change: &&Change| change.earlier_type.is_some_and(|kind| kind.is_dir());
        retired.needs_grace_period |= !has_exchange || changes.iter().any(is_replaced_directory);
    }
    result.map_err(if is_settled { MethodError::from_unchanged_state } else { MethodError::Failed })
}

fn get_link_target(journal: &Journal, index: usize) -> PathBuf {
    get_relative_path(get_parent(&journal.targets[index]), &journal.get_entry(CURRENT, index))
}

fn get_version_link(journal: &Journal, version: &str) -> PathBuf {
    journal.get_directory().join(format!("{version}{LINK_SUFFIX}"))
}

/// Adds the versions of the earlier files that it copies, instead of linking them, to `copies`.
fn create_links(
    journal: &Journal,
    changes: &[&Change],
    can_exchange: bool,
    preconditions: &Preconditions,
    copies: &mut Set<FileVersion>,
) -> Result<()> {
    let current = journal.get_directory().join(CURRENT);
    create_symlink(Path::new(OLD), &current)?;
    journal.grant_access()?;
    for version in [OLD, NEW] {
        create_symlink(Path::new(version), &get_version_link(journal, version))?;
    }
    if can_exchange && changes.iter().any(|change| change.has_directory) {
        // These links are equal. A file system without an exchange must refuse it before the switch.
        exchange_entries(&get_version_link(journal, OLD), &current)?;
    }
    let saved_versions = changes.par_iter().map(|change| find_entry_version(&change.target));
    let saved_versions: Vec<_> = saved_versions.collect::<Result<_>>()?;
    let save_versions = |(index, change): (usize, &&Change)| {
        let mut new_paths = Vec::new();
        if change.earlier_type.is_some_and(|earlier| !earlier.is_dir()) {
            new_paths =
                link_tree(&change.target, &journal.get_entry(OLD, index), Duplicate::Backup)?;
        }
        if change.earlier_type.is_some_and(|earlier| earlier.is_symlink()) {
            let verbatim_link = journal.get_entry(OLD, index).with_extension(VERBATIM_EXTENSION);
            link_tree(&change.target, &verbatim_link, Duplicate::Verbatim)?;
        }
        if let Some(source) = &change.source {
            new_paths.extend(link_tree(
                source,
                &journal.get_entry(NEW, index),
                Duplicate::Verbatim,
            )?);
        }
        Ok(new_paths)
    };
    let new_paths: Vec<_> =
        changes.par_iter().enumerate().map(save_versions).collect::<Result<_>>()?;
    let (new_paths, old_directory) = (new_paths.concat(), journal.get_directory().join(OLD));
    sync_paths(&[&new_paths[..], &journal.list_own_paths()].concat())?;
    preconditions.check_files(copies)?;
    for path in new_paths.iter().filter(|path| path.starts_with(&old_directory)) {
        copies.extend(find_version(path)?);
    }
    changes.par_iter().enumerate().try_for_each(
        |(index, Change { target, earlier_type, .. })| {
            let link_target = get_link_target(journal, index);
            let [old, spare] = [OLD, SPARE].map(|version| journal.get_entry(version, index));
            preconditions.check_file(target)?;
            match earlier_type {
                None => create_symlink(&link_target, target),
                Some(earlier) if earlier.is_dir() && can_exchange => {
                    create_symlink(&link_target, &old)?;
                    exchange_entries(&old, target)
                }
                Some(earlier) if earlier.is_dir() => {
                    create_symlink(&link_target, &spare)?;
                    rename_entry(target, &old)?;
                    rename_entry(&spare, target)
                }
                Some(_) => {
                    create_symlink(&link_target, &spare)?;
                    match swap_entries(&spare, target) {
                        Err(error) if error.is_unsupported() => {
                            return rename_entry(&spare, target);
                        }
                        result => result?,
                    }
                    if find_entry_version(&spare)? == saved_versions[index] {
                        return Ok(());
                    }
                    // Another program's entry is newer than the saved one.
                    _ = fs::remove_file(old.with_extension(VERBATIM_EXTENSION));
                    swap_entries(&spare, &old)
                }
            }
        },
    )?;
    sync_parents(journal.targets.iter().chain([&journal.get_entry(OLD, 0)]))
}

fn switch_version(journal: &Journal, version: &str) -> Result<()> {
    rename_entry(&get_version_link(journal, version), &journal.get_directory().join(CURRENT))
}

/// `published` is the snapshot of `new` from before the switch.
fn undo_switch(journal: &Journal, published: Option<&Snapshot>) -> Result<()> {
    let [current, old, new] = [CURRENT, OLD, NEW].map(|name| journal.get_directory().join(name));
    if !fs::read_link(&current).is_ok_and(|name| name == Path::new(NEW)) {
        return Ok(());
    }
    let earlier = Snapshot::read(&old)?;
    switch_version(journal, OLD)?;
    sync_parents([&current])?;
    published.iter().try_for_each(|snapshot| snapshot.move_changes(&new, &old, &earlier))
}

fn is_linked(journal: &Journal, index: usize) -> Result<bool> {
    let (target, expected) = (&journal.targets[index], get_link_target(journal, index));
    match fs::read_link(target) {
        Ok(actual) => Ok(actual == expected),
        Err(error) => match error.kind() {
            // Without an exchange, the link is in `spare` while a directory takes or leaves its path.
            ErrorKind::NotFound => Ok(journal.get_entry(CURRENT, index).is_dir()
                && fs::read_link(journal.get_entry(SPARE, index)).ok() == Some(expected)),
            ErrorKind::InvalidInput | ErrorKind::NotADirectory => Ok(false),
            _ => Err(error).with_path(target),
        },
    }
}

/// Changes no target's contents, and can be repeated after a crash. Returns `false` if the file
/// system refused an exchange, as those do that other machines share.
pub fn remove_links(journal: &Journal) -> Result<bool> {
    // If the journal's writer still runs, because locks do not work here, it can no longer switch.
    for version in [OLD, NEW] {
        _ = fs::remove_file(get_version_link(journal, version));
    }
    let select_index =
        |index| is_linked(journal, index).map(|is_linked| is_linked.then_some(index));
    let indexes = (0..journal.targets.len()).into_par_iter();
    let indexes: Vec<_> =
        indexes.filter_map(|index| select_index(index).transpose()).collect::<Result<_>>()?;
    // `current/INDEX` stays, since a reader may be following the link.
    let attempt: u32 = rand::random();
    let get_duplicate = |index| journal.get_entry(SPARE, index).with_extension(attempt.to_string());
    let duplicate_entry = |&index: &usize| {
        let entry = journal.get_entry(CURRENT, index);
        let verbatim_link = entry.with_extension(VERBATIM_EXTENSION);
        let entry = if verbatim_link.is_symlink() { verbatim_link } else { entry };
        find_metadata(&entry)?
            .map(|_| link_tree(&entry, &get_duplicate(index), Duplicate::Verbatim))
            .transpose()
    };
    let duplicates: Vec<_> = indexes.par_iter().map(duplicate_entry).collect::<Result<_>>()?;
    sync_paths(&duplicates.iter().flatten().flatten().cloned().collect::<Vec<_>>())?;
    let has_exchange = AtomicBool::new(true);
    indexes.par_iter().try_for_each(|&index| {
        let (target, spare) = (&journal.targets[index], journal.get_entry(SPARE, index));
        let (duplicate, link_version) = (get_duplicate(index), find_entry_version(target)?);
        let snapshot = Snapshot::read(&duplicate)?;
        // Another program may have replaced the link during the sync.
        if !is_linked(journal, index)? {
            return Ok(());
        }
        // An exchange also keeps the link's inode, which ext4 would clear under a reader.
        match swap_if_unchanged(&duplicate, target, link_version) {
            Err(error) if error.is_unsupported() => {
                has_exchange.store(false, Relaxed);
                if !(duplicate.is_dir() && target.is_symlink()) {
                    return rename_entry(&duplicate, target);
                }
                rename_entry(target, &spare)?;
                rename_entry(&duplicate, target).inspect_err(|_| _ = rename_entry(&spare, target))
            }
            // It may also have written through the link since the duplication.
            Ok(()) if duplicate.is_symlink() && !target.is_file() && !target.is_symlink() => {
                snapshot.move_changes(&journal.get_entry(CURRENT, index), target, &snapshot)
            }
            result => result,
        }
    })?;
    sync_parents(indexes.iter().map(|&index| &journal.targets[index]))?;
    Ok(has_exchange.into_inner())
}
