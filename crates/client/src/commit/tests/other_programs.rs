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
