//! A minimal HTTP/1.1 connection, so that the generator takes little of the machine that it measures.

use anyhow::{Context, Result, ensure};
use hashfold_client::api::binary::MEDIA_TYPE;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

trait Socket: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Socket for T {}

pub struct Connection {
    stream: Box<dyn Socket>,
    buffer: Vec<u8>,
}

/// The start of every request with `key_count` keys.
pub fn encode_request_head(token: &str, key_count: u32) -> String {
    format!(
        "POST /v1/lookups HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\
         content-type: {MEDIA_TYPE}\r\naccept: {MEDIA_TYPE}\r\ncontent-length: {}\r\n\r\n",
        32 * key_count
    )
}

/// The status, and the range of the body. `None` if the head is incomplete.
fn parse_head(bytes: &[u8]) -> Result<Option<(u16, std::ops::Range<usize>)>> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(start) = response.parse(bytes)? else { return Ok(None) };
    let mut headers = response.headers.iter();
    let length = headers.find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length: usize = str::from_utf8(length.context("no content-length")?.value)?.parse()?;
    Ok(Some((response.code.unwrap_or_default(), start..start + length)))
}

impl Connection {
    /// `endpoint` is `http://HOST:PORT` or `https://HOST:PORT`.
    pub async fn open(endpoint: &str, connector: TlsConnector) -> Result<Self> {
        let (scheme, address) = endpoint.split_once("://").context("the endpoint has no scheme")?;
        let (host, _) = address.rsplit_once(':').context("the endpoint has no port")?;
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let stream: Box<dyn Socket> = match scheme {
            "https" => Box::new(connector.connect(host.to_owned().try_into()?, stream).await?),
            _ => Box::new(stream),
        };
        Ok(Self { stream, buffer: Vec::with_capacity(16 << 10) })
    }

    /// Returns the body of a successful response.
    pub async fn exchange(&mut self, request: &[u8]) -> Result<&[u8]> {
        self.stream.write_all(request).await?;
        self.stream.flush().await?;
        self.buffer.clear();
        loop {
            ensure!(self.stream.read_buf(&mut self.buffer).await? > 0, "the connection closed");
            if let Some((status, body)) = parse_head(&self.buffer)?
                && body.end <= self.buffer.len()
            {
                ensure!(status == 200, "status is {status}");
                return Ok(&self.buffer[body]);
            }
        }
    }
}
