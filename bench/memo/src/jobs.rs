//! Runs real jobs back to back, and checks every output.

use crate::cluster::Cluster;
use crate::disturbances::TOOLBOX_MODULE;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use hashfold_client::graph_file::{GraphFile, Retention};
use hashfold_client::{Client, ClientOptions};
use hashfold_model::{Hash, Kind};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

#[derive(clap::Args, Clone)]
pub struct JobOptions {
    #[command(flatten)]
    cluster: Cluster,
    /// The independent chains of steps in each job.
    #[arg(long, default_value_t = 1)]
    chain_count: usize,
    #[arg(long, default_value_t = 1)]
    chain_length: usize,
    /// Publishes every step, as `--retain all` does, instead of each chain's last.
    #[arg(long)]
    retain_all: bool,
    /// Concurrent jobs, spread over the nodes.
    #[arg(long, default_value_t = 64)]
    in_flight: usize,
    /// No job starts after this time.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

/// Each step appends a dot to its predecessor's result. Its name is its expected result.
fn write_graph(options: &JobOptions, module: Hash) -> String {
    let salt: u64 = rand::random();
    let mut text = format!("{}\n", json!({"name": "toolbox", "hash": module}));
    for chain in 0..options.chain_count {
        let mut name = format!("{salt}-{chain}");
        text +=
            &format!("{}\n", json!({"name": name, "procedure": "toolbox", "args": ["echo", name]}));
        for _ in 1..options.chain_length {
            let (inputs, args) = ([name.clone()], ["concatenate", "."]);
            name.push('.');
            let step =
                json!({"name": name, "procedure": "toolbox", "args": args, "inputs": inputs});
            text += &format!("{step}\n");
        }
    }
    text
}

/// Returns the number of publications.
async fn run_job(client: &Client, options: &JobOptions, module: Hash) -> Result<usize> {
    let (retention, expected_count) = match options.retain_all {
        true => (Retention::All, options.chain_count * options.chain_length),
        false => (Retention::Outputs, options.chain_count),
    };
    let text = write_graph(options, module);
    let graph = GraphFile::parse(text.as_bytes())?.into_graph(retention)?;
    let outputs = client.run_graph(&graph, &Default::default()).await?.outputs;
    ensure!(
        outputs.len() == expected_count,
        "{} outputs, expected {expected_count}",
        outputs.len()
    );
    for answer in &outputs {
        let name = answer.name.as_ref().context("an output has no name")?;
        let result = answer.get_result().map(|handle| handle.hash);
        ensure!(result == Some(Kind::Blob.hash_bytes(name.as_bytes())), "wrong answer: {answer:?}");
    }
    Ok(expected_count)
}

pub async fn measure_jobs(options: JobOptions) -> Result<Value> {
    let client_options = options.cluster.get_client_options()?;
    let create_client = |endpoint: &String| {
        Client::new(ClientOptions { endpoints: vec![endpoint.clone()], ..client_options.clone() })
    };
    let clients = client_options.endpoints.iter().map(create_client);
    let clients: Vec<_> = clients.collect::<Result<_, _>>()?;
    let module = clients[0].put_blobs(vec![TOOLBOX_MODULE.into()]).await?[0].hash;
    let started_at = Instant::now();
    let start_loop = |client: &Client| {
        let (client, options) = (client.clone(), options.clone());
        tokio::spawn(async move {
            let mut counts = Vec::new();
            while started_at.elapsed() < Duration::from_secs(options.seconds) {
                counts.push(run_job(&client, &options, module).await?);
            }
            anyhow::Ok(counts)
        })
    };
    let loops =
        try_join_all(clients.iter().cycle().take(options.in_flight).map(start_loop)).await?;
    let counts = loops.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let seconds = started_at.elapsed().as_secs_f64();
    let compute_rate = |count: usize| (count as f64 / seconds * 10.0).round() / 10.0;
    Ok(json!({
        "seconds": seconds.round(),
        "jobs_per_second": compute_rate(counts.len()),
        "steps_per_second": compute_rate(counts.len() * options.chain_count * options.chain_length),
        "publications_per_second": compute_rate(counts.iter().sum()),
    }))
}
