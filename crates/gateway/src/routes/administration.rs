//! Routes for tenants and tokens.

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Path, Query};
use crate::{Gateway, GatewayState};
use axum::{Json, body::Body, extract::State};
use hashfold_client::api::{ErrorCode, Quotas, Role, TenantRecord, TokenRecord, TokenRequest};
use hashfold_client::validate_tenant_name;
use hashfold_control::{self as control, Command, Control, Principal, Tenant, Token, hash_token};
use hashfold_model::{Hash, TenantId};
use std::time::SystemTime;
use utoipa_axum::{router::OpenApiRouter, routes};

/// Every node stores every token, revoked ones included.
const MAX_TOKENS_PER_TENANT: u32 = 10_000;

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(create_token, list_tokens))
        .routes(routes!(revoke_token))
        .routes(routes!(list_tenants))
        .routes(routes!(set_quotas))
}

impl GatewayState {
    fn convert_token(&self, token: &Token) -> TokenRecord {
        let tenant = self.node.control().get_tenant(token.principal.tenant);
        TokenRecord {
            token: None,
            id: token.hash,
            tenant: tenant.map(|tenant| tenant.name).unwrap_or_default(),
            role: match token.principal.role {
                control::Role::Admin => Role::Admin,
                control::Role::Submitter => Role::Submitter,
                control::Role::Auditor => Role::Auditor,
            },
            created_at_ms: token.created_at_ms,
            is_revoked: token.is_revoked,
        }
    }

    async fn list_visible_tokens(&self, caller: Caller) -> Result<Vec<Token>> {
        caller.require_admin()?;
        self.node.control().wait_for_read_barrier().await?;
        let mut tokens = self.node.control().list_tokens();
        tokens.retain(|token| caller.can_see_tenant(token.principal.tenant));
        tokens.sort_by_key(|token| token.created_at_ms);
        Ok(tokens)
    }

    /// Only the operator may name another tenant, so nobody else learns which names exist.
    async fn find_or_create_tenant(&self, caller: Caller, name: String) -> Result<TenantId> {
        let control = self.node.control();
        if control.find_tenant(&name).is_none_or(|tenant| tenant.id != caller.tenant) {
            caller.require_operator()?;
        }
        if control.find_tenant(&name).is_none() {
            validate_tenant_name(&name).map_err(ApiError::from_invalid_input)?;
            caller.propose_command(self, Command::CreateTenant { name: name.clone() }).await?;
        }
        Ok(self.find_tenant(&name)?.id)
    }

    fn find_tenant(&self, name: &str) -> Result<Tenant> {
        let tenant = self.node.control().find_tenant(name);
        tenant.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("tenant {name:?} was not found"))
        })
    }
}

/// Create a token
#[utoipa::path(post, path = "/v1/tokens", request_body = TokenRequest, responses((status = 200, body = TokenRecord)))]
async fn create_token(
    State(gateway): State<Gateway>,
    caller: Caller,
    body: Body,
) -> Result<Json<TokenRecord>> {
    caller.require_admin()?;
    gateway.write_limiter.admit_request(caller.tenant)?;
    let request: TokenRequest = gateway.read_json(caller.tenant, body).await?;
    let tenant = match request.tenant {
        Some(name) => gateway.find_or_create_tenant(caller, name).await?,
        None => caller.tenant,
    };
    let role = match request.role {
        Role::Admin => control::Role::Admin,
        Role::Submitter => control::Role::Submitter,
        Role::Auditor => control::Role::Auditor,
    };
    // The prefix distinguishes a token from its ID, and lets secret scanners find it.
    let secret = format!("hashfold_{}", hex::encode(rand::random::<[u8; 32]>()));
    let (hash, principal) = (hash_token(&secret), Principal { tenant, role });
    let created_at_ms = read_clock_ms();
    let mut command = Command::CreateToken { hash, principal, created_at_ms };
    if !caller.is_operator() {
        let guard = Command::ExpectTokenCapacity { tenant, hash, limit: MAX_TOKENS_PER_TENANT };
        command = Command::Batch(vec![guard, command]);
    }
    caller.propose_command(&gateway, command).await?;
    let record =
        gateway.convert_token(&Token { hash, principal, created_at_ms, is_revoked: false });
    Ok(Json(TokenRecord { token: Some(secret), ..record }))
}

