//! Cluster status, tenants and tokens.

use crate::api::{ClusterStatus, Quotas, StopVerdict, TenantRecord, TokenRecord, TokenRequest};
use crate::connection::Request;
use crate::{Client, ClientError, Result};
use hashfold_model::{Hash, NodeIndex};
use hyper::Method;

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

    /// Like [`Self::get_cluster_status`], with the counters of every member that answers.
    pub async fn survey_cluster(&self) -> Result<ClusterStatus> {
        self.get_json("/v1/cluster?survey=true").await
    }

    /// Whether `node`, or else any one node, can be lost without breaking a promise.
    pub async fn check_stop(&self, node: Option<NodeIndex>) -> Result<StopVerdict> {
        let query = node.map(|node| format!("?node={node}")).unwrap_or_default();
        self.get_json(&format!("/v1/cluster/ok-to-stop{query}")).await
    }

    pub async fn acknowledge_loss(&self) -> Result<()> {
        let request = Request::new_json(Method::POST, "/v1/cluster/acknowledge-loss");
        self.connection.call(&request, &[], |_| Ok(())).await
    }

    /// Starts moving the replicas and steps of `node` to other nodes.
    pub async fn drain_node(&self, node: NodeIndex) -> Result<()> {
        let request = Request::new_json(Method::POST, format!("/v1/nodes/{node}/drain"));
        self.connection.call(&request, &[], |_| Ok(())).await
    }

    /// Starts draining `node`, which then leaves the cluster.
    pub async fn remove_node(&self, node: NodeIndex) -> Result<()> {
        let request = Request::new_json(Method::DELETE, format!("/v1/nodes/{node}"));
        self.connection.call(&request, &[], |_| Ok(())).await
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

    pub async fn set_quotas(&self, tenant: &str, quotas: &Quotas) -> Result<TenantRecord> {
        validate_tenant_name(tenant)?;
        self.send_json(Method::PUT, &format!("/v1/tenants/{tenant}/quotas"), quotas).await
    }
}
