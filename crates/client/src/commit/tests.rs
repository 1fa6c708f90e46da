//! Stops or fails a commit at each operation, on file systems with and without an atomic step.

mod other_programs;

use super::*;
use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};
use std::collections::BTreeMap;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Exchange,
    Rename,
    Symlink,
    Sync,
}

type Interceptor = Arc<dyn Fn(Operation, &Path) -> io::Result<()> + Send + Sync>;
type Files = BTreeMap<String, String>;

/// By the directory whose operations each one sees.
static INTERCEPTORS: Mutex<BTreeMap<PathBuf, (Interceptor, &ReentrantMutex<()>)>> =
    Mutex::new(BTreeMap::new());

/// The guard keeps other operations from running while an interceptor reads the directory.
pub(super) fn intercept_operation(
    operation: Operation,
    path: &Path,
) -> Result<Option<ReentrantMutexGuard<'static, ()>>> {
    let entry = path.ancestors().find_map(|parent| INTERCEPTORS.lock().get(parent).cloned());
    let Some((interceptor, lock)) = entry else { return Ok(None) };
    let guard = lock.lock();
    interceptor(operation, path).map(|()| Some(guard)).with_path(path)
}

/// The operations that ext4, NFS and exFAT lack.
const FILE_SYSTEMS: [&[Operation]; 3] =
    [&[], &[Operation::Exchange], &[Operation::Exchange, Operation::Symlink]];
const METADATA_NAME: &str = "metadata";
const EARLIER_NAMES: &[&str] = &[METADATA_NAME, "a/0", "a/1", "b/c/0"];

#[derive(Clone, Copy, Debug)]
struct Write {
    staged_names: &'static [&'static str],
    removed_names: &'static [&'static str],
}

const REPLACEMENT: Write =
    Write { staged_names: &[METADATA_NAME, "a/0", "d/e/0"], removed_names: &[""] };
const REGION: Write = Write { staged_names: &["a/0", "a/2", "d/0"], removed_names: &["a/1"] };
const GROUP: Write =
    Write { staged_names: &[METADATA_NAME, "b/0", "d/0"], removed_names: &["a", "b", "d"] };
const TYPE_CHANGE: Write =
    Write { staged_names: &[METADATA_NAME, "a/0/0", "b/c"], removed_names: &[""] };

impl Write {
    fn list_expected_files(&self) -> Files {
        let mut files = create_files(EARLIER_NAMES, "earlier");
        files.retain(|name, _| !self.removed_names.iter().any(|prefix| name.starts_with(prefix)));
        files.extend(create_files(self.staged_names, "new"));
        files
    }

    fn commit_to(&self, target: &Path) -> Result<()> {
        self.commit_if_unchanged(target, &[])
    }

    fn commit_if_unchanged(&self, target: &Path, read_names: &[&str]) -> Result<()> {
        let staging = StagingDirectory::create(target)?;
        let source = staging.get_staged_path();
        write_files(&source, &create_files(self.staged_names, "new"));
        let removed_paths = self.removed_names.iter().map(|name| source.join(name));
        let commit = Commit {
            policies: removed_paths.map(|path| (path, MergePolicy::Remove)).collect(),
            outputs: vec![(source, target.into())],
            metadata_paths: vec![target.join(METADATA_NAME)],
            preconditions: read_versions(read_names.iter().map(|name| target.join(name))),
        };
        commit.publish().map(drop)
    }
}

fn read_versions(paths: impl IntoIterator<Item = PathBuf>) -> Preconditions {
    let read_version = |path: PathBuf| (path.clone(), preconditions::find_version(&path).unwrap());
    Preconditions { versions: paths.into_iter().map(read_version).collect() }
}

fn create_files(names: &[&str], version: &str) -> Files {
    names.iter().map(|name| (name.to_string(), format!("{version} {name}"))).collect()
}

fn write_files(directory: &Path, files: &Files) {
    for (name, contents) in files {
        fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
        fs::write(directory.join(name), contents).unwrap();
    }
}

/// What a reader that follows links finds.
fn read_files(directory: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name().into_string().unwrap());
        if path.is_file() {
            files.insert(name, fs::read_to_string(path).unwrap());
        } else if !is_internal_entry(&path) {
            files.extend(
                read_files(&path).into_iter().map(|(key, text)| (format!("{name}/{key}"), text)),
            );
        }
    }
    files
}

fn assert_no_remainders(directory: &Path) {
    for path in list_tree(directory, |_| true).unwrap() {
        assert!(!path.is_symlink() && !is_internal_entry(&path), "{path:?} remains");
    }
}

