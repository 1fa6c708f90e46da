mod common;

use common::{Workspace, run_command};

#[test]
fn the_demo_finds_the_simulated_trends_and_leaves_nothing_behind() {
    let workspace = Workspace::create();
    let temporary_directory = workspace.get_path("");
    let mut command = workspace.create_command(&["demo"]);
    let output = run_command(command.env("TMPDIR", &temporary_directory), b"").expect_status(0);
    for fragment in ["low warms by 0.10 K", "high warms by 0.50 K"] {
        assert!(output.stderr.contains(fragment), "{fragment:?} is not in:\n{}", output.stderr);
    }
    let records = output.parse_records();
    let counts: Vec<_> = records.iter().filter_map(|job| job["execution_count"].as_u64()).collect();
    assert!(counts[0] > 0 && counts[1] == 0, "{counts:?}");
    assert_eq!(std::fs::read_dir(temporary_directory).unwrap().count(), 0);
}
