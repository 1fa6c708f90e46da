//! The production network: mutually authenticated TLS over TCP.
//!
//! A node opens one connection for each peer and lane that it uses, on demand. Urgent connections,
//! the listener and failure detection run on a dedicated thread.

mod addresses;
mod buffered_socket;
mod connection;
mod credentials;
mod framing;
mod handshake;
mod stalls;

pub use credentials::{Credentials, CredentialsError};
pub use handshake::PROTOCOL_VERSION;

use crate::cluster_id::ClusterId;
use crate::core::Core;
use crate::packet::{Channel, Network};
use crate::{CallError, FencingToken, Lane, Tasks, Transport};
use addresses::Addresses;
use connection::{Connection, Side};
use handshake::{Handshaker, Hello, REFUSAL_KIND, Stream, create_refusal};
use hashfold_model::{Map, NodeIndex};
use parking_lot::RwLock;
use stalls::StallMonitor;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

/// Generous, because failure detection ends the wait for a silent peer sooner.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection is closed after one to two of these intervals without use.
const IDLE_INTERVAL: Duration = Duration::from_secs(300);

pub struct TlsOptions {
    pub index: NodeIndex,
    /// The `host:port` at which peers reach the listener.
    pub address: String,
    pub credentials: Credentials,
    /// `PROTOCOL_VERSION`, except in tests of version mismatches.
    pub protocol_version: u8,
}

