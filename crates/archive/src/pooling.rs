//! Pools the small shares of a job's packers, so that the number of packs follows the bytes.
//!
//! A pack costs a message for every node, so one from each packer would cost the square of the
//! nodes. A packer with few bytes instead lets one node of its *pool* pack them with the others'.
//! It copies the resulting records into its own index, where later jobs look for them.

use crate::pack_index::IndexRecord;
use crate::packer::{BATCH_BYTES, Collection, Input, PackingOptions, sum_weights};
use crate::protect::select_node;
use crate::requirement::Requirement;
use crate::{Result, state::State};
use hashfold_model::{Hash, JobId, Kind, NodeIndex};
use hashfold_replication::TransferMeter;
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// At this size, a fragment's bytes cost more than its message and its record.
const TARGET_FRAGMENT_BYTES: u64 = 64 << 10;
/// So few packs cost less than the further round trips of a pool.
const MAX_UNPOOLED_PACKER_COUNT: usize = 8;
const POOL_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
struct PackInPool {
    requirement: Requirement,
    inputs: Vec<Input>,
    options: PackingOptions,
}

impl Rpc for PackInPool {
    const METHOD: u16 = 315;
    const LANE: Lane = Lane::Small;
    /// The index records of `inputs` and of their packs.
    type Reply = Result<Vec<(Hash, IndexRecord)>>;
}

pub fn register_handlers(state: &Arc<State>) {
    state.register(|state, request: PackInPool| async move { state.pack_for_pool(request).await });
}

impl State {
    /// Lets the pool's node pack `inputs`, which are a share of `packer_count`. After a failure, or
    /// without a pool, the index still lacks them.
    pub async fn delegate_to_pool(
        self: &Arc<Self>,
        requirement: &Requirement,
        inputs: &[Input],
        options: PackingOptions,
        packer_count: usize,
    ) -> Result<()> {
        let Some(job) = options.job else { return Ok(()) };
        let Some(node) = self.select_pool_node(requirement, job, sum_weights(inputs), packer_count)
        else {
            return Ok(());
        };
        let mut inputs = inputs.to_vec();
        // With one source, the pool's node fetches them in one batch.
        for input in inputs.iter_mut().filter(|input| self.store.is_durable(&input.hash())) {
            input.location.holders = [self.transport.get_local_index()][..].into();
        }
        let request = PackInPool { requirement: requirement.clone(), inputs, options };
        match self.call_node(node, request, POOL_TIMEOUT).await {
            Ok(Ok(records)) => self.pack_index.write_records(records.into_iter()),
            _ => Ok(()),
        }
    }

    /// A pool is an aligned range of node indexes, whose length is a power of two. The node of a pool
    /// is also that of one of its halves, so packers with unequal shares still choose few nodes.
    fn select_pool_node(
        &self,
        requirement: &Requirement,
        job: JobId,
        share_bytes: u64,
        packer_count: usize,
    ) -> Option<NodeIndex> {
        let grid_width = self.transport.get_grid_width()?;
        if packer_count <= MAX_UNPOOLED_PACKER_COUNT.min(grid_width as usize) {
            return None;
        }
        let mut nodes = self.list_available_nodes();
        let data_count = requirement.choose_data_count(nodes.len().min(requirement.disks.len()))?;
        let pool_bytes = (BATCH_BYTES / 2).min(data_count as u64 * TARGET_FRAGMENT_BYTES);
        let node_count = pool_bytes * nodes.len() as u64 / (share_bytes * packer_count as u64);
        let shift = node_count.checked_ilog2().filter(|shift| *shift > 0)?.min(NodeIndex::BITS - 1);
        let coordinator = self.control.get_job(job).ok().flatten().map(|entry| entry.coordinator);
        let busy_nodes = [coordinator, self.control.get_status().leader];
        let pool = self.transport.get_local_index() >> shift;
        nodes.retain(|node| node >> shift == pool && !busy_nodes.contains(&Some(*node)));
        select_node(&Kind::Blob.hash_bytes(&job.0), nodes.into_iter())
    }

    async fn pack_for_pool(
        self: &Arc<Self>,
        PackInPool { requirement, inputs, options }: PackInPool,
    ) -> Result<Vec<(Hash, IndexRecord)>> {
        self.initialize_horizon().await?;
        let _pins = Vec::from_iter(inputs.iter().map(|input| self.store.pin(input.hash())));
        let locations = inputs.iter().map(|input| input.location.clone()).collect();
        let results = self.replication.fetch_objects(locations, &TransferMeter::default()).await;
        results.into_iter().try_for_each(|result| result)?;
        let mut collection = Collection::new(0);
        self.pack_small_request(&requirement, inputs, options, true, &mut collection).await?;

        let packs = collection.receipt.listings.into_iter().flat_map(|listing| listing.packs);
        let statuses = self.pack_index.read_statuses(&Vec::from_iter(packs))?.into_iter();
        let objects = collection.hints.into_iter().map(|(hash, hint)| (hash, hint.into_record()));
        Ok(statuses
            .map(|(pack, status)| (pack, IndexRecord::Pack(status)))
            .chain(objects)
            .collect())
    }
}
