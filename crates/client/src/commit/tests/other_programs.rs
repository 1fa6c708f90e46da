//! Programs that take no lock, and write to an output during its commit.

use super::*;
use std::sync::Once;

/// As Zarr does.
fn replace_file(path: &Path, contents: &str) {
    let staged_path = path.with_extension("partial");
    fs::write(&staged_path, contents).unwrap();
    fs::rename(staged_path, path).unwrap();
}

#[test]
fn an_added_entry_that_cannot_be_moved_stays_with_one_whole_version() {
    // The commit exchanges the whole output, or switches links to `a` and two files.
    for name in ["", "a"] {
        let (fixture, once) = (Fixture::create(), Once::new());
        let added_files = create_files(&["a/added", "a/notes/0"], "other");
        let (output, shared_files) = (fixture.output.clone(), added_files.clone());
        fixture.intercept_operations(&[], move |operation, path| {
            once.call_once(|| write_files(&output, &shared_files));
            // It belongs to another user.
            match operation == Operation::Rename && path.ends_with("notes") {
                true => Err(Errno::ACCESS.into()),
                false => Ok(()),
            }
        });
        let staging = StagingDirectory::create(&fixture.output).unwrap();
        let source = staging.get_staged_path();
        write_files(&source, &create_files(EARLIER_NAMES, "new"));
        let error =
            staging.commit(Map::from_iter([(source.join(name), MergePolicy::Refuse)])).unwrap_err();
        assert!(error.to_string().contains("which the tree does not"), "{error}");
        let mut expected = create_files(EARLIER_NAMES, "earlier");
        expected.extend(added_files);
        assert_eq!(read_files(&fixture.output), expected);
        assert_no_remainders(fixture.directory.path());
    }
}

#[test]
fn a_refusal_of_any_operation_leaves_the_version_that_the_result_reports() {
    run_each_case(|write, unsupported| {
        for failed_index in 0.. {
            let (fixture, count) = (Fixture::create(), Arc::new(AtomicUsize::new(0)));
            let shared_count = count.clone();
            fixture.intercept_operations(unsupported, move |_, _| {
                match shared_count.fetch_add(1, SeqCst) == failed_index {
                    true => Err(Errno::ACCESS.into()),
                    false => Ok(()),
                }
            });
            let result = write.commit_to(&fixture.output);
            let expected = match result {
                Ok(()) => write.list_expected_files(),
                Err(_) => create_files(EARLIER_NAMES, "earlier"),
            };
            assert_eq!(read_files(&fixture.output), expected, "after {result:?}");
            if count.load(SeqCst) <= failed_index {
                return result.unwrap();
            }
        }
    });
}

/// The other program changes `name` during the sync with `sync_index`, unless the commit point
/// precedes that. Returns whether it has.
fn check_change_during_sync(
    write: Write,
    unsupported: &'static [Operation],
    name: &'static str,
    sync_index: usize,
) -> bool {
    let (fixture, count) = (Fixture::create(), AtomicUsize::new(0));
    let earlier_files = create_files(EARLIER_NAMES, "earlier");
    let (output, shared_files) = (fixture.output.clone(), earlier_files.clone());
    let has_changed = Arc::new(Once::new());
    let shared_flag = has_changed.clone();
    fixture.intercept_operations(unsupported, move |operation, _| {
        if operation == Operation::Sync
            && count.fetch_add(1, SeqCst) == sync_index
            && read_files(&output) == shared_files
        {
            shared_flag.call_once(|| replace_file(&output.join(name), "other"));
        }
        Ok(())
    });
    let result = write.commit_if_unchanged(&fixture.output, &[METADATA_NAME, "a/0", "a/2"]);
    if !has_changed.is_completed() {
        result.unwrap();
        assert_eq!(read_files(&fixture.output), write.list_expected_files());
        return false;
    }
    assert!(result.as_ref().is_err_and(CommitError::is_concurrent_change), "{result:?}");
    let mut expected = earlier_files;
    expected.insert(name.into(), "other".into());
    assert_eq!(read_files(&fixture.output), expected);
    assert_no_remainders(fixture.directory.path());
    true
}

#[test]
fn a_change_of_a_read_file_during_any_sync_fails_the_commit_and_stays() {
    run_each_case(|write, unsupported| {
        for name in [METADATA_NAME, "a/0", "a/2"] {
            let has_change =
                |index: &usize| check_change_during_sync(write, unsupported, name, *index);
            assert!((0..).take_while(has_change).count() > write.staged_names.len());
        }
    });
}

#[test]
fn a_file_that_appears_just_before_the_rename_is_not_replaced() {
    let fixture = Fixture::create();
    let [source, target] = ["staged", "new"].map(|name| fixture.output.join(name));
    fs::write(&source, "own").unwrap();
    fixture.intercept_operations(&[], |operation, path| match operation {
        Operation::Rename => fs::write(path, "other"),
        _ => Ok(()),
    });
    let preconditions = read_versions([target.clone()]);
    let commit =
        Commit { outputs: vec![(source, target.clone())], preconditions, ..Commit::default() };
    assert!(commit.publish().is_err_and(|error| error.is_concurrent_change()));
    assert_eq!(fs::read_to_string(target).unwrap(), "other");
}

#[derive(Clone, Copy, Debug)]
enum OtherWrite {
    Replace,
    Overwrite,
    Remove,
}

