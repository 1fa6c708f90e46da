//! Measures replication alone, over real sockets and disks.
//! `journal/component-measurements.md` has the figures.

mod cluster;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::{Parser, Subcommand};
use cluster::Node;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use hashfold_model::{
    Claim, ClusterView, Cost, Evidence, Handle, Hash, JobId, Location, Object, Origin, Outcome,
    StatementId, StepRecord, TenantId,
};
use hashfold_replication::{Effort, Grant, ReplicationOptions, TransferMeter};
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TENANT: TenantId = TenantId(0);
const MEBIBYTE: usize = 1 << 20;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 8)]
    nodes: u32,
    /// Runs each node in its network namespace of `namespaces.sh`.
    #[arg(long)]
    namespaces: bool,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    /// Writes and reads step records in one batch, and one at a time.
    Records {
        #[arg(default_value_t = 200_000)]
        record_count: u64,
    },
    /// Uploads, locates and fetches small blobs, and persists results one at a time.
    SmallObjects {
        #[arg(default_value_t = 200_000)]
        object_count: u64,
        #[arg(default_value_t = 4096)]
        size_bytes: usize,
    },
    /// Uploads one blob, reads it by ranges on one node, and fetches it to all other nodes at once.
    LargeBlob {
        size_mebibytes: usize,
        #[arg(long)]
        pull_from_holders: bool,
        /// Stops the node that has forwarded the most when this many milliseconds have passed.
        #[arg(long)]
        kill_forwarder_after_ms: Option<u64>,
    },
}

fn get_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid destination.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Prints the duration, and the CPU time of all nodes for each of `unit_count` units.
async fn measure<T>(
    label: &str,
    unit_count: u64,
    unit: &str,
    operation: impl Future<Output = T>,
) -> T {
    let (started_at, cpu_time) = (Instant::now(), get_cpu_time());
    let result = operation.await;
    let (seconds, cpu_seconds) =
        (started_at.elapsed().as_secs_f64(), (get_cpu_time() - cpu_time).as_secs_f64());
    let (rate, cpu_microseconds) =
        (unit_count as f64 / seconds, cpu_seconds * 1e6 / unit_count as f64);
    println!(
        "{label:<28} {seconds:7.3} s {rate:10.1} {unit}/s {cpu_microseconds:9.2} µs of CPU each"
    );
    result
}

