//! A simulated cluster whose nodes run only the control log.

use bytes::Bytes;
use hashfold_control::{
    Applied, Attachment, Bootstrap, Command, Control, ControlError, ControlOptions, Coverage,
    DirectoryCopy, EndState, JobEnd, JobSpec, JobTotals, Lookup, MemoryPermit, NodeDescriptor,
    Tuning, hash_token,
};
use hashfold_model::{ClusterView, Hash, JobId, MemberRole, NodeIndex, Object, Outcome, TenantId};
use hashfold_store::SimulatedDisk;
use hashfold_transport::simulated::SimulatedNetwork;
use hashfold_transport::{Tasks, Transport};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub const TENANT: TenantId = TenantId(0);
pub const ADMIN_TOKEN: &str = "admin-secret";
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Process {
    pub control: Control,
    pub tasks: Tasks,
    pub transport: Transport,
}

pub struct Cluster {
    pub network: SimulatedNetwork,
    pub disks: BTreeMap<NodeIndex, SimulatedDisk>,
    pub processes: BTreeMap<NodeIndex, Process>,
    /// The nodes below this index are the peers of a starting node.
    pub founder_count: u32,
    /// The port in the address of a starting node. The default is 1.
    pub ports: BTreeMap<NodeIndex, u16>,
    /// The token in the credentials of a starting node.
    pub operator_token: Option<&'static str>,
    founding_permit: Arc<MemoryPermit>,
    tuning: Tuning,
    next_seed: u64,
}

impl Cluster {
    pub async fn start(node_count: u32) -> Self {
        Self::start_tuned(node_count, 1, Tuning::default()).await
    }

