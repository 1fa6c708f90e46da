//! Runs a test in its own network namespace, without privileges.

use std::process::Command;

const NAMESPACE_VARIABLE: &str = "HASHFOLD_TEST_IN_NAMESPACE";

/// Returns true in a child process that runs the calling test, and false once that has passed.
/// `link_options` are passed to `ip link set lo up`.
pub fn enter_namespace(link_options: &str) -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        let mut command = Command::new("ip");
        command.args(["link", "set", "lo", "up"]).args(link_options.split_whitespace());
        assert!(command.status().expect("iproute2 is installed").success(), "{command:?}");
        return true;
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net"]).arg(std::env::current_exe().unwrap());
    command
        .args(["--include-ignored", "--exact", std::thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1");
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("1 passed"), "{text}{}", String::from_utf8_lossy(&output.stderr));
    false
}