/// A directory whose entry `output` has the earlier files.
struct Fixture {
    directory: tempfile::TempDir,
    output: PathBuf,
}

impl Fixture {
    fn create() -> Self {
        // These tests sync thousands of times.
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let output = directory.path().join("output");
        write_files(&output, &create_files(EARLIER_NAMES, "earlier"));
        Self { directory, output }
    }

    fn intercept_operations(
        &self,
        unsupported: &'static [Operation],
        interceptor: impl Fn(Operation, &Path) -> io::Result<()> + Send + Sync + 'static,
    ) {
        let interceptor = move |operation, path: &Path| match unsupported.contains(&operation) {
            true => Err(Errno::INVAL.into()),
            false => interceptor(operation, path),
        };
        let entry = (Arc::new(interceptor) as Interceptor, &*Box::leak(Box::default()));
        INTERCEPTORS.lock().insert(self.directory.path().into(), entry);
    }
}

fn run_each_case(run_case: impl Fn(Write, &'static [Operation]) + Sync) {
    std::thread::scope(|scope| {
        for write in [REPLACEMENT, REGION, GROUP, TYPE_CHANGE] {
            for unsupported in FILE_SYSTEMS {
                let run_case = &run_case;
                let thread =
                    std::thread::Builder::new().name(format!("{write:?} without {unsupported:?}"));
                thread.spawn_scoped(scope, move || run_case(write, unsupported)).unwrap();
            }
        }
    });
}

#[test]
fn a_killed_commit_leaves_one_version_and_is_repeated() {
    run_each_case(|write, unsupported| {
        let (fixture, copies) = (Fixture::create(), Arc::new(Mutex::new(Vec::new())));
        let (directory, shared_copies) = (fixture.directory.path().to_owned(), copies.clone());
        fixture.intercept_operations(unsupported, move |operation, _| {
            if operation != Operation::Sync {
                let copy = tempfile::tempdir_in("/dev/shm")?;
                let mut command = std::process::Command::new("cp");
                assert!(command.arg("-aT").args([&directory, copy.path()]).status()?.success());
                shared_copies.lock().push(copy);
            }
            Ok(())
        });
        write.commit_to(&fixture.output).unwrap();
        let versions = [create_files(EARLIER_NAMES, "earlier"), write.list_expected_files()];
        assert_eq!(read_files(&fixture.output), versions[1]);
        assert_no_remainders(fixture.directory.path());
        let has_atomic_step = match unsupported {
            [] => true,
            [Operation::Exchange] => write.staged_names != TYPE_CHANGE.staged_names,
            _ => false,
        };
        let copies = std::mem::take(&mut *copies.lock());
        assert!(!copies.is_empty());
        for copy in copies {
            let output = copy.path().join("output");
            let files = read_files(&output);
            let is_unreadable = !has_atomic_step && !files.contains_key(METADATA_NAME);
            assert!(versions.contains(&files) || is_unreadable, "{files:?}");
            drop(StagingDirectory::create(&output).unwrap());
            let recovered_files = read_files(&output);
            assert!(versions.contains(&recovered_files), "{recovered_files:?}");
            assert!(recovered_files == files || is_unreadable);
            assert_no_remainders(copy.path());
            write.commit_to(&output).unwrap();
            assert_eq!(read_files(&output), versions[1]);
        }
    });
}

#[test]
fn a_failed_operation_leaves_the_earlier_version_unless_the_commit_succeeds() {
    run_each_case(|write, unsupported| {
        for failed_index in 0.. {
            let (fixture, count) = (Fixture::create(), Arc::new(AtomicUsize::new(0)));
            let shared_count = count.clone();
            fixture.intercept_operations(unsupported, move |_, _| {
                match shared_count.fetch_add(1, SeqCst) == failed_index {
                    true => Err(Errno::NOSPC.into()),
                    false => Ok(()),
                }
            });
            let result = write.commit_to(&fixture.output);
            let expected = match result {
                Ok(()) => write.list_expected_files(),
                Err(_) => create_files(EARLIER_NAMES, "earlier"),
            };
            assert_eq!(read_files(&fixture.output), expected, "after {result:?}");
            if result.is_err() {
                assert_no_remainders(fixture.directory.path());
            }
            if count.load(SeqCst) <= failed_index {
                return result.unwrap();
            }
        }
    });
}

#[test]
fn a_failed_commit_keeps_the_target_of_a_relative_link() {
    for unsupported in &FILE_SYSTEMS[..2] {
        for method in [Method::FileLinks, Method::Sequential] {
            for failed_index in 0.. {
                let (fixture, count) = (Fixture::create(), AtomicUsize::new(0));
                let link = fixture.output.join("a/2");
                std::os::unix::fs::symlink("../b/c/0", &link).unwrap();
                let source = fixture.directory.path().join("staged");
                write_files(&source, &create_files(REGION.staged_names, "new"));
                fixture.intercept_operations(unsupported, move |_, _| {
                    match count.fetch_add(1, SeqCst) == failed_index {
                        true => Err(Errno::NOSPC.into()),
                        false => Ok(()),
                    }
                });
                let outputs = vec![(source, fixture.output.clone())];
                let commit = Commit { outputs, ..Commit::default() };
                if commit.publish_by(method).is_ok() {
                    assert!(failed_index > 0);
                    break;
                }
                assert_eq!(fs::read_link(link).unwrap(), Path::new("../b/c/0"));
            }
        }
    }
}

#[test]
fn staged_files_are_synced_before_any_change_and_each_change_afterwards() {
    run_each_case(|write, unsupported| {
        let (fixture, log) = (Fixture::create(), Arc::new(Mutex::new(Vec::new())));
        let shared_log = log.clone();
        fixture.intercept_operations(unsupported, move |operation, path| {
            // A journal that the file system refuses is never used.
            if !(operation == Operation::Symlink && path.ends_with("current")) {
                shared_log.lock().push((operation == Operation::Sync, path.to_owned()));
            }
            Ok(())
        });
        write.commit_to(&fixture.output).unwrap();
        let log = log.lock();
        for name in write.staged_names {
            let mut first_syncs = log.iter().take_while(|(is_sync, _)| *is_sync);
            assert!(first_syncs.any(|(_, path)| path.ends_with(name)), "{name} is not synced");
        }
        for (index, (is_sync, path)) in log.iter().enumerate() {
            let is_in_journal = path.to_str().unwrap().contains("hashfold-commit-");
            if !is_sync && (!is_in_journal || path.ends_with("current")) {
                let expected = (true, path.parent().unwrap().to_owned());
                assert!(log[index..].contains(&expected), "the change of {path:?} is not synced");
            }
        }
    });
}

#[test]
fn each_of_many_files_is_synced_unless_syncfs_is_known_to_work() {
    let (fixture, synced_paths) = (Fixture::create(), Arc::new(Mutex::new(Set::default())));
    let shared_paths = synced_paths.clone();
    fixture.intercept_operations(&[], move |operation, path| {
        shared_paths.lock().extend((operation == Operation::Sync).then(|| path.to_owned()));
        Ok(())
    });
    let staging = StagingDirectory::create(&fixture.output).unwrap();
    let source = staging.get_staged_path();
    let files: Files = (0..1100).map(|index| (index.to_string(), String::new())).collect();
    write_files(&source, &files);
    staging.commit(Map::from_iter([(source.clone(), MergePolicy::Remove)])).unwrap();
    assert!(files.keys().all(|name| synced_paths.lock().contains(&source.join(name))));
}

#[test]
fn a_link_to_a_separate_output_is_followed() {
    let fixture = Fixture::create();
    let commit_files = |names: &[&str]| {
        let staging = StagingDirectory::create(&fixture.output).unwrap();
        let source = staging.get_staged_path();
        write_files(&source, &create_files(names, "new"));
        staging.commit(Map::from_iter([(source, MergePolicy::Keep)]))
    };
    let (link, file) = (fixture.output.join("link"), fixture.output.join("a/0"));
    std::os::unix::fs::symlink("a/0", &link).unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o600)).unwrap();
    let error = commit_files(&["link", "a/0"]).unwrap_err();
    assert!(error.to_string().contains("two outputs"), "{error}");
    commit_files(&["link", METADATA_NAME]).unwrap();
    assert_eq!(fs::read_link(link).unwrap(), Path::new("a/0"));
    assert_eq!(fs::read_to_string(&file).unwrap(), "new link");
    assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn a_journal_admits_no_user_whom_the_directory_of_a_target_excludes() {
    for (mode, expected_mode) in [(0o755, 0o755), (0o750, 0o750), (0o700, 0o700)] {
        let (fixture, modes) = (Fixture::create(), Arc::new(Mutex::new(Vec::new())));
        for (name, mode) in [("", 0o755), ("a", mode)] {
            let permissions = fs::Permissions::from_mode(mode);
            fs::set_permissions(fixture.output.join(name), permissions).unwrap();
        }
        let shared_modes = modes.clone();
        fixture.intercept_operations(&[], move |operation, path| {
            if operation == Operation::Rename && path.ends_with(link_switch::CURRENT) {
                shared_modes.lock().push(path.parent().unwrap().metadata()?.mode() & 0o777);
            }
            Ok(())
        });
        let write = Write { staged_names: &[METADATA_NAME, "a/0"], removed_names: &[] };
        write.commit_to(&fixture.output).unwrap();
        assert_eq!(*modes.lock(), [expected_mode]);
    }
}

