//! Starts nodes, runs graph files on them, and compares the answers with the evaluator's.

use hashfold_client::graph_file::{GraphFile, Retention};
use hashfold_control::{Bootstrap, ControlOptions, MemoryPermit, NodeDescriptor, hash_token};
use hashfold_evaluator::{Evaluator, Objects};
use hashfold_model::{
    Abort, ClusterView, Engine, Execution, Graph, Handle, Hash, Host, JobId, NodeIndex, Object,
    Outcome, Request, TenantId,
};
use hashfold_node::{AnswerStatus, JobOptions, JobReport, Node, NodeOptions, WorkerLoad};
use hashfold_sandbox::{Sandbox, SandboxOptions};
use hashfold_store::SimulatedDisk;
use hashfold_transport::{Tasks, simulated::SimulatedNetwork};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::runtime::RuntimeFlavor;

pub const TENANT: TenantId = TenantId(0);
const JOB_TIMEOUT: Duration = Duration::from_secs(600);

/// Shared, so that each module is compiled once for all tests.
pub static ENGINE: LazyLock<Arc<SharedEngine>> = LazyLock::new(|| {
    let options = SandboxOptions { instance_count: 256, ..Default::default() };
    Arc::new(SharedEngine(Sandbox::new(options).unwrap()))
});

/// Ignores cancellation, whose groups are numbered by each node and would hit other tests.
pub struct SharedEngine(Sandbox);

impl Engine for SharedEngine {
    fn is_prepared(&self, module: &Hash) -> bool {
        self.0.is_prepared(module)
    }

    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort> {
        self.0.prepare(module, host)
    }

    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        self.0.execute(request, host)
    }

    fn cancel(&self, _: u64) {}

    fn get_description(&self) -> String {
        self.0.get_description()
    }
}

pub struct Cluster {
    pub nodes: BTreeMap<NodeIndex, Node>,
    pub network: SimulatedNetwork,
    pub disks: Vec<SimulatedDisk>,
    /// The addresses at which the initial disks were written, if they were.
    stored_addresses: BTreeMap<NodeIndex, String>,
    engines: Vec<Arc<dyn Engine>>,
    objects: Vec<Object>,
    serial: u64,
    founding_permit: Arc<MemoryPermit>,
    configure: fn(&mut NodeOptions),
}

impl Cluster {
    pub async fn start(node_count: u32) -> Self {
        Self::start_with_options(node_count, |_| {}).await
    }

    pub async fn start_with_options(node_count: u32, configure: fn(&mut NodeOptions)) -> Self {
        Self::start_nodes(vec![ENGINE.clone(); node_count as usize], configure).await
    }

    pub async fn start_with_engines(engines: Vec<Arc<dyn Engine>>) -> Self {
        Self::start_nodes(engines, |_| {}).await
    }

    pub async fn start_nodes(
        engines: Vec<Arc<dyn Engine>>,
        configure: fn(&mut NodeOptions),
    ) -> Self {
        let disks = (0..engines.len() as u64).map(SimulatedDisk::new).collect();
        Self::start_all(disks, engines, configure).await
    }

    pub async fn start_on_disks(disks: Vec<SimulatedDisk>) -> Self {
        let engines: Vec<Arc<dyn Engine>> = vec![ENGINE.clone(); disks.len()];
        Self::start_all(disks, engines, |_| {}).await
    }

    async fn start_all(
        disks: Vec<SimulatedDisk>,
        engines: Vec<Arc<dyn Engine>>,
        configure: fn(&mut NodeOptions),
    ) -> Self {
        let node_count = engines.len() as u32;
        let network = SimulatedNetwork::new(1);
        let used_disks = disks
            .iter()
            .filter(|disk| !hashfold_store::Disk::list_files(*disk, "").unwrap().is_empty());
        let copies = used_disks.filter_map(|disk| {
            hashfold_control::DirectoryCopy::open(Arc::new(disk.clone()), &Tasks::simulated())
                .unwrap()
        });
        let mut cluster = Self {
            nodes: BTreeMap::new(),
            stored_addresses: copies
                .map(|copy| (copy.summary.index, copy.summary.address))
                .collect(),
            network,
            disks,
            engines,
            objects: vec![],
            serial: 0,
            founding_permit: Arc::default(),
            configure,
        };
        for node in 0..node_count {
            cluster.start_node(node).await;
        }
        cluster.wait_until_ready().await;
        cluster
    }

    pub async fn wait_until_ready(&self) {
        for node in self.nodes.values() {
            node.control().wait_until_ready().await;
        }
    }

