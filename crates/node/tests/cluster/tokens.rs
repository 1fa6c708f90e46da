//! A revocation holds on every node once it returns, also against requests that are in progress.

use crate::harness::{Cluster, TENANT, create_step};
use axum::{
    Router,
    body::{Body, to_bytes},
    http::{Request, StatusCode},
};
use futures::{future::join_all, stream};
use hashfold_audit::Signer;
use hashfold_control::{Command, Principal, Role, hash_token};
use hashfold_gateway::{GatewayOptions, create_router};
use hashfold_model::{NodeIndex, Object, TenantId};
use std::time::Duration;
use tokio::sync::oneshot;
use tower_service::Service;

/// The cluster's first token.
pub const OPERATOR_TOKEN: &str = "t";

pub fn open_gateway(cluster: &Cluster, node: NodeIndex) -> Router {
    let signer = Signer::from_secret(b"test");
    create_router(cluster.nodes[&node].clone(), signer, GatewayOptions::default())
}

/// `route` is a method, a space and a path.
pub async fn send_request(
    mut gateway: Router,
    token: &str,
    route: &str,
    body: Body,
) -> (StatusCode, String) {
    let (method, path) = route.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(path);
    let request = request.header("authorization", format!("Bearer {token}"));
    let (parts, body) = gateway.call(request.body(body).unwrap()).await.unwrap().into_parts();
    (parts.status, String::from_utf8(to_bytes(body, usize::MAX).await.unwrap().into()).unwrap())
}

async fn revoke_token(gateway: Router, caller: &str, token: &str) -> StatusCode {
    let route = format!("DELETE /v1/tokens/{}", hash_token(token));
    send_request(gateway, caller, &route, Body::empty()).await.0
}

fn create_token_command(token: &str, tenant: TenantId) -> Command {
    let principal = Principal { tenant, role: Role::Admin };
    Command::CreateToken { hash: hash_token(token), principal, created_at_ms: 0 }
}

pub async fn apply_on_all_nodes(cluster: &Cluster, command: Command) {
    cluster.get_gateway().control().propose(command).await.unwrap();
    for node in cluster.nodes.values() {
        node.control().wait_for_read_barrier().await.unwrap();
    }
}

async fn create_operator_token(cluster: &Cluster, token: &str) {
    apply_on_all_nodes(cluster, create_token_command(token, TENANT)).await;
}

