//! Times each stage from a graph file without `file` lines to the body of its submission.

use hashfold_client::graph_file::{GraphFile, Retention, read_graph_file};
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn time_stage<T>(name: &str, stage: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let value = stage();
    print!("{name} {:.1} ms, ", start.elapsed().as_secs_f64() * 1e3);
    value
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("usage: parse_graph GRAPH")?;
    let bytes = time_stage("read", || read_graph_file(path.as_ref()))?;
    let file = time_stage("parse", || GraphFile::parse(&bytes))?;
    let graph = time_stage("merge", || file.into_graph(Retention::Outputs))?;
    let body = time_stage("encode", || graph.encode());
    println!("{} steps, {} to {} bytes", graph.step_count(), bytes.len(), body.len());
    Ok(())
}
