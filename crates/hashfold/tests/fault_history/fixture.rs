//! Node processes behind proxies, with a recorder.

use crate::common::{CommandOutput, Workspace, run_command, send_request, wait_for, wait_until};
use crate::network::{API_PORT, Network, PEER_PORT};
use hashfold_client::{ClientOptions, CredentialsDirectory};
use hashfold_history::{AuditScope, Recorder, check_history};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::Value;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Child;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// Generous, because tests share the machine. It only bounds a hang.
pub const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_PARTITIONED_STEPS_VARIABLE: &str = "HASHFOLD_MIN_PARTITIONED_STEPS";

pub struct Fixture {
    pub recorder: Recorder,
    pub network: Network,
    pub node_count: usize,
    /// Every node is configured to contact the first so many.
    pub seed_count: usize,
    pub memory_cache: &'static str,
    /// `None` leaves the nodes' default.
    pub min_partitioned_steps: Option<String>,
    pub workspace: Workspace,
    /// For the nodes that start from now on.
    pub slot_count: AtomicUsize,
    /// For every node and command.
    pub variables: Vec<(&'static str, String)>,
    options: ClientOptions,
    processes: Mutex<Vec<Option<Child>>>,
}

impl Fixture {
    /// Starts no node.
    pub fn create(node_count: usize, seed: u64) -> Self {
        let (workspace, network) = (Workspace::create(), Network::start(node_count));
        workspace.run_command(&["cluster", "create-credentials", "credentials"]).expect_status(0);
        let credentials = CredentialsDirectory(workspace.get_path("credentials"));
        let token = credentials.read_file(CredentialsDirectory::ADMIN_TOKEN).unwrap();
        let format_endpoint =
            |node| format!("http://{}:{API_PORT}", network.get_advertised_address(node));
        let options = ClientOptions::new((0..node_count).map(format_endpoint).collect(), token);
        Self {
            recorder: Recorder::new(options.clone(), seed).unwrap(),
            processes: Mutex::new((0..node_count).map(|_| None).collect()),
            slot_count: 2.into(),
            network,
            node_count,
            seed_count: node_count,
            memory_cache: "64MiB",
            min_partitioned_steps: std::env::var(MIN_PARTITIONED_STEPS_VARIABLE).ok(),
            workspace,
            variables: Vec::new(),
            options,
        }
    }

    pub fn log_action(&self, description: &str) {
        let since_epoch = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        let (minute, second) = (since_epoch as u64 / 60 % 60, since_epoch % 60.0);
        let time_ms = self.recorder.get_time_us() / 1000;
        eprintln!("{time_ms} ms (log time {minute:02}:{second:06.3}): {description}");
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.workspace.get_path(format!("node-{node}"))
    }

    fn get_log_path(&self, node: usize) -> PathBuf {
        self.workspace.get_path(format!("node-{node}.log"))
    }

    pub fn list_other_nodes(&self, nodes: &[usize]) -> Vec<usize> {
        (0..self.node_count).filter(|node| !nodes.contains(node)).collect()
    }

    pub fn start_node(&self, node: usize, variables: &[(&str, &str)]) {
        self.start_node_with_options(node, &[], variables);
    }

    pub fn start_node_with_options(
        &self,
        node: usize,
        options: &[&str],
        variables: &[(&str, &str)],
    ) {
        let format_seed =
            |node| format!("{}:{PEER_PORT}", self.network.get_advertised_address(node));
        let seeds: Vec<_> = (0..self.seed_count).map(format_seed).collect();
        let arguments = format!(
            "node --index {node} --seeds {} --host {} --listen {} --api-port {API_PORT} --slots {} \
             --credentials credentials --data-directory node-{node} --memory-cache {}",
            seeds.join(","),
            self.network.get_advertised_address(node),
            self.network.get_listen_address(node),
            self.slot_count.load(Ordering::Relaxed),
            self.memory_cache,
        );
        let log = File::options().create(true).append(true).open(self.get_log_path(node)).unwrap();
        let mut command = self.workspace.create_command(&arguments.split(' ').collect::<Vec<_>>());
        command.args(options).envs(self.variables.clone());
        if let Some(step_count) = &self.min_partitioned_steps {
            command.env(MIN_PARTITIONED_STEPS_VARIABLE, step_count);
        }
        let process = command.envs(variables.to_vec()).stderr(log).spawn().unwrap();
        self.network.set_pid(node, process.id());
        assert!(self.processes.lock()[node].replace(process).is_none(), "node {node} runs");
    }

