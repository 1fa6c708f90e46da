//! Compares staged outputs with their targets, and finds the fewest entries to replace.

use super::file_system::{
    find_metadata, get_mount_id, get_parent, is_writable, join_path, list_entries, list_names,
    rename_entry, resolve_path, sync_parents,
};
use super::journal::{Journal, find_journal_of_link, is_journal, resolve_output};
use super::permissions::copy_permissions;
use super::staging::{is_internal_entry, remove_if_abandoned};
use super::{Commit, MergePolicy, Result, WithPath};
use hashfold_model::{Map, Set};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, FileType};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

/// A directory with `MergePolicy::Keep` is the user's, so it keeps its inode unless that is slow.
const MAX_SEPARATE_CHANGE_COUNT: usize = 1024;

pub struct Change {
    /// `None` removes the target.
    pub source: Option<PathBuf>,
    pub target: PathBuf,
    /// The same entry as the caller names it, without resolving symbolic links.
    pub unresolved_target: PathBuf,
    pub earlier_type: Option<FileType>,
    /// Whether either version is a directory.
    pub has_directory: bool,
    policy: MergePolicy,
}

impl Change {
    /// Moves back what another program has added to the replaced directory since it was compared.
    pub fn keep_added_entries(&self, earlier: &Path, moved: &MovedEntries) -> Result<()> {
        match self.policy != MergePolicy::Remove
            && self.earlier_type.is_some_and(|kind| kind.is_dir())
        {
            true => moved.move_missing_entries(earlier, &self.target),
            false => Ok(()),
        }
    }
}

/// The source and the target of each rename of [`Change::keep_added_entries`].
#[derive(Default)]
pub struct MovedEntries(Mutex<Vec<(PathBuf, PathBuf)>>);

impl MovedEntries {
    fn move_missing_entries(&self, source: &Path, target: &Path) -> Result<()> {
        list_entries(source)?.par_iter().try_for_each(|(path, file_type)| {
            let target = target.join(path.file_name().unwrap_or_default());
            match find_metadata(&target)? {
                None => {
                    rename_entry(path, &target)?;
                    self.0.lock().push((path.clone(), target.clone()));
                    sync_parents([&target])
                }
                Some(metadata) if metadata.is_dir() && file_type.is_dir() => {
                    self.move_missing_entries(path, &target)
                }
                Some(_) => Ok(()),
            }
        })
    }

    /// Returns the entries to the earlier version, before that is published again.
    pub fn undo_moves(self) -> Result<()> {
        let moves = self.0.into_inner();
        moves.iter().try_for_each(|(source, target)| rename_entry(target, source))?;
        sync_parents(moves.iter().map(|(source, _)| source))
    }
}

#[derive(Default)]
pub struct Plan {
    pub changes: Vec<Change>,
    /// Those that are not part of a change. Parents precede their children.
    pub created_directories: Vec<PathBuf>,
    pub removed_directories: Vec<PathBuf>,
    /// The outputs' resolved targets.
    pub roots: Vec<PathBuf>,
    pub can_exchange: bool,
    /// Whether an entry must stay, so that no directory above it can be replaced.
    has_kept_entry: bool,
    /// Whether a file replaces a directory, or a directory a file.
    has_type_change: bool,
}

impl Plan {
    /// Also gives the staged entries their targets' permissions, and recovers killed commits.
    pub fn create(commit: &Commit, can_exchange: bool) -> Result<Self> {
        let roots = commit.outputs.iter().map(|(_, target)| resolve_output(target));
        let roots = roots.collect::<Result<Vec<_>>>()?;
        let mut removed_names: Map<_, Vec<_>> = Map::default();
        for (path, _) in commit.policies.iter().filter(|item| *item.1 == MergePolicy::Remove) {
            removed_names
                .entry(get_parent(path))
                .or_default()
                .extend(path.file_name().map(Into::into));
        }
        let planner = Planner {
            policies: &commit.policies,
            removed_names,
            can_exchange,
            working_directories: OnceLock::new(),
            journals: Mutex::default(),
        };
        let mut seen_journals = BTreeSet::new();
        loop {
            let outputs = commit.outputs.par_iter().zip(&roots);
            let plan = outputs
                .map(|((source, target), root)| {
                    planner.plan_resolved_entry(source, target, root, MergePolicy::Share)
                })
                .try_reduce(Self::default, |left, right| Ok(left.append_plan(right)));
            let journals = &std::mem::take(&mut *planner.journals.lock()) - &seen_journals;
            if journals.is_empty() {
                let plan = plan?;
                plan.check_distinct_targets()?;
                return Ok(Self { roots, can_exchange, ..plan });
            }
            for (path, is_linked) in &journals {
                match is_linked {
                    true => Journal::wait_and_recover(path)?,
                    false => Journal::recover_if_abandoned(path, get_parent(path)),
                }
            }
            seen_journals.extend(journals);
        }
    }

