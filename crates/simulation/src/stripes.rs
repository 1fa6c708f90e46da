//! Storage policies with which a small cluster stripes its small blobs, and the checks of stripes.

use crate::client::Client;
use crate::random::Random;
use hashfold_control::Command;
use hashfold_model::{Hash, Layout, Map, Set, StoragePolicy, StripeCode};
use hashfold_node::Node;
use tokio::time::sleep;

const POLICY_CHANGE_COUNT: u64 = 6;

/// Each code tolerates at least the two failures that replicas do.
pub fn draw_policy(node_count: u32, random: &mut Random) -> StoragePolicy {
    let codes = [(2, 2), (3, 2), (2, 3), (2, 4), (4, 3), (12, 4)]
        .map(|(data_count, parity_count)| StripeCode { data_count, parity_count });
    let codes =
        Vec::from_iter(codes.into_iter().filter(|c| c.get_shard_count() <= node_count as usize));
    StoragePolicy {
        uploads: Layout::Stripes,
        results: random.choose_value([Layout::Replicas, Layout::Replicas, Layout::Stripes]),
        converts_existing: random.draw_bool(0.4),
        min_striped_bytes: random.choose_value([1, 100]),
        code: random.choose_item(&codes).expect("a cluster has at least five nodes"),
    }
}

/// Reverses the direction of the conversion several times. `policy` has version 1.
pub async fn change_policies(mut operator: Client, mut policy: StoragePolicy, mut random: Random) {
    for replaced_version in 1..=POLICY_CHANGE_COUNT {
        sleep(random.draw_duration(16_000)).await;
        [policy.uploads, policy.results] =
            [(); 2].map(|()| random.choose_value([Layout::Replicas, Layout::Stripes]));
        operator.propose(Command::SetStoragePolicy { replaced_version, policy }).await.ok();
    }
}

/// The fewest of `nodes` whose loss would leave no durable form of the object, if `stopped_count` further
/// nodes have whatever helps most. A cached copy does not count.
pub fn count_fatal_failures(nodes: &[Node], stopped_count: usize, hash: &Hash) -> usize {
    let mut stripes = Map::<StripeCode, (Set<usize>, Set<u8>)>::default();
    for (offset, node) in nodes.iter().enumerate() {
        for shard in node.store().find_shards(hash) {
            let (offsets, indexes) = stripes.entry(shard.stripe.code).or_default();
            offsets.insert(offset);
            indexes.insert(shard.index);
        }
    }
    let counts = stripes.iter().map(|(code, (offsets, indexes))| {
        (offsets.len().min(indexes.len()) + stopped_count + 1)
            .saturating_sub(code.data_count.into())
    });
    let replica_count = nodes.iter().filter(|node| node.store().is_durable(hash)).count();
    counts.fold(replica_count + stopped_count, usize::max)
}

pub fn is_stored_durably(nodes: &[Node], hash: &Hash) -> bool {
    count_fatal_failures(nodes, 0, hash) > 0
}
