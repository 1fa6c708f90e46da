//! TCP proxies in front of the nodes, which cut links between nodes without privileges.
//!
//! Nodes advertise one loopback address and listen on another, with the proxy between the two. A
//! cut link holds its bytes until it heals, as TCP does while packets are lost.

use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, tcp};
use tokio::sync::watch;

pub const PEER_PORT: u16 = 7400;
pub const API_PORT: u16 = 7401;

/// Directed links between node indexes.
type Links = BTreeSet<(usize, usize)>;

pub struct Network {
    runtime: tokio::runtime::Runtime,
    /// The second and third byte of every address, which keep concurrent tests apart.
    subnet: [u8; 2],
    cut_links: watch::Sender<Links>,
    /// By node index.
    pids: Arc<Mutex<Vec<u32>>>,
}

/// The index of the process in `pids` that owns the socket from `source` to `target`.
fn find_owner(source: SocketAddr, target: SocketAddr, pids: &[u32]) -> Option<usize> {
    let format_address = |address| match address {
        SocketAddr::V4(address) => {
            format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port())
        }
        SocketAddr::V6(_) => unreachable!("the proxies listen on IPv4"),
    };
    let addresses = format!("{} {}", format_address(source), format_address(target));
    let table = std::fs::read_to_string("/proc/net/tcp").ok()?;
    let inode = table.lines().find(|line| line.contains(&addresses))?.split_whitespace().nth(9)?;
    let socket = std::path::PathBuf::from(format!("socket:[{inode}]"));
    pids.iter().position(|pid| {
        let mut files =
            std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| std::fs::read_link(file.path()).is_ok_and(|target| target == socket))
    })
}

async fn forward_bytes(
    mut reader: tcp::ReadHalf<'_>,
    mut writer: tcp::WriteHalf<'_>,
    link: Option<(usize, usize)>,
    mut cut_links: watch::Receiver<Links>,
) {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = reader.read(&mut buffer).await.unwrap_or(0);
        let _ = cut_links.wait_for(|links| link.is_none_or(|link| !links.contains(&link))).await;
        if length == 0 || writer.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}

impl Network {
    pub fn start(node_count: usize) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let network = Self {
            runtime: runtime.unwrap(),
            subnet: [rand::random_range(1..255), rand::random()],
            cut_links: watch::Sender::default(),
            pids: Arc::new(Mutex::new(vec![0; node_count])),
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
        self.pids.lock()[node] = pid;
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
        let (cut_links, pids) = (self.cut_links.subscribe(), self.pids.clone());
        self.runtime.spawn(async move {
            loop {
                let Ok((mut client, source)) = listener.accept().await else {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    continue;
                };
                let (cut_links, pids) = (cut_links.clone(), pids.lock().clone());
                tokio::spawn(async move {
                    let mut server = TcpStream::connect(upstream).await.ok()?;
                    let mut peer = None;
                    if port == PEER_PORT {
                        // A read of the socket table can miss a line while the table changes.
                        let find = move || (0..3).find_map(|_| find_owner(source, address, &pids));
                        peer = Some(tokio::task::spawn_blocking(find).await.ok()??);
                    }
                    client.set_nodelay(true).and(server.set_nodelay(true)).ok()?;
                    let (client, server) = (client.split(), server.split());
                    let (inbound, outbound) = peer.map(|peer| ((peer, node), (node, peer))).unzip();
                    tokio::select! {
                        () = forward_bytes(client.0, server.1, inbound, cut_links.clone()) => None,
                        () = forward_bytes(server.0, client.1, outbound, cut_links) => Some(()),
                    }
                });
            }
        });
    }
}