    fn check_distinct_targets(&self) -> Result<()> {
        let mut targets = Set::default();
        match self.changes.iter().find(|change| !targets.insert(&change.target)) {
            Some(change) => Err(io::Error::other("symbolic links give two outputs this path"))
                .with_path(&change.target),
            None => Ok(()),
        }
    }

    fn append_plan(mut self, other: Self) -> Self {
        self.changes.extend(other.changes);
        self.created_directories.extend(other.created_directories);
        self.removed_directories.extend(other.removed_directories);
        self.has_kept_entry |= other.has_kept_entry;
        self.has_type_change |= other.has_type_change;
        self
    }

    pub fn create_directories(&self) -> Result<()> {
        let mut paths = self.created_directories.iter();
        paths.try_for_each(|path| fs::create_dir_all(path).with_path(path))?;
        sync_parents(&self.created_directories)
    }

    /// The changes of each mount, with a directory on it that outlasts them.
    pub fn group_by_mount(&self) -> Result<Vec<(PathBuf, Vec<&Change>)>> {
        let transient: Set<&Path> = (self.changes.iter().map(|change| &change.target))
            .chain(&self.removed_directories)
            .chain(&self.created_directories)
            .map(PathBuf::as_path)
            .collect();
        let (mut groups, mut mount_ids) = (Vec::<(_, PathBuf, Vec<_>)>::new(), Map::default());
        for change in &self.changes {
            let parent = get_parent(&change.target);
            if !mount_ids.contains_key(parent) {
                mount_ids.insert(parent, get_mount_id(parent)?);
            }
            let mount_id = mount_ids[parent];
            if let Some((.., changes)) = groups.iter_mut().find(|group| group.0 == mount_id) {
                changes.push(change);
                continue;
            }
            // A journal in the output's root is copied and moved with its links.
            let mut candidates = [&*self.roots[0]].into_iter().chain(parent.ancestors());
            let directory = candidates.find(|path| {
                !transient.contains(path)
                    && path.is_dir()
                    && get_mount_id(path).ok() == Some(mount_id)
            });
            groups.push((mount_id, directory.unwrap_or(parent).into(), vec![change]));
        }
        Ok(groups.into_iter().map(|(_, directory, changes)| (directory, changes)).collect())
    }
}

struct Planner<'a> {
    policies: &'a Map<PathBuf, MergePolicy>,
    /// By staged directory.
    removed_names: Map<&'a Path, Vec<OsString>>,
    can_exchange: bool,
    working_directories: OnceLock<Set<PathBuf>>,
    /// Those of other commits, and whether a target is a link to each.
    journals: Mutex<BTreeSet<(PathBuf, bool)>>,
}