/// Serves peers on `listener` until `tasks` shuts down.
pub fn start_transport(
    options: TlsOptions,
    listener: std::net::TcpListener,
    tasks: &Tasks,
) -> io::Result<Transport> {
    let TlsOptions { index, address, credentials, protocol_version } = options;
    let (client, server) = credentials.create_peer_configs().map_err(io::Error::other)?;
    let handshaker = Handshaker {
        connector: Arc::new(client).into(),
        acceptor: Arc::new(server).into(),
        hello: Hello { index, address, process_nonce: rand::random(), token: None }.into(),
        cluster_id: Default::default(),
        protocol_version,
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(16)
        .build()?;
    let urgent_tasks = tasks.with_runtime(runtime.handle().clone());
    listener.set_nonblocking(true)?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let (stop_sender, stop_receiver) = oneshot::channel::<()>();
    std::thread::Builder::new().name("urgent".into()).spawn(move || {
        let _ = runtime.block_on(stop_receiver);
        runtime.shutdown_background();
    })?;

    let network = TlsNetwork(Arc::new(Shared {
        handshaker,
        core: OnceLock::new(),
        peers: RwLock::default(),
        stall_monitor: Arc::default(),
        retirement: Notify::new(),
    }));
    let first_call_id = rand::random::<u64>() >> 16;
    let core = Core::start(
        index,
        Arc::new(network.clone()),
        tasks.clone(),
        urgent_tasks.clone(),
        first_call_id,
    );
    network.0.core.get_or_init(|| Arc::downgrade(&core));
    urgent_tasks.spawn(network.clone().close_idle_connections(core.clone()));
    let (monitor, monitored_core) = (network.0.stall_monitor.clone(), core.clone());
    urgent_tasks.spawn(async move { monitor.run(&monitored_core).await });
    let transport = Transport { core: core.clone() };
    urgent_tasks.spawn(async move {
        let _stop_sender = stop_sender;
        network.accept_connections(core, listener).await;
    });
    Ok(transport)
}

#[derive(Clone)]
struct TlsNetwork(Arc<Shared>);

struct Shared {
    handshaker: Handshaker,
    core: OnceLock<Weak<Core>>,
    peers: RwLock<Map<NodeIndex, Peer>>,
    stall_monitor: Arc<StallMonitor>,
    /// Ends the accepted connections, whose handshakes named the local disk.
    retirement: Notify,
}

#[derive(Default)]
struct Peer {
    addresses: Addresses,
    /// Where the first of `connections` was opened.
    connected_address: String,
    /// Client connections, indexed by lane.
    connections: [Option<Arc<Connection>>; 3],
    /// The latest urgent connection that the peer opened.
    accepted_connection: Option<Arc<Connection>>,
    /// The process at the other end of `connections`.
    process: Option<Hello>,
    /// Logged once, although probes keep failing in the same way.
    last_refusal: String,
}

impl Peer {
    fn close_connections(&mut self) {
        self.process = None;
        self.accepted_connection = None;
        self.connections.iter_mut().filter_map(Option::take).for_each(|open| open.close());
    }

    /// The process of a replaced disk may hang or run on, so its connections never fail.
    fn close_predecessor_connections(&mut self) {
        if self.connected_address != self.addresses.get_address() {
            self.close_connections();
        }
    }

    fn log_refusal(&mut self, node: NodeIndex, reason: &str) {
        if self.last_refusal != reason {
            tracing::error!(node, reason, "refused a peer");
            reason.clone_into(&mut self.last_refusal);
        }
    }
}

fn describe_retirement(hello: &Hello) -> String {
    format!("the peer does not have the current disk of node {}", hello.index)
}

impl Network for TlsNetwork {
    fn get_channel(&self, to: NodeIndex, lane: Lane) -> Result<Arc<dyn Channel>, CallError> {
        let find_connection = |peer: &Peer| peer.connections[lane as usize].clone();
        if let Some(connection) = self.0.peers.read().get(&to).and_then(find_connection) {
            return Ok(connection);
        }
        let create_error =
            |reason: &str| CallError::Unreachable { node: to, reason: reason.into() };
        let core = self.0.core.get().and_then(Weak::upgrade);
        let core = core.ok_or_else(|| create_error("the local node shut down"))?;
        let mut peers = self.0.peers.write();
        let peer = peers.get_mut(&to).ok_or_else(|| create_error("its address is unknown"))?;
        if let Some(connection) = find_connection(peer) {
            return Ok(connection);
        }
        let connection = self.create_connection(to, lane, Side::Client);
        let address = peer.addresses.get_address().to_owned();
        if peer.connections.iter().all(Option::is_none) {
            peer.connected_address.clone_from(&address);
        }
        peer.connections[lane as usize] = Some(connection.clone());
        let client = self.clone().run_client(core.clone(), connection.clone(), address);
        drop(peers);
        core.get_tasks(lane).spawn(client);
        Ok(connection)
    }

    fn find_accepted_channel(&self, from: NodeIndex) -> Option<Arc<dyn Channel>> {
        Some(self.0.peers.read().get(&from)?.accepted_connection.clone()?)
    }

    fn has_urgent_channel(&self, to: NodeIndex) -> bool {
        let peers = self.0.peers.read();
        peers.get(&to).is_some_and(|peer| peer.connections[Lane::Urgent as usize].is_some())
    }

    fn find_cluster_id(&self) -> Option<ClusterId> {
        Some(self.0.handshaker.cluster_id.clone())
    }

    fn set_fencing_token(&self, token: FencingToken) {
        self.0.handshaker.hello.lock().token = Some(token);
    }

    fn retire_disk(&self) {
        self.0.handshaker.hello.lock().token = None;
        self.0.retirement.notify_waiters();
        // In a large cluster, peers also send on the connections that this process has opened.
        self.0.peers.write().values_mut().for_each(Peer::close_connections);
    }

    fn set_member(&self, node: NodeIndex, token: FencingToken, address: String) {
        let mut peers = self.0.peers.write();
        let peer = peers.entry(node).or_default();
        if peer.addresses.set_member(token, address) {
            peer.close_predecessor_connections();
        }
        // It may have answered at a seed's address before the log had named its successor.
        if peer.process.as_ref().is_some_and(|hello| !peer.addresses.is_current(hello)) {
            peer.close_connections();
        }
    }

    fn list_announced_addresses(&self) -> Vec<(NodeIndex, String)> {
        let peers = self.0.peers.read();
        peers
            .iter()
            .filter_map(|(node, peer)| Some((*node, peer.addresses.find_announced()?)))
            .collect()
    }

    /// Open connections stay. If the peer has moved, they fail like any other.
    fn set_address(&self, node: NodeIndex, address: String) {
        self.0.peers.write().entry(node).or_default().addresses.set_announced(address);
    }

    fn close_channels(&self, node: NodeIndex) {
        if let Some(peer) = self.0.peers.write().get_mut(&node) {
            let is_connecting =
                peer.process.is_none() && peer.connections.iter().any(Option::is_some);
            if is_connecting && peer.connected_address == peer.addresses.get_address() {
                peer.addresses.switch_address();
            }
            peer.close_connections();
        }
    }

    fn close_data_channels(&self, node: NodeIndex) {
        if let Some(peer) = self.0.peers.write().get_mut(&node) {
            let lanes = [Lane::Small, Lane::Bulk].into_iter();
            let connections = lanes.filter_map(|lane| peer.connections[lane as usize].take());
            connections.for_each(|connection| connection.close());
        }
    }
}

/// Like `TcpStream::connect`, but shows each attempt to the stall monitor.
async fn open_socket(connection: &Connection, address: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::other("the name resolves to no address"));
    for address in lookup_host(address).await? {
        let attempt = async {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            connection.retained_packets.lock().socket = Some(socket.as_raw_fd());
            socket.connect(address).await
        };
        result = attempt.await;
        if result.is_ok() {
            break;
        }
    }
    result
}

impl TlsNetwork {
    fn create_connection(&self, peer: NodeIndex, lane: Lane, side: Side) -> Arc<Connection> {
        Connection::new(peer, lane, side, &self.0.handshaker.cluster_id, &self.0.stall_monitor)
    }

