//! Extractors whose rejections are API errors, and the choice between JSON and binary bodies.

use crate::error::{ApiError, Result};
use axum::extract::FromRequestParts;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderName, HeaderValue, request::Parts};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hashfold_client::api::binary;
use serde::{Serialize, de::DeserializeOwned};
use std::convert::Infallible;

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
}

impl<S: Sync> FromRequestParts<S> for Formats {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let is_binary = |name: HeaderName| {
            parts.headers.get(name).is_some_and(|value| value == binary::MEDIA_TYPE)
        };
        Ok(Self {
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
