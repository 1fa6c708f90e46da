//! Measures the TLS transport on loopback, with both nodes on one thread.
//!
//! `cargo run --release -p hashfold-transport --example measure_loopback`

use bytes::Bytes;
use hashfold_transport::tls::{Credentials, PROTOCOL_VERSION, TlsOptions, start_transport};
use hashfold_transport::{Lane, Rpc, Tasks, Transport};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

/// As in the product. The system allocator maps and unmaps every large buffer.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Serialize, Deserialize)]
struct Put<const IS_BULK: bool>(Bytes);

impl<const IS_BULK: bool> Rpc for Put<IS_BULK> {
    const METHOD: u16 = IS_BULK as u16;
    const LANE: Lane = if IS_BULK { Lane::Bulk } else { Lane::Small };
    type Reply = ();
}

async fn measure_calls<const IS_BULK: bool>(client: &Transport, size_bytes: usize, depth: usize) {
    let payload = Bytes::from(vec![1; size_bytes]);
    let start = Instant::now();
    let callers = (0..depth).map(async |_| {
        let mut call_count = 0;
        while start.elapsed() < Duration::from_secs(1) {
            let request = Put::<IS_BULK>(payload.clone());
            client.call(1, request, Duration::from_secs(60)).await.expect("node 1 is up");
            call_count += 1;
        }
        call_count
    });
    let call_count: u32 = futures::future::join_all(callers).await.iter().sum();
    let rate = f64::from(call_count) / start.elapsed().as_secs_f64();
    let megabytes = rate * size_bytes as f64 / 1e6;
    println!(
        "{size_bytes:>9} bytes, {depth:>3} in flight: {rate:>7.0} calls/s {megabytes:>6.0} MB/s"
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let credentials = Credentials::generate()?;
    let mut nodes: Vec<Transport> = Vec::new();
    for index in 0..2 {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        let options = TlsOptions {
            index,
            address: address.clone(),
            credentials: credentials.clone(),
            protocol_version: PROTOCOL_VERSION,
        };
        nodes.push(start_transport(options, listener, &Tasks::new())?);
        nodes[0].set_addresses([(index, address)]);
    }
    nodes[1].register(async |_, _: Put<false>| {});
    nodes[1].register(async |_, _: Put<true>| {});
    measure_calls::<false>(&nodes[0], 100, 1).await;
    measure_calls::<false>(&nodes[0], 100, 256).await;
    measure_calls::<true>(&nodes[0], 64 << 10, 16).await;
    measure_calls::<true>(&nodes[0], 1 << 20, 4).await;
    measure_calls::<true>(&nodes[0], 100 << 20, 1).await;
    Ok(())
}
