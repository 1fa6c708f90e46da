//! Error responses.

use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use hashfold_backup::BackupError;
use hashfold_client::api::{ErrorBody, ErrorCode};
use hashfold_control::{ControlError, Rejection};
use hashfold_model::Hash;
use hashfold_node::JobError;
use hashfold_replication::{Missing, StoreError};
use std::time::Duration;

const MAX_LISTED_HASH_COUNT: usize = 100;

#[derive(Debug)]
pub struct ApiError {
    body: ErrorBody,
    /// Sent only with the codes that allow a retry.
    retry_after: Duration,
}

pub type Result<T, E = ApiError> = std::result::Result<T, E>;

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        let body = ErrorBody {
            code,
            error: message.to_string(),
            hashes: Vec::new(),
            is_access_denied: false,
        };
        Self { body, retry_after: Duration::from_secs(1) }
    }

    pub fn from_invalid_input(message: impl ToString) -> Self {
        Self::new(ErrorCode::InvalidInput, message)
    }

    pub fn from_unavailability(message: impl ToString) -> Self {
        Self::new(ErrorCode::Unavailable, message)
    }

    /// `hashes` is not empty.
    pub fn from_unknown_objects(hashes: &[Hash]) -> Self {
        let others = match hashes.len() {
            0 | 1 => String::new(),
            count => format!(" (and {} more)", count - 1),
        };
        let hash = hashes.first().copied().unwrap_or_default();
        let message = format!("unknown hash {hash}{others}: the tenant has no such object");
        Self::new(ErrorCode::UnknownObjects, message).with_hashes(hashes)
    }

    pub fn get_code(&self) -> ErrorCode {
        self.body.code
    }

    fn with_hashes(mut self, hashes: &[Hash]) -> Self {
        self.body.hashes = hashes.iter().copied().take(MAX_LISTED_HASH_COUNT).collect();
        self
    }

    pub fn with_access_denied(mut self, is_access_denied: bool) -> Self {
        self.body.is_access_denied = is_access_denied;
        self
    }

    pub fn with_message(mut self, message: impl ToString) -> Self {
        self.body.error = message.to_string();
        self
    }

    /// `subject` names the job or computation, for the errors that are about it.
    pub fn from_job_error(error: JobError, subject: impl std::fmt::Display) -> Self {
        match error {
            JobError::InvalidGraph(message) => Self::from_invalid_input(message),
            JobError::UnknownObjects(hashes) => Self::from_unknown_objects(&hashes),
            JobError::NotFound => {
                Self::new(ErrorCode::NotFound, format!("{subject} was not found"))
            }
            JobError::Conflict => {
                let options =
                    "its graph, attachments, execute_twice, budget or expire_after_ms differs";
                let message = format!("{subject} names a different submission: {options}");
                Self::new(ErrorCode::Conflict, message)
            }
            // Such a quota frees up as the tenant's jobs or uploads end.
            JobError::OverQuota(message) => {
                Self::new(ErrorCode::Overloaded, format!("quota exceeded: {message}"))
            }
            JobError::Overloaded { retry_after } => Self {
                retry_after,
                ..Self::new(ErrorCode::Overloaded, "the cluster is overloaded")
            },
            JobError::Lost(message) => Self::new(ErrorCode::Lost, message),
            JobError::StorageQuotaExceeded(message) | JobError::MonthlyLimitReached(message) => {
                Self::new(ErrorCode::QuotaExceeded, message)
            }
            JobError::Released(_) => Self::new(ErrorCode::NotFound, format!("{subject}: {error}")),
            JobError::Unfinished(_) | JobError::Refused(_) => Self::new(ErrorCode::Conflict, error),
            JobError::TooLarge(message) => Self::new(ErrorCode::TooLarge, message),
            JobError::Unavailable(message) => Self::from_unavailability(message),
        }
    }
}

impl From<ControlError> for ApiError {
    fn from(error: ControlError) -> Self {
        match error {
            ControlError::Rejected(Rejection::UnknownToken(_) | Rejection::UnknownTenant(_)) => {
                Self::new(ErrorCode::NotFound, error)
            }
            ControlError::Rejected(Rejection::StaleQuotas) => Self::new(ErrorCode::Conflict, error),
            ControlError::Rejected(Rejection::RevokedToken) => {
                Self::new(ErrorCode::Unauthenticated, error)
            }
            ControlError::Rejected(Rejection::TooManyTokens { .. }) => {
                Self::new(ErrorCode::QuotaExceeded, error)
            }
            ControlError::Rejected(_) => Self::from_invalid_input(error),
            _ => Self::from_unavailability(error),
        }
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        match &error {
            StoreError::Unavailable => Self::from_unavailability(error),
            StoreError::UnknownEntry { entry, .. } => {
                Self::new(ErrorCode::UnknownObjects, &error).with_hashes(&[entry.hash])
            }
            StoreError::Removed(hash) => {
                Self::new(ErrorCode::Conflict, &error).with_hashes(&[*hash])
            }
            StoreError::HashMismatch { expected, .. } => {
                Self::new(ErrorCode::HashMismatch, &error).with_hashes(&[*expected])
            }
            StoreError::Body(cause) if cause.kind() == std::io::ErrorKind::FileTooLarge => {
                Self::new(ErrorCode::TooLarge, cause)
            }
            StoreError::Body(cause) if cause.kind() == std::io::ErrorKind::TimedOut => {
                Self::new(ErrorCode::Unavailable, &error)
            }
            StoreError::Body(_) | StoreError::Refused(_) => Self::from_invalid_input(error),
        }
    }
}

impl From<BackupError> for ApiError {
    fn from(error: BackupError) -> Self {
        match error {
            BackupError::Unavailable(message) => Self::from_unavailability(message),
            BackupError::Invalid(message) => Self::from_invalid_input(message),
        }
    }
}

impl From<ApiError> for BackupError {
    fn from(ApiError { body, .. }: ApiError) -> Self {
        match body.code {
            ErrorCode::Unavailable => Self::Unavailable(body.error),
            _ => Self::Invalid(body.error),
        }
    }
}

impl From<Missing> for ApiError {
    fn from(error: Missing) -> Self {
        Self::from_unavailability(error)
    }
}

/// Applies `edit` to the message of `response`, if that is an [`ApiError`].
pub fn edit_error_message(mut response: Response, edit: impl FnOnce(&str) -> String) -> Response {
    if let Some(body) = response.extensions_mut().remove::<ErrorBody>() {
        let body = ErrorBody { error: edit(&body.error), ..body };
        *response.body_mut() = Json(body).into_response().into_body();
    }
    response
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = self.body.code;
        let status = StatusCode::from_u16(code.get_http_status()).expect("the status is valid");
        let mut response = (status, Extension(self.body.clone()), Json(self.body)).into_response();
        let headers = response.headers_mut();
        if matches!(code, ErrorCode::Overloaded | ErrorCode::Unavailable) {
            headers.insert(RETRY_AFTER, (self.retry_after.as_secs_f64().ceil() as u64).into());
        } else if code == ErrorCode::Unauthenticated {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
