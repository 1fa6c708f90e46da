//! Lets one node choose the homes of all of a tenant's uploads. See [`hashfold_scheduler::HomeLedger`].

use crate::Node;
use hashfold_model::{Kind, NodeIndex, TenantId};
use hashfold_scheduler::{HomeLoad, list_home_nodes};
use hashfold_transport::{Lane, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// An upload can proceed without the answer.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub(crate) struct ReserveHomes {
    tenant: TenantId,
    seed: u64,
    loads: Vec<HomeLoad>,
}

impl Rpc for ReserveHomes {
    const METHOD: u16 = 531;
    const LANE: Lane = Lane::Small;
    type Reply = Option<NodeIndex>;
}

impl Node {
    /// Returns the first of the consecutive homes that should take `loads`, or `None` if the node
    /// with the tenant's ledger does not answer.
    pub async fn reserve_homes(
        &self,
        tenant: TenantId,
        seed: u64,
        loads: Vec<HomeLoad>,
    ) -> Option<NodeIndex> {
        let view = self.get_view();
        let position = Kind::Blob.hash_bytes(&tenant.0.to_le_bytes()).get_prefix();
        let holders = view.select_holders(position);
        let node = holders.into_iter().find(|node| self.is_reachable(&view, *node))?;
        let request = ReserveHomes { tenant, seed, loads };
        self.transport.call(node, request, RESERVATION_TIMEOUT).await.ok()?
    }

    pub(crate) async fn serve_home_reservation(self, request: ReserveHomes) -> Option<NodeIndex> {
        let ReserveHomes { tenant, seed, loads } = request;
        let (nodes, now) = (list_home_nodes(&self.get_view()), self.start_time.elapsed());
        self.home_ledger.lock().reserve_homes((tenant, seed), &loads, &nodes, now)
    }
}
