//! The file system, as the Rust and C standard libraries see it.

mod common;

use common::{Step, expect_value};
use hashfold_model::{Abort, Failure, Handle, Value};

/// Runs the commands of `procedures/probe`, each of which is paired with its expected line.
#[track_caller]
fn check_commands(step: &mut Step, commands: &[(&str, &str)]) {
    step.application.args = commands.iter().map(|(command, _)| command.to_string()).collect();
    let output = step.compute_text();
    let found: Vec<_> = commands.iter().map(|(command, _)| *command).zip(output.lines()).collect();
    assert_eq!(found, commands);
}

fn create_probe() -> Step {
    Step::from_procedure("probe", &[])
}

/// Mounts `{a: alpha, sub: {b: beta}}` at `path`.
fn mount_sample_tree(mut step: Step, path: &str) -> (Step, Handle) {
    let (alpha, beta) = (step.host.add_blob("alpha"), step.host.add_blob("beta"));
    let subtree = step.host.add_tree([("b", beta)]);
    let tree = step.host.add_tree([("a", alpha), ("sub", subtree)]);
    (step.with_value(path, Value::Object(tree)), tree)
}

#[test]
fn c_command_lists_reads_and_writes_files() {
    let step = Step::from_procedure("line_count", &[]).with_directory_result();
    let mut step = step.with_blob("/in/a", "1\n2\n").with_blob("/in/b", "x\n".repeat(5000));
    assert_eq!(step.compute_text(), "{a: 2, b: 5000}");
}

#[test]
fn inputs_are_read_only() {
    let (mut step, _) = mount_sample_tree(create_probe(), "/in/data");
    let refused = "ReadOnlyFilesystem";
    check_commands(
        &mut step,
        &[
            ("list /", "in out tmp"),
            ("read /in/data/sub/b", "beta"),
            ("write /in/data/a x", refused),
            ("write /in/new x", refused),
            ("mkdir /in/data/new", refused),
            ("remove /in/data/a", refused),
            ("rename /in/data/a /tmp/a", refused),
            ("link /in/data/a /tmp/a", "ok"),
            ("append /tmp/a x", refused),
            ("read /in/data/a", "alpha"),
        ],
    );
}

#[test]
fn mounts_are_copied_on_write_and_private() {
    let (step, _) = mount_sample_tree(create_probe(), "/");
    let mut step = step.with_blob("/sub/c", "nested").with_blob("/usr/lib/d", "delta");
    for _ in 0..2 {
        check_commands(
            &mut step,
            &[
                ("list /", "a in out sub tmp usr"),
                ("list /sub", "b c"),
                ("read usr/lib/d", "delta"),
                ("append /a !", "ok"),
                ("read /a", "alpha!"),
                ("rename /sub /usr/moved", "ok"),
                ("read /sub/b", "NotFound"),
                ("read /usr/moved/b", "beta"),
                ("remove-all /usr", "ok"),
                ("list /", "a in out tmp"),
            ],
        );
    }
}

#[test]
fn impossible_mount_is_a_failure() {
    for paths in [&["/"][..], &["/in/a", "/in/a/b"]] {
        let mut step = paths.iter().fold(create_probe(), |step, path| step.with_blob(path, "x"));
        assert_eq!(step.expect_failure().0, Failure::InvalidMount);
    }
}

#[test]
fn reference_is_not_mounted() {
    let mut step = create_probe();
    let blob = step.host.add_blob("x");
    let mut step = step
        .with_value("/in/a", Value::Reference(blob))
        .with_value("/in/b", Value::Thunk(blob.hash));
    check_commands(&mut step, &[("count /in", "0")]);
}

#[test]
fn namespace_operations_follow_posix() {
    check_commands(
        &mut create_probe(),
        &[
            ("mkdir-all /tmp/a/b", "ok"),
            ("write /tmp/z 1", "ok"),
            ("write /tmp/B 2", "ok"),
            ("list /tmp", "B a z"),
            ("mkdir /tmp/a", "AlreadyExists"),
            ("rmdir /tmp/a", "DirectoryNotEmpty"),
            ("rmdir /tmp/z", "NotADirectory"),
            ("remove /tmp/a", "IsADirectory"),
            ("rename /tmp/a /tmp/a/b/c", "InvalidInput"),
            ("rename /tmp/z /tmp/a", "IsADirectory"),
            ("rename /tmp/z /tmp/B", "ok"),
            ("link /tmp/B /tmp/a/hard", "ok"),
            ("append /tmp/B 3", "ok"),
            ("symlink ../hard /tmp/a/b/soft", "ok"),
            ("readlink /tmp/a/b/soft", "../hard"),
            ("read /tmp/a/./b/../b/soft", "13"),
            ("symlink cycle /tmp/cycle", "ok"),
            ("read /tmp/cycle", "FilesystemLoop"),
            ("read /tmp/../../etc/passwd", "PermissionDenied"),
            (&format!("write /tmp/{} x", "n".repeat(256)), "InvalidFilename"),
        ],
    );
}

#[test]
fn open_file_outlives_its_name_and_descriptors_are_the_lowest_free() {
    check_commands(
        &mut create_probe().with_blob("/data", "abcdef"),
        &[
            ("open /data", "4"),
            ("get 2", "ab"),
            ("edit /data", "5"),
            ("close-first", "ok"),
            ("edit /data", "4"),
            ("remove /data", "ok"),
            ("write /other xyz", "ok"),
            ("truncate 3", "ok"),
            ("seek 5", "ok"),
            ("put !", "ok"),
            ("seek 0", "ok"),
            ("get 10", r"abc\x00\x00!"),
        ],
    );
}

