//! TCP proxies in front of the nodes, which cut links between nodes without privileges.
//!
//! Nodes advertise one loopback address and listen on another, with the proxy between the two. A
//! cut link holds its bytes until it heals, as TCP does while packets are lost.

use crate::socket_owners::SocketOwners;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, tcp};
use tokio::sync::{OnceCell, watch};

pub const PEER_PORT: u16 = 7400;
pub const API_PORT: u16 = 7401;

/// Directed links between node indexes.
type Links = BTreeSet<(usize, usize)>;

pub struct Network {
    runtime: tokio::runtime::Runtime,
    /// The second and third byte of every address, which keep concurrent tests apart.
    subnet: [u8; 2],
    _subnet_lock: UdpSocket,
    cut_links: watch::Sender<Links>,
    owners: Arc<Mutex<SocketOwners>>,
}

/// A connection from a node to the proxy of node `target`.
struct PeerConnection {
    /// Of the node and of the proxy.
    addresses: (SocketAddr, SocketAddr),
    target: usize,
    source: OnceCell<Option<usize>>,
    owners: Arc<Mutex<SocketOwners>>,
    cut_links: watch::Receiver<Links>,
}

impl PeerConnection {
    /// Returns `None` if the connection has ended.
    async fn wait_until_open(&self, is_inbound: bool) -> Option<()> {
        if self.cut_links.borrow().is_empty() {
            return Some(());
        }
        let find_source = || async {
            let (owners, (local, remote)) = (self.owners.clone(), self.addresses);
            tokio::task::spawn_blocking(move || owners.lock().find_owner(local, remote))
                .await
                .ok()?
        };
        let source = (*self.source.get_or_init(find_source).await)?;
        let link = if is_inbound { (source, self.target) } else { (self.target, source) };
        self.cut_links.clone().wait_for(|links| !links.contains(&link)).await.ok().map(drop)
    }
}

async fn forward_bytes(
    mut reader: tcp::ReadHalf<'_>,
    mut writer: tcp::WriteHalf<'_>,
    peer: Option<&PeerConnection>,
    is_inbound: bool,
) -> Option<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = reader.read(&mut buffer).await.unwrap_or(0);
        if let Some(peer) = peer {
            peer.wait_until_open(is_inbound).await?;
        }
        if length == 0 {
            return None;
        }
        writer.write_all(&buffer[..length]).await.ok()?;
    }
}

/// No other test gets the subnet while the socket is open.
fn reserve_subnet() -> ([u8; 2], UdpSocket) {
    loop {
        let subnet = [rand::random_range(1..255), rand::random()];
        match UdpSocket::bind((Ipv4Addr::new(127, subnet[0], subnet[1], 1), PEER_PORT)) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
            result => return (subnet, result.unwrap()),
        }
    }
}

impl Network {
    pub fn start(node_count: usize) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let (subnet, _subnet_lock) = reserve_subnet();
        let network = Self {
            runtime: runtime.unwrap(),
            subnet,
            _subnet_lock,
            cut_links: watch::Sender::default(),
            owners: Arc::default(),
        };
        for node in 0..node_count {
            network.start_proxy(node, PEER_PORT);
            network.start_proxy(node, API_PORT);
        }
        network
    }

    pub fn get_advertised_address(&self, node: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet[0], self.subnet[1], 1 + node as u8)
    }

    pub fn get_listen_address(&self, node: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet[0], self.subnet[1], 101 + node as u8)
    }

    pub fn set_pid(&self, node: usize, pid: u32) {
        self.owners.lock().pids.insert(node, pid);
    }

    /// Holds the bytes from `sources` to `targets`. Clients still reach every node.
    pub fn cut_links(&self, sources: &[usize], targets: &[usize]) {
        let links = sources.iter().flat_map(|from| targets.iter().map(move |to| (*from, *to)));
        self.cut_links.send_modify(|cut_links| cut_links.extend(links));
    }

    pub fn heal_links(&self) {
        self.cut_links.send_modify(Links::clear);
    }

    fn start_proxy(&self, node: usize, port: u16) {
        let address = SocketAddr::from((self.get_advertised_address(node), port));
        let listener = self.runtime.block_on(TcpListener::bind(address)).unwrap();
        let upstream = (self.get_listen_address(node), port);
        let (cut_links, owners) = (self.cut_links.subscribe(), self.owners.clone());
        self.runtime.spawn(async move {
            loop {
                let Ok((mut client, source)) = listener.accept().await else {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    continue;
                };
                let peer = (port == PEER_PORT).then(|| PeerConnection {
                    addresses: (source, address),
                    target: node,
                    source: OnceCell::new(),
                    owners: owners.clone(),
                    cut_links: cut_links.clone(),
                });
                tokio::spawn(async move {
                    let mut server = TcpStream::connect(upstream).await.ok()?;
                    client.set_nodelay(true).and(server.set_nodelay(true)).ok()?;
                    let (client, server) = (client.split(), server.split());
                    tokio::select! {
                        end = forward_bytes(client.0, server.1, peer.as_ref(), true) => end,
                        end = forward_bytes(server.0, client.1, peer.as_ref(), false) => end,
                    }
                });
            }
        });
    }
}
