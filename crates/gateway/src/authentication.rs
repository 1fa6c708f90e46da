//! Identifies the caller, and checks its role.

use crate::Gateway;
use crate::error::{ApiError, Result};
use crate::metrics::RequestTimer;
use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::{HeaderMap, header::AUTHORIZATION, request::Parts};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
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

    pub fn can_submit(self) -> bool {
        self.role != Role::Auditor
    }

    pub fn require_submitter(self) -> Result<()> {
        require_permission(self.can_submit(), "a submitter or admin token")
    }

    pub fn require_admin(self) -> Result<()> {
        require_permission(self.role == Role::Admin, "an admin token")
    }

    /// Any role suffices, so that a monitoring system need not hold an operator's token.
    pub fn require_monitor(self) -> Result<()> {
        require_permission(self.tenant == OPERATOR_TENANT, "a token of the cluster's first tenant")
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

/// The body of a request that needs a submitter or admin token.
pub struct SubmittedBody {
    pub tenant: TenantId,
    pub body: Body,
}

impl FromRequest<Gateway> for SubmittedBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, gateway: &Gateway) -> Result<Self> {
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, gateway).await?;
        caller.require_submitter().map(|()| Self { tenant: caller.tenant, body })
    }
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

fn find_token(headers: &HeaderMap) -> Result<&str> {
    let value = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let token = value.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    token
        .map(|(_, token)| token.trim())
        .ok_or_else(|| create_token_error("the header \"Authorization: Bearer TOKEN\" is missing"))
}

pub fn require_readiness(gateway: &Gateway) -> Result<()> {
    gateway.node.control().is_ready().then_some(()).ok_or_else(|| {
        ApiError::from_unavailability("the node has not caught up, or cannot reach a majority")
    })
}

async fn identify_caller(gateway: &Gateway, headers: &HeaderMap) -> Result<Caller> {
    let token = find_token(headers)?;
    // I5: a node that has not caught up may know neither the token nor its revocation.
    require_readiness(gateway)?;
    let control = gateway.node.control();
    let mut principal = control.authenticate(token);
    if principal.is_none() {
        // The token may have been created on another node a moment ago.
        control.wait_for_read_barrier().await?;
        principal = control.authenticate(token);
    }
    convert_principal(principal)
}

/// Consults only this node's state, which may be stale. Use it only for the node's own counters.
pub fn identify_caller_locally(gateway: &Gateway, headers: &HeaderMap) -> Result<Caller> {
    convert_principal(gateway.node.control().authenticate(find_token(headers)?))
}

fn convert_principal(principal: Option<Principal>) -> Result<Caller> {
    principal.map(Caller::from).ok_or_else(|| create_token_error("the token is unknown or revoked"))
}

pub async fn authenticate_request(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Response {
    let timer = RequestTimer::start(&request);
    let mut request = crate::body::drain_when_dropped(request);
    let response = match identify_caller(&gateway, request.headers()).await {
        Ok(caller) => {
            request.extensions_mut().insert(caller);
            next.run(request).await
        }
        Err(error) => error.into_response(),
    };
    gateway.metrics.record_request(timer, response.status());
    response
}
