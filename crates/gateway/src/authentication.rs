//! Identifies the caller, and checks its role.

use crate::Gateway;
use crate::error::{ApiError, Result};
use axum::extract::{FromRequestParts, Request, State};
use axum::http::{HeaderMap, header::AUTHORIZATION, request::Parts};
use axum::{middleware::Next, response::Response};
use hashfold_client::api::ErrorCode;
use hashfold_control::{Principal, Role};
use hashfold_model::TenantId;

/// The tenant that founded the cluster. Its admins are the operators.
const OPERATOR_TENANT: TenantId = TenantId(0);

/// The authenticated sender of a request.
#[derive(Clone, Copy)]
pub struct Caller {
    pub tenant: TenantId,
    role: Role,
}

impl From<Principal> for Caller {
    fn from(Principal { tenant, role }: Principal) -> Self {
        Self { tenant, role }
    }
}

impl Caller {
    pub fn is_operator(self) -> bool {
        self.tenant == OPERATOR_TENANT && self.role == Role::Admin
    }

    /// Whether the caller may manage `tenant`, or learn that it exists.
    pub fn can_see_tenant(self, tenant: TenantId) -> bool {
        self.tenant == tenant || self.is_operator()
    }

    pub fn require_submitter(self) -> Result<()> {
        require_permission(self.role != Role::Auditor, "a submitter or admin token")
    }

    pub fn require_admin(self) -> Result<()> {
        require_permission(self.role == Role::Admin, "an admin token")
    }

    pub fn require_operator(self) -> Result<()> {
        require_permission(self.is_operator(), "an admin token of the cluster's first tenant")
    }
}

fn require_permission(is_permitted: bool, requirement: &str) -> Result<()> {
    is_permitted.then_some(()).ok_or_else(|| {
        ApiError::new(ErrorCode::Forbidden, format!("permission denied: this needs {requirement}"))
    })
}

fn create_token_error(message: &str) -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, message)
}

impl FromRequestParts<Gateway> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &Gateway) -> Result<Self> {
        let caller = parts.extensions.get().copied();
        caller.ok_or_else(|| create_token_error("the route is not authenticated"))
    }
}

fn find_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

pub fn require_readiness(gateway: &Gateway) -> Result<()> {
    gateway.node.control().is_ready().then_some(()).ok_or_else(|| {
        ApiError::from_unavailability("the node has not caught up, or cannot reach a majority")
    })
}

async fn identify_caller(gateway: &Gateway, headers: &HeaderMap) -> Result<Caller> {
    let token = find_token(headers).ok_or_else(|| {
        create_token_error("the header \"Authorization: Bearer TOKEN\" is missing")
    })?;
    // I5: a node that has not caught up may know neither the token nor its revocation.
    require_readiness(gateway)?;
    let control = gateway.node.control();
    let mut principal = control.authenticate(token);
    if principal.is_none() {
        // The token may have been created on another node a moment ago.
        control.wait_for_read_barrier().await?;
        principal = control.authenticate(token);
    }
    principal.map(Caller::from).ok_or_else(|| create_token_error("the token is unknown or revoked"))
}

pub async fn authenticate_request(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let mut request = crate::body::drain_when_dropped(request);
    let caller = identify_caller(&gateway, request.headers()).await?;
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}
