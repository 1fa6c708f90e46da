//! One TLS connection: its send queue, and the task that moves bytes in both directions.
//!
//! The client side sends requests and the server side sends replies. Either may send one-way
//! messages. A full queue refuses everything but replies. On a server it stops the reading of
//! requests instead, so no reply is dropped; the client always reads, so that cannot deadlock.

use super::framing::{Decoder, Encoder, Segments};
use super::handshake::Stream;
use super::stalls::{RetainedPackets, StallMonitor};
use crate::cluster_id::ClusterId;
use crate::coalescing::wake_after_poll;
use crate::core::Core;
use crate::packet::{Channel, Header, Message, Packet};
use crate::{CallError, Lane};
use futures::task::AtomicWaker;
use hashfold_model::NodeIndex;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::sync::Notify;

/// One turn of the connection's task reads at most this much before it writes.
const MAX_READ_BYTES_PER_TURN: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Client,
    Server,
}

pub(crate) struct Connection {
    pub peer: NodeIndex,
    pub lane: Lane,
    side: Side,
    cluster_id: ClusterId,
    /// A node that joins a cluster keeps its connections, so the handshake does not suffice.
    sent_cluster_id: AtomicU64,
    /// `None` once closed.
    encoder: Mutex<Option<Encoder>>,
    writer: AtomicWaker,
    closure: Notify,
    is_recently_used: AtomicBool,
    pub(super) retained_packets: Mutex<RetainedPackets>,
    stall_monitor: Weak<StallMonitor>,
    weak_self: Weak<Self>,
}

impl Channel for Connection {
    fn send_packet(&self, packet: Packet) -> Result<(), CallError> {
        let node = self.peer;
        let mut guard = self.encoder.lock();
        let Some(encoder) = guard.as_mut() else {
            return Err(CallError::Unreachable { node, reason: "the connection closed".into() });
        };
        // The limit applies to earlier packets, so that a message of any size can be sent. A ping
        // has no body, and must pass.
        let is_request = matches!(packet.header, Header::Direct(Message::Request { .. }));
        if (self.side == Side::Client || is_request)
            && !packet.body.is_empty()
            && self.is_full(encoder)
        {
            return Err(CallError::QueueFull { node });
        }
        if let Some(cluster_id) = self.cluster_id.get()
            && self.sent_cluster_id.swap(cluster_id, Ordering::Relaxed) != cluster_id
        {
            encoder.push_packet(self.lane, Header::ClusterId(cluster_id).into());
        }
        let is_relayed = matches!(packet.header, Header::Forward { .. } | Header::Forwarded { .. });
        let is_monitored = self.lane != Lane::Urgent;
        let retained = (is_monitored && packet.can_detour()).then(|| packet.clone());
        encoder.push_packet(self.lane, packet);
        drop(guard);
        if is_monitored
            && self.retained_packets.lock().push_packet(retained)
            && let Some((monitor, connection)) =
                self.stall_monitor.upgrade().zip(self.weak_self.upgrade())
        {
            monitor.watch_connection(connection);
        }
        self.is_recently_used.store(true, Ordering::Relaxed);
        match self.writer.take() {
            Some(waker) if is_relayed => wake_after_poll(waker),
            Some(waker) => waker.wake(),
            None => {}
        }
        Ok(())
    }

    fn find_stalled_peer(&self) -> Option<NodeIndex> {
        self.retained_packets.lock().is_stalled().then_some(self.peer)
    }
}

