//! The body of every error response.

use hashfold_model::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidInput,
    /// The token is absent, unknown or revoked.
    Unauthenticated,
    /// The token's role does not allow the request.
    Forbidden,
    /// The item does not exist, or belongs to another tenant.
    NotFound,
    /// The job ID names a different submission, or an object in a bucket has changed.
    Conflict,
    TooLarge,
    /// The uploaded bytes do not have the declared hash.
    HashMismatch,
    /// The graph or tree names objects that the tenant has not stored.
    UnknownObjects,
    QuotaExceeded,
    /// Retry after the time in the `Retry-After` header.
    Overloaded,
    /// Retry on another node.
    Unavailable,
    /// More than two disks were lost, and with them data that the request needs. Do not retry.
    Lost,
    /// The route has only the methods in the `Allow` header.
    MethodNotAllowed,
    /// The step, or one that it depends on, has a determinism fault.
    DeterminismFault,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidInput => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden | Self::QuotaExceeded => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::Conflict | Self::DeterminismFault => 409,
            Self::TooLarge => 413,
            Self::HashMismatch | Self::UnknownObjects => 422,
            Self::Overloaded => 429,
            Self::Unavailable | Self::Lost => 503,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{error}")]
pub struct ErrorBody {
    pub code: ErrorCode,
    pub error: String,
    /// With `unknown_objects` and `hash_mismatch`: the first of the objects concerned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub hashes: Vec<Hash>,
    /// With `invalid_input`: a bucket's server does not allow the request with these credentials.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_access_denied: bool,
}