impl Planner<'_> {
    fn plan_resolved_entry(
        &self,
        source: &Path,
        target: &Path,
        resolved: &Path,
        policy: MergePolicy,
    ) -> Result<Plan> {
        let mut plan = self.plan_entry(source, resolved, policy)?;
        for Change { unresolved_target, .. } in &mut plan.changes {
            if let Ok(name) = unresolved_target.strip_prefix(resolved) {
                *unresolved_target = join_path(target, name);
            }
        }
        Ok(plan)
    }

    fn plan_entry(&self, source: &Path, target: &Path, inherited: MergePolicy) -> Result<Plan> {
        let policy = self.policies.get(source).copied().unwrap_or(inherited);
        let new_type = find_metadata(source)?.map(|metadata| metadata.file_type());
        let earlier_type = find_metadata(target)?.map(|metadata| metadata.file_type());
        let are_directories = [new_type, earlier_type].map(|kind| kind.map(|kind| kind.is_dir()));
        let refuse_entry = |message| Err(io::Error::other(message)).with_path(target);
        if earlier_type.is_some_and(|kind| kind.is_symlink()) {
            let is_commit_link = self.record_journal_of_link(target);
            let follows_link = match are_directories[0] {
                Some(true) => policy != MergePolicy::Remove && target.is_dir(),
                // There each file is an output of its own, and no part of a tree.
                Some(false) => policy == MergePolicy::Keep && !is_commit_link,
                None => false,
            };
            if follows_link {
                if target.metadata().is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir())
                {
                    return refuse_entry("is a symbolic link to a device, a pipe or a socket");
                }
                let plan =
                    self.plan_resolved_entry(source, target, &resolve_path(target)?, policy)?;
                return Ok(Plan { has_kept_entry: true, ..plan });
            }
        }
        let replace_entry = |has_type_change| {
            let changes = vec![Change {
                source: new_type.map(|_| source.into()),
                target: target.into(),
                unresolved_target: target.into(),
                earlier_type,
                has_directory: are_directories.contains(&Some(true)),
                policy,
            }];
            Ok(Plan { changes, has_type_change, ..Plan::default() })
        };
        match are_directories {
            [None, _] if policy != MergePolicy::Remove => {
                Err(rustix::io::Errno::NOENT).with_path(source)
            }
            [None, None] => Ok(Plan::default()),
            [None | Some(false), None | Some(false)] => {
                if new_type.is_some() && earlier_type.is_some_and(|kind| kind.is_file()) {
                    copy_permissions(target, source)?;
                }
                replace_entry(false)
            }
            [Some(true), None] if self.can_exchange && policy != MergePolicy::Share => {
                replace_entry(false)
            }
            [None | Some(true), None | Some(true)] => {
                let exists = [new_type.is_some(), earlier_type.is_some()];
                let mut plan = self.plan_directory(source, target, policy, exists)?;
                let is_worthwhile = match policy {
                    MergePolicy::Share => false,
                    MergePolicy::Keep => plan.changes.len() > MAX_SEPARATE_CHANGE_COUNT,
                    MergePolicy::Refuse | MergePolicy::Remove => true,
                };
                // Without an exchange, a change of type leaves an entry briefly absent. That must
                // be the whole output, and not a chunk.
                let is_replaced = is_worthwhile && (self.can_exchange || plan.has_type_change);
                if exists[1] && policy != MergePolicy::Share && !plan.has_kept_entry {
                    plan.has_kept_entry = self.is_pinned(target)?;
                    if exists[0] && !plan.has_kept_entry {
                        copy_permissions(target, source)?;
                    }
                }
                match is_replaced && !plan.has_kept_entry {
                    true => replace_entry(plan.has_type_change),
                    false => Ok(plan),
                }
            }
            _ if policy == MergePolicy::Remove => replace_entry(true),
            [Some(false), _] => refuse_entry("is a directory, but the object is a blob"),
            _ => refuse_entry("is a file, but the object is a tree"),
        }
    }

    /// Plans each entry separately.
    fn plan_directory(
        &self,
        source: &Path,
        target: &Path,
        policy: MergePolicy,
        [has_source, has_target]: [bool; 2],
    ) -> Result<Plan> {
        let mut plan = Plan::default();
        let mut names: BTreeSet<_> = match has_source {
            true => list_names(source)?.collect::<Result<_>>()?,
            false => BTreeSet::new(),
        };
        names.extend(self.removed_names.get(source).into_iter().flatten().cloned());
        if !has_target {
            plan.created_directories.push(target.into());
        } else if policy != MergePolicy::Share {
            plan.has_kept_entry = self.add_other_names(target, policy, &mut names)?;
        }
        if !has_source {
            plan.removed_directories.push(target.into());
        }
        let entries = (names.par_iter())
            .map(|name| self.plan_entry(&source.join(name), &target.join(name), policy))
            .try_reduce(Plan::default, |left, right| Ok(left.append_plan(right)))?;
        let is_changed = entries.changes.iter().any(|change| get_parent(&change.target) == target);
        if has_target && is_changed && !is_writable(target) {
            return Err(rustix::io::Errno::ACCESS).with_path(target);
        }
        Ok(plan.append_plan(entries))
    }

    /// Adds the entries of `directory` that are to be removed. Returns whether any other stays.
    fn add_other_names(
        &self,
        directory: &Path,
        policy: MergePolicy,
        names: &mut BTreeSet<OsString>,
    ) -> Result<bool> {
        let mut has_kept_entry = false;
        for name in list_names(directory)? {
            let name = name?;
            if names.contains(&name) {
                continue;
            }
            let path = directory.join(&name);
            if is_internal_entry(&path) {
                remove_if_abandoned(&path, directory);
                has_kept_entry |= path.exists();
                if is_journal(&path) {
                    self.journals.lock().insert((path, false));
                }
                continue;
            }
            match policy {
                MergePolicy::Share | MergePolicy::Keep => return Ok(true),
                MergePolicy::Remove => _ = names.insert(name),
                MergePolicy::Refuse => {
                    self.record_journal_of_link(&path);
                    let message = format!(
                        "the directory contains {name:?}, which the tree does not; \
                         remove it or choose another directory"
                    );
                    return Err(io::Error::other(message)).with_path(directory);
                }
            }
        }
        Ok(has_kept_entry)
    }

    /// Returns whether `path` is a link to a journal.
    fn record_journal_of_link(&self, path: &Path) -> bool {
        let Some(journal) = find_journal_of_link(path) else { return false };
        self.journals.lock().insert((journal, true));
        true
    }

    /// A process would stay in its replaced working directory, which is then deleted.
    fn is_pinned(&self, directory: &Path) -> Result<bool> {
        Ok(self.working_directories.get_or_init(list_working_directories).contains(directory)
            || get_mount_id(directory)? != get_mount_id(get_parent(directory))?
            || !is_writable(directory))
    }
}

/// Those of the processes that this user may inspect, such as the shell that started this one.
fn list_working_directories() -> Set<PathBuf> {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let directories = processes.map(|process| fs::read_link(process.path().join("cwd")));
    directories.chain([std::env::current_dir()]).flatten().collect()
}
