//! An S3 server on loopback, behind a proxy that records requests and injects faults.

mod embedded;

use super::wait_for;
use embedded::EmbeddedServer;
use parking_lot::Mutex;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::{fs, thread, time::Duration};
use tokio::net::TcpSocket;

pub const ACCESS_KEY_ID: &str = "test-key-id";
pub const SECRET_ACCESS_KEY: &str = "test-secret-key";
/// If set, the tests that any server can serve use rclone and SeaweedFS instead of [`EmbeddedServer`].
const EXTERNAL_SERVER_VARIABLE: &str = "HASHFOLD_EXTERNAL_S3_SERVERS";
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

enum Backend {
    Embedded(EmbeddedServer),
    Process(Child),
}

pub struct S3Server {
    pub endpoint: String,
    backend: Backend,
    port_reservations: Vec<TcpSocket>,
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
    /// Serves the empty bucket `data`, and enforces conditional writes. Anonymous requests may do
    /// everything.
    pub fn start_conditional(root: &Path) -> Self {
        match std::env::var_os(EXTERNAL_SERVER_VARIABLE) {
            Some(_) => Self::start_seaweedfs(root),
            None => Self::start_embedded(root, true),
        }
    }

    /// Serves the empty bucket `data`, and ignores the conditions of writes.
    pub fn start_unconditional(root: &Path) -> Self {
        fs::create_dir_all(root.join("data")).unwrap();
        match std::env::var_os(EXTERNAL_SERVER_VARIABLE) {
            Some(_) => Self::start(root),
            None => Self::start_embedded(root, false),
        }
    }

    fn start_embedded(root: &Path, enforces_conditions: bool) -> Self {
        fs::create_dir_all(root.join("data")).unwrap();
        let server = EmbeddedServer::start(root, enforces_conditions);
        let address = Arc::<str>::from(server.address.to_string());
        Self::start_proxy(Backend::Embedded(server), || Some(address.clone()))
    }

    /// Serves each directory in `root` as a bucket, with rclone.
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
        Self::start_proxy(Backend::Process(process), || {
            let log = fs::read_to_string(&log_path).ok()?;
            Some(log.split_once("http://")?.1.split_once('/')?.0.into())
        })
    }

    fn start_seaweedfs(root: &Path) -> Self {
        fs::create_dir_all(root).unwrap();
        let identities = serde_json::json!({"identities": [
            {"name": "anonymous", "actions": ["Admin"]},
            {"name": "test", "actions": ["Admin"],
             "credentials": [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]},
        ]});
        fs::write(root.join("s3.json"), identities.to_string()).unwrap();
        let reservations = [(); 8].map(|()| reserve_port());
        let ports = reservations.each_ref().map(|socket| socket.local_addr().unwrap().port());
        let mut command = Command::new("weed");
        command.args(["server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]);
        command.args(["-dir=.", "-master.volumeSizeLimitMB=64", "-volume.max=100"]);
        command.args(["-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        command.args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]);
        for (service, ports) in ["s3", "master", "volume", "filer"].iter().zip(ports.chunks(2)) {
            command.arg(format!("-{service}.port={}", ports[0]));
            command.arg(format!("-{service}.port.grpc={}", ports[1]));
        }
        let log = fs::File::create(root.join("server.log")).unwrap();
        command.current_dir(root).stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        let address = format!("127.0.0.1:{}", ports[0]);
        let backend = Backend::Process(command.spawn().expect("weed is on PATH"));
        let mut server = Self::start_proxy(backend, || Some(address.as_str().into()));
        server.port_reservations.extend(reservations);
        // The S3 port opens before the filer and the volumes are ready, so the first requests may fail.
        super::wait_until("a successful write", || {
            if let Backend::Process(process) = &mut server.backend
                && let Some(status) = process.try_wait().unwrap()
            {
                let log = fs::read_to_string(root.join("server.log")).unwrap();
                panic!("weed has ended with {status}:\n{log}");
            }
            let send_request =
                |route, body| super::send_request(&server.endpoint, None, route, body);
            TcpStream::connect(&address).is_ok()
                && matches!(send_request("PUT /data", b"").status, 200 | 409)
                && send_request("PUT /data/first-write", &[0; 1 << 20]).status == 200
        });
        server.take_requests();
        server
    }

    fn start_proxy(backend: Backend, find_address: impl FnMut() -> Option<Arc<str>>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let server =
            Self { endpoint, backend, port_reservations: Vec::new(), state: Arc::default() };
        let address = wait_for("the S3 server's address", find_address);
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

/// While this socket is open, Linux assigns its port to no other socket. It does not listen, so a server
/// that names the port and sets `SO_REUSEADDR` can.
fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

impl Drop for S3Server {
    fn drop(&mut self) {
        if let Backend::Process(process) = &mut self.backend {
            _ = process.kill();
            _ = process.wait();
        }
    }
}