#[test]
fn a_whole_replacement_is_one_exchange() {
    let (fixture, log) = (Fixture::create(), Arc::new(Mutex::new(Vec::new())));
    let shared_log = log.clone();
    fixture.intercept_operations(&[], move |operation, _| {
        shared_log.lock().extend((operation != Operation::Sync).then_some(operation));
        Ok(())
    });
    REPLACEMENT.commit_to(&fixture.output).unwrap();
    assert_eq!(*log.lock(), [Operation::Exchange]);
}

#[test]
fn a_file_that_another_program_adds_during_the_commit_is_kept() {
    for policy in [MergePolicy::Share, MergePolicy::Keep, MergePolicy::Refuse] {
        let fixture = Fixture::create();
        let added_path = fixture.output.join("a/added");
        let once = std::sync::Once::new();
        fixture.intercept_operations(&[], move |_, _| {
            once.call_once(|| fs::write(&added_path, "new a/added").unwrap());
            Ok(())
        });
        let staging = StagingDirectory::create(&fixture.output).unwrap();
        let source = staging.get_staged_path();
        write_files(&source, &create_files(EARLIER_NAMES, "new"));
        staging.commit(Map::from_iter([(source, policy)])).unwrap();
        let expected = create_files(&[EARLIER_NAMES, &["a/added"]].concat(), "new");
        assert_eq!(read_files(&fixture.output), expected);
    }
}

