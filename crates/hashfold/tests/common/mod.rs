//! Starts clusters of real node processes, and drives them through the command line and HTTP.

#![allow(dead_code, reason = "each test binary uses a part of the harness")]

pub mod browser;
pub mod disk;
pub mod file_system;
pub mod graph;
pub mod oracle;
pub mod s3_server;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde_json::Value;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::TempDir;

/// Generous, because tests share the machine. It only bounds a hang.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);

/// Polls `find_value` until it returns one.
#[track_caller]
pub fn wait_for<T>(description: &str, mut find_value: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = find_value() {
            return value;
        }
        assert!(start.elapsed() < WAIT_TIMEOUT, "timed out waiting for {description}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut is_true: impl FnMut() -> bool) {
    wait_for(description, || is_true().then_some(()));
}

/// Incompressible bytes that depend only on the arguments.
pub fn generate_bytes(size: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

pub fn hash_blob(bytes: impl AsRef<[u8]>) -> String {
    blake3::hash(bytes.as_ref()).to_string()
}

#[track_caller]
pub fn get_text<'a>(record: &'a Value, key: &str) -> &'a str {
    record[key].as_str().unwrap_or_else(|| panic!("{record} has no string {key:?}"))
}

#[track_caller]
pub fn get_count(record: &Value, key: &str) -> u64 {
    record[key].as_u64().unwrap_or_else(|| panic!("{record} has no integer {key:?}"))
}

/// A finished command.
pub struct CommandOutput {
    /// `None` after a signal.
    pub status: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl CommandOutput {
    #[track_caller]
    pub fn expect_status(self, expected: i32) -> Self {
        let stdout = String::from_utf8_lossy(&self.stdout);
        assert_eq!(self.status, Some(expected), "stdout: {stdout:.2000}\nstderr: {}", self.stderr);
        self
    }

    /// Asserts exit status 2, with each of `fragments` in the message.
    #[track_caller]
    pub fn expect_invalid_input(self, fragments: &[&str]) {
        let stderr = self.expect_status(2).stderr;
        assert!(fragments.iter().all(|text| stderr.contains(text)), "{fragments:?} in {stderr}");
    }

    /// Standard output, which must be JSON Lines only.
    #[track_caller]
    pub fn parse_records(&self) -> Vec<Value> {
        let lines = str::from_utf8(&self.stdout).expect("the output is UTF-8").lines();
        lines.map(|line| serde_json::from_str(line).expect("each line is JSON")).collect()
    }

    #[track_caller]
    pub fn get_last_record(&self) -> Value {
        self.parse_records().pop().expect("the command printed a record")
    }

    #[track_caller]
    pub fn find_record(&self, name: &str) -> Value {
        let record = self.parse_records().into_iter().find(|record| record["name"] == name);
        record.unwrap_or_else(|| panic!("no record is named {name:?}"))
    }
}

/// Runs `command` with `input` on standard input.
pub fn run_command(command: &mut Command, input: &[u8]) -> CommandOutput {
    let command = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().expect("the binary starts");
    let mut stdin = child.stdin.take().expect("standard input is piped");
    let output = thread::scope(|scope| {
        // The command may exit without reading.
        scope.spawn(move || drop(stdin.write_all(input)));
        child.wait_with_output().expect("the command ends")
    });
    let stderr = String::from_utf8_lossy(&output.stderr).into();
    CommandOutput { status: output.status.code(), stdout: output.stdout, stderr }
}

/// A temporary working directory for commands.
pub struct Workspace(TempDir, u32);

impl Workspace {
    pub fn create() -> Self {
        // Disjoint port ranges keep one test's cluster from taking the port of another's dead node.
        static COUNT: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(0);
        let ordinal = COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let first_port = 10_000 + 128 * ((37 * std::process::id() + ordinal) % 177);
        Self(tempfile::Builder::new().prefix("hashfold-test-").tempdir().unwrap(), first_port)
    }

    pub fn get_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(relative_path)
    }

    /// Leaves the directory behind, for the diagnosis of a failed test.
    pub fn keep_files(&mut self) {
        self.0.disable_cleanup(true);
        eprintln!("the nodes' logs and data are in {}", self.0.path().display());
    }

    pub fn write_file(&self, relative_path: &str, contents: impl AsRef<[u8]>) {
        let path = self.get_path(relative_path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }

    #[track_caller]
    pub fn read_file(&self, relative_path: &str) -> Vec<u8> {
        fs::read(self.get_path(relative_path)).unwrap()
    }

    /// `hashfold --json ARGUMENTS`, without any inherited `HASHFOLD_` variable.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_hashfold"));
        command.current_dir(self.0.path()).arg("--json").args(arguments);
        for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("HASHFOLD_")) {
            command.env_remove(name);
        }
        command.env("HASHFOLD_FIRST_PORT", self.1.to_string());
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        run_command(&mut self.create_command(arguments), b"")
    }
}

/// A record of `cluster status`.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeRecord {
    pub index: usize,
    pub pid: Option<i32>,
    pub endpoint: String,
    pub data_directory: PathBuf,
    pub state: String,
}

