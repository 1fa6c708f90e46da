//! Identifies the caller, and checks its role.

use crate::error::{ApiError, Result, edit_error_message};
use crate::metrics::RequestTimer;
use crate::{Gateway, GatewayState};
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request, State};
use axum::http::{HeaderMap, Method, header::AUTHORIZATION, request::Parts};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use hashfold_client::api::ErrorCode;
use hashfold_control::{Command, OPERATOR_TENANT, Principal, Role, hash_token};
use hashfold_model::{Hash, TenantId};
use http_body_util::BodyExt;
use tokio::sync::oneshot;

/// The authenticated sender of a request.
#[derive(Clone, Copy)]
pub struct Caller {
    pub tenant: TenantId,
    role: Role,
    token_hash: Hash,
}

impl Caller {
    pub fn is_operator(self) -> bool {
        Principal { tenant: self.tenant, role: self.role }.is_operator()
    }

    /// The control log rejects `command` if it follows the revocation of the caller's token.
    pub async fn propose_command(self, gateway: &GatewayState, command: Command) -> Result<()> {
        let guard = Command::ExpectToken { hash: self.token_hash };
        gateway.node.control().propose(Command::Batch(vec![guard, command])).await?;
        Ok(())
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

async fn identify_caller(gateway: &Gateway, token: &str) -> Result<Caller> {
    // I5: a node that has not caught up may know neither the token nor its revocation.
    require_readiness(gateway)?;
    if let Ok(caller) = find_caller(gateway, token) {
        return Ok(caller);
    }
    // The token may have been created on another node a moment ago.
    gateway.node.control().wait_for_read_barrier().await?;
    find_caller(gateway, token)
}

/// Accepts a token from this node's state, which may be stale. Use it only for the node's own counters.
pub async fn identify_caller_locally(gateway: &Gateway, headers: &HeaderMap) -> Result<Caller> {
    let token = find_token(headers)?;
    match gateway.node.control().authenticate_locally(token) {
        Some(Principal { tenant, role }) => {
            Ok(Caller { tenant, role, token_hash: hash_token(token) })
        }
        None => identify_caller(gateway, token).await,
    }
}

fn find_caller(gateway: &Gateway, token: &str) -> Result<Caller> {
    let principal = gateway.node.control().authenticate(token);
    let Principal { tenant, role } =
        principal.ok_or_else(|| create_token_error("the token is unknown or revoked"))?;
    Ok(Caller { tenant, role, token_hash: hash_token(token) })
}

/// The sender decides when a body ends, so the token must still be valid then. Otherwise the body
/// ends with an error, on which no route acts, and `rejection` receives the reason.
fn authenticate_body_end(
    body: Body,
    (gateway, token): (Gateway, String),
    rejection: oneshot::Sender<ApiError>,
) -> Body {
    let check_token = async move {
        if !gateway.node.control().is_ready() {
            gateway.node.control().wait_for_read_barrier().await?;
        }
        find_caller(&gateway, &token)
    };
    Body::new(body.with_trailers(async move {
        rejection.send(check_token.await.err()?).ok();
        Some(Err(axum::Error::new("the request is not authenticated")))
    }))
}

async fn serve_caller(gateway: &Gateway, mut request: Request, next: Next) -> Result<Response> {
    let token = find_token(request.headers())?.to_owned();
    let caller = identify_caller(gateway, &token).await?;
    request.extensions_mut().insert(caller);
    let (sender, mut rejection) = oneshot::channel();
    if !request.body().is_end_stream() {
        let credentials = (gateway.clone(), token.clone());
        request = request.map(|body| authenticate_body_end(body, credentials, sender));
    }
    // A deletion returns no data, and may revoke its own token.
    let returns_data = request.method() != Method::DELETE;
    let response = next.run(request).await;
    if let Ok(error) = rejection.try_recv() {
        return Err(error);
    }
    // A request that waited must not return what was computed after a revocation.
    if returns_data {
        find_caller(gateway, &token)?;
    }
    Ok(edit_error_message(response, |message| gateway.translate_job_ids(caller, message)))
}

pub async fn authenticate_request(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Response {
    let timer = RequestTimer::start(&request);
    let request = crate::body::drain_when_dropped(request);
    let response = serve_caller(&gateway, request, next).await.into_response();
    gateway.metrics.record_request(timer, response.status());
    response
}