impl Connection {
    pub(super) fn new(
        peer: NodeIndex,
        lane: Lane,
        side: Side,
        cluster_id: &ClusterId,
        stall_monitor: &Arc<StallMonitor>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|weak_self| Self {
            peer,
            lane,
            side,
            cluster_id: cluster_id.clone(),
            sent_cluster_id: AtomicU64::new(0),
            encoder: Mutex::new(Some(Encoder::default())),
            writer: AtomicWaker::new(),
            closure: Notify::new(),
            is_recently_used: AtomicBool::new(true),
            retained_packets: Mutex::default(),
            stall_monitor: Arc::downgrade(stall_monitor),
            weak_self: weak_self.clone(),
        })
    }

    pub fn has_queued_packets(&self) -> bool {
        self.encoder.lock().as_ref().is_some_and(|queue| queue.get_queued_bytes() > 0)
    }

    fn is_full(&self, encoder: &Encoder) -> bool {
        let limit_bytes = if self.lane == Lane::Urgent { 64 << 20 } else { 512 << 20 };
        encoder.get_queued_bytes() >= limit_bytes
    }

    /// Drops the queued packets, and ends `wait_until_closed`.
    pub fn close(&self) {
        self.encoder.lock().take();
        self.retained_packets.lock().socket = None;
        self.closure.notify_one();
    }

    pub async fn wait_until_closed(&self) {
        self.closure.notified().await;
    }

    /// Returns whether a packet was queued or received since the last call.
    pub fn take_usage_flag(&self) -> bool {
        self.is_recently_used.swap(false, Ordering::Relaxed)
    }

    /// Exchanges packets until the connection fails.
    pub async fn exchange_packets(self: &Arc<Self>, core: &Arc<Core>, stream: Stream) -> io::Error {
        core.traffic.connection_count.fetch_add(1, Ordering::Relaxed);
        let mut driver = Driver {
            connection: self,
            channel: self.clone(),
            core,
            stream,
            decoder: Decoder::default(),
            packets: Vec::new(),
            peer_cluster_id: None,
            output: Segments::default(),
        };
        loop {
            if let Err(error) = poll_fn(|context| driver.poll_turn(context)).await {
                return error;
            }
            // Lets the runnable tasks add their packets to the next write.
            tokio::task::yield_now().await;
            if let Err(error) = poll_fn(|context| Poll::Ready(driver.write_frames(context))).await {
                return error;
            }
        }
    }
}

struct Driver<'a> {
    connection: &'a Connection,
    channel: Arc<dyn Channel>,
    core: &'a Arc<Core>,
    stream: Stream,
    decoder: Decoder,
    packets: Vec<Packet>,
    peer_cluster_id: Option<u64>,
    /// Frames that TLS has not accepted yet.
    output: Segments,
}

impl Driver<'_> {
    /// Reads and finishes earlier writes. Ready when there is more to do without waiting.
    fn poll_turn(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let connection = self.connection;
        connection.writer.register(context.waker());
        let is_throttled = connection.side == Side::Server
            && connection.encoder.lock().as_ref().is_some_and(|queue| connection.is_full(queue));
        let has_more_input = !is_throttled && self.read_packets(context)?;
        let is_writable = self.poll_flush(context)?.is_ready();
        if has_more_input || is_writable && connection.has_queued_packets() {
            Poll::Ready(Ok(()))
        } else {
            Poll::Pending
        }
    }

    /// Returns whether it stopped at the limit of a turn.
    fn read_packets(&mut self, context: &mut Context) -> io::Result<bool> {
        let Connection { peer, lane, side, .. } = *self.connection;
        let mut read_bytes = 0;
        while read_bytes < MAX_READ_BYTES_PER_TURN {
            let Poll::Ready(input) = Pin::new(&mut self.stream).poll_fill_buf(context) else {
                break;
            };
            let input = input?;
            let input_bytes = input.len();
            if input_bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.decoder.decode(input, &mut self.packets).map_err(io::Error::other)?;
            Pin::new(&mut self.stream).consume(input_bytes);
            read_bytes += input_bytes;
            for packet in self.packets.drain(..) {
                if let Header::ClusterId(cluster_id) = packet.header {
                    self.peer_cluster_id = Some(cluster_id);
                    continue;
                }
                let local = &self.connection.cluster_id;
                local.check_peer(self.peer_cluster_id).map_err(io::Error::other)?;
                self.core.handle_packet(peer, lane, packet, &self.channel);
            }
        }
        // Part of a long reply is a round trip too, on a link too congested for timely pongs.
        if read_bytes > 0 && side == Side::Client {
            self.core.record_round_trip(peer);
            self.connection.is_recently_used.store(true, Ordering::Relaxed);
        }
        Ok(read_bytes >= MAX_READ_BYTES_PER_TURN)
    }

    fn write_frames(&mut self, context: &mut Context) -> io::Result<()> {
        if self.output.is_empty()
            && let Some(encoder) = self.connection.encoder.lock().as_mut()
        {
            encoder.take_frames(&mut self.output);
            let write_count = u64::from(!self.output.is_empty());
            self.core.traffic.write_count.fetch_add(write_count, Ordering::Relaxed);
        }
        let _: Poll<()> = self.poll_flush(context)?;
        Ok(())
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            let slices = self.output.get_slices();
            match ready!(Pin::new(&mut self.stream).poll_write_vectored(context, &slices))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.output.advance(written_bytes),
            }
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }
}