    pub async fn start_node(&mut self, node: NodeIndex) {
        self.serial += 1;
        let descriptor = NodeDescriptor {
            address: self
                .stored_addresses
                .get(&node)
                .cloned()
                .unwrap_or_else(|| format!("node-{node}:1")),
            endpoint: String::new(),
            slot_count: 2,
            failure_domain: String::new(),
        };
        let peers = (0..self.disks.len() as u32).map(|n| (n, format!("node-{n}:1"))).collect();
        let bootstrap = Bootstrap { tenant_name: "test".into(), admin_token_hash: hash_token("t") };
        let control = ControlOptions::new(
            descriptor,
            peers,
            Some(bootstrap),
            self.serial << 32,
            self.founding_permit.clone(),
        );
        // Only on a multi-threaded runtime do executions run on their slots' threads.
        let tasks = match tokio::runtime::Handle::current().runtime_flavor() {
            RuntimeFlavor::MultiThread => Tasks::new(),
            _ => Tasks::simulated(),
        };
        let transport = self.network.attach(node, &tasks);
        let disk = Arc::new(self.disks[node as usize].clone());
        let mut options = NodeOptions::new(control);
        (self.configure)(&mut options);
        let starting =
            Node::start(options, disk, transport, tasks, self.engines[node as usize].clone());
        self.nodes.insert(node, starting.await.unwrap());
    }

    pub async fn add_node(&mut self) {
        self.add_node_with_engine(ENGINE.clone()).await;
    }

    /// Starts `count` nodes at once, and does not wait for them.
    pub async fn add_nodes(&mut self, count: u32) {
        for node in (self.disks.len() as NodeIndex..).take(count as usize) {
            self.disks.push(SimulatedDisk::new(node.into()));
            self.engines.push(ENGINE.clone());
            self.start_node(node).await;
        }
    }

    pub async fn add_node_with_engine(&mut self, engine: Arc<dyn Engine>) {
        let node = self.disks.len() as NodeIndex;
        self.disks.push(SimulatedDisk::new(node.into()));
        self.engines.push(engine);
        self.start_node(node).await;
        self.nodes[&node].control().wait_until_ready().await;
    }

    pub fn crash_node(&mut self, node: NodeIndex) {
        self.nodes.remove(&node).unwrap().tasks().shut_down();
        self.disks[node as usize].crash();
    }

    pub fn destroy_node(&mut self, node: NodeIndex) {
        self.crash_node(node);
        self.disks[node as usize].wipe();
    }

    pub fn sum_loads(&self, get_count: fn(WorkerLoad) -> u64) -> u64 {
        self.nodes.values().map(|node| get_count(node.worker.get_worker_load())).sum()
    }

    pub fn get_disk(&self, node: NodeIndex) -> &SimulatedDisk {
        &self.disks[node as usize]
    }

    pub fn get_gateway(&self) -> &Node {
        self.nodes.values().next().unwrap()
    }

    pub async fn upload_blob(&mut self, name: &str, bytes: Vec<u8>, holder: NodeIndex) -> Value {
        self.upload_object(name, Object::from_blob(bytes), holder).await
    }

    /// Returns the graph line that names the object, whose first replica is on `holder`.
    pub async fn upload_object(&mut self, name: &str, object: Object, holder: NodeIndex) -> Value {
        self.store_object(name, object, ClusterView::find_owned_position(holder, 0)).await
    }

    /// Places the blob by its hash.
    pub async fn upload_scattered_blob(&mut self, name: &str, bytes: Vec<u8>) -> Value {
        let object = Object::from_blob(bytes);
        let position = object.handle().hash.get_prefix();
        self.store_object(name, object, position).await
    }

    pub async fn store_object(&mut self, name: &str, object: Object, position: u64) -> Value {
        self.get_gateway()
            .retention
            .upload_objects(TENANT, vec![(object.clone(), position)])
            .await
            .unwrap();
        self.objects.push(object.clone());
        json!({"name": name, "hash": object.handle().hash})
    }

    /// Uploads every earlier object for `tenant` too.
    pub async fn grant_objects(&self, tenant: TenantId) {
        let replication = self.get_gateway().replication();
        replication.store_objects(tenant, 0, self.objects.clone()).await.unwrap();
    }

    /// The tenant has the objects that were uploaded so far.
    pub async fn create_tenant(&self, name: &str) -> TenantId {
        let control = self.get_gateway().control();
        control
            .propose(hashfold_control::Command::CreateTenant { name: name.into() })
            .await
            .unwrap();
        let tenant = control.find_tenant(name).unwrap().id;
        self.grant_objects(tenant).await;
        tenant
    }

