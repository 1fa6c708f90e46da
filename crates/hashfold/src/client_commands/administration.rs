//! `token` and `tenant`.

use super::Context;
use clap::{Subcommand, ValueEnum};
use hashfold_client::api::{Quotas, Role, TenantRecord, TokenRecord, TokenRequest};
use hashfold_model::{Hash, Kind};

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleName {
    /// A submitter that also manages its tenant's tokens
    Admin,
    /// Uploads and runs jobs
    Submitter,
    /// Reads and verifies, and changes nothing
    Auditor,
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Print a new token
    Create {
        /// The tenant, which is created if necessary [default: the caller's]
        #[arg(long, value_name = "NAME")]
        tenant: Option<String>,
        #[arg(long, value_enum, ignore_case = true)]
        role: RoleName,
    },
    /// List the tokens' IDs
    List,
    /// Revoke a token
    Revoke {
        /// The token, or its ID
        token: String,
    },
}

#[derive(Subcommand)]
pub enum TenantCommand {
    /// List tenants with their quotas and totals
    List,
    /// Replace a tenant's quotas; an omitted quota is unlimited
    SetQuotas {
        name: String,
        /// The most bytes of uploads
        #[arg(long, value_name = "N")]
        storage_bytes: Option<u64>,
        /// The most unfinished jobs
        #[arg(long, value_name = "N")]
        unfinished_job_count: Option<u32>,
        /// The most steps in unfinished jobs
        #[arg(long, value_name = "N")]
        queued_step_count: Option<u64>,
        /// The tenant's share of the cluster relative to other tenants, up to 1000 [default: 1]
        #[arg(long, value_name = "N")]
        weight: Option<u32>,
        /// The most credits for the jobs that are submitted in one calendar month, in UTC
        #[arg(long, value_name = "N")]
        monthly_credits: Option<u64>,
    },
}

fn format_token(record: &TokenRecord) -> String {
    // A new token is JSON with or without `--json`: scripts parse it.
    if let Some(token) = &record.token {
        return serde_json::json!({ "token": token }).to_string();
    }
    let state = if record.is_revoked { "revoked" } else { "active" };
    format!("{}  {}  {}  {state}", record.id, record.tenant, record.role.as_str())
}

fn format_tenant(record: &TenantRecord) -> String {
    let TenantRecord {
        name,
        quotas,
        weight,
        monthly_credits,
        job_count,
        price,
        current_month_price,
        ..
    } = record;
    let format_quota = |quota: Option<u64>| quota.map_or("unlimited".into(), |n| n.to_string());
    format!(
        "{name}: {job_count} jobs, {price} credits, {current_month_price} this month; quotas: \
         storage_bytes {}, unfinished_job_count {}, queued_step_count {}, weight {weight}, \
         monthly_credits {}",
        format_quota(quotas.storage_bytes),
        format_quota(quotas.unfinished_job_count.map(u64::from)),
        format_quota(quotas.queued_step_count),
        format_quota(*monthly_credits),
    )
}

impl Context {
    pub(super) async fn manage_tokens(&mut self, command: TokenCommand) -> anyhow::Result<()> {
        let records = match command {
            TokenCommand::Create { tenant, role } => {
                let role = match role {
                    RoleName::Admin => Role::Admin,
                    RoleName::Submitter => Role::Submitter,
                    RoleName::Auditor => Role::Auditor,
                };
                vec![self.client.create_token(&TokenRequest { tenant, role }).await?]
            }
            TokenCommand::List => self.client.list_tokens().await?,
            TokenCommand::Revoke { token } => {
                // The first operator token looks like an ID, and no secret may enter a URL.
                let records = self.client.list_tokens().await?;
                let id =
                    token.parse().ok().filter(|id| records.iter().any(|record| record.id == *id));
                let id = id.unwrap_or_else(|| compute_token_id(&token));
                vec![self.client.revoke_token(id).await?]
            }
        };
        for record in &records {
            self.output.write_record(record, || format_token(record))?;
        }
        Ok(())
    }

    pub(super) async fn manage_tenants(&mut self, command: TenantCommand) -> anyhow::Result<()> {
        let records = match command {
            TenantCommand::List => self.client.list_tenants().await?,
            TenantCommand::SetQuotas {
                name,
                storage_bytes,
                unfinished_job_count,
                queued_step_count,
                weight,
                monthly_credits,
            } => {
                let quotas = Quotas {
                    storage_bytes,
                    unfinished_job_count,
                    queued_step_count,
                    weight,
                    monthly_credits,
                };
                vec![self.client.set_quotas(&name, &quotas).await?]
            }
        };
        for record in &records {
            self.output.write_record(record, || format_tenant(record))?;
        }
        Ok(())
    }
}

fn compute_token_id(token: &str) -> Hash {
    Kind::Blob.hash_bytes(token.as_bytes())
}