pub struct HttpResponse {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub body: Vec<u8>,
}

impl HttpResponse {
    #[track_caller]
    pub fn expect_status(self, expected: u16) -> Self {
        assert_eq!(self.status, expected, "{:.2000}", String::from_utf8_lossy(&self.body));
        self
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_slice(&self.body).expect("the body is JSON")
    }
}

/// Makes one request, as curl would. `route` is a method, a space and a path.
pub fn send_request(endpoint: &str, token: Option<&str>, route: &str, body: &[u8]) -> HttpResponse {
    let (method, path) = route.split_once(' ').expect("a route has a method");
    let mut request = ureq::http::Request::builder().method(method).uri([endpoint, path].concat());
    if let Some(token) = token {
        request = request.header("Authorization", format!("Bearer {token}"));
    }
    let config = ureq::config::Config::builder().http_status_as_error(false).proxy(None);
    let config = config.allow_non_standard_methods(true).timeout_global(Some(WAIT_TIMEOUT));
    let response = config.build().new_agent().run(request.body(body).unwrap());
    let (parts, mut body) =
        response.unwrap_or_else(|error| panic!("{route}: {error}")).into_parts();
    let body = body.with_config().limit(u64::MAX).read_to_vec().unwrap();
    HttpResponse { status: parts.status.as_u16(), headers: parts.headers, body }
}

/// A local cluster in a workspace. Dropping it kills its nodes.
pub struct Cluster {
    pub workspace: Workspace,
    /// As of the last start. `pid` is `None` for a node that the harness killed.
    nodes: parking_lot::Mutex<Vec<NodeRecord>>,
}

impl Cluster {
    /// Starts nodes with two slots each.
    pub fn start(node_count: usize) -> Self {
        Self::start_with(node_count, &["--slots", "2"], &[])
    }

    /// `options` are further arguments of `cluster up`, and `variables` are its environment.
    pub fn start_with(node_count: usize, options: &[&str], variables: &[(&str, &str)]) -> Self {
        let cluster = Self { workspace: Workspace::create(), nodes: Default::default() };
        let node_count = node_count.to_string();
        let arguments = [&["cluster", "up", "--nodes", &node_count], options].concat();
        cluster.launch_nodes(&arguments, variables);
        cluster
    }

    /// A directory with a copy of this cluster's credentials, and no nodes.
    pub fn copy_credentials(&self) -> Self {
        Self::with_credentials_of(&self.workspace)
    }

    pub fn with_credentials_of(source: &Workspace) -> Self {
        let workspace = Workspace::create();
        for name in ["ca.pem", "ca-key.pem", "admin-token"] {
            let path = format!("cluster/credentials/{name}");
            workspace.write_file(&path, source.read_file(&path));
        }
        Self { workspace, nodes: Default::default() }
    }

    /// Takes the cluster directory in `workspace`.
    pub fn from_stopped_nodes(workspace: Workspace) -> Self {
        let cluster = Self { workspace, nodes: Default::default() };
        *cluster.nodes.lock() = cluster.list_nodes();
        cluster
    }

    /// Starts every node, and kills them all as soon as `is_due`, or else once they serve.
    pub fn crash_during_start(&self, mut is_due: impl FnMut() -> bool) {
        let directory =
            hashfold_client::ClusterDirectory::open(&self.workspace.get_path("cluster")).unwrap();
        let mut command = self.create_command(&["cluster", "up"]);
        let mut launcher = command.stderr(Stdio::null()).stdout(Stdio::null()).spawn().unwrap();
        // `cluster status` would take too long.
        for node in self.nodes.lock().iter_mut() {
            let path = directory.get_pid_path(node.index as u32);
            let read_pid = || fs::read_to_string(&path).ok()?.trim().parse().ok();
            node.pid =
                Some(wait_for("a node process", || read_pid().filter(|pid| !has_exited(*pid))));
        }
        while !is_due() && launcher.try_wait().unwrap().is_none() {
            thread::sleep(Duration::from_micros(200));
        }
        // Otherwise it would start the nodes again.
        launcher.kill().and_then(|()| launcher.wait()).unwrap();
        self.kill_all_nodes();
    }

    pub fn launch_nodes(&self, arguments: &[&str], variables: &[(&str, &str)]) {
        let output = run_command(self.create_command(arguments).envs(variables.to_vec()), b"");
        let nodes = self.list_nodes();
        *self.nodes.lock() = nodes;
        output.expect_status(0);
    }

    /// Starts every node that does not run.
    pub fn restart(&self) {
        let node_count = self.nodes.lock().len().to_string();
        self.launch_nodes(&["cluster", "up", "--nodes", &node_count], &[]);
    }

