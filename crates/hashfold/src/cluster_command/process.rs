//! The node processes of a local cluster.
//!
//! A node inherits its locked process ID file as standard input, so the lock is held exactly while
//! that process exists. A stale file therefore never directs a signal at an unrelated process.

use crate::arguments::read_variable;
use crate::node_command::{
    bind_listener, create_private_directory, find_file_system_bytes, get_core_count,
    get_memory_bytes,
};
use anyhow::{Context, Result, bail};
use hashfold_client::{ClusterDirectory, LocalNode};
use hashfold_model::NodeIndex;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{File, TryLockError};
use std::io::{Cursor, Write};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

/// Below the ephemeral ranges of Linux and macOS, so no outgoing connection takes a node's port.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);

fn is_port_free(port: u16) -> bool {
    bind_listener((Ipv4Addr::LOCALHOST, port).into()).is_ok()
}

pub fn are_ports_free(node: &LocalNode) -> bool {
    is_port_free(node.peer_port) && is_port_free(node.api_port)
}

/// Adds or replaces the nodes `indexes`, with consecutive free ports from a given or random start.
pub fn assign_ports(directory: &mut ClusterDirectory, indexes: &[NodeIndex]) -> Result<()> {
    let assigned: Vec<u16> =
        directory.nodes.iter().flat_map(|node| [node.peer_port, node.api_port]).collect();
    let start = match std::env::var("HASHFOLD_FIRST_PORT") {
        Ok(text) => (text.parse().ok().filter(|port| PORT_RANGE.contains(port)))
            .with_context(|| format!("HASHFOLD_FIRST_PORT is {text:?}; expected {PORT_RANGE:?}"))?,
        Err(_) => rand::random_range(PORT_RANGE),
    };
    let ports = (start..PORT_RANGE.end).chain(PORT_RANGE.start..start);
    let mut ports = ports.filter(|port| !assigned.contains(port) && is_port_free(*port));
    let mut take_port =
        || ports.next().with_context(|| format!("no port in {PORT_RANGE:?} is free"));
    directory.nodes.retain(|node| !indexes.contains(&node.index));
    for &index in indexes {
        directory.nodes.push(LocalNode { index, peer_port: take_port()?, api_port: take_port()? });
    }
    directory.nodes.sort_by_key(|node| node.index);
    Ok(())
}

fn open_for_append(path: &Path) -> Result<File> {
    create_private_directory(path.parent().expect("the path is inside the cluster directory"))?;
    let file = File::options().create(true).read(true).append(true).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

/// Starts `node` in its own session, with this process's environment. `None` if it is running.
pub fn spawn_node(
    directory: &ClusterDirectory,
    node: &LocalNode,
    restore_arguments: &[String],
) -> Result<Option<Child>> {
    let pid_file = open_for_append(&directory.get_pid_path(node.index))?;
    match pid_file.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(None),
        result => result?,
    }
    pid_file.set_len(0)?;
    let log = open_for_append(&directory.get_log_path(node.index))?;
    let node_count = directory.nodes.len() as u32;
    let slot_count = directory.slot_count.unwrap_or((get_core_count() / node_count).max(1));
    let format_seed = |seed: &LocalNode| format!("{}=127.0.0.1:{}", seed.index, seed.peer_port);
    let seeds: Vec<String> = directory.nodes.iter().map(format_seed).collect();

    let mut command = Command::new(std::env::current_exe()?);
    command.args(["node", "--index", &node.index.to_string()]);
    command.arg("--data-directory").arg(directory.get_data_directory(node.index));
    command.arg("--credentials").arg(directory.get_credentials().0);
    command.args(["--api-port", &node.api_port.to_string(), "--slots", &slot_count.to_string()]);
    if read_variable("HASHFOLD_MEMORY").is_none() {
        // A smaller share would refuse steps that are within the default limits.
        let total_bytes = get_memory_bytes();
        let share_bytes = (total_bytes / u64::from(node_count)).max(total_bytes.min(8 << 30));
        command.args(["--memory", &share_bytes.to_string()]);
    }
    if node_count > 1
        && ["HASHFOLD_MEMORY", "HASHFOLD_MEMORY_CACHE"].map(read_variable) == [None, None]
    {
        let share_bytes = get_memory_bytes() / 4 / u64::from(node_count);
        command.args(["--memory-cache", &share_bytes.to_string()]);
    }
    if read_variable("HASHFOLD_DISK_CACHE").is_none()
        && let Some(size_bytes) = find_file_system_bytes(&directory.get_data_directory(node.index))
    {
        command.args(["--disk-cache", &(size_bytes / 4 / u64::from(node_count)).to_string()]);
    }
    command.args(["--seeds", &seeds.join(",")]).args(restore_arguments);
    command.stdout(log.try_clone()?).stderr(log);
    detach_process(&mut command, pid_file);
    command.spawn().map(Some).with_context(|| format!("cannot start node {}", node.index))
}

/// Gives the process its own session, and has it write its ID to `pid_file`. If this process wrote
/// it and were killed first, no later command could find or stop the node.
fn detach_process(command: &mut Command, pid_file: File) {
    let prepare = || {
        rustix::process::setsid()?;
        let mut line = Cursor::new([0; 16]);
        writeln!(line, "{}", std::process::id())?;
        // SAFETY: standard input is open for as long as the process exists.
        let input = unsafe { BorrowedFd::borrow_raw(0) };
        Ok(rustix::io::write(input, &line.get_ref()[..line.position() as usize]).map(drop)?)
    };
    // SAFETY: the system calls are async-signal-safe, and the closure allocates nothing.
    unsafe { command.stdin(pid_file).pre_exec(prepare) };
}

/// Returns once the nodes `indexes` have exited. Kills those that ignore SIGTERM.
pub fn stop_nodes(directory: &ClusterDirectory, indexes: &[NodeIndex]) -> Result<()> {
    let list_processes = || indexes.iter().filter_map(|index| directory.find_process(*index));
    // SIGCONT lets a paused node handle SIGTERM.
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        for pid in list_processes().filter_map(|pid| Pid::from_raw(pid.try_into().ok()?)) {
            // The process may have just exited. The wait below reports any other failure.
            signals.iter().for_each(|signal| _ = kill_process(pid, *signal));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while Instant::now() < deadline {
            if list_processes().next().is_none() {
                return Ok(());
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    bail!("cannot stop the processes {:?}", list_processes().collect::<Vec<_>>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_writes_its_own_id() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.pid");
        let mut command = Command::new("true");
        detach_process(&mut command, open_for_append(&path).unwrap());
        let mut child = command.spawn().unwrap();
        child.wait().unwrap();
        assert_eq!(std::fs::read_to_string(path).unwrap(), format!("{}\n", child.id()));
    }
}
