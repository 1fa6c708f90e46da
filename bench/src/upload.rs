//! Generates inputs, uploads them in bounded batches, and evaluates their partitions natively.

use crate::checker::{Checker, read_thread_cpu_time};
use crate::cluster::Cluster;
use crate::graph::{Graph, Night, Operand, Partition};
use crate::graph_file::write_upload_batch;
use crate::manifest::{NightManifest, Shard, Upload};
use anyhow::Result;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// The space that a small file takes on common file systems.
const MIN_FILE_BYTES: u64 = 4096;
const BATCH_FILE_NAME: &str = "batch.jsonl";

/// Uploads the changed inputs of `shard`, and evaluates its share of the partitions.
pub fn prepare_shard(
    cluster: &Cluster,
    night: &Night,
    shard: Shard,
    batch_bytes: u64,
) -> Result<NightManifest> {
    let partitions = select_evaluated_partitions(&night.graph, shard);
    let checker = Checker::new(night, 1.0)?;
    // One of many uploads spends half its time waiting for other nodes.
    let pool = crate::configure_thread_pool().build()?;
    std::thread::scope(|scope| {
        let evaluation = scope.spawn(|| pool.install(|| checker.evaluate_partitions(&partitions)));
        let upload = upload_inputs(cluster, night, shard, batch_bytes)?;
        let evaluation = evaluation.join().expect("the evaluation does not panic")?;
        Ok(NightManifest { upload, evaluation })
    })
}

/// Gives each partition, largest first, to the shard that has the fewest input bytes so far. Inputs
/// are generated again for the evaluation, so they need not be those that the shard uploads.
pub fn select_evaluated_partitions(graph: &Graph, shard: Shard) -> Vec<Partition> {
    let compute_cost = |partition: &Partition| {
        let inputs = graph.inputs[partition.inputs.clone()].iter();
        inputs.map(|input| input.get_size()).sum::<u64>() + partition.steps.len() as u64
    };
    let mut partitions = graph.partitions.clone();
    partitions.sort_by_cached_key(|partition| Reverse(compute_cost(partition)));
    let mut loads: BinaryHeap<_> = (0..shard.count).map(|index| Reverse((0, index))).collect();
    partitions.retain(|partition| {
        let Reverse((load, index)) = &mut *loads.peek_mut().expect("there is a shard");
        *load += compute_cost(partition);
        *index == shard.index
    });
    partitions
}

/// Shard 0 also uploads the shared inputs.
pub fn upload_inputs(
    cluster: &Cluster,
    night: &Night,
    shard: Shard,
    batch_bytes: u64,
) -> Result<Upload> {
    let graph = &night.graph;
    let partitions = shard.select_items(&graph.partitions);
    let shared_inputs = 0..if shard.index == 0 { graph.shared_input_count } else { 0 };
    let own_inputs = partitions.iter().flat_map(|partition| partition.inputs.clone());
    let mut batches = split_into_batches(night, shared_inputs, batch_bytes);
    batches.extend(split_into_batches(night, own_inputs, batch_bytes));

    let mut upload = Upload::default();
    let mut batches = batches.iter();
    let mut write_next_batch =
        || batches.next().map(|batch| write_batch(cluster, graph, batch, partitions)).transpose();
    let mut next_batch = write_next_batch()?;
    // Users have their files already, so the next batch is generated during the upload of this one.
    while let Some(SourceBatch { directory, hashes }) = next_batch {
        for (index, hash, time) in hashes {
            upload.input_hashes.insert(index, hash);
            upload.hashing_time += time;
        }
        let [source, destination] =
            [BATCH_FILE_NAME, "uploaded.jsonl"].map(|name| directory.path().join(name));
        next_batch = std::thread::scope(|scope| {
            let generation = scope.spawn(&mut write_next_batch);
            let start_time = Instant::now();
            cluster.run_command([
                "upload".as_ref(),
                source.as_path(),
                "-o".as_ref(),
                &destination,
            ])?;
            upload.upload_time += start_time.elapsed();
            generation.join().expect("the generation does not panic")
        })?;
    }
    Ok(upload)
}

/// The files of one `upload` command.
struct SourceBatch {
    directory: TempDir,
    /// Each input's index and hash, and the CPU time of hashing it.
    hashes: Vec<(usize, blake3::Hash, Duration)>,
}

fn write_batch(
    cluster: &Cluster,
    graph: &Graph,
    batch: &BTreeSet<usize>,
    partitions: &[Partition],
) -> Result<SourceBatch> {
    let directory = tempfile::tempdir_in(cluster.get_work_directory())?;
    let write_input = |&index: &usize| {
        let bytes = graph.inputs[index].generate_bytes();
        std::fs::write(directory.path().join(Operand::Input(index).to_string()), &bytes)?;
        let initial_cpu_time = read_thread_cpu_time();
        let hash = blake3::hash(&bytes);
        Ok((index, hash, read_thread_cpu_time() - initial_cpu_time))
    };
    let hashes = batch.par_iter().map(write_input).collect::<Result<_>>()?;
    write_upload_batch(&directory.path().join(BATCH_FILE_NAME), graph, batch, partitions)?;
    Ok(SourceBatch { directory, hashes })
}

fn split_into_batches(
    night: &Night,
    inputs: impl Iterator<Item = usize>,
    batch_bytes: u64,
) -> Vec<BTreeSet<usize>> {
    let mut batches: Vec<BTreeSet<usize>> = Vec::new();
    let mut free_bytes = 0;
    for index in inputs.filter(|&index| night.is_input_changed[index]) {
        let size = night.graph.inputs[index].get_size().max(MIN_FILE_BYTES);
        match batches.last_mut() {
            Some(batch) if size <= free_bytes => _ = batch.insert(index),
            _ => {
                batches.push(BTreeSet::from([index]));
                free_bytes = batch_bytes;
            }
        }
        free_bytes = free_bytes.saturating_sub(size);
    }
    batches
}