    async fn run_client(self, core: Arc<Core>, connection: Arc<Connection>, address: String) {
        let node = connection.peer;
        let session = async {
            match self.connect(&core, &connection, &address).await {
                Ok(stream) => connection.exchange_packets(&core, stream).await,
                Err(error) => error,
            }
        };
        let error = tokio::select! {
            biased;
            () = connection.wait_until_closed() => return,
            error = session => error,
        };
        let reason = match error.kind() {
            io::ErrorKind::UnexpectedEof => format!("{address}: the peer closed the connection"),
            _ => format!("{address}: {error}"),
        };
        if error.kind() == REFUSAL_KIND
            && let Some(peer) = self.0.peers.write().get_mut(&node)
        {
            peer.log_refusal(node, &reason);
        }
        core.handle_disconnection(node, &reason);
    }

    async fn connect(
        &self,
        core: &Core,
        connection: &Connection,
        address: &str,
    ) -> io::Result<Stream> {
        let (node, lane) = (connection.peer, connection.lane);
        // A new attempt is quicker than the kernel's backoff once a partition heals.
        let socket =
            timeout(2 * core.get_silence_timeout(), open_socket(connection, address)).await??;
        let handshake = self.0.handshaker.connect(socket, lane, node);
        let (stream, hello) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        // A machine that lost power reset nothing, and its new process would answer pings while
        // calls wait on connections to the old one.
        let mut peers = self.0.peers.write();
        let peer = peers.entry(node).or_default();
        if !peer.addresses.is_current(&hello) {
            return Err(create_refusal(describe_retirement(&hello)));
        }
        let process_nonce = hello.process_nonce;
        if peer.process.replace(hello).is_some_and(|old| old.process_nonce != process_nonce) {
            return Err(io::Error::other("the peer has restarted"));
        }
        Ok(stream)
    }

    async fn accept_connections(self, core: Arc<Core>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, client)) => {
                    let dispatch = self.clone().dispatch_socket(core.clone(), socket);
                    core.get_tasks(Lane::Urgent).spawn(async move {
                        if let Err(error) = dispatch.await {
                            tracing::debug!(%client, %error, "dropped a connection");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    /// Moves an accepted socket to the runtime of its lane.
    async fn dispatch_socket(self, core: Arc<Core>, mut socket: TcpStream) -> io::Result<()> {
        let lane = timeout(HANDSHAKE_TIMEOUT, handshake::read_lane(&mut socket)).await??;
        let socket = socket.into_std()?;
        core.clone().get_tasks(lane).spawn(async move {
            let Err(error) = self.run_server(&core, socket, lane).await;
            tracing::debug!(?lane, %error, "a peer's connection ended");
        });
        Ok(())
    }

    async fn run_server(
        &self,
        core: &Arc<Core>,
        socket: std::net::TcpStream,
        lane: Lane,
    ) -> io::Result<std::convert::Infallible> {
        let (descriptor, retirement) = (socket.as_raw_fd(), self.0.retirement.notified());
        let handshake = self.0.handshaker.accept(TcpStream::from_std(socket)?);
        let (stream, hello) = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        let connection = self.create_connection(hello.index, lane, Side::Server);
        connection.retained_packets.lock().socket = Some(descriptor);
        self.record_client(&hello, &connection);
        let error = tokio::select! {
            biased;
            error = connection.exchange_packets(core, stream) => error,
            () = retirement => io::Error::other("the local disk is retired"),
        };
        if let Some(peer) = self.0.peers.write().get_mut(&hello.index) {
            peer.accepted_connection.take_if(|latest| Arc::ptr_eq(latest, &connection));
        }
        connection.close();
        Err(error)
    }

    /// A process without the current disk only gets replies, which an applicant needs.
    fn record_client(&self, hello: &Hello, connection: &Arc<Connection>) {
        let mut peers = self.0.peers.write();
        let peer = peers.entry(hello.index).or_default();
        if peer.addresses.is_current(hello) {
            peer.addresses.set_announced(hello.address.clone());
            // Without a cluster ID, this node cannot tell whether the token is from its cluster.
            if self.0.handshaker.cluster_id.get().is_some()
                && peer.addresses.raise_token(hello.token)
            {
                peer.close_predecessor_connections();
            }
            if connection.lane == Lane::Urgent {
                peer.accepted_connection = Some(connection.clone());
            }
        } else if hello.token.is_some() {
            let reason = format!("{}: {}", hello.address, describe_retirement(hello));
            peer.log_refusal(hello.index, &reason);
        }
    }

    /// Bounds the memory of a node that once contacted thousands of peers.
    async fn close_idle_connections(self, core: Arc<Core>) {
        loop {
            sleep(IDLE_INTERVAL).await;
            let called_peers = core.list_called_peers();
            for (node, peer) in self.0.peers.write().iter_mut() {
                let is_idle = |connection: &mut Arc<Connection>| {
                    !connection.take_usage_flag() && !called_peers.contains(node)
                };
                let slots = peer.connections.iter_mut();
                slots.filter_map(|slot| slot.take_if(is_idle)).for_each(|idle| idle.close());
            }
        }
    }
}
