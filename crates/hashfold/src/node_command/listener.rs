//! Listening sockets, and the HTTP server on them.

use anyhow::{Context, Result};
use axum::serve::{Listener, ListenerExt};
use futures::future::BoxFuture;
use futures::{StreamExt, stream::FuturesUnordered};
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig, server::TlsStream};

/// Every node of a large cluster may connect at once.
const BACKLOG: i32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PENDING_HANDSHAKES: usize = 4096;

pub fn bind_listener(address: SocketAddr) -> Result<std::net::TcpListener> {
    let bind = || -> io::Result<_> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

/// Serves `router` until `shutdown` ends and the requests in progress have finished.
pub async fn serve_api(
    listener: std::net::TcpListener,
    tls: Option<ServerConfig>,
    router: axum::Router,
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    // A failure only means that the connection has closed.
    let listener = TcpListener::from_std(listener)?.tap_io(|socket| drop(socket.set_nodelay(true)));
    match tls {
        None => axum::serve(listener, router).with_graceful_shutdown(shutdown).await,
        Some(config) => {
            let acceptor = Arc::new(config).into();
            let listener = TlsListener { listener, acceptor, handshakes: FuturesUnordered::new() };
            axum::serve(listener, router).with_graceful_shutdown(shutdown).await
        }
    }
}

type TlsConnection = (TlsStream<TcpStream>, SocketAddr);

/// Runs handshakes concurrently, so that a slow client delays no other.
struct TlsListener<L> {
    listener: L,
    acceptor: TlsAcceptor,
    handshakes: FuturesUnordered<BoxFuture<'static, io::Result<TlsConnection>>>,
}

impl<L: Listener<Io = TcpStream, Addr = SocketAddr>> Listener for TlsListener<L> {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> TlsConnection {
        loop {
            let has_capacity = self.handshakes.len() < MAX_PENDING_HANDSHAKES;
            tokio::select! {
                biased;
                Some(result) = self.handshakes.next() => match result {
                    Ok(connection) => return connection,
                    Err(error) => tracing::debug!(%error, "a client's TLS handshake failed"),
                },
                (socket, address) = self.listener.accept(), if has_capacity => {
                    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket));
                    self.handshakes.push(Box::pin(async move { Ok((handshake.await??, address)) }));
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