#[test]
fn the_working_directory_of_another_process_keeps_its_inode() {
    let fixture = Fixture::create();
    let directory = fixture.output.join("a");
    let expected = directory.metadata().unwrap().ino();
    let mut command = std::process::Command::new("cat");
    let mut process =
        command.current_dir(&directory).stdin(std::process::Stdio::piped()).spawn().unwrap();
    REPLACEMENT.commit_to(&fixture.output).unwrap();
    process.wait().unwrap();
    assert_eq!(directory.metadata().unwrap().ino(), expected);
    assert_eq!(read_files(&fixture.output), REPLACEMENT.list_expected_files());
}

#[test]
fn a_replaced_entry_keeps_its_acl_and_inherits_no_other() {
    const ACCESS_ACL: &str = "system.posix_acl_access";
    // user::rwx, user:1234:rw-, group::---, mask::rw-, other::---
    let entries = [(1u16, 7u16, -1i32), (2, 6, 1234), (4, 0, -1), (16, 6, -1), (32, 0, -1)];
    let mut acl = 2u32.to_le_bytes().to_vec();
    for (tag, permissions, id) in entries {
        acl.extend(
            [&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat(),
        );
    }
    for write in [REPLACEMENT, Write { staged_names: &[METADATA_NAME, "a/0"], removed_names: &[] }]
    {
        let output = tempfile::tempdir().unwrap();
        write_files(output.path(), &create_files(EARLIER_NAMES, "earlier"));
        for (name, attribute) in
            [("a", ACCESS_ACL), ("a/0", ACCESS_ACL), ("", "system.posix_acl_default")]
        {
            let flags = rustix::fs::XattrFlags::empty();
            rustix::fs::setxattr(output.path().join(name), attribute, &acl, flags).unwrap();
        }
        write.commit_to(output.path()).unwrap();
        let read_acl = |name| {
            let mut buffer = [0; 64];
            let length = rustix::fs::getxattr(output.path().join(name), ACCESS_ACL, &mut buffer);
            length.map(|length| buffer[..length].to_vec())
        };
        let expected = [Ok(acl.clone()), Ok(acl.clone()), Err(Errno::NODATA)];
        assert_eq!(["a", "a/0", METADATA_NAME].map(read_acl), expected);
    }
}

#[test]
fn the_directories_of_another_machine_and_of_the_user_are_kept() {
    let fixture = Fixture::create();
    for name in [".hashfold-download-host-output-random", "hashfold-commit-notes/old"] {
        let other = fixture.directory.path().join(name);
        fs::create_dir_all(&other).unwrap();
        REGION.commit_to(&fixture.output).unwrap();
        assert!(other.exists(), "{name}");
    }
}

#[test]
fn the_journal_of_an_earlier_release_is_recovered() {
    let fixture = Fixture::create();
    let journal = fixture.output.join("hashfold-commit-abcd_123");
    let files = [("paths.json", r#"["../a/0", "../a/1"]"#), ("old/0", ""), ("new/0", "new a/0")];
    write_files(&journal, &files.map(|(name, text)| (name.into(), text.into())).into());
    std::os::unix::fs::symlink("new", journal.join("current")).unwrap();
    for index in 0..2 {
        let path = fixture.output.join(format!("a/{index}"));
        fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(format!("../hashfold-commit-abcd_123/current/{index}"), path)
            .unwrap();
    }
    let hash_output = || {
        crate::hash_paths(std::slice::from_ref(&fixture.output), &|_| {}).remove(0).unwrap().handle
    };
    let (expected_files, expected_handle) = (read_files(&fixture.output), hash_output());
    drop(StagingDirectory::create(&fixture.output).unwrap());
    assert_no_remainders(fixture.directory.path());
    assert_eq!(read_files(&fixture.output), expected_files);
    assert_eq!(hash_output(), expected_handle);
}

#[test]
fn a_failed_commit_keeps_the_relative_links_in_a_replaced_directory() {
    let fixture = Fixture::create();
    let link = fixture.output.join("b/link");
    std::os::unix::fs::symlink("../metadata", &link).unwrap();
    fixture.intercept_operations(&[], |operation, path| {
        match operation == Operation::Rename && path.ends_with(link_switch::CURRENT) {
            true => Err(Errno::NOSPC.into()),
            false => Ok(()),
        }
    });
    GROUP.commit_to(&fixture.output).unwrap_err();
    assert_eq!(fs::read_link(&link).unwrap(), Path::new("../metadata"));
}

#[test]
fn a_commit_whose_undo_fails_too_leaves_one_version() {
    run_each_case(|write, unsupported| {
        let versions = [create_files(EARLIER_NAMES, "earlier"), write.list_expected_files()];
        for first_index in (0..).step_by(2) {
            let (fixture, count) = (Fixture::create(), Arc::new(AtomicUsize::new(0)));
            let shared_count = count.clone();
            fixture.intercept_operations(unsupported, move |operation, _| {
                match operation != Operation::Sync
                    && shared_count.fetch_add(1, SeqCst) >= first_index
                {
                    true => Err(Errno::IO.into()),
                    false => Ok(()),
                }
            });
            let result = write.commit_to(&fixture.output);
            let (files, expected) =
                (read_files(&fixture.output), &versions[usize::from(result.is_ok())]);
            let is_unreadable = !unsupported.is_empty() && !files.contains_key(METADATA_NAME);
            assert!(files == *expected || is_unreadable, "{files:?} after {result:?}");
            fixture.intercept_operations(unsupported, |_, _| Ok(()));
            drop(StagingDirectory::create(&fixture.output).unwrap());
            assert_eq!(read_files(&fixture.output), *expected);
            if count.load(SeqCst) <= first_index {
                return;
            }
        }
    });
}

#[test]
fn several_outputs_change_together_while_termination_signals_are_deferred() {
    let fixture = Fixture::create();
    let output = fixture.output.clone();
    fixture.intercept_operations(&[], move |operation, _| {
        let versions = ["earlier", "new"].map(|version| create_files(EARLIER_NAMES, version));
        assert!(versions.contains(&read_files(&output)));
        // SAFETY: All zeros are a valid `sigaction`, and a null action changes nothing.
        let handler = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(libc::SIGTERM, std::ptr::null(), &mut action);
            action.sa_sigaction
        };
        assert!(operation == Operation::Sync || handler != libc::SIG_DFL);
        Ok(())
    });
    let staging = StagingDirectory::create(&fixture.output).unwrap();
    let (source, expected) = (staging.get_staged_path(), create_files(EARLIER_NAMES, "new"));
    write_files(&source, &expected);
    let outputs = expected.keys().map(|name| (source.join(name), fixture.output.join(name)));
    Commit { outputs: outputs.collect(), ..Commit::default() }.publish().unwrap();
    assert_eq!(read_files(&fixture.output), expected);
    assert_no_remainders(&fixture.output);
}
