//! Balances the homes of separate uploads.
//!
//! An upload that is small for the cluster has a few consecutive workers as its homes. Its client knows
//! nothing of concurrent uploads, so one node records the loads of all of a tenant's, and chooses each
//! one's first home. The ledger is only in memory: without it, the homes are merely less balanced.

use hashfold_model::{ClusterView, Map, NodeIndex, TenantId};
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// An upload with more homes is balanced by itself.
pub const MAX_RESERVED_HOME_COUNT: usize = 1024;
/// The steps that read an input cost about as much as reading this many bytes.
const OBJECT_COST_BYTES: f64 = 4e6;
/// The inputs of one job should be balanced, whatever earlier days have stored.
const LOAD_HALF_LIFE: Duration = Duration::from_secs(600);
const MAX_REMEMBERED_UPLOAD_COUNT: usize = 1 << 16;

/// What an upload stores on one home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeLoad {
    pub size_bytes: u64,
    pub object_count: u64,
}

/// The bytes and the objects are balanced separately, since either may bound a job.
type Costs = [f64; 2];

fn compute_costs(load: &HomeLoad) -> Costs {
    [load.size_bytes as f64, load.object_count as f64 * OBJECT_COST_BYTES]
}

/// The nodes that can be homes, sorted.
pub fn list_home_nodes(view: &ClusterView) -> Vec<NodeIndex> {
    let members = view.members().iter().filter(|m| m.can_hold_replicas() && m.can_execute());
    members.map(|member| member.index).collect()
}

#[derive(Default)]
struct TenantLoads {
    updated_at: Duration,
    /// Each node's excess over the least loaded one, where a new node starts.
    excesses: Map<NodeIndex, Costs>,
}

#[derive(Default)]
pub struct HomeLedger {
    tenants: Map<TenantId, TenantLoads>,
    /// By tenant and seed, in order of arrival.
    first_nodes: IndexMap<(TenantId, u64), NodeIndex>,
}

impl HomeLedger {
    /// Returns the first of the consecutive `nodes` that should take `loads`, or `None` if there is
    /// no node. A repeated `seed` gets the same answer, so that its files join the earlier ones.
    pub fn reserve_homes(
        &mut self,
        (tenant, seed): (TenantId, u64),
        loads: &[HomeLoad],
        nodes: &[NodeIndex],
        now: Duration,
    ) -> Option<NodeIndex> {
        if let Some(node) = self.first_nodes.get(&(tenant, seed)) {
            return Some(*node);
        }
        let drawn_index = seed.checked_rem(nodes.len() as u64)? as usize;
        let TenantLoads { updated_at, excesses } = self.tenants.entry(tenant).or_default();
        let decay = 0.5f64.powf(now.saturating_sub(*updated_at).div_duration_f64(LOAD_HALF_LIFE));
        let get_total = |node| excesses.get(node).map_or([0.0; 2], |c| c.map(|cost| cost * decay));
        let mut totals = Vec::from_iter(nodes.iter().map(get_total));
        let costs = Vec::from_iter(loads.iter().map(compute_costs));
        // This part of the sum of the squared totals depends on the choice.
        let compute_overlap = |first_index: usize| -> f64 {
            let pairs = totals[first_index..].iter().chain(&totals).zip(&costs);
            pairs.map(|(total, cost)| total[0] * cost[0] + total[1] * cost[1]).sum()
        };
        let indexes = (drawn_index..nodes.len()).chain(0..drawn_index);
        let (first_index, _) = indexes
            .map(|index| (index, compute_overlap(index)))
            .min_by(|first, second| first.1.total_cmp(&second.1))?;
        for dimension in 0..2 {
            for (index, cost) in (first_index..).zip(&costs) {
                totals[index % nodes.len()][dimension] += cost[dimension];
            }
            let minimum = totals.iter().map(|total| total[dimension]).fold(f64::MAX, f64::min);
            totals.iter_mut().for_each(|total| total[dimension] -= minimum);
        }
        (*updated_at, *excesses) = (now, nodes.iter().copied().zip(totals).collect());
        if self.first_nodes.len() == MAX_REMEMBERED_UPLOAD_COUNT {
            self.first_nodes.drain(..MAX_REMEMBERED_UPLOAD_COUNT / 4);
        }
        self.first_nodes.insert((tenant, seed), nodes[first_index]);
        Some(nodes[first_index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOAD: HomeLoad = HomeLoad { size_bytes: 32 << 20, object_count: 8 };
    const NODES: [NodeIndex; 4] = [0, 2, 3, 7];

    /// Each seed draws the first node.
    fn reserve_node(ledger: &mut HomeLedger, tenant: TenantId, upload: u64) -> NodeIndex {
        ledger.reserve_homes((tenant, upload * 4), &[LOAD], &NODES, Duration::ZERO).unwrap()
    }

    #[test]
    fn only_new_uploads_of_the_same_tenant_avoid_each_other() {
        let mut ledger = HomeLedger::default();
        let nodes = [(1, 0), (1, 1), (1, 0), (2, 5), (1, 2), (1, 3), (1, 4)]
            .map(|(tenant, upload)| reserve_node(&mut ledger, TenantId(tenant), upload));
        assert_eq!(nodes, [0, 2, 0, 0, 3, 7, 0]);
        assert_eq!(ledger.reserve_homes((TenantId(1), 1), &[LOAD], &[], Duration::ZERO), None);
    }

    #[test]
    fn a_new_node_does_not_receive_every_upload() {
        let mut ledger = HomeLedger::default();
        (0..40).for_each(|upload| _ = reserve_node(&mut ledger, TenantId(1), upload));
        let nodes = [0, 2, 3, 7, 8];
        let reserve =
            |seed| ledger.reserve_homes((TenantId(1), seed), &[LOAD], &nodes, Duration::ZERO);
        assert_eq!([200, 205, 210, 215, 220].map(reserve), nodes.map(Some));
    }

    #[test]
    fn a_large_upload_does_not_exclude_its_home_on_the_next_day() {
        let mut ledger = HomeLedger::default();
        let large_load = HomeLoad { size_bytes: 1 << 40, object_count: 1 };
        assert_eq!(
            ledger.reserve_homes((TenantId(1), 0), &[large_load], &NODES, Duration::ZERO),
            Some(0)
        );
        let now = Duration::from_secs(86_400);
        let reserve =
            |seed| ledger.reserve_homes((TenantId(1), seed), &[LOAD], &NODES, now).unwrap();
        assert_eq!([4, 8, 12, 16].map(reserve), [2, 3, 7, 0]);
    }
}