/// List the tenant's tokens, or all tokens for the operator
#[utoipa::path(get, path = "/v1/tokens", responses((status = 200, body = Vec<TokenRecord>)))]
async fn list_tokens(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<Vec<TokenRecord>>> {
    let tokens = gateway.list_visible_tokens(caller).await?;
    Ok(Json(tokens.iter().map(|token| gateway.convert_token(token)).collect()))
}

/// Revoke a token
#[utoipa::path(
    delete, path = "/v1/tokens/{id}", params(("id" = String, Path)),
    responses((status = 200, body = TokenRecord))
)]
async fn revoke_token(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(id): Path<Hash>,
) -> Result<Json<TokenRecord>> {
    let tokens = gateway.list_visible_tokens(caller).await?;
    let token = tokens.iter().find(|token| token.hash == id);
    let token =
        token.ok_or_else(|| ApiError::new(ErrorCode::NotFound, "the token was not found"))?;
    caller.propose_command(&gateway, Command::RevokeToken { hash: id }).await?;
    gateway.node.control().wait_for_propagation().await;
    Ok(Json(TokenRecord { is_revoked: true, ..gateway.convert_token(token) }))
}

fn convert_tenant(
    control: &Control,
    Tenant { id, name, quotas, job_count, totals, .. }: Tenant,
) -> TenantRecord {
    let control::Quotas { storage_bytes, unfinished_job_count, queued_step_count } = quotas;
    let balance = control.get_monthly_balance(id, read_clock_ms());
    TenantRecord {
        name,
        quotas: Quotas {
            storage_bytes,
            unfinished_job_count,
            queued_step_count,
            ..Quotas::default()
        },
        quota_version: control.get_quota_version(id),
        weight: control.get_tenant_weights().get_weight(id),
        monthly_credits: balance.limit,
        job_count,
        price: totals.price,
        current_month_price: balance.price,
    }
}

fn read_clock_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Get the caller's tenant, or all tenants for the operator
#[utoipa::path(get, path = "/v1/tenants", responses((status = 200, body = Vec<TenantRecord>)))]
async fn list_tenants(
    State(gateway): State<Gateway>,
    caller: Caller,
) -> Result<Json<Vec<TenantRecord>>> {
    gateway.node.control().wait_for_read_barrier().await?;
    let tenants = gateway.node.control().list_tenants().into_iter();
    let create_record = |tenant| convert_tenant(gateway.node.control(), tenant);
    Ok(Json(tenants.filter(|tenant| caller.can_see_tenant(tenant.id)).map(create_record).collect()))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct QuotaParameters {
    /// The tenant's `quota_version`. With it, a delayed request cannot replace later quotas.
    version: Option<u64>,
}

/// Replace a tenant's quotas
#[utoipa::path(
    put, path = "/v1/tenants/{name}/quotas", params(("name" = String, Path), QuotaParameters),
    request_body = Quotas,
    responses((status = 200, body = TenantRecord))
)]
async fn set_quotas(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(name): Path<String>,
    Query(QuotaParameters { version }): Query<QuotaParameters>,
    body: Body,
) -> Result<Json<TenantRecord>> {
    caller.require_operator()?;
    let Quotas { storage_bytes, unfinished_job_count, queued_step_count, weight, monthly_credits } =
        gateway.read_json(caller.tenant, body).await?;
    let (weight, max_weight) = (weight.unwrap_or(1), hashfold_model::TenantWeights::MAX_WEIGHT);
    let Some(weight) = std::num::NonZeroU32::new(weight).filter(|_| weight <= max_weight) else {
        let message = format!("weight is {weight}, expected 1 to {max_weight}");
        return Err(ApiError::from_invalid_input(message));
    };
    let quotas = control::Quotas { storage_bytes, unfinished_job_count, queued_step_count };
    gateway.node.control().wait_for_read_barrier().await?;
    let tenant = gateway.find_tenant(&name)?;
    let control = gateway.node.control();
    let version = version.unwrap_or_else(|| control.get_quota_version(tenant.id));
    let commands = vec![
        Command::ReplaceQuotaVersion { tenant: tenant.id, version },
        Command::SetQuotas { tenant: tenant.id, quotas },
        Command::SetWeight { tenant: tenant.id, weight },
        Command::SetMonthlyLimit { tenant: tenant.id, limit: monthly_credits },
    ];
    let result = caller.propose_command(&gateway, Command::Batch(commands)).await;
    let tenant = gateway.find_tenant(&name)?;
    let (current_quotas, record) = (tenant.quotas, convert_tenant(control, tenant));
    // An earlier attempt may have succeeded.
    let is_applied = (current_quotas, record.weight, record.monthly_credits)
        == (quotas, weight.get(), monthly_credits);
    match result {
        Err(error) if error.get_code() == ErrorCode::Conflict && is_applied => {}
        result => drop(result?),
    }
    control.wait_for_propagation().await;
    Ok(Json(record))
}
