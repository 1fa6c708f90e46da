//! The one routine that publishes local outputs, for the command line and for Python.
//!
//! A writer builds its files in a [`StagingDirectory`]. [`Commit::publish`] syncs them, makes them
//! visible in one atomic step, and syncs that step. See `journal/local-commits.md`.

mod file_system;
mod foreign_changes;
mod inode_lock;
mod journal;
mod link_switch;
mod locks;
mod permissions;
mod plan;
mod preconditions;
mod readers;
mod sequential;
mod signals;
mod staging;
#[cfg(test)]
mod tests;

pub use journal::{is_absent_entry, resolve_output};
pub use locks::OutputLock;
pub use preconditions::Preconditions;
pub use readers::RetiredEntries;
pub use staging::{StagingDirectory, list_output_names};

use file_system::{
    exchange_entries, list_tree, rename_entry, rename_if_absent, run_in_pool, sync_paths,
};
use foreign_changes::{Snapshot, swap_entries};
use hashfold_model::{Map, Set};
use plan::{Change, MovedEntries, Plan};
use rustix::io::Errno;
use staging::is_internal_entry;
use std::path::{Path, PathBuf};
use std::{fs, io};

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct CommitError {
    pub path: PathBuf,
    pub cause: io::Error,
}

type Result<T> = std::result::Result<T, CommitError>;

trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> WithPath<T> for std::result::Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|cause| CommitError { path: path.into(), cause: cause.into() })
    }
}

impl CommitError {
    /// Whether the file system refuses this kind of operation here, so that another may work.
    fn is_unsupported(&self) -> bool {
        use Errno as E;
        matches!(
            E::from_io_error(&self.cause),
            Some(E::ACCESS | E::BUSY | E::INVAL | E::NOSYS | E::OPNOTSUPP | E::PERM | E::XDEV)
        )
    }
}

/// Why a [`Method`] has not published the outputs.
#[derive(Debug)]
enum MethodError {
    /// The targets and the staged entries are as they were, so the next method may follow.
    Refused(CommitError),
    Failed(CommitError),
}

impl From<CommitError> for MethodError {
    fn from(error: CommitError) -> Self {
        Self::Failed(error)
    }
}

impl MethodError {
    /// For an operation before the first change, or one whose changes have all been undone.
    fn from_unchanged_state(error: CommitError) -> Self {
        if error.is_unsupported() { Self::Refused(error) } else { Self::Failed(error) }
    }
}

type MethodResult<T> = std::result::Result<T, MethodError>;

/// What happens to the entries of a target directory that its staged directory lacks.
#[derive(Clone, Copy, PartialEq)]
pub enum MergePolicy {
    /// They stay, and other programs may be adding more, so no directory is replaced.
    Share,
    /// They stay.
    Keep,
    /// They fail the commit.
    Refuse,
    /// They are removed. So is the target itself, if nothing is staged for it.
    Remove,
}

/// In the order of preference.
#[derive(Clone, Copy, PartialEq)]
enum Method {
    /// Replaces whole directories by `RENAME_EXCHANGE`. Several entries need a link switch too.
    Exchange,
    /// A link switch of single files, as on NFS.
    FileLinks,
    /// One rename after another, as on exFAT.
    Sequential,
}

#[derive(Default)]
pub struct Commit {
    /// Each staged file or directory, with its target.
    pub outputs: Vec<(PathBuf, PathBuf)>,
    /// By staged path. A path inherits its parent's policy, and the default is `Share`.
    pub policies: Map<PathBuf, MergePolicy>,
    /// The targets' files without which no reader opens them, outermost first. They are absent
    /// during a commit that has no atomic step.
    pub metadata_paths: Vec<PathBuf>,
    pub preconditions: Preconditions,
}

impl Commit {
    /// After success, the new outputs are durable. After an error or a crash, the targets have
    /// all of their earlier contents or all of the new ones.
    pub fn publish(&self) -> Result<RetiredEntries> {
        run_in_pool(|| {
            let mut result = self.publish_by(Method::Exchange);
            for method in [Method::FileLinks, Method::Sequential] {
                if matches!(result, Err(MethodError::Refused(_))) {
                    result = self.publish_by(method);
                }
            }
            result.map_err(|(MethodError::Refused(error) | MethodError::Failed(error))| {
                self.preconditions.explain_error(error)
            })
        })
    }

    fn publish_by(&self, method: Method) -> MethodResult<RetiredEntries> {
        let plan = Plan::create(self, method == Method::Exchange)?;
        let sources = self.outputs.iter().map(|(source, _)| &**source);
        // The target of a symbolic link need not exist.
        let list_files = |source| list_tree(source, |file_type| !file_type.is_symlink());
        let trees = sources.filter(|source| source.exists()).map(list_files);
        sync_paths(&trees.collect::<Result<Vec<_>>>()?.concat())?;
        let mut retired = RetiredEntries::default();
        let result = plan.create_directories().map_err(MethodError::Failed);
        let result = result.and_then(|()| match (method, &plan.changes[..]) {
            (_, []) => Ok(()),
            (Method::Exchange, [change @ Change { source: Some(source), .. }]) => {
                replace_single_entry(source, change, &self.preconditions, &mut retired)
            }
            (Method::Sequential, _) => {
                signals::defer_signals(|| Ok(sequential::apply_plan(&plan, self, &mut retired)?))
            }
            _ => signals::defer_signals(|| {
                link_switch::apply_plan(&plan, &self.preconditions, &mut retired)
            }),
        });
        // This fails for a directory that another writer has begun to use.
        let remove_directory = |path| _ = fs::remove_dir(path);
        match result {
            Ok(()) => plan.removed_directories.iter().rev().for_each(remove_directory),
            Err(_) => plan.created_directories.iter().rev().for_each(remove_directory),
        }
        result.map(|()| retired)
    }
}

/// A later error undoes the change, since a caller may repeat a write that returned an error.
fn replace_single_entry(
    source: &Path,
    change: &Change,
    preconditions: &Preconditions,
    retired: &mut RetiredEntries,
) -> MethodResult<()> {
    let target = &change.target;
    let sync_change = || file_system::sync_parents([target]);
    let published = (!preconditions.is_empty()).then(|| Snapshot::read(source)).transpose()?;
    preconditions.check_files(&Set::default())?;
    let result = match change.earlier_type {
        Some(_) => exchange_entries(source, target),
        None if preconditions.is_empty() => rename_entry(source, target),
        None => rename_if_absent(source, target),
    };
    match result {
        Err(error)
            if error.is_unsupported() && change.earlier_type.is_some() && !change.has_directory =>
        {
            rename_entry(source, target).map_err(MethodError::from_unchanged_state)?;
            return Ok(sync_change()?);
        }
        result => result.map_err(MethodError::from_unchanged_state)?,
    }
    retired.needs_grace_period = change.has_directory && change.earlier_type.is_some();
    let undo_change = || {
        let earlier = Snapshot::read(source)?;
        swap_entries(source, target)?;
        sync_change()?;
        published.iter().try_for_each(|snapshot| snapshot.move_changes(source, target, &earlier))
    };
    (preconditions.check_replaced_entries(&[(change, source.into())], &Set::default()))
        .and_then(|()| sync_change())
        .inspect_err(|_| _ = undo_change())?;
    let moved = MovedEntries::default();
    change.keep_added_entries(source, &moved).map_err(|error| {
        match moved.undo_moves().and_then(|()| undo_change()) {
            Ok(()) => MethodError::from_unchanged_state(error),
            Err(_) => MethodError::Failed(error),
        }
    })
}
