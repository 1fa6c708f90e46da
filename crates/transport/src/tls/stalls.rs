//! Notices a connection whose packets the peer's kernel does not acknowledge.
//!
//! A connection keeps its recent packets until they are acknowledged. The kernel's own state tells
//! when, so this costs one system call a tick for each connection in use, and no packet.

use super::connection::Connection;
use crate::core::Core;
use crate::liveness::TICK_INTERVAL;
use crate::packet::Packet;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::mem::take;
use std::os::fd::RawFd;
use std::sync::Arc;
use tokio::sync::Notify;

/// TCP retransmits after at least 200 ms. The second tick gives that packet time to arrive.
const RETRANSMISSION_TICK_COUNT: u32 = 2;
const CONNECTION_TICK_COUNT: u32 = 3;
/// A connection that is never idle keeps only its latest packets.
const MAX_RETAINED_TICK_COUNT: u32 = 10;
const MAX_RETAINED_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SocketState {
    Acknowledged,
    Sending,
    Connecting,
    Retransmitting,
}

/// A descriptor that was closed meanwhile gives an error or another socket's state, which costs at
/// most a repetition.
#[cfg(target_os = "linux")]
fn read_socket_state(socket: RawFd) -> SocketState {
    const TCP_SYN_SENT: u8 = 2;
    // SAFETY: the struct has only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (output, mut length) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the call writes at most `length` bytes to `output`. After an error `info` stays 0.
    unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, output, &mut length) };
    match info {
        libc::tcp_info { tcpi_state: TCP_SYN_SENT, .. } => SocketState::Connecting,
        libc::tcp_info { tcpi_retransmits: 1.., .. } => SocketState::Retransmitting,
        libc::tcp_info { tcpi_unacked: 1.., .. } => SocketState::Sending,
        _ => SocketState::Acknowledged,
    }
}

#[cfg(not(target_os = "linux"))]
fn read_socket_state(_socket: RawFd) -> SocketState {
    SocketState::Acknowledged
}

/// One connection's packets that may not have arrived.
#[derive(Default)]
pub(super) struct RetainedPackets {
    pub socket: Option<RawFd>,
    /// Each with the tick after which it was sent.
    packets: VecDeque<(u32, Packet)>,
    size_bytes: usize,
    tick: u32,
    failing_tick_count: u32,
    is_stalled: bool,
    is_watched: bool,
}

impl RetainedPackets {
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Returns whether the connection must be added to the [`StallMonitor`].
    pub fn push_packet(&mut self, packet: Packet) -> bool {
        // The sender repeats these itself.
        if !self.is_stalled {
            self.size_bytes += packet.body.len();
            self.packets.push_back((self.tick, packet));
            self.release_packets(u32::MAX);
        }
        !std::mem::replace(&mut self.is_watched, true)
    }

    fn release_packets(&mut self, max_age: u32) {
        while let Some((_, packet)) = self.packets.pop_front_if(|(tick, _)| {
            self.tick - *tick > max_age || self.size_bytes > MAX_RETAINED_BYTES
        }) {
            self.size_bytes -= packet.body.len();
        }
    }

    /// Returns the packets to repeat. `has_queue` tells whether the kernel has yet to get some.
    fn handle_tick(&mut self, has_queue: bool) -> VecDeque<(u32, Packet)> {
        self.tick += 1;
        let state = self.socket.map_or(SocketState::Acknowledged, read_socket_state);
        let tick_limit = match state {
            SocketState::Connecting => Some(CONNECTION_TICK_COUNT),
            SocketState::Retransmitting => Some(RETRANSMISSION_TICK_COUNT),
            SocketState::Sending | SocketState::Acknowledged => None,
        };
        self.failing_tick_count = tick_limit.map_or(0, |_| self.failing_tick_count + 1);
        self.is_stalled = tick_limit.is_some_and(|limit| self.failing_tick_count >= limit);
        if self.is_stalled {
            self.size_bytes = 0;
            return take(&mut self.packets);
        }
        if state == SocketState::Acknowledged && !has_queue {
            *self = Self { socket: self.socket, ..Self::default() };
        } else if tick_limit.is_none() {
            self.release_packets(MAX_RETAINED_TICK_COUNT);
        }
        VecDeque::new()
    }
}

/// The connections that have retained packets, or are stalled.
#[derive(Default)]
pub(super) struct StallMonitor {
    connections: Mutex<Vec<Arc<Connection>>>,
    wakeup: Notify,
}

impl StallMonitor {
    pub fn watch_connection(&self, connection: Arc<Connection>) {
        self.connections.lock().push(connection);
        self.wakeup.notify_one();
    }

    pub async fn run(&self, core: &Core) {
        let mut connections = Vec::<Arc<Connection>>::new();
        loop {
            if connections.is_empty() {
                self.wakeup.notified().await;
            }
            tokio::time::sleep(TICK_INTERVAL).await;
            connections.append(&mut self.connections.lock());
            connections.retain(|connection| {
                let has_queue = connection.has_queued_packets();
                let mut retained = connection.retained_packets.lock();
                let (packets, is_watched) = (retained.handle_tick(has_queue), retained.is_watched);
                drop(retained);
                for (_, packet) in packets {
                    core.repeat_stalled_packet(connection.peer, packet);
                }
                is_watched
            });
        }
    }
}
