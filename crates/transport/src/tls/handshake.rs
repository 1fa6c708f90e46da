//! Opens an authenticated connection.
//!
//! 1. The client sends `MAGIC` and the lane in plain text, so that the server can move the socket
//!    to that lane's thread before it spends CPU on TLS.
//! 2. TLS 1.3, with certificates on both sides.
//! 3. Each side sends a length-prefixed message: the protocol version, a `Hello` and its cluster ID.

use super::buffered_socket::BufferedSocket;
use super::credentials::get_peer_name;
use crate::cluster_id::ClusterId;
use crate::{FencingToken, Lane};
use hashfold_model::{NodeIndex, wire};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Raise it when the framing or the encoding of any `Rpc` changes after a release.
/// `tests/protocol_schema.rs` checks the encodings.
pub const PROTOCOL_VERSION: u8 = 9;
const MAGIC: &[u8; 8] = b"hashfold";
const LANES: [Lane; 3] = [Lane::Urgent, Lane::Small, Lane::Bulk];
const TLS_BUFFER_BYTES: usize = 256 << 10;

pub(crate) type Stream = tokio_rustls::TlsStream<BufferedSocket>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub index: NodeIndex,
    /// Where the sender listens, so that it can be called before it is a member.
    pub address: String,
    /// Random, so that peers notice a restart.
    pub process_nonce: u64,
    /// `None` until the cluster has admitted the sender's disk at `address`.
    pub token: Option<FencingToken>,
}

pub(crate) struct Handshaker {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub hello: Mutex<Hello>,
    pub cluster_id: ClusterId,
    pub protocol_version: u8,
}

/// An error of this kind is a misconfiguration, which the operator must see.
pub(crate) const REFUSAL_KIND: io::ErrorKind = io::ErrorKind::Unsupported;

pub(crate) fn create_refusal(message: String) -> io::Error {
    io::Error::new(REFUSAL_KIND, message)
}

fn explain_tls_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|source| source.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(reason)) => {
            create_refusal(format!("the peer has the credentials of another cluster ({reason})"))
        }
        Some(reason) => create_refusal(format!("the TLS handshake failed ({reason})")),
        None => error,
    }
}

fn prepare_socket(socket: TcpStream) -> io::Result<BufferedSocket> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    // Frees the connections of a machine that vanished.
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(600)))?;
    // Keeps unsent bytes in the encoder, where small packets can overtake them. It is only a hint.
    #[cfg(target_os = "linux")]
    let _ = options.set_tcp_notsent_lowat(TLS_BUFFER_BYTES as u32);
    Ok(BufferedSocket::new(socket))
}

/// Reads the client's plain-text prefix.
pub(crate) async fn read_lane(socket: &mut TcpStream) -> io::Result<Lane> {
    let mut prefix = [0; MAGIC.len() + 1];
    socket.read_exact(&mut prefix).await?;
    let lane = LANES.get(usize::from(prefix[MAGIC.len()])).filter(|_| prefix.starts_with(MAGIC));
    lane.copied().ok_or_else(|| io::Error::other("the client is not a Hashfold node"))
}

impl Handshaker {
    pub async fn connect(
        &self,
        socket: TcpStream,
        lane: Lane,
        expected_index: NodeIndex,
    ) -> io::Result<(Stream, Hello)> {
        let mut socket = prepare_socket(socket)?;
        socket.write_all(&[&MAGIC[..], &[lane as u8]].concat()).await?;
        let stream = self.connector.connect(get_peer_name(), socket).await;
        let mut stream = Stream::from(stream.map_err(explain_tls_error)?);
        let hello = self.exchange_hello(&mut stream).await?;
        let index = hello.index;
        if index != expected_index {
            return Err(create_refusal(format!("the peer is node {index}, not {expected_index}")));
        }
        Ok((stream, hello))
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Stream, Hello)> {
        let stream = self.acceptor.accept(prepare_socket(socket)?).await;
        let mut stream = Stream::from(stream?);
        let hello = self.exchange_hello(&mut stream).await?;
        Ok((stream, hello))
    }

    async fn exchange_hello(&self, stream: &mut Stream) -> io::Result<Hello> {
        match stream {
            Stream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES)),
            Stream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES)),
        }
        let hello = (self.hello.lock().clone(), self.cluster_id.get());
        let hello = wire::encode_versioned(self.protocol_version, &hello);
        let length = u16::try_from(hello.len()).map_err(io::Error::other)?;
        stream.write_all(&[&length.to_le_bytes()[..], &hello].concat()).await?;
        stream.flush().await?;
        let mut reply = vec![0; usize::from(stream.read_u16_le().await?)];
        stream.read_exact(&mut reply).await?;
        let supported = self.protocol_version;
        if let Some(version) = reply.first().filter(|version| **version != supported) {
            return Err(create_refusal(format!(
                "the peer uses protocol version {version}, and this node uses {supported}"
            )));
        }
        let (hello, cluster_id) =
            wire::decode_versioned(supported, &reply).map_err(io::Error::other)?;
        self.cluster_id
            .check_peer(cluster_id)
            .map_err(|error| create_refusal(error.to_string()))?;
        Ok(hello)
    }
}
