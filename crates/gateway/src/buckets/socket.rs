//! TCP connections that send nothing after a write's deadline.

use super::lease::WriteDeadline;
use futures::future::BoxFuture;
use hyper::Uri;
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::rt::TokioIo;
use std::task::{Context, Poll};
use std::{error::Error, io, pin::Pin, time::Duration};
use tokio::net::TcpStream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct SocketConnector {
    connector: HttpConnector,
    deadline: Option<WriteDeadline>,
}

impl SocketConnector {
    pub fn new(deadline: Option<WriteDeadline>) -> Self {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        // The kernel would retransmit a request for minutes, even while the process is stopped.
        #[cfg(target_os = "linux")]
        connector.set_tcp_user_timeout(
            deadline.is_some().then_some(hashfold_client::api::BUCKET_SEND_TIMEOUT),
        );
        Self { connector, deadline }
    }
}

impl tower_service::Service<Uri> for SocketConnector {
    type Response = Socket;
    type Error = Box<dyn Error + Send + Sync>;
    type Future = BoxFuture<'static, Result<Socket, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.connector.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (connecting, deadline) = (self.connector.call(uri), self.deadline.clone());
        Box::pin(async move {
            let stream = connecting.await?;
            if deadline.is_some() {
                // Closing the socket then discards its unsent bytes.
                stream.inner().set_zero_linger()?;
            }
            Ok(Socket { stream, deadline })
        })
    }
}

pub struct Socket {
    stream: TokioIo<TcpStream>,
    deadline: Option<WriteDeadline>,
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        self.stream.connected()
    }
}

impl Read for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl Write for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    /// After a pause of the process, this can run before the timer that cancels the write.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.deadline.as_ref().is_some_and(WriteDeadline::has_passed) {
            return Poll::Ready(Err(io::Error::other("the lease of the write has expired")));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
