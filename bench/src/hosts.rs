//! Keeps the benchmark's processes on separate machines in step.
//!
//! Every host runs the same command, and so calls the same methods in the same order. Host 0, the
//! *driver*, has a connection to each other host. When one process ends, the others get an error,
//! and stop their nodes. Without `--hosts`, this process is the only host.

use crate::manifest::Shard;
use crate::options::ClusterOptions;
use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::str::FromStr;
use std::time::Duration;

const DEFAULT_PORT: u16 = 7400;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a blocked read checks for a signal.
const READ_INTERVAL: Duration = Duration::from_millis(500);
const ROUND_TRIP_COUNT: usize = 50;

/// A node uses `port` and the next one. The driver listens on the one after those.
#[derive(Clone, Debug)]
pub struct HostAddress {
    pub name: String,
    pub port: u16,
}

impl FromStr for HostAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, port) = match text.split_once(':') {
            Some((name, port)) => (name, port.parse()?),
            None => (text, DEFAULT_PORT),
        };
        ensure!(!name.is_empty(), "the host name is empty");
        ensure!((1..=u16::MAX - 2).contains(&port), "port {port} is not from 1 to 65533");
        Ok(Self { name: name.into(), port })
    }
}

impl HostAddress {
    fn is_loopback(&self) -> bool {
        self.name.starts_with("127.") || self.name == "localhost"
    }

    pub fn get_endpoint(&self) -> String {
        let scheme = if self.is_loopback() { "http" } else { "https" };
        format!("{scheme}://{}:{}", self.name, self.port + 1)
    }
}

struct Connection {
    stream: TcpStream,
    peer_name: String,
}

impl Connection {
    fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nonblocking(false)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(READ_INTERVAL))?;
        Ok(Self { peer_name: stream.peer_addr()?.to_string(), stream })
    }

    fn send_value(&self, value: &impl Serialize) -> Result<()> {
        let body = postcard::to_vec(value)?;
        let frame = [&(body.len() as u64).to_le_bytes(), body.as_slice()].concat();
        (&self.stream)
            .write_all(&frame)
            .with_context(|| format!("cannot send to {}", self.peer_name))
    }

    fn receive_value<T: DeserializeOwned>(&self) -> Result<T> {
        let length = u64::from_le_bytes(self.read_bytes(8)?.as_slice().try_into()?);
        Ok(postcard::from_bytes(&self.read_bytes(length)?)?)
    }

    fn read_bytes(&self, length: u64) -> Result<Vec<u8>> {
        let (mut reader, mut bytes) = ((&self.stream).take(length), Vec::new());
        loop {
            match reader.read_to_end(&mut bytes) {
                Ok(_) if reader.limit() == 0 => return Ok(bytes),
                Ok(_) => bail!("the benchmark on {} has ended; see its output", self.peer_name),
                Err(error) if error.kind() == ErrorKind::WouldBlock => crate::check_interruption()?,
                Err(error) => {
                    return Err(error).context(format!("cannot receive from {}", self.peer_name));
                }
            }
        }
    }
}

pub struct Hosts {
    pub shard: Shard,
    /// On the driver, those to the other hosts in order. Elsewhere, the one to the driver.
    connections: Vec<Connection>,
}

impl Hosts {
    /// `description` holds the settings that must be equal on all hosts.
    pub fn connect(options: &ClusterOptions, description: &str) -> Result<Self> {
        let (Some(driver), Some(index)) = (options.hosts.first(), options.host_index) else {
            return Ok(Self { shard: Shard::WHOLE, connections: Vec::new() });
        };
        let shard = Shard { index, count: options.hosts.len() };
        let port = driver.port + 2;
        if index > 0 {
            let connect = || Ok(Some(TcpStream::connect((driver.name.as_str(), port))?));
            let name = format!("the driver at {}:{port}", driver.name);
            let connection =
                Connection::new(crate::wait_until(&name, CONNECTION_TIMEOUT, connect)?)?;
            connection.send_value(&(index, description))?;
            return Ok(Self { shard, connections: vec![connection] });
        }

        let address = if driver.is_loopback() { &driver.name } else { "0.0.0.0" };
        let listener = TcpListener::bind((address, port))
            .with_context(|| format!("cannot listen on {address}:{port}"))?;
        listener.set_nonblocking(true)?;
        let mut connections = std::collections::BTreeMap::new();
        while connections.len() + 1 < shard.count {
            let name = format!("a host besides {:?}", connections.keys());
            let accept = || Ok(Some(listener.accept()?.0));
            let mut connection =
                Connection::new(crate::wait_until(&name, CONNECTION_TIMEOUT, accept)?)?;
            let (index, host_description): (usize, String) = connection.receive_value()?;
            ensure!(
                host_description == description,
                "host {index} runs {host_description}, but the driver runs {description}"
            );
            connection.peer_name = format!("host {index}");
            let is_new = connections.insert(index, connection).is_none();
            ensure!(is_new, "two hosts have --host-index {index}");
        }
        Ok(Self { shard, connections: connections.into_values().collect() })
    }

    pub fn is_driver(&self) -> bool {
        self.shard.index == 0
    }

    /// Returns every host's value in order on the driver, and none elsewhere.
    pub fn gather_values<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        if !self.is_driver() {
            return self.connections[0].send_value(&value).map(|()| Vec::new());
        }
        let other_values = self.connections.iter().map(Connection::receive_value);
        std::iter::once(Ok(value)).chain(other_values).collect()
    }

    /// Calls `compute_value` on the driver, and returns its result on every host.
    pub fn broadcast_value<T: Serialize + DeserializeOwned>(
        &self,
        compute_value: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if !self.is_driver() {
            return self.connections[0].receive_value();
        }
        let value = compute_value()?;
        self.connections.iter().try_for_each(|connection| connection.send_value(&value))?;
        Ok(value)
    }

    /// Returns every host's value in order, on every host.
    pub fn exchange_values<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        let values = self.gather_values(value)?;
        self.broadcast_value(|| Ok(values))
    }

    /// Returns once every host has called it.
    pub fn synchronize(&self) -> Result<()> {
        self.exchange_values(()).map(drop)
    }

    /// Half of the median round trip between the driver and the other hosts. Only the driver's
    /// result is meaningful.
    pub fn measure_latency(&self) -> Result<Duration> {
        let mut round_trips = Vec::new();
        for connection in &self.connections {
            for _ in 0..ROUND_TRIP_COUNT {
                let start_time = std::time::Instant::now();
                if self.is_driver() {
                    connection.send_value(&())?;
                    connection.receive_value::<()>()?;
                    round_trips.push(start_time.elapsed());
                } else {
                    connection.receive_value::<()>()?;
                    connection.send_value(&())?;
                }
            }
        }
        round_trips.sort();
        Ok(round_trips.get(round_trips.len() / 2).map_or(Duration::ZERO, |time| *time / 2))
    }
}