    /// Starts node `index` again, or adds it.
    pub fn start_node(&self, index: usize, variables: &[(&str, &str)]) {
        self.launch_nodes(&["cluster", "start-node", &index.to_string()], variables);
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.workspace.create_command(arguments);
        command.env("HASHFOLD_CLUSTER", self.workspace.get_path("cluster"));
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> CommandOutput {
        run_command(&mut self.create_command(arguments), b"")
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn expect_success(&self, arguments: &[&str]) -> CommandOutput {
        self.run_command(arguments).expect_status(0)
    }

    pub fn run_with_token(&self, token: &str, arguments: &[&str]) -> CommandOutput {
        run_command(self.create_command(arguments).env("HASHFOLD_TOKEN", token), b"")
    }

    /// Runs a command that knows only the endpoint of node `index`.
    pub fn run_on_node(&self, index: usize, arguments: &[&str]) -> CommandOutput {
        let endpoint = self.get_node(index).endpoint;
        run_command(self.create_command(arguments).env("HASHFOLD_ENDPOINT", endpoint), b"")
    }

    /// Returns the ID of the accepted job.
    #[track_caller]
    pub fn submit_job(&self, graph_path: &str) -> String {
        get_text(&self.expect_success(&["submit", graph_path]).get_last_record(), "job").into()
    }

    #[track_caller]
    pub fn get_job_status(&self, job: &str) -> Value {
        self.expect_success(&["status", job]).get_last_record()
    }

    /// Downloads the result of the output `record`.
    #[track_caller]
    pub fn get_result(&self, record: &Value) -> Vec<u8> {
        self.expect_success(&["get", get_text(record, "result")]).stdout
    }

    #[track_caller]
    pub fn create_token(&self, tenant: &str, role: &str) -> String {
        let output = self.expect_success(&["token", "create", "--tenant", tenant, "--role", role]);
        get_text(&output.get_last_record(), "token").into()
    }

    /// The options that `--cluster` supplies, with the operator's token.
    pub fn get_client_options(&self) -> hashfold_client::ClientOptions {
        let directory =
            hashfold_client::ClusterDirectory::open(&self.workspace.get_path("cluster"));
        directory.unwrap().get_client_options().unwrap()
    }

    pub fn list_nodes(&self) -> Vec<NodeRecord> {
        let records = self.run_command(&["cluster", "status"]).parse_records();
        records.into_iter().map(|record| serde_json::from_value(record).unwrap()).collect()
    }

    pub fn get_node(&self, index: usize) -> NodeRecord {
        self.nodes.lock().iter().find(|node| node.index == index).expect("the node exists").clone()
    }

    fn signal_node(&self, index: usize, signal: Signal) {
        kill(Pid::from_raw(self.get_node(index).pid.expect("the node runs")), signal).unwrap();
    }

    pub fn pause_node(&self, index: usize) {
        self.signal_node(index, Signal::SIGSTOP);
    }

    pub fn resume_node(&self, index: usize) {
        self.signal_node(index, Signal::SIGCONT);
    }

    /// Sends SIGKILL to all of `indexes` at once, and waits until the processes are gone.
    pub fn kill_nodes(&self, indexes: &[usize]) {
        let mut nodes = self.nodes.lock();
        let targets = nodes.iter_mut().filter(|node| indexes.contains(&node.index));
        let pids: Vec<_> = targets.filter_map(|node| node.pid.take()).collect();
        // A node may have exited by itself.
        pids.iter().for_each(|pid| _ = kill(Pid::from_raw(*pid), Signal::SIGKILL));
        wait_until("the killed nodes to exit", || pids.iter().all(|pid| has_exited(*pid)));
    }

    pub fn kill_all_nodes(&self) {
        let indexes: Vec<_> = self.nodes.lock().iter().map(|node| node.index).collect();
        self.kill_nodes(&indexes);
    }

    /// Empties the data directory of the stopped node `index`.
    pub fn wipe_node(&self, index: usize) {
        let directory = self.get_node(index).data_directory;
        fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
    }

    /// The total of the unlabelled metric `name` over the running nodes.
    pub fn sum_metric(&self, name: &str) -> u64 {
        let token = self.get_client_options().token;
        let read_metric = |node: &NodeRecord| {
            let response = send_request(&node.endpoint, Some(&token), "GET /metrics", b"");
            let text = String::from_utf8(response.expect_status(200).body).unwrap();
            let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
            value.unwrap_or_else(|| panic!("no metric {name}")).parse::<u64>().unwrap()
        };
        self.nodes.lock().iter().filter(|node| node.pid.is_some()).map(read_metric).sum()
    }

    /// The highest resident memory of node `index` so far.
    pub fn read_peak_memory_bytes(&self, index: usize) -> u64 {
        let value = read_process_field(self.get_node(index).pid.expect("the node runs"), "VmHWM:");
        1024 * value.expect("the process exists").parse::<u64>().unwrap()
    }
}

/// The first word of `field` in the status of process `pid`.
fn read_process_field(pid: i32, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(
        status.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.into(),
    )
}

/// A zombie counts once its threads, which hold its files open, are gone.
fn has_exited(pid: i32) -> bool {
    read_process_field(pid, "State:").is_none_or(|state| {
        state == "Z" && read_process_field(pid, "Threads:").is_none_or(|count| count == "1")
    })
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_all_nodes();
        if thread::panicking() {
            self.workspace.keep_files();
        }
    }
}
