//! The routes, and the OpenAPI description that is derived from them.

mod administration;
mod backups;
mod billing;
mod buckets;
mod cluster;
mod comparison;
mod computations;
mod divergence;
mod downloads;
mod faults;
mod job_list;
mod jobs;
mod monitoring;
mod provenance;
mod receipts;
mod refs;
mod shares;
mod storage;
mod storage_policy;
mod tenant_usage;
mod uploads;

use crate::Gateway;
use crate::authentication::{authenticate_request, require_readiness};
use crate::error::{ApiError, Result};
use crate::isolation::end_isolated_request;
use crate::memory::count_read_memory;
use axum::http::{Method, Uri};
use axum::{Json, Router, extract::State, middleware};
use hashfold_client::api::{ErrorBody, ErrorCode};
use std::sync::LazyLock;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa_axum::{router::OpenApiRouter, routes};

#[derive(OpenApi)]
#[openapi(
    info(title = "Hashfold", description = "Deterministic, memoized serverless compute."),
    components(schemas(ErrorBody)),
    security(("token" = []))
)]
struct ApiHeader;

fn create_public_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::with_openapi(ApiHeader::openapi())
        .routes(routes!(get_health))
        .routes(routes!(get_readiness))
        .routes(routes!(get_description))
        .merge(monitoring::create_local_routes())
}

/// The routes that keep working while a synchronous backup is delayed. None shows a step's result.
fn create_storage_and_operator_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .merge(uploads::create_routes())
        .merge(downloads::create_routes())
        .merge(buckets::create_routes())
        .merge(refs::create_routes())
        .merge(shares::create_routes())
        .merge(storage::create_routes())
        .merge(tenant_usage::create_routes())
        .merge(monitoring::create_routes())
        .merge(administration::create_routes())
        .merge(cluster::create_routes())
        .merge(divergence::create_routes())
        .merge(storage_policy::create_routes())
        .merge(backups::create_routes())
}

fn create_result_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .merge(jobs::create_routes())
        .merge(job_list::create_routes())
        .merge(computations::create_routes())
        .merge(receipts::create_routes())
        .merge(provenance::create_routes())
        .merge(comparison::create_routes())
        .merge(faults::create_routes())
        .merge(billing::create_routes())
}

pub(crate) fn create_router(gateway: Gateway) -> Router {
    let authentication = middleware::from_fn_with_state(gateway.clone(), authenticate_request);
    let isolation = middleware::from_fn_with_state(gateway.clone(), end_isolated_request);
    let read_memory = middleware::from_fn_with_state(gateway.clone(), count_read_memory);
    let backup =
        middleware::from_fn_with_state(gateway.clone(), backups::wait_for_synchronous_backup);
    let authenticated_routes = Router::from(create_result_routes())
        .route_layer(backup)
        .merge(Router::from(create_storage_and_operator_routes()))
        .route_layer(read_memory)
        .route_layer(isolation)
        .route_layer(authentication);
    Router::from(create_public_routes())
        .merge(authenticated_routes)
        .merge(crate::dashboard::create_routes())
        .fallback(async |method: Method, uri: Uri| {
            let message = format!("no route {method} {:.200}; see /v1/openapi.json", uri.path());
            ApiError::new(ErrorCode::NotFound, message)
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("{:.200} has no method {:.20}", uri.path(), method.as_str());
            ApiError::new(ErrorCode::MethodNotAllowed, message)
        })
        .with_state(gateway)
}

/// The OpenAPI description of every route.
pub fn describe_api() -> openapi::OpenApi {
    let mut api = create_public_routes()
        .merge(create_storage_and_operator_routes())
        .merge(create_result_routes())
        .into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", scheme);
    let error = ResponseBuilder::new()
        .description("An error. Statuses 429 and 503 have a Retry-After header.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    for item in api.paths.paths.values_mut() {
        let operations = [&mut item.get, &mut item.put, &mut item.post, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            for response in operation.responses.responses.values_mut() {
                // OpenAPI 3.1 requires a description.
                if let openapi::RefOr::T(response) = response
                    && response.description.is_empty()
                {
                    response.description = "Success".into();
                }
            }
            operation.responses.responses.insert("default".into(), error.clone().into());
        }
    }
    api
}

/// Check that the process runs
#[utoipa::path(get, path = "/v1/health", security(()), responses((status = 200, body = String)))]
async fn get_health() -> &'static str {
    "ok\n"
}

/// Check that the node serves clients
#[utoipa::path(get, path = "/v1/ready", security(()), responses((status = 200, body = String)))]
async fn get_readiness(State(gateway): State<Gateway>) -> Result<&'static str> {
    require_readiness(&gateway).map(|()| "ready\n")
}

/// Get this description
#[utoipa::path(get, path = "/v1/openapi.json", security(()), responses((status = 200, body = Object)))]
async fn get_description() -> Json<&'static openapi::OpenApi> {
    static DESCRIPTION: LazyLock<openapi::OpenApi> = LazyLock::new(describe_api);
    Json(&DESCRIPTION)
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    fn visit_values(value: &Value, visit: &mut impl FnMut(&Value)) {
        visit(value);
        let children = value.as_array().into_iter().flatten();
        let children = children.chain(value.as_object().into_iter().flat_map(|map| map.values()));
        children.for_each(|child| visit_values(child, visit));
    }

    #[test]
    fn every_reference_resolves_and_every_response_is_described() {
        let api = serde_json::to_value(super::describe_api()).unwrap();
        let mut response_count = 0;
        visit_values(&api, &mut |value| {
            if let Some(reference) = value["$ref"].as_str() {
                assert!(api.pointer(&reference[1..]).is_some(), "{reference}");
            }
            for response in value["responses"].as_object().into_iter().flat_map(|map| map.values())
            {
                assert!(response["description"].is_string(), "{response}");
                response_count += 1;
            }
        });
        assert!(response_count > 40);
    }
}