    /// Starts every stopped node, and waits until all are voters that serve.
    pub fn restart_nodes(&self) {
        for node in 0..self.node_count {
            if self.processes.lock()[node].is_none() {
                self.start_node(node, &[]);
            }
        }
        self.wait_for_voters(&self.list_other_nodes(&[]));
    }

    /// Waits until each of `nodes` serves, and sees that `nodes` are the voters that are up.
    pub fn wait_for_voters(&self, nodes: &[usize]) {
        self.wait_for_status(nodes, &format!("{nodes:?} to vote"), |status| {
            let members = status["members"].as_array().into_iter().flatten();
            let voters =
                members.filter(|member| member["role"] == "voter" && member["is_up"] == true);
            voters.map(|member| &member["index"]).eq(nodes.iter().copied())
        });
        self.log_action(&format!("{nodes:?} vote"));
    }

    /// Runs `hashfold cluster remove`, which returns once `node` has left.
    pub fn remove_node(&self, node: usize) {
        self.log_action(&format!("removing {node}"));
        self.run_operator_command(
            &self.list_other_nodes(&[]),
            &["cluster", "remove", &node.to_string()],
        )
        .expect_status(0);
    }

    /// Runs a command that knows only the endpoints of `nodes`.
    pub fn run_operator_command(&self, nodes: &[usize], arguments: &[&str]) -> CommandOutput {
        let endpoints = Vec::from_iter(nodes.iter().map(|node| &*self.options.endpoints[*node]));
        let mut command = self.workspace.create_command(arguments);
        command.env("HASHFOLD_ENDPOINT", endpoints.join(","));
        command.env("HASHFOLD_TOKEN", &self.options.token).envs(self.variables.clone());
        run_command(&mut command, b"")
    }

    /// Requests the removal of `node`, and returns as soon as one other node has applied it.
    pub fn commit_removal(&self, node: usize) {
        self.log_action(&format!("requesting the removal of {node}"));
        wait_until("the request to be committed", || {
            let endpoint = &self.options.endpoints[self.find_leader()];
            let route = format!("DELETE /v1/nodes/{node}");
            send_request(endpoint, Some(&self.options.token), &route, b"").status == 202
        });
        let lacks_node = |status: Value| {
            status["members"].as_array().unwrap().iter().all(|member| member["index"] != node)
        };
        let other_nodes = self.list_other_nodes(&[node]);
        wait_until("the removal", || {
            other_nodes.iter().filter_map(|other| self.get_status(*other)).any(lacks_node)
        });
    }

    /// Follows the runbook: before the next disk is lost, nothing may be under-replicated.
    pub fn wait_for_repair(&self) {
        self.wait_for_status(&self.list_other_nodes(&[]), "repair to finish", |status| {
            let mut counters = status["health"].as_object().into_iter().flatten();
            counters.all(|(name, count)| !name.contains("under_replicated") || count == 0)
        });
        self.log_action("nothing is under-replicated");
    }

    fn wait_for_status(
        &self,
        nodes: &[usize],
        description: &str,
        is_reached: impl Fn(&Value) -> bool,
    ) {
        wait_until(description, || {
            nodes.iter().all(|node| self.get_status(*node).is_some_and(|s| is_reached(&s)))
        });
    }

    /// The cluster's status, if `node` serves. It panics if the process ended by itself.
    pub fn get_status(&self, node: usize) -> Option<Value> {
        let exit_status = self.processes.lock()[node].as_mut()?.try_wait().unwrap();
        assert_eq!(exit_status, None, "node {node} ended");
        // The proxy would accept the connection even before the node listens.
        std::net::TcpStream::connect((self.network.get_listen_address(node), API_PORT)).ok()?;
        let (endpoint, token) = (&self.options.endpoints[node], &*self.options.token);
        let response = send_request(endpoint, Some(token), "GET /v1/cluster", b"");
        (response.status == 200).then(|| response.parse_json())
    }