#[tokio::test(start_paused = true)]
async fn request_whose_body_ends_after_a_revocation_has_no_effect() {
    let mut cluster = Cluster::start(5).await;
    let step = create_step("step", "toolbox", "sum 1", &[]);
    let graph = format!("{}\n{step}\n", cluster.upload_module("toolbox").await);
    let requests = [
        ("POST /v1/tokens", r#"{"role": "admin"}"#.to_owned()),
        ("POST /v1/jobs", graph),
        ("PUT /v1/objects", "bytes".into()),
        ("PUT /v1/tenants/test/quotas", r#"{"storage_bytes": 1}"#.into()),
    ];
    for (route, text) in &requests {
        create_operator_token(&cluster, route).await;
        let (sender, receiver) = oneshot::channel::<String>();
        let body = Body::from_stream(stream::once(receiver));
        let revoking = async {
            let status = revoke_token(open_gateway(&cluster, 0), OPERATOR_TOKEN, route).await;
            assert_eq!(status, StatusCode::OK);
            sender.send(text.clone()).unwrap();
        };
        let sending = send_request(open_gateway(&cluster, 4), route, route, body);
        let ((status, reply), ()) = tokio::join!(biased; sending, revoking);
        assert_eq!(status, StatusCode::UNAUTHORIZED, "{route}: {reply}");
    }
    let (gateway, hash) = (cluster.get_gateway(), Object::from_blob("bytes").handle().hash);
    gateway.control().wait_for_read_barrier().await.unwrap();
    let tenant = gateway.control().get_tenant(TENANT).unwrap();
    assert_eq!((tenant.job_count, tenant.quotas), (0, Default::default()));
    assert_eq!(gateway.control().list_tokens().len(), 1 + requests.len());
    assert!(gateway.replication().locate_objects(Some(TENANT), &[hash]).await[0].is_err());
}

#[tokio::test(start_paused = true)]
async fn concurrent_revocations_leave_an_operator_token() {
    // Each token revokes itself, or else the other one.
    for callers in [[OPERATOR_TOKEN, "second"], ["second", OPERATOR_TOKEN]] {
        let cluster = Cluster::start(5).await;
        create_operator_token(&cluster, "second").await;
        let revocations =
            (1..).zip(callers).zip([OPERATOR_TOKEN, "second"]).map(|((node, caller), token)| {
                revoke_token(open_gateway(&cluster, node), caller, token)
            });
        let statuses = join_all(revocations).await;
        assert_eq!(statuses.iter().filter(|status| status.is_success()).count(), 1, "{statuses:?}");
        let tokens = cluster.get_gateway().control().list_tokens();
        assert_eq!(tokens.iter().filter(|token| !token.is_revoked).count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_creations_do_not_exceed_the_limit_of_tokens() {
    let (cluster, tenant) = (Cluster::start(3).await, TenantId(1));
    let mut commands = vec![Command::CreateTenant { name: "other".into() }];
    commands.extend((0..9_999).map(|index| create_token_command(&index.to_string(), tenant)));
    apply_on_all_nodes(&cluster, Command::Batch(commands)).await;
    let create_token = |node| {
        let body = Body::from(r#"{"role": "auditor"}"#);
        send_request(open_gateway(&cluster, node), "0", "POST /v1/tokens", body)
    };
    let replies = join_all((0..3).map(create_token)).await;
    let mut statuses: Vec<u16> = replies.iter().map(|(status, _)| status.as_u16()).collect();
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 403, 403], "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_apply_a_revocation_refuses_the_token_once_it_has_returned() {
    let cluster = Cluster::start(5).await;
    create_operator_token(&cluster, "second").await;
    let leader = cluster.get_gateway().control().get_status().leader.unwrap();
    let stale_node = (leader + 1) % 5;
    let read_key = || {
        let gateway = open_gateway(&cluster, stale_node);
        send_request(gateway, "second", "GET /v1/receipt-key", Body::empty())
    };
    assert_eq!(read_key().await.0, StatusCode::OK);
    cluster.network.isolate_node(stale_node);
    tokio::time::sleep(Duration::from_millis(10)).await;
    let status = revoke_token(open_gateway(&cluster, leader), OPERATOR_TOKEN, "second").await;
    assert_eq!(status, StatusCode::OK);
    assert_eq!(read_key().await.0, StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn revoked_tokens_leave_the_limit_and_only_the_newest_are_kept() {
    let (cluster, tenant) = (Cluster::start(3).await, TenantId(1));
    apply_on_all_nodes(&cluster, Command::CreateTenant { name: "other".into() }).await;
    let control = cluster.get_gateway().control();
    let create_token = async |created_at_ms: u64| {
        let (hash, principal) =
            (hash_token(&created_at_ms.to_string()), Principal { tenant, role: Role::Admin });
        let guard = Command::ExpectTokenCapacity { tenant, hash, limit: 2 };
        let command = Command::CreateToken { hash, principal, created_at_ms };
        control.propose(Command::Batch(vec![guard, command])).await.map(|_| hash)
    };
    for created_at_ms in 0..5 {
        let hash = create_token(created_at_ms).await.unwrap();
        control.propose(Command::RevokeToken { hash }).await.unwrap();
    }
    for created_at_ms in 5..8 {
        assert_eq!(create_token(created_at_ms).await.is_ok(), created_at_ms < 7);
    }
    let tokens = control.list_tokens().into_iter().filter(|token| token.principal.tenant == tenant);
    let mut tokens = Vec::from_iter(tokens.map(|token| (token.created_at_ms, token.is_revoked)));
    tokens.sort_unstable();
    assert_eq!(tokens, [(3, true), (4, true), (5, false), (6, false)]);
}