    pub async fn start_tuned(node_count: u32, seed: u64, tuning: Tuning) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter).without_time();
        let _ = subscriber.with_test_writer().try_init();
        let mut cluster = Self {
            network: SimulatedNetwork::new(seed),
            disks: BTreeMap::new(),
            processes: BTreeMap::new(),
            founder_count: node_count,
            ports: BTreeMap::new(),
            operator_token: Some(ADMIN_TOKEN),
            founding_permit: Arc::default(),
            tuning,
            next_seed: seed << 20,
        };
        for node in 0..node_count {
            cluster.start_node(node).await;
        }
        cluster.wait_until_ready().await;
        cluster
    }

    /// Every start reports a new endpoint.
    pub async fn start_node(&mut self, node: NodeIndex) {
        self.next_seed += 1;
        let seed = self.next_seed;
        let disk = self.disks.entry(node).or_insert_with(|| SimulatedDisk::new(seed));
        let descriptor = NodeDescriptor {
            address: format!("node{node}:{}", self.ports.get(&node).unwrap_or(&1)),
            endpoint: format!("http://node{node}:{seed}"),
            slot_count: 1,
            failure_domain: String::new(),
        };
        let peers = (0..self.founder_count).map(|peer| (peer, format!("node{peer}:1"))).collect();
        let admin_token_hash = hash_token(ADMIN_TOKEN);
        let bootstrap = Bootstrap { tenant_name: "default".into(), admin_token_hash };
        let mut options = ControlOptions::new(
            descriptor,
            peers,
            Some(bootstrap),
            seed,
            self.founding_permit.clone(),
        );
        options.tuning = self.tuning.clone();
        options.operator_token_hash = self.operator_token.map(hash_token);
        let tasks = Tasks::simulated();
        let transport = self.network.attach(node, &tasks);
        let control =
            Control::start(options, Arc::new(disk.clone()), transport.clone(), tasks.clone());
        let control = control.await.expect("the disk opens");
        self.processes.insert(node, Process { control, tasks, transport });
    }

    /// Cuts the node's power, which drops its unsynced writes.
    pub fn crash_node(&mut self, node: NodeIndex) {
        self.processes.remove(&node).expect("the node runs").tasks.shut_down();
        self.disks[&node].crash();
    }

    pub async fn start_nodes(&mut self, nodes: impl IntoIterator<Item = NodeIndex>) {
        for node in nodes {
            self.start_node(node).await;
        }
    }

    /// Stops all nodes, and does what `hashfold cluster restore` does to each disk with a log.
    pub async fn mark_for_restore(&mut self, absent_nodes: &[NodeIndex]) {
        Vec::from_iter(self.processes.keys().copied())
            .iter()
            .for_each(|node| self.crash_node(*node));
        for disk in self.disks.values() {
            let copy = DirectoryCopy::open(Arc::new(disk.clone()), &Tasks::simulated()).unwrap();
            let Some(copy) = copy else { continue };
            self.next_seed += 1;
            let absent_nodes = absent_nodes.iter().copied().collect();
            copy.mark_for_restore(self.next_seed, absent_nodes).await.unwrap();
        }
    }

    /// Checks this for 30 s of simulated time.
    pub async fn assert_no_node_serves(&self) {
        for _ in 0..3000 {
            assert!(self.processes.values().all(|process| !process.control.is_ready()));
            sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn restart_all_nodes(&mut self) {
        let nodes: Vec<_> = self.processes.keys().copied().collect();
        nodes.iter().for_each(|node| self.crash_node(*node));
        for node in nodes {
            self.start_node(node).await;
        }
        self.wait_until_ready().await;
    }

    pub fn get_control(&self, node: NodeIndex) -> &Control {
        &self.processes[&node].control
    }

    pub fn get_view(&self, node: NodeIndex) -> Arc<ClusterView> {
        self.get_control(node).subscribe_view().borrow().clone()
    }

    /// The running node that leads the highest term.
    pub fn find_leader(&self) -> Option<NodeIndex> {
        let statuses =
            self.processes.iter().map(|(node, process)| (*node, process.control.get_status()));
        let leaders = statuses.filter(|(node, status)| status.leader == Some(*node));
        leaders.max_by_key(|(_, status)| status.term).map(|(node, _)| node)
    }

    pub fn list_followers(&self) -> Vec<NodeIndex> {
        let leader = self.find_leader();
        self.processes.keys().copied().filter(|node| Some(*node) != leader).collect()
    }

    pub async fn wait_until_ready(&self) {
        wait_until("a leader exists and every node is ready", || {
            self.find_leader().is_some()
                && self.processes.values().all(|process| process.control.is_ready())
        })
        .await;
    }

    /// Waits until every running node sees every running node as a live voter.
    pub async fn wait_until_settled(&self) {
        self.wait_until_ready().await;
        wait_until("every running node is a live voter", || {
            self.processes.keys().all(|observer| {
                let view = self.get_view(*observer);
                self.processes.iter().all(|(node, process)| {
                    let status = process.control.get_status();
                    view.find_member(*node).is_some_and(|member| {
                        member.is_up
                            && member.role == MemberRole::Voter
                            && member.incarnation == status.incarnation
                            && status.is_ready
                    })
                })
            })
        })
        .await;
    }

    pub async fn propose(
        &self,
        node: NodeIndex,
        command: Command,
    ) -> Result<Applied, ControlError> {
        self.get_control(node).propose(command).await
    }

    pub async fn publish_range(&self, node: NodeIndex, numbers: Range<u64>) {
        assert_eq!(self.propose(node, create_publish(numbers)).await, Ok(Applied::default()));
    }

    /// Checks on every running node that exactly the keys before `numbers.end` are published.
    pub async fn assert_published(&self, numbers: Range<u64>) {
        let keys: Vec<_> = (numbers.start..=numbers.end).map(derive_key).collect();
        let found = numbers.map(|number| Lookup::Found(derive_outcome(number)));
        let expected: Vec<_> = found.chain([Lookup::NotFound]).collect();
        for (node, process) in &self.processes {
            let lookups = process.control.lookup_publications(TENANT, &keys).await;
            assert!(lookups.as_ref() == Ok(&expected), "node {node} answers differently");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for (node, process) in &self.processes {
                let control = &process.control;
                println!(
                    "node {node}: {:?}, voters {:?}",
                    control.get_status(),
                    control.get_voters()
                );
            }
        }
        self.processes.values().for_each(|process| process.tasks.shut_down());
    }
}

/// Returns the simulated time that passed.
pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) -> Duration {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        sleep(Duration::from_millis(5)).await;
    }
    started_at.elapsed()
}

pub fn derive_key(number: u64) -> Hash {
    blake3::hash(&number.to_le_bytes()).into()
}

pub fn derive_outcome(number: u64) -> Outcome {
    Outcome::Value(Object::from_blob(number.to_string()).handle())
}

pub fn create_publish(numbers: Range<u64>) -> Command {
    let entries = numbers.map(|number| (derive_key(number), derive_outcome(number))).collect();
    Command::Publish { tenant: TENANT, last_fault_count: 0, entries }
}

pub fn derive_job(number: u64) -> JobId {
    JobId(u128::from(number).to_be_bytes())
}

pub fn create_start(number: u64, coordinator: NodeIndex, coverage: Option<Coverage>) -> Command {
    let description = Attachment::Inline(number.to_string().into());
    let spec = JobSpec { tenant: TENANT, description, options: Bytes::new(), submitted_at_ms: 0 };
    Command::Start { job: derive_job(number), spec, coordinator, coverage }
}

/// Each job costs one credit.
pub fn create_finish(number: u64) -> Command {
    let totals = JobTotals { price: 1, ..JobTotals::default() };
    let report = Attachment::Inline(Bytes::new());
    let end = JobEnd { state: EndState::Succeeded, totals, report, finished_at_ms: 0 };
    Command::Finish { job: derive_job(number), end }
}