    /// No node may be paused.
    pub fn find_leader(&self) -> usize {
        wait_for("a leader", || {
            let is_leader =
                |node: &usize| self.get_status(*node).is_some_and(|s| s["leader"] == *node);
            (0..self.node_count).find(is_leader)
        })
    }

    pub fn signal_nodes(&self, nodes: &[usize], signal: Signal) {
        self.log_action(&format!("{signal} to {nodes:?}"));
        self.send_signal(nodes, signal);
    }

    /// As [`Self::signal_nodes`], without a line in the test's output.
    pub fn send_signal(&self, nodes: &[usize], signal: Signal) {
        let mut processes = self.processes.lock();
        for node in nodes {
            let process = processes[*node].as_mut().expect("the node runs");
            assert_eq!(process.try_wait().unwrap(), None, "node {node} ended");
            kill(Pid::from_raw(process.id() as i32), signal).unwrap();
        }
    }

    /// Makes writes beyond `limit_bytes` of any file fail, much as a full disk does.
    pub fn limit_file_size(&self, nodes: &[usize], limit_bytes: Option<u64>) {
        self.log_action(&format!("file size limit {limit_bytes:?} on {nodes:?}"));
        for node in nodes {
            let pid = self.processes.lock()[*node].as_ref().map(rustix::process::Pid::from_child);
            let limit = Rlimit { current: limit_bytes, maximum: None };
            prlimit(Some(pid.expect("the node runs")), Resource::Fsize, limit).unwrap();
        }
    }

    pub fn kill_nodes(&self, nodes: &[usize]) {
        self.stop_nodes(nodes, Signal::SIGKILL);
    }

    pub fn stop_nodes(&self, nodes: &[usize], signal: Signal) {
        let is_stopped =
            |node: &usize| nodes.contains(node) || self.processes.lock()[*node].is_none();
        if (0..self.node_count).filter(is_stopped).count() >= 3 {
            self.recorder.declare_outage();
        }
        self.signal_nodes(nodes, signal);
        for node in nodes {
            self.processes.lock()[*node].take().unwrap().wait().unwrap();
            self.recorder.declare_stop(*node);
        }
    }

    /// Kills `nodes` and removes their data.
    pub fn destroy_nodes(&self, nodes: &[usize]) {
        self.kill_nodes(nodes);
        nodes.iter().for_each(|node| fs::remove_dir_all(self.get_data_directory(*node)).unwrap());
    }

    /// Reads back what `scope` covers, then checks the whole history.
    pub fn check_promises(&self, scope: AuditScope) {
        self.recorder.run_audit(scope, RETRY_TIMEOUT);
        let history = self.recorder.get_history();
        self.log_action(&format!("audited: {:?}", history.count_events()));
        let violations = check_history(&history);
        let groups = violations.chunk_by(|first, second| first.promise == second.promise);
        groups.flat_map(|group| group.iter().take(5)).for_each(|first| eprintln!("{first}"));
        assert_eq!(violations.len(), 0, "the count of violations");
        for node in 0..self.node_count {
            assert!(!self.read_log(node).contains("panicked at"), "node {node} panicked");
        }
    }

    pub fn read_log(&self, node: usize) -> String {
        fs::read_to_string(self.get_log_path(node)).unwrap()
    }

    pub fn count_events(&self, name: &str) -> usize {
        self.recorder.count_events().get(name).copied().unwrap_or(0)
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        for mut process in self.processes.get_mut().iter_mut().filter_map(Option::take) {
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() || std::env::var_os("HASHFOLD_KEEP_HISTORY").is_some() {
            let history = serde_json::to_vec(&self.recorder.get_history()).unwrap();
            self.workspace.write_file("history.json", history);
            self.workspace.keep_files();
        }
    }
}
