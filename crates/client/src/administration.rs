//! Cluster status, tenants and tokens.

use crate::api::{
    ClusterStatus, DivergenceAcknowledgement, DivergenceStatus, ErrorCode, Quotas, StopVerdict,
    StoragePolicyRecord, TenantRecord, TenantUsage, TokenRecord, TokenRequest, UsagePeriod,
    compute_members_digest,
};
use crate::connection::Request;
use crate::{Client, ClientError, Result};
use hashfold_model::{Hash, NodeIndex};
use hyper::Method;

/// The members may change between reading them and acknowledging a loss.
const MAX_ATTEMPT_COUNT: usize = 5;

/// Checks that `name` is safe in a URL, a terminal and a spreadsheet.
pub fn validate_tenant_name(name: &str) -> Result<()> {
    let is_allowed =
        |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
    let is_valid = name.len() <= 64
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.chars().all(is_allowed);
    is_valid.then_some(()).ok_or_else(|| {
        ClientError::InvalidInput(format!(
            "invalid tenant name {:?}: expected a letter or digit, then up to 63 letters, digits, \
             '.', '_' and '-'",
            name.chars().take(80).collect::<String>()
        ))
    })
}

impl Client {
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        self.get_json("/v1/cluster").await
    }

    /// The warning for `verify` and `execute_twice` if the cluster has no other node for a check.
    pub async fn get_check_warning(&self) -> Option<&'static str> {
        (self.get_cluster_status().await.ok()?.members.len() == 1).then_some(
            "the cluster has one node, which repeats its own executions, so this check cannot \
             confirm that the machine computes correctly",
        )
    }

    /// Like [`Self::get_cluster_status`], with the counters of every member that answers.
    pub async fn survey_cluster(&self) -> Result<ClusterStatus> {
        self.get_json("/v1/cluster?survey=true").await
    }

    /// Whether `node`, or else any one node, can be lost without breaking a promise.
    pub async fn check_stop(&self, node: Option<NodeIndex>) -> Result<StopVerdict> {
        let query = node.map(|node| format!("?node={node}")).unwrap_or_default();
        self.get_json(&format!("/v1/cluster/ok-to-stop{query}")).await
    }

    /// Like [`Self::check_stop`], for all nodes of the failure domain `name` at once.
    pub async fn check_domain_stop(&self, name: &str) -> Result<StopVerdict> {
        let query =
            serde_urlencoded::to_string([("failure_domain", name)]).expect("it is a string");
        self.get_json(&format!("/v1/cluster/ok-to-stop?{query}")).await
    }

    /// Covers only the disks that are lost or leaving now, however late an attempt arrives.
    pub async fn acknowledge_loss(&self) -> Result<()> {
        let mut attempt_count = 0;
        loop {
            let digest = compute_members_digest(&self.get_cluster_status().await?.members);
            let path = format!("/v1/cluster/acknowledge-loss?members_digest={digest}");
            let request = Request::new_json(Method::POST, path);
            attempt_count += 1;
            match self.connection.call(&request, &[], |_| Ok(())).await {
                Err(ClientError::Rejected(error))
                    if error.code == ErrorCode::Conflict && attempt_count < MAX_ATTEMPT_COUNT => {}
                result => return result,
            }
        }
    }

    pub async fn get_divergence(&self) -> Result<DivergenceStatus> {
        self.get_json("/v1/cluster/divergence").await
    }

    pub async fn acknowledge_divergence(&self, body: DivergenceAcknowledgement) -> Result<()> {
        let body = serde_json::to_vec(&body).expect("it has no map").into();
        let request = Request::new_json(Method::POST, "/v1/cluster/acknowledge-divergence");
        self.connection.call(&Request { body, ..request }, &[], |_| Ok(())).await
    }

    pub async fn get_storage_policy(&self) -> Result<StoragePolicyRecord> {
        self.get_json("/v1/cluster/storage-policy").await
    }

    /// Fails with a conflict if another change has replaced `policy.version`.
    pub async fn set_storage_policy(
        &self,
        policy: &StoragePolicyRecord,
    ) -> Result<StoragePolicyRecord> {
        self.send_json(Method::PUT, "/v1/cluster/storage-policy", policy).await
    }

    /// Starts moving the replicas and steps of `node` to other nodes.
    pub async fn drain_node(&self, node: NodeIndex) -> Result<()> {
        self.change_member(Method::POST, node, "/drain").await
    }

    /// Starts draining `node`, which then leaves the cluster.
    pub async fn remove_node(&self, node: NodeIndex) -> Result<()> {
        self.change_member(Method::DELETE, node, "").await
    }

    /// Names the member's current disk, so that a delayed attempt spares its replacement.
    async fn change_member(&self, method: Method, node: NodeIndex, suffix: &str) -> Result<()> {
        let members = self.get_cluster_status().await?.members;
        let member = members.iter().find(|member| member.index == node);
        // No later member has the greatest incarnation.
        let incarnation = member.map_or(u32::MAX, |member| member.incarnation);
        let path = format!("/v1/nodes/{node}{suffix}?incarnation={incarnation}");
        self.connection.call(&Request::new_json(method, path), &[], |_| Ok(())).await
    }

    /// A retry may leave behind a token whose secret nobody knows.
    pub async fn create_token(&self, request: &TokenRequest) -> Result<TokenRecord> {
        self.send_json(Method::POST, "/v1/tokens", request).await
    }

    pub async fn revoke_token(&self, id: Hash) -> Result<TokenRecord> {
        self.call(&Request::new_json(Method::DELETE, format!("/v1/tokens/{id}"))).await
    }

    pub async fn list_tokens(&self) -> Result<Vec<TokenRecord>> {
        self.get_json("/v1/tokens").await
    }

    pub async fn list_tenants(&self) -> Result<Vec<TenantRecord>> {
        self.get_json("/v1/tenants").await
    }

    pub async fn list_tenant_usage(&self, period: UsagePeriod) -> Result<Vec<TenantUsage>> {
        let query = serde_urlencoded::to_string(period).expect("every field is a scalar");
        self.get_json(&format!("/v1/usage/tenants?{query}")).await
    }

    /// Names the version that it replaces, so that a delayed attempt spares later quotas.
    pub async fn set_quotas(&self, tenant: &str, quotas: &Quotas) -> Result<TenantRecord> {
        validate_tenant_name(tenant)?;
        let record = self.list_tenants().await?.into_iter().find(|record| record.name == tenant);
        let version = record.map_or(0, |record| record.quota_version);
        let path = format!("/v1/tenants/{tenant}/quotas?version={version}");
        self.send_json(Method::PUT, &path, quotas).await
    }
}