fn create_bytes(seed: u64, size_bytes: usize) -> Bytes {
    let mut bytes = vec![0; size_bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

fn create_record(seed: u64) -> (Hash, StepRecord) {
    let (handle, job) = (Object::from_blob(create_bytes(seed, 8)).handle(), JobId([1; 16]));
    let record = StepRecord {
        evidence: [Evidence { outcome: Outcome::Value(handle), node: 0 }].into(),
        cost: Some(Cost::default()),
        claims: [Claim { tenant: TenantId(0), statement: StatementId(1) }].into(),
        origins: [Origin::new(TENANT, job, true)].into(),
        ..Default::default()
    };
    (handle.hash, record)
}

async fn measure_records(nodes: &[Node], count: u64) -> Result<()> {
    for round in 0..3 {
        let records: Vec<_> = (round * count..(round + 1) * count).map(create_record).collect();
        let keys: Vec<Hash> = records.iter().map(|(key, _)| *key).collect();
        let read_records = |keys: Vec<Hash>| {
            nodes[1].run(async move |node| node.read_step_records(&keys, Effort::Fast).await)
        };
        let (first_keys, second_keys, written) = (keys.clone(), keys, records.clone());
        let found = measure("read absent records", count, "record", async {
            read_records(first_keys).await
        })
        .await;
        ensure!(found.context("the node stopped")?.iter().all(Option::is_none));
        let write =
            async { nodes[0].run(async move |node| node.write_step_records(written).await).await };
        measure("write records, 3 replicas", count, "record", write)
            .await
            .context("the node stopped")??;
        let found =
            measure("read records", count, "record", async { read_records(second_keys).await })
                .await;
        ensure!(
            found.into_iter().flatten().eq(records.into_iter().map(|(_, record)| Some(record)))
        );
    }
    let write_singly = nodes[0].run(async move |node| {
        for seed in 3 * count..3 * count + 500 {
            node.write_step_records(vec![create_record(seed)]).await?;
        }
        anyhow::Ok(())
    });
    measure("write one record", 500, "write", write_singly).await.context("the node stopped")?
}

async fn measure_small_objects(nodes: &[Node], count: u64, size_bytes: usize) -> Result<()> {
    let objects: Vec<Object> =
        (0..count).map(|seed| Object::from_blob(create_bytes(seed, size_bytes))).collect();
    let hashes: Vec<Hash> = objects.iter().map(|object| object.handle().hash).collect();
    let locate_objects = async || {
        let hashes = hashes.clone();
        nodes[1]
            .run(async move |node| node.locate_objects(Some(TENANT), &hashes).await)
            .await
            .context("the node stopped")
    };
    ensure!(
        measure("locate absent objects", count, "object", locate_objects())
            .await?
            .iter()
            .all(Result::is_err)
    );

    let batches = objects.chunks((8 * MEBIBYTE / size_bytes).clamp(1, 8192)).zip(0..);
    let uploads = stream::iter(batches).map(async |(batch, ordinal)| {
        let index = (ordinal % nodes.len() as u64) as u32;
        let (position, batch) = (ClusterView::find_owned_position(index, ordinal), batch.to_vec());
        let upload = nodes[index as usize]
            .run(async move |node| node.store_objects(TENANT, position, batch).await);
        anyhow::Ok(upload.await.context("the node stopped")??)
    });
    measure(
        "upload, 3 replicas",
        count,
        "object",
        uploads.buffer_unordered(16).try_collect::<()>(),
    )
    .await?;
    let locations = measure("locate objects", count, "object", locate_objects()).await?;
    let locations = locations.into_iter().collect::<Result<Vec<_>, _>>()?;
    let fetch = nodes[1]
        .run(async move |node| node.fetch_objects(locations, &TransferMeter::default()).await);
    ensure!(
        measure("fetch to one node", count, "object", fetch)
            .await
            .into_iter()
            .flatten()
            .all(|result| result.is_ok())
    );

    let store = nodes[0].store.clone();
    let persist_singly = nodes[0].run(async move |node| {
        for seed in count..count + 500 {
            let result = Object::from_blob(create_bytes(seed, 100));
            let location = Location { handle: result.handle(), holders: Default::default() };
            store.insert_cached(result);
            node.persist_objects(Grant::for_root(TENANT, 0), vec![location]).await[0]?;
        }
        anyhow::Ok(())
    });
    measure("persist one result", 500, "result", persist_singly)
        .await
        .context("the node stopped")?
}

async fn measure_large_blob(
    nodes: &[Node],
    view: &ClusterView,
    size_mebibytes: usize,
    kill_delay: Option<Duration>,
) -> Result<()> {
    let bytes = create_bytes(0, size_mebibytes * MEBIBYTE);
    let (position, count) = (ClusterView::find_owned_position(0, 0), size_mebibytes as u64);
    let body = stream::iter([Ok(bytes.clone())]);
    let upload = nodes[0].run(async move |node| {
        node.store_stream(&Grant::for_upload(TENANT, 0), position, None, body).await
    });
    let handle: Handle =
        measure("upload, 3 replicas", count, "MiB", upload).await.context("the node stopped")??;
    let location = Location { handle, holders: view.select_holders(position) };
    let readers: Vec<&Node> = (0..)
        .zip(nodes)
        .filter(|(index, _)| !location.holders.contains(index))
        .map(|(_, node)| node)
        .collect();

    let blob = location.clone();
    let read_ranges =
        readers.first().context("the scenario needs 5 nodes")?.run(async move |node| {
            for (index, expected) in (0..).zip(bytes.chunks(MEBIBYTE)) {
                let length = MEBIBYTE as u64;
                ensure!(
                    node.read_range(&blob, index * length, length, &TransferMeter::default())
                        .await?
                        == expected
                );
            }
            Ok(())
        });
    measure("read sequential ranges", count, "MiB", read_ranges)
        .await
        .context("the node stopped")??;

    let get_sent_bytes = |node: &Node| node.replication.get_health().sent_bytes;
    let earlier_sent_bytes: Vec<u64> = nodes.iter().map(get_sent_bytes).collect();
    let started_at = Instant::now();
    let fetches = readers.iter().map(|reader| {
        let locations = vec![location.clone()];
        reader.run(async move |node| {
            node.fetch_objects(locations, &TransferMeter::default()).await[0]
                .map(|()| started_at.elapsed())
        })
    });
    let kill_forwarder = async {
        tokio::time::sleep(kill_delay?).await;
        readers
            .iter()
            .max_by_key(|reader| get_sent_bytes(reader))
            .map(|reader| reader.tasks.shut_down())
    };
    let (results, _) = measure("fetch to every node", count, "MiB", async {
        futures::join!(join_all(fetches), kill_forwarder)
    })
    .await;
    let mut durations = results.into_iter().flatten().collect::<Result<Vec<_>, _>>()?;
    durations.sort();
    let sent_bytes =
        nodes.iter().zip(earlier_sent_bytes).map(|(node, earlier)| get_sent_bytes(node) - earlier);
    let copy_count = sent_bytes.max().unwrap_or(0) as f64 / handle.size as f64;
    let [.., second_last, last] = durations[..] else { bail!("the scenario needs 5 nodes") };
    println!(
        "a node sent at most {copy_count:.2} copies; the last two readers took {second_last:.2?} and {last:.2?}"
    );
    Ok(())
}

fn main() -> Result<()> {
    let Arguments { nodes, namespaces, scenario } = Arguments::parse();
    let pulls_from_holders =
        matches!(scenario, Scenario::LargeBlob { pull_from_holders: true, .. });
    let options = ReplicationOptions { pulls_from_holders, ..ReplicationOptions::new(1) };
    let directory = tempfile::tempdir()?;
    let (nodes, view) = cluster::start_nodes(directory.path(), nodes, namespaces, &options)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let result = runtime.block_on(async {
        match scenario {
            Scenario::Records { record_count } => measure_records(&nodes, record_count).await,
            Scenario::SmallObjects { object_count, size_bytes } => {
                measure_small_objects(&nodes, object_count, size_bytes).await
            }
            Scenario::LargeBlob { size_mebibytes, kill_forwarder_after_ms, .. } => {
                measure_large_blob(
                    &nodes,
                    &view,
                    size_mebibytes,
                    kill_forwarder_after_ms.map(Duration::from_millis),
                )
                .await
            }
        }
    });
    nodes.iter().for_each(|node| node.tasks.shut_down());
    result
}
