//! Signed receipts, and the descriptions that an export needs. Auditors may use all of them.

use crate::authentication::Caller;
use crate::error::{ApiError, Result};
use crate::extract::{Formats, Path, create_binary_response};
use crate::{Gateway, GatewayState};
use axum::{Json, extract::State, response::Response};
use hashfold_audit::{Envelope, Receipt};
use hashfold_client::api::{ErrorCode, ReceiptKey};
use hashfold_model::{Graph, Handle, Hash, Limits, Map, StepIndex};
use hashfold_node::{AnswerStatus, StepScope, extract_ancestry};
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn create_routes() -> OpenApiRouter<Gateway> {
    OpenApiRouter::new()
        .routes(routes!(get_receipt_key))
        .routes(routes!(create_receipt))
        .routes(routes!(get_ancestry))
}

impl GatewayState {
    pub(super) async fn select_step_scope(
        &self,
        caller: Caller,
        computation: Hash,
    ) -> Result<StepScope> {
        let scope = self.node.jobs.select_step_scope(caller.tenant, computation).await;
        scope.map_err(|error| ApiError::from_job_error(error, "the shared jobs"))
    }

    /// The graph whose last step is `computation`, and whose other steps are its ancestors.
    pub(super) async fn load_ancestry(&self, scope: StepScope, computation: Hash) -> Result<Graph> {
        let (graph, step) =
            self.node.jobs.describe_step(scope, computation).await.map_err(|error| {
                ApiError::from_job_error(error, format_args!("computation {computation}"))
            })?;
        Ok(self.run_blocking(move || extract_ancestry(&graph, step)).await)
    }
}

/// Get the public key that verifies receipts
#[utoipa::path(get, path = "/v1/receipt-key", responses((status = 200, body = ReceiptKey)))]
async fn get_receipt_key(State(gateway): State<Gateway>) -> Json<ReceiptKey> {
    let key = gateway.signer.public_key();
    Json(ReceiptKey { public_key: key.to_string(), pem: key.to_pem() })
}

/// Get the binary graph of a step and every step that it names
#[utoipa::path(
    get, path = "/v1/computations/{computation}/ancestry", params(("computation" = String, Path)),
    responses((status = 200, body = String, content_type = "application/vnd.hashfold.binary"))
)]
async fn get_ancestry(
    State(gateway): State<Gateway>,
    caller: Caller,
    formats: Formats,
    Path(computation): Path<Hash>,
) -> Result<Response> {
    let scope = gateway.select_step_scope(caller, computation).await?;
    let graph = gateway.load_ancestry(scope, computation).await?;
    let encode = if formats.reply_version == 1 { Graph::encode_tables } else { Graph::encode };
    Ok(create_binary_response(gateway.run_blocking(move || encode(&graph)).await.into()))
}

/// Get a signed in-toto statement of a step's inputs and result, in a DSSE envelope
#[utoipa::path(
    post, path = "/v1/computations/{computation}/receipt", params(("computation" = String, Path)),
    responses((status = 200, body = Object))
)]
async fn create_receipt(
    State(gateway): State<Gateway>,
    caller: Caller,
    Path(computation): Path<Hash>,
) -> Result<Json<Envelope>> {
    gateway.write_limiter.admit_request(caller.tenant)?;
    let scope = gateway.select_step_scope(caller, computation).await?;
    let graph = gateway.load_ancestry(scope, computation).await?;
    let (hashes, graph) = gateway.run_blocking(move || (graph.compute_hashes(), graph)).await;
    let step = graph.step_count() as StepIndex - 1;
    let thunk = graph.get_thunk(step, &hashes);
    let limits = (0..step).map(|index| graph.get_limits(index));
    let limits = limits.fold(graph.get_limits(step), Limits::combine_maximum);
    // I4: the receipt shows the results of the step's demands, so they are published too.
    let steps: Vec<_> = std::iter::once(step).chain(graph.iterate_demands(step)).collect();
    let answers = gateway.node.jobs.publish_steps(scope, graph.clone(), &steps, &hashes).await;
    let answers = answers.map_err(|error| ApiError::from_job_error(error, "the receipt"))?;
    let mut values = Map::<Hash, Handle>::default();
    for answer in answers {
        let (code, reason) = match answer.status {
            AnswerStatus::Ok(value) => {
                values.insert(answer.computation, value);
                continue;
            }
            AnswerStatus::Failed(reason) => (ErrorCode::InvalidInput, reason),
            AnswerStatus::DeterminismFault(reason) => (ErrorCode::DeterminismFault, reason),
            AnswerStatus::Unconfirmed => {
                (ErrorCode::DeterminismFault, hashfold_model::UNCONFIRMED_MESSAGE.into())
            }
            AnswerStatus::NotFound => (ErrorCode::InvalidInput, "it is not found".into()),
        };
        let message = format!("step {} has no result: {reason}", answer.computation);
        return Err(ApiError::new(code, message));
    }
    // A replay raises the other limits without a bound.
    let fuel = gateway.node.billing.read_required_fuel(scope.tenant, &graph, &hashes).await;
    let limits = Limits { fuel: limits.fuel.max(fuel), ..limits };
    let receipt = Receipt::new(&thunk, |hash| values[hash], limits, gateway.node.read_clock_ms());
    Ok(Json(receipt.sign(&gateway.signer)))
}
