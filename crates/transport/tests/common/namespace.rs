//! Runs a test in its own network namespace, without privileges.

use std::os::{fd::AsRawFd, unix::net::UnixDatagram};
use std::process::Command;

const NAMESPACE_VARIABLE: &str = "HASHFOLD_TEST_IN_NAMESPACE";

/// Has the effect of `ip link set lo up`, on a machine without that program.
fn enable_loopback() {
    let socket = UnixDatagram::unbound().unwrap();
    // SAFETY: All zeros are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name[..2].copy_from_slice(&b"lo".map(|byte| byte as _));
    request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
    // SAFETY: `SIOCSIFFLAGS` reads one `ifreq`, which outlives the call.
    let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request) };
    assert_eq!(status, 0, "{}", std::io::Error::last_os_error());
}

/// Returns true in a child process that runs the calling test, and false once that has passed.
/// `link_options` are passed to `ip link set lo`.
pub fn enter_namespace(link_options: &str) -> bool {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        enable_loopback();
        if !link_options.is_empty() {
            let mut command = Command::new("ip");
            command.args(["link", "set", "lo"]).args(link_options.split_whitespace());
            assert!(command.status().expect("iproute2 is installed").success(), "{command:?}");
        }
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
