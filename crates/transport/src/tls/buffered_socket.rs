//! A socket whose read buffer exists only while it has unread bytes.
//!
//! rustls reads a few kilobytes with each system call. A permanent buffer would prevent that too, but
//! would take new pages for each of a thousand connections, whereas the allocator reuses this one.

use bytes::Buf;
use std::io::{self, Cursor, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct BufferedSocket {
    socket: TcpStream,
    input: Option<Cursor<Vec<u8>>>,
}

impl BufferedSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, input: None }
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut input = match self.input.take() {
            Some(input) => input,
            None => {
                ready!(self.socket.poll_read_ready(context))?;
                let mut buffer = Vec::with_capacity(BUFFER_BYTES);
                ready!(pin!(self.socket.read_buf(&mut buffer)).poll(context))?;
                Cursor::new(buffer)
            }
        };
        let length = input.remaining().min(output.remaining());
        output.put_slice(&input.chunk()[..length]);
        input.advance(length);
        self.input = input.has_remaining().then_some(input);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
