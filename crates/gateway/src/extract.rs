//! Extractors whose rejections are API errors, and the choice between JSON and binary bodies.

use crate::error::{ApiError, Result};
use axum::extract::FromRequestParts;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderName, HeaderValue, request::Parts};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hashfold_client::api::binary;
use serde::{Serialize, de::DeserializeOwned};

pub struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0))
            .map_err(|error| ApiError::from_invalid_input(error.body_text()))
    }
}

pub struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query
            .map(|query| Self(query.0))
            .map_err(|error| ApiError::from_invalid_input(error.body_text()))
    }
}

#[derive(Clone, Copy)]
pub struct Formats {
    pub is_request_binary: bool,
    pub is_response_binary: bool,
    /// The newest layout of binary replies that the client decodes.
    pub reply_version: u16,
}

impl<S: Sync> FromRequestParts<S> for Formats {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let is_binary = |name: HeaderName| {
            parts.headers.get(name).is_some_and(|value| value == binary::MEDIA_TYPE)
        };
        let name = binary::REPLY_VERSION_HEADER;
        let reply_version = match parts.headers.get(name) {
            None => 1,
            Some(value) => (value.to_str().ok().and_then(|text| text.parse().ok()))
                .filter(|version| *version > 0)
                .ok_or_else(|| {
                    let message = format!("the header {name} is {value:?}, expected 1 to 65535");
                    ApiError::from_invalid_input(message)
                })?,
        };
        Ok(Self {
            reply_version,
            is_request_binary: is_binary(CONTENT_TYPE),
            is_response_binary: is_binary(ACCEPT),
        })
    }
}

impl Formats {
    /// Responds with `value` in binary, or with the result of `to_json`.
    pub fn create_response<'a, T: Serialize, J: Serialize>(
        self,
        value: &'a T,
        to_json: impl FnOnce(&'a T) -> J,
    ) -> Response {
        match self.is_response_binary {
            true => create_binary_response(binary::encode_value(value)),
            false => axum::Json(to_json(value)).into_response(),
        }
    }
}

pub fn create_binary_response(bytes: Bytes) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static(binary::MEDIA_TYPE))], bytes).into_response()
}