#[test]
fn reads_and_usage_do_not_depend_on_the_hosts_chunks() {
    let commands = [
        ("open /in/0", "4"),
        ("get 7", "0123456"),
        ("seek 5", "ok"),
        ("get 100", "56789"),
        ("get 1", ""),
    ];
    let usages = [None, Some(1), Some(3)].map(|chunk_bytes| {
        let mut step = create_probe().with_blob("/in/0", "0123456789");
        step.host.chunk_bytes = chunk_bytes;
        check_commands(&mut step, &commands);
        step.execute().usage
    });
    assert_eq!(usages, [usages[0]; 3]);
    assert_eq!(usages[0].input_bytes, 12);
}

#[test]
fn missing_object_aborts_instead_of_becoming_an_errno() {
    let (step, tree) =
        mount_sample_tree(Step::from_procedure("probe", &["read /in/data/a"]), "/in/data");
    let blob = step.clone().host.add_blob("alpha");
    for missing in [tree, blob] {
        let mut step = step.clone();
        step.host.objects.remove(&missing.hash);
        assert_eq!(step.execute().result, Err(Abort::MissingObject(missing)));
    }
}

#[test]
fn file_status_is_fixed() {
    let time = 946_684_800_000_000_000u64;
    let (mut step, _) = mount_sample_tree(create_probe(), "/in/data");
    check_commands(
        &mut step,
        &[
            ("stat /in/data", &format!("0 [1, 5, 3, 1, 0, {time}, {time}, {time}]")),
            ("stat /in/data/a", &format!("0 [1, 6, 4, 1, 5, {time}, {time}, {time}]")),
            ("write /tmp/a xy", "ok"),
            ("stat /tmp/a", &format!("0 [1, 7, 4, 1, 2, {time}, {time}, {time}]")),
        ],
    );
}

#[test]
fn directory_result_keeps_empty_directories_and_follows_links() {
    let commands = [
        "mkdir-all /out/d/empty",
        "write /tmp/t text",
        "symlink ../tmp/t /out/link",
        "rename /tmp /out/d/tmp",
        "mkdir /tmp",
        "write /tmp/t new",
    ];
    let mut step = Step::from_procedure("probe", &commands).with_directory_result();
    assert_eq!(step.compute_text(), "{d: {empty: {}, tmp: {t: text}}, link: new}");
}

#[test]
fn mounted_object_in_the_result_is_not_read() {
    let commands = ["symlink ../in/data /out/tree", "link /in/blob /out/blob"];
    let step =
        Step::from_procedure("probe", &commands).with_directory_result().with_blob("/in/blob", "x");
    let (mut step, _) = mount_sample_tree(step, "/in/data");
    assert_eq!(step.compute_text(), "{blob: x, tree: {a: alpha, sub: {b: beta}}}");
    assert!(step.host.read_hashes.iter().all(|hash| *hash == step.module.hash));
}

#[test]
fn result_that_is_no_tree_is_a_failure() {
    for command in
        ["rmdir /out", "symlink missing /out/link", "symlink . /out/link", "symlink link /out/link"]
    {
        let mut step = Step::from_procedure("probe", &[command]).with_directory_result();
        let (failure, diagnostic) = step.expect_failure();
        assert_eq!(failure, Failure::InvalidResult, "{command}");
        assert!(diagnostic.contains("/out"), "{diagnostic}");
    }
}

#[test]
fn deep_directories_do_not_use_the_native_stack() {
    let round = ["mkdir /tmp/d", "rename /out/d /tmp/d/d", "rename /tmp/d /out/d"];
    let commands = [&["mkdir /out/d"][..], &round.repeat(50_000)].concat();
    let mut step = Step::from_procedure("probe", &commands).with_directory_result();
    expect_value(&step.execute());
    assert_eq!(step.host.objects.len(), 1 + 50_002, "the module, and one tree for each level");
}

#[test]
fn cost_of_a_large_tree_is_proportional_to_the_entries_used() {
    let measure_fuel = |entry_count: u64, command: &str, expected: &str| {
        let mut step = create_probe();
        let blob = step.host.add_blob("x");
        let tree = step.host.add_tree((0..entry_count).map(|index| (format!("{index:06}"), blob)));
        let mut step = step.with_value("/in/tree", Value::Object(tree));
        check_commands(&mut step, &[(command, expected)]);
        step.execute().usage.fuel
    };
    let measure_read = |entry_count| measure_fuel(entry_count, "read /in/tree/000007", "x");
    assert_eq!(measure_read(200_000), measure_read(10));
    let measure_listing =
        |entry_count: u64| measure_fuel(entry_count, "count /in/tree", &entry_count.to_string());
    assert!(measure_listing(200_000) < 11 * measure_listing(20_000));
}

#[test]
fn thousands_of_inputs_are_mounted() {
    let step = Step::from_procedure("toolbox", &["sum"]);
    let mut step = (0..5000)
        .fold(step, |step, index| step.with_blob(&format!("/in/{index}"), index.to_string()));
    assert_eq!(step.compute_text(), "12497500");
}