    pub async fn upload_module(&mut self, name: &str) -> Value {
        let path = format!("{}/../../procedures/modules/{name}.wasm", env!("CARGO_MANIFEST_DIR"));
        self.upload_blob(name, std::fs::read(path).unwrap(), 0).await
    }

    pub async fn submit_graph(&mut self, graph: &Graph, options: JobOptions) -> JobId {
        self.serial += 1;
        let job = JobId(u128::from(self.serial).to_le_bytes());
        self.get_gateway()
            .jobs
            .submit_job(TENANT, job, graph.encode().into(), options)
            .await
            .unwrap();
        job
    }

    pub async fn wait_for_report(&self, job: JobId) -> JobReport {
        let waiting = self.get_gateway().jobs.wait_for_report(TENANT, job);
        match tokio::time::timeout(JOB_TIMEOUT, waiting).await {
            Ok(report) => report.unwrap(),
            Err(_) => {
                panic!("timeout: {:?}", self.get_gateway().jobs.get_job_status(TENANT, job).await)
            }
        }
    }

    pub async fn run_lines(&mut self, lines: &[Value]) -> JobReport {
        let job = self.submit_graph(&parse_graph(lines), JobOptions::default()).await;
        self.wait_for_report(job).await
    }

    /// Also asserts that the answers are the evaluator's.
    pub async fn run_checked(&mut self, lines: &[Value]) -> JobReport {
        let report = self.run_lines(lines).await;
        self.assert_answers(lines, &report);
        report
    }

    fn create_evaluator(&self, engine: Arc<dyn Engine>) -> Evaluator {
        let mut objects = Objects::default();
        for object in &self.objects {
            objects.insert_object(object.clone());
        }
        Evaluator::new(engine, objects, Default::default())
    }

    /// The price of the graph's distinct executions, according to the evaluator.
    pub fn compute_price(&self, lines: &[Value]) -> u64 {
        self.compute_price_with_engine(lines, ENGINE.clone())
    }

    pub fn compute_price_with_engine(&self, lines: &[Value], engine: Arc<dyn Engine>) -> u64 {
        let mut evaluator = self.create_evaluator(engine);
        evaluator.evaluate_graph(&parse_graph(lines));
        evaluator.statistics().price
    }

    pub fn assert_answers(&self, lines: &[Value], report: &JobReport) {
        let evaluations = self.create_evaluator(ENGINE.clone()).evaluate_graph(&parse_graph(lines));
        assert_eq!(report.outputs.len(), evaluations.len());
        for (answer, (name, evaluation)) in report.outputs.iter().zip(evaluations) {
            match (evaluation.get_outcome(), &answer.status) {
                (Some(Outcome::Value(expected)), status) => {
                    assert_eq!(*status, AnswerStatus::Ok(expected), "{name}");
                }
                (_, status) => {
                    assert!(matches!(status, AnswerStatus::Failed(_)), "{name}: {status:?}")
                }
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.values().for_each(|node| node.tasks().shut_down());
    }
}

pub fn parse_graph(lines: &[Value]) -> Graph {
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    GraphFile::parse(text.as_bytes()).unwrap().into_graph(Retention::default()).unwrap()
}

/// A step of `procedure` whose arguments are the words of `command`.
pub fn create_step(name: &str, procedure: &str, command: &str, inputs: &[&str]) -> Value {
    let args: Vec<&str> = command.split(' ').collect();
    json!({"name": name, "procedure": procedure, "args": args, "inputs": inputs})
}

/// Leaves that run `command(index)`, summed by a tree of fan-in 4.
pub fn create_reduction(leaf_count: usize, command: impl Fn(usize) -> String) -> Vec<Value> {
    let mut level: Vec<String> = (0..leaf_count).map(|index| format!("leaf-{index}")).collect();
    let create_leaf =
        |(index, name): (usize, &String)| create_step(name, "toolbox", &command(index), &[]);
    let mut lines: Vec<Value> = level.iter().enumerate().map(create_leaf).collect();
    while level.len() > 1 {
        let merge = |group: &[String]| {
            let name = format!("merge-{}", lines.len());
            let inputs: Vec<&str> = group.iter().map(String::as_str).collect();
            lines.push(create_step(&name, "toolbox", "sum", &inputs));
            name
        };
        level = level.chunks(4).map(merge).collect();
    }
    lines
}

pub fn get_error(report: &JobReport, index: usize) -> &str {
    match &report.outputs[index].status {
        AnswerStatus::Failed(message) => message,
        status => panic!("expected a failure, found {status:?}"),
    }
}
