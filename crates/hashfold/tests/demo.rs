mod common;

use common::{Workspace, run_command};

#[test]
fn the_demo_finds_the_simulated_trends_and_leaves_nothing_behind() {
    let workspace = Workspace::create();
    let temporary_directory = workspace.get_path("");
    let mut command = workspace.create_command(&["demo"]);
    let output = run_command(command.env("TMPDIR", &temporary_directory), b"").expect_status(0);
    let text = String::from_utf8(output.stdout).unwrap();
    for fragment in ["low warms by 0.10 K", "high warms by 0.50 K", " 0 executions"] {
        assert!(text.contains(fragment), "{fragment:?} is not in:\n{text}");
    }
    assert_eq!(std::fs::read_dir(temporary_directory).unwrap().count(), 0);
}
