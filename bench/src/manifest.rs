//! What one shard uploaded and computed, so that the driver regenerates none of its data.

use crate::checker::Evaluation;
use anyhow::{Context, Result, ensure};
use blake3::Hash;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, Instant};

const FORMAT_VERSION: u8 = 2;
const EXTENSION: &str = "manifest";
const MAX_MANIFEST_BYTES: u64 = 1 << 30;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(60);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn select_items<T>(self, items: &[T]) -> &[T] {
        &items[items.len() * self.index / self.count..items.len() * (self.index + 1) / self.count]
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "index {index} is not below count {count}");
        Ok(Self { index, count })
    }
}

/// The changed inputs of one night.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Upload {
    pub input_hashes: BTreeMap<usize, Hash>,
    /// The time spent in `hashfold upload`, by the slowest shard.
    pub upload_time: Duration,
    /// CPU time to hash the inputs once.
    pub hashing_time: Duration,
}

impl Upload {
    /// Adds the upload of another shard.
    pub fn merge_upload(mut self, other: Self) -> Self {
        self.input_hashes.extend(other.input_hashes);
        self.upload_time = self.upload_time.max(other.upload_time);
        self.hashing_time += other.hashing_time;
        self
    }
}

/// The changed inputs and partitions of one night.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NightManifest {
    pub upload: Upload,
    pub evaluation: Evaluation,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The workload's parameters and seed.
    pub description: String,
    pub shard: Shard,
    pub nights: Vec<NightManifest>,
}

impl Manifest {
    fn encode(&self) -> Result<Vec<u8>> {
        Ok(postcard::to_vec(&(FORMAT_VERSION, self))?)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let (version, body) = bytes.split_first().context("the manifest is empty")?;
        ensure!(*version == FORMAT_VERSION, "manifest version {version} is not {FORMAT_VERSION}");
        Ok(postcard::from_bytes(body)?)
    }

    pub fn write_to_directory(&self, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory)?;
        let path = directory.join(format!("{}.{EXTENSION}", self.shard.index));
        fs::write(&path, self.encode()?).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Retries until the collector at `address` acknowledges, since it may start later.
    pub fn send_to_collector(&self, address: &str) -> Result<()> {
        let bytes = self.encode()?;
        let attempt_delivery = || {
            let mut stream = TcpStream::connect(address)?;
            stream.set_write_timeout(Some(SOCKET_TIMEOUT))?;
            stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
            stream.write_all(&bytes)?;
            stream.shutdown(Shutdown::Write)?;
            stream.read_exact(&mut [0])
        };
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        while let Err(error) = attempt_delivery() {
            crate::check_interruption()?;
            ensure!(Instant::now() < deadline, "cannot send the manifest to {address}: {error}");
            std::thread::sleep(RETRY_INTERVAL);
        }
        Ok(())
    }
}

/// Returns once `shard_count` distinct shards' manifests are in `directory`.
pub fn collect_manifests(
    listener: &TcpListener,
    shard_count: usize,
    directory: &Path,
) -> Result<()> {
    let receive_manifest = |mut stream: &TcpStream| -> Result<usize> {
        stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        let mut bytes = Vec::new();
        stream.take(MAX_MANIFEST_BYTES).read_to_end(&mut bytes)?;
        let manifest = Manifest::decode(&bytes)?;
        let Shard { index, count } = manifest.shard;
        ensure!(
            count == shard_count && index < count,
            "shard {index}/{count} is not one of {shard_count}"
        );
        manifest.write_to_directory(directory)?;
        stream.write_all(&[FORMAT_VERSION])?;
        Ok(index)
    };
    let mut received = BTreeSet::new();
    while received.len() < shard_count {
        let (stream, sender) = listener.accept()?;
        match receive_manifest(&stream) {
            Ok(index) => _ = received.insert(index),
            Err(error) => eprintln!("ignored a manifest from {sender}: {error:#}"),
        }
    }
    Ok(())
}

/// Merges all shards' manifests in `directory`, which must be of the workload `description`.
pub fn read_manifests(directory: &Path, description: &str) -> Result<Vec<NightManifest>> {
    let mut nights: Vec<NightManifest> = Vec::new();
    let (mut index, mut shard_count) = (0, 1);
    while index < shard_count {
        let path = directory.join(format!("{index}.{EXTENSION}"));
        let manifest = (fs::read(&path).map_err(Into::into))
            .and_then(|bytes| Manifest::decode(&bytes))
            .with_context(|| format!("cannot read {}", path.display()))?;
        if index == 0 {
            shard_count = manifest.shard.count;
            nights.resize(manifest.nights.len(), NightManifest::default());
        }
        ensure!(
            manifest.description == description && manifest.shard.count == shard_count,
            "{} is one of {} shards of {}, not one of {shard_count} of {description}",
            path.display(),
            manifest.shard.count,
            manifest.description
        );
        for (merged, night) in nights.iter_mut().zip(manifest.nights) {
            merged.upload = std::mem::take(&mut merged.upload).merge_upload(night.upload);
            merged.evaluation =
                std::mem::take(&mut merged.evaluation).merge_evaluation(night.evaluation);
        }
        index += 1;
    }
    Ok(nights)
}
