//! The time from writing a one-step graph to holding its durable result's bytes.

use crate::cluster::Cluster;
use crate::options::Options;
use crate::report::Record;
use crate::source::{Source, mix_bits};
use anyhow::{Context, Result, ensure};
use hashfold_client::Client;
use hashfold_client::api::JobOptions;
use hashfold_client::graph_file::{GraphFile, Retention};
use serde_json::json;
use std::time::Instant;

/// Enough for every node to have compiled the module.
const WARM_UP_JOBS_PER_NODE: u32 = 8;

pub fn measure_latency(options: &Options, sample_count: u32) -> Result<()> {
    let cluster = Cluster::open_single(&options.cluster, 0)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let warm_up_count =
        u32::from(options.run.warm_up) * options.cluster.nodes * WARM_UP_JOBS_PER_NODE;
    let mut samples_ms = runtime.block_on(async {
        let client = Client::new(cluster.get_client_options()?)?;
        let module = client.put_blobs(vec![Source::Module.generate_bytes()]).await?[0].hash;
        let module_line = json!({"name": "module", "hash": module});
        let mut samples_ms = Vec::new();
        for index in 0..warm_up_count + sample_count {
            crate::check_interruption()?;
            let counter = format!("{:08x}", mix_bits(options.seed, index.into()) as u32);
            let start_time = Instant::now();
            increment_counter(&client, &module_line.to_string(), &counter, &options.run.salt)
                .await?;
            samples_ms.push(start_time.elapsed().as_secs_f64() * 1000.0);
        }
        anyhow::Ok(samples_ms.split_off(warm_up_count as usize))
    })?;

    samples_ms.sort_by(f64::total_cmp);
    let sample_count = samples_ms.len();
    let [p50_ms, p99_ms] = [50, 99].map(|percent| samples_ms[sample_count * percent / 100]);
    Record::Latency { sample_count, p50_ms, p99_ms }.print_line(options.json);
    Ok(())
}

/// `counter` is 8 ASCII characters, which the kernel reads as an integer.
async fn increment_counter(
    client: &Client,
    module_line: &str,
    counter: &str,
    salt: &str,
) -> Result<()> {
    let input = json!({"name": "counter", "text": counter});
    let step = json!({"name": "step", "procedure": "module", "args": ["increment"], "inputs": ["counter"], "salt": salt});
    let text = format!("{module_line}\n{input}\n{step}");
    let graph = GraphFile::parse(text.as_bytes())?.into_graph(Retention::Outputs)?;
    let report = client.run_graph(&graph, &JobOptions::default()).await?;
    let result = report.outputs.first().and_then(|answer| answer.get_result());
    let hash = result.with_context(|| format!("the job has no result: {report:?}"))?.hash;
    let bytes = client.get_result_bytes(&report, hash).await?;
    let expected = u64::from_le_bytes(counter.as_bytes().try_into()?) + 1;
    ensure!(*bytes == expected.to_le_bytes(), "the result is {bytes:?}, not {expected}");
    ensure!(report.status.execution_count == 1, "the step was memoized; pass a new --salt");
    Ok(())
}
