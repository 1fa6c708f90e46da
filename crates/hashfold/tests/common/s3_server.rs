//! A real S3 server on loopback, behind a proxy that records requests and injects faults.

use super::wait_for;
use parking_lot::Mutex;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::{fs, thread, time::Duration};

pub const ACCESS_KEY_ID: &str = "test-key-id";
pub const SECRET_ACCESS_KEY: &str = "test-secret-key";
/// With 0, rclone expires its cache in a busy loop, which starves requests.
const DIRECTORY_CACHE_TIME: Duration = Duration::from_millis(100);

/// Returns once every server shows the earlier changes to its files.
pub fn wait_for_cache_expiry() {
    thread::sleep(DIRECTORY_CACHE_TIME);
}

pub enum Fault {
    /// Answers with this status line, these headers and this body.
    Respond(&'static str, String, String),
    /// Closes the connection after this many bytes of the response.
    Disconnect(u64),
    /// Sends the server's response to this channel instead of the client.
    Capture(mpsc::Sender<String>),
    /// Selects the fault in the thread of this request, so it may block.
    Defer(Box<dyn FnOnce() -> Option<Fault> + Send>),
}

/// Receives a request's head.
type FaultSelector = Box<dyn FnMut(&str) -> Option<Fault> + Send>;

#[derive(Default)]
struct ProxyState {
    request_heads: Vec<String>,
    select_fault: Option<FaultSelector>,
}

pub struct S3Server {
    pub endpoint: String,
    process: Child,
    state: Arc<Mutex<ProxyState>>,
}

fn relay_request(client: TcpStream, address: &str, state: &Mutex<ProxyState>) -> io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(&client), String::new());
    while reader.read_line(&mut head)? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    let fault = {
        let mut state = state.lock();
        state.request_heads.push(head.clone());
        state.select_fault.as_mut().and_then(|select| select(&head))
    };
    let fault = match fault {
        Some(Fault::Defer(select)) => select(),
        fault => fault,
    };
    let limit = match fault {
        Some(Fault::Respond(status, headers, body)) => {
            let headers = format!("{headers}connection: close\r\ncontent-length: {}", body.len());
            return write!(&client, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}");
        }
        Some(Fault::Disconnect(limit)) => limit,
        Some(Fault::Capture(_) | Fault::Defer(_)) | None => u64::MAX,
    };
    let mut server = TcpStream::connect(address)?;
    server.write_all(head.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes())?;
    server.write_all(&body)?;
    if let Some(Fault::Capture(sender)) = fault {
        return sender.send(io::read_to_string(server)?).map_err(io::Error::other);
    }
    io::copy(&mut server.take(limit), &mut &client)?;
    client.shutdown(Shutdown::Both)
}

impl S3Server {
    /// Serves each directory in `root` as a bucket.
    pub fn start(root: &Path) -> Self {
        fs::create_dir_all(root).unwrap();
        let log_path = root.with_extension("log");
        let process = Command::new("rclone")
            .args(["serve", "s3", "--addr=127.0.0.1:0", "--config="])
            .arg(format!("--dir-cache-time={}ms", DIRECTORY_CACHE_TIME.as_millis()))
            .arg(format!("--auth-key={ACCESS_KEY_ID},{SECRET_ACCESS_KEY}"))
            .arg(root)
            .stdin(Stdio::null())
            .stderr(fs::File::create(&log_path).unwrap())
            .spawn()
            .expect("rclone is on PATH");
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let server = Self { endpoint, process, state: Arc::default() };
        let address: Arc<str> = wait_for("rclone's address", || {
            let log = fs::read_to_string(&log_path).ok()?;
            Some(log.split_once("http://")?.1.split_once('/')?.0.into())
        });
        let state = server.state.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (address, state) = (address.clone(), state.clone());
                thread::spawn(move || relay_request(client, &address, &state));
            }
        });
        server
    }

    pub fn inject_faults(&self, select: impl FnMut(&str) -> Option<Fault> + Send + 'static) {
        self.state.lock().select_fault = Some(Box::new(select));
    }

    /// The heads of the requests since the last call.
    pub fn take_requests(&self) -> Vec<String> {
        std::mem::take(&mut self.state.lock().request_heads)
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
