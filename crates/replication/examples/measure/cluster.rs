//! Nodes in one process, each with its own runtime, TLS sockets and directory.

use anyhow::{Context, Result, ensure};
use futures::future::BoxFuture;
use hashfold_model::{ClusterView, Hash, Member, NodeIndex, StepRecord};
use hashfold_replication::{FaultReporter, Replication, ReplicationOptions};
use hashfold_store::{ObjectStore, ObjectStoreOptions, RealDisk};
use hashfold_transport::tls::{Credentials, PROTOCOL_VERSION, TlsOptions, start_transport};
use hashfold_transport::{Tasks, watch};
use std::{fs::File, net::TcpListener, os::fd::AsRawFd, path::Path, sync::Arc};
use tokio::runtime::Runtime;

struct UnexpectedConflict;

impl FaultReporter for UnexpectedConflict {
    fn report_conflict(&self, key: Hash, _record: StepRecord) -> BoxFuture<'static, ()> {
        panic!("record {key} has a conflict");
    }
}

pub struct Node {
    pub tasks: Tasks,
    pub store: Arc<ObjectStore>,
    pub replication: Replication,
    _runtime: Runtime,
}

impl Node {
    /// Runs `operation` on the node's threads. The result is `None` if the node shuts down.
    pub fn run<
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
        O: FnOnce(Replication) -> F,
    >(
        &self,
        operation: O,
    ) -> impl Future<Output = Option<T>> + use<T, F, O> {
        self.tasks.spawn_with_result(operation(self.replication.clone()))
    }
}

/// Runs `work` on a new thread, in the node's namespace of `namespaces.sh` if `uses_namespaces`.
/// Threads that `work` starts inherit the namespace.
fn run_in_namespace<T: Send>(
    index: NodeIndex,
    uses_namespaces: bool,
    work: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let enter_and_work = || {
        if uses_namespaces {
            let path = format!("/run/netns/host-{index}");
            let namespace = File::open(&path).with_context(|| format!("cannot open {path}"))?;
            // SAFETY: the descriptor is open, and the call affects only this thread.
            let status = unsafe { libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWNET) };
            ensure!(status == 0, "cannot enter {path}: {}", std::io::Error::last_os_error());
        }
        work()
    };
    std::thread::scope(|scope| scope.spawn(enter_and_work).join().expect("the thread returns"))
}

pub fn start_nodes(
    directory: &Path,
    node_count: u32,
    uses_namespaces: bool,
    options: &ReplicationOptions,
) -> Result<(Vec<Node>, Arc<ClusterView>)> {
    let (mut listeners, mut members) = (Vec::new(), Vec::new());
    for index in 0..node_count {
        let host =
            if uses_namespaces { format!("192.0.2.{}", index + 1) } else { "127.0.0.1".into() };
        let listener =
            run_in_namespace(index, uses_namespaces, || Ok(TcpListener::bind((host, 0))?))?;
        let address = listener.local_addr()?.to_string();
        members.push(Member { address, ..Member::new_voter(index) });
        listeners.push(listener);
    }
    let view = Arc::new(ClusterView::new(1, members));
    let credentials = Credentials::generate()?;
    let start_node = |(member, listener): (&Member, TcpListener)| {
        run_in_namespace(member.index, uses_namespaces, || {
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()?;
            let context = runtime.enter();
            let tasks = Tasks::new();
            let (index, address, credentials) =
                (member.index, member.address.clone(), credentials.clone());
            let tls_options =
                TlsOptions { index, address, credentials, protocol_version: PROTOCOL_VERSION };
            let transport = start_transport(tls_options, listener, &tasks)?;
            transport.set_addresses(
                view.members().iter().map(|member| (member.index, member.address.clone())),
            );
            let disk = Arc::new(RealDisk::open(directory.join(index.to_string()))?);
            let store =
                Arc::new(ObjectStore::open(disk.clone(), ObjectStoreOptions::default(), &tasks)?);
            let (view, reporter) = (watch::channel(view.clone()).1, Arc::new(UnexpectedConflict));
            let replication = Replication::start(
                options.clone(),
                disk,
                store.clone(),
                transport,
                tasks.clone(),
                view,
                reporter,
            )?;
            drop(context);
            Ok(Node { tasks, store, replication, _runtime: runtime })
        })
    };
    let nodes = view.members().iter().zip(listeners).map(start_node).collect::<Result<_>>()?;
    Ok((nodes, view))
}
