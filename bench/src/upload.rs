//! Generates inputs, uploads them in bounded batches, and evaluates their partitions natively.

use crate::checker::{Checker, read_thread_cpu_time};
use crate::cluster::Cluster;
use crate::graph::{Night, Operand};
use crate::graph_file::write_upload_batch;
use crate::manifest::{NightManifest, Shard};
use anyhow::Result;
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::time::Instant;

/// The space that a small file takes on common file systems.
const MIN_FILE_BYTES: u64 = 4096;

/// Handles the changed inputs of `shard`. Shard 0 also uploads the shared inputs.
pub fn prepare_night(
    cluster: &Cluster,
    night: &Night,
    shard: Shard,
    batch_bytes: u64,
) -> Result<NightManifest> {
    let graph = &night.graph;
    let partitions = shard.select_items(&graph.partitions);
    let shared_inputs = 0..if shard.index == 0 { graph.shared_input_count } else { 0 };
    let own_inputs = partitions.iter().flat_map(|partition| partition.inputs.clone());
    let mut batches = split_into_batches(night, shared_inputs, batch_bytes);
    batches.extend(split_into_batches(night, own_inputs, batch_bytes));

    let mut manifest = NightManifest::default();
    for batch in &batches {
        let directory = tempfile::tempdir_in(cluster.get_work_directory())?;
        let write_input = |&index: &usize| {
            let bytes = graph.inputs[index].generate_bytes();
            std::fs::write(directory.path().join(Operand::Input(index).to_string()), &bytes)?;
            let initial_cpu_time = read_thread_cpu_time();
            let hash = blake3::hash(&bytes);
            Ok((index, hash, read_thread_cpu_time() - initial_cpu_time))
        };
        for (index, hash, time) in batch.par_iter().map(write_input).collect::<Result<Vec<_>>>()? {
            manifest.input_hashes.insert(index, hash);
            manifest.hashing_time += time;
        }
        let [source, destination] =
            ["batch.jsonl", "uploaded.jsonl"].map(|name| directory.path().join(name));
        write_upload_batch(&source, graph, batch, partitions)?;
        let start_time = Instant::now();
        cluster.run_command(["upload".as_ref(), source.as_path(), "-o".as_ref(), &destination])?;
        manifest.upload_time += start_time.elapsed();
    }
    manifest.evaluation = Checker::new(night).evaluate_partitions(partitions)?;
    Ok(manifest)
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
