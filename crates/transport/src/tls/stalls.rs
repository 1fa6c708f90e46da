//! Notices a connection whose packets the peer's kernel does not acknowledge.
//!
//! A connection keeps its recent packets until they are acknowledged. The kernel's own state tells
//! when, so this costs up to two system calls a tick for each connection in use, and no packet.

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
/// Four retransmissions in a row have failed by then. A peer that is only busy or paused still
/// acknowledges packets and answers window probes.
const BLOCKAGE_TICK_COUNT: u32 = 50;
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
        // If a filter on this machine drops the packets, the kernel counts its attempts as probes.
        libc::tcp_info { tcpi_retransmits: 1.., .. } | libc::tcp_info { tcpi_probes: 2.., .. } => {
            SocketState::Retransmitting
        }
        _ if info.tcpi_unacked > 0 || read_queued_bytes(socket) > 0 => SocketState::Sending,
        _ => SocketState::Acknowledged,
    }
}

#[cfg(target_os = "linux")]
fn read_queued_bytes(socket: RawFd) -> libc::c_int {
    let mut size_bytes: libc::c_int = 0;
    // SAFETY: the call writes one `c_int`. After an error `size_bytes` stays 0.
    unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &mut size_bytes) };
    size_bytes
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

    /// Returns whether the connection must be added to the [`StallMonitor`]. `packet` is `None` if
    /// it cannot take a detour.
    pub fn push_packet(&mut self, packet: Option<Packet>) -> bool {
        // The sender repeats those of a stalled connection itself.
        if let Some(packet) = packet.filter(|_| !self.is_stalled) {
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
            // A peer that has failed is found silent first.
            let silent_tick_count = core.get_silence_timeout().div_duration_f64(TICK_INTERVAL);
            let blockage_tick_count = BLOCKAGE_TICK_COUNT.max(2 * silent_tick_count as u32);
            connections.retain(|connection| {
                let has_queue = connection.has_queued_packets();
                let mut retained = connection.retained_packets.lock();
                let (packets, is_watched) = (retained.handle_tick(has_queue), retained.is_watched);
                let is_blocked = retained.failing_tick_count == blockage_tick_count;
                drop(retained);
                if is_blocked {
                    core.report_blockage(connection.peer);
                }
                for (_, packet) in packets {
                    core.repeat_stalled_packet(connection.peer, packet);
                }
                is_watched
            });
        }
    }
}