impl OtherWrite {
    /// Returns the new contents of `path`, or an error if the write did not happen.
    fn write_file(self, path: &Path, contents: &str) -> io::Result<Option<String>> {
        let staged_path = path.with_extension("partial");
        match self {
            Self::Replace => {
                fs::write(&staged_path, contents).and(fs::rename(staged_path, path))?
            }
            Self::Overwrite => fs::write(path, contents)?,
            Self::Remove => return fs::remove_file(path).map(|()| None),
        }
        Ok(Some(contents.into()))
    }
}

/// The other program changes each of `names` just before the operation with its index. Returns
/// whether the commit had the last of those operations.
fn check_changes_before_operations(
    write: Write,
    unsupported: &'static [Operation],
    other_write: OtherWrite,
    names: &[(usize, &'static str)],
) -> bool {
    let (fixture, count) = (Fixture::create(), Arc::new(AtomicUsize::new(0)));
    let changes = Arc::new(Mutex::new(BTreeMap::new()));
    let (output, shared_changes, shared_count) =
        (fixture.output.clone(), changes.clone(), count.clone());
    let shared_names = names.to_vec();
    fixture.intercept_operations(unsupported, move |_, _| {
        let index = shared_count.fetch_add(1, SeqCst);
        for (_, name) in shared_names.iter().filter(|item| item.0 == index) {
            if let Ok(contents) = other_write.write_file(&output.join(name), &format!("{index}")) {
                shared_changes.lock().insert(name.to_string(), contents);
            }
        }
        Ok(())
    });
    let result = write.commit_if_unchanged(&fixture.output, &[METADATA_NAME, "a/0", "a/2", "b/0"]);
    assert!(result.as_ref().err().is_none_or(CommitError::is_concurrent_change), "{result:?}");
    let mut expected = match result {
        Ok(()) => write.list_expected_files(),
        Err(_) => create_files(EARLIER_NAMES, "earlier"),
    };
    for (name, contents) in changes.lock().clone() {
        expected.remove(&name);
        expected.extend(contents.map(|contents| (name, contents)));
    }
    assert_eq!(read_files(&fixture.output), expected, "{other_write:?} {names:?}: {result:?}");
    assert_no_remainders(fixture.directory.path());
    names.iter().all(|(index, _)| *index < count.load(SeqCst))
}

const SINGLE_FILE: Write = Write { staged_names: &["a/0"], removed_names: &[] };
const SINGLE_NEW_FILE: Write = Write { staged_names: &["a/2"], removed_names: &[] };
const DIRECTORIES: Write = Write { staged_names: &["a/0", "b/0"], removed_names: &["a", "b"] };

fn run_each_race(run_race: impl Fn(Write, OtherWrite) + Sync) {
    std::thread::scope(|scope| {
        for write in [SINGLE_FILE, SINGLE_NEW_FILE, REPLACEMENT, REGION, DIRECTORIES] {
            for other_write in [OtherWrite::Replace, OtherWrite::Overwrite, OtherWrite::Remove] {
                let run_race = &run_race;
                let thread = std::thread::Builder::new().name(format!("{write:?}"));
                thread.spawn_scoped(scope, move || run_race(write, other_write)).unwrap();
            }
        }
    });
}

#[test]
fn a_change_just_before_any_operation_stays() {
    run_each_race(|write, other_write| {
        for name in [METADATA_NAME, "a/0", "a/2"] {
            let has_operation = |&index: &usize| {
                check_changes_before_operations(write, &[], other_write, &[(index, name)])
            };
            assert!((0..).take_while(has_operation).count() > write.staged_names.len());
        }
    });
}

#[test]
fn a_second_change_during_the_undo_stays() {
    run_each_race(|write, other_write| {
        for (name, distance) in [("a/0", 1), ("a/0", 2), ("a/2", 1), ("a/2", 2)] {
            let has_operations = |&index: &usize| {
                let names = [(index, "a/0"), (index + distance, name)];
                check_changes_before_operations(write, &[], other_write, &names)
            };
            assert!((0..).take_while(has_operations).count() > 0);
        }
    });
}

#[test]
#[should_panic(expected = "assertion `left == right` failed")]
fn known_bug_a_change_just_before_a_rename_is_lost_without_an_exchange() {
    for index in 0..10 {
        let names = [(index, "a/0")];
        check_changes_before_operations(SINGLE_FILE, FILE_SYSTEMS[1], OtherWrite::Replace, &names);
    }
}

#[test]
fn a_change_below_a_linked_directory_just_before_the_exchange_stays() {
    let (fixture, once) = (Fixture::create(), Once::new());
    fs::rename(fixture.output.join("a"), fixture.directory.path().join("moved")).unwrap();
    std::os::unix::fs::symlink("../moved", fixture.output.join("a")).unwrap();
    SINGLE_FILE.commit_if_unchanged(&fixture.output, &["a/0"]).unwrap();
    fixture.intercept_operations(&[], move |operation, path| {
        if operation == Operation::Exchange {
            once.call_once(|| replace_file(path, "other"));
        }
        Ok(())
    });
    let error = SINGLE_FILE.commit_if_unchanged(&fixture.output, &["a/0"]).unwrap_err();
    assert!(error.is_concurrent_change(), "{error}");
    assert_eq!(read_files(&fixture.output)["a/0"], "other");
}
