//! The HTTP client under the S3 library. It follows no redirect and uses no proxy.
//!
//! The body of an S3 error can repeat the request's session token, and the library would put it in
//! its log and its errors. So only the error's code passes this layer.

use super::BucketEndpoint;
use axum::http::{StatusCode, header::CONTENT_RANGE};
use bytes::Bytes;
use futures::future::BoxFuture;
use hashfold_client::{ClientOptions, create_tls_configuration};
use http_body_util::{BodyExt, Limited, StreamBody};
use hyper::body::Incoming;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::client::{
    self, HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService,
};
use std::{fmt, time::Duration};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For a response's header, and for each part of its body.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A request with a body has one more second for each multiple of this.
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;
const MAX_ERROR_BYTES: usize = 64 << 10;

/// A response that a retry would not change.
#[derive(Debug)]
pub struct Refusal {
    status: StatusCode,
    code: Option<String>,
}

impl Refusal {
    pub fn is_absence(&self) -> bool {
        self.status == StatusCode::NOT_FOUND
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the bucket's server answered {}", self.status)?;
        if let Some(code) = &self.code {
            write!(formatter, " ({code})")?;
        }
        formatter.write_str(match self.status.as_u16() {
            300..=399 => "; nodes follow no redirect, so give the bucket's own endpoint and region",
            401 | 403 => "; check the credentials and the region",
            _ => "",
        })
    }
}

impl std::error::Error for Refusal {}

#[derive(Clone, Debug)]
pub struct Connector(Client<HttpsConnector<HttpConnector>, HttpRequestBody>);

impl Connector {
    pub fn new(endpoints: &[BucketEndpoint]) -> Self {
        let urls = endpoints.iter().map(ToString::to_string).collect();
        let tls = create_tls_configuration(&ClientOptions::new(urls, String::new()))
            .expect("there is no CA certificate to parse");
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let builder = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        Self(
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(Duration::from_secs(15))
                .build(builder.enable_http1().wrap_connector(connector)),
        )
    }

    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let send_seconds = request.body().content_length() as u64 / MIN_BYTES_PER_SECOND;
        let duration = IDLE_TIMEOUT + Duration::from_secs(send_seconds);
        let response = timeout(duration, self.0.request(request)).await;
        let response = response.map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?;
        let mut response =
            response.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
        let status = response.status();
        if status.is_success() {
            // rclone answers a request for a range with status 200.
            if response.headers().contains_key(CONTENT_RANGE) {
                *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            }
            return Ok(response.map(limit_idle_time));
        }
        let code = read_error_code(response.into_body()).await;
        let is_transient = status.is_server_error()
            || matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
            || code.as_deref() == Some("RequestTimeout");
        if !is_transient {
            return Err(HttpError::new(HttpErrorKind::InvalidRequest, Refusal { status, code }));
        }
        let mut response = HttpResponse::new(Bytes::from(code.unwrap_or_default()).into());
        *response.status_mut() =
            if status.is_server_error() { status } else { StatusCode::SERVICE_UNAVAILABLE };
        Ok(response)
    }
}

async fn read_error_code(body: Incoming) -> Option<String> {
    let body = timeout(IDLE_TIMEOUT, Limited::new(body, MAX_ERROR_BYTES).collect()).await;
    let body = body.ok()?.ok()?.to_bytes();
    let code = str::from_utf8(&body).ok()?.split_once("<Code>")?.1.split_once("</Code>")?.0;
    (code.len() <= 64 && code.bytes().all(|byte| byte.is_ascii_alphanumeric())).then(|| code.into())
}

fn limit_idle_time(body: Incoming) -> HttpResponseBody {
    HttpResponseBody::new(StreamBody::new(futures::stream::try_unfold(body, async |mut body| {
        let frame = timeout(IDLE_TIMEOUT, body.frame()).await;
        let frame = frame.map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?;
        let frame = frame.transpose();
        let frame = frame.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error))?;
        Ok(frame.map(|frame| (frame, body)))
    })))
}

impl HttpService for Connector {
    fn call<'a: 'b, 'b>(
        &'a self,
        request: HttpRequest,
    ) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(self.send_request(request))
    }
}

impl client::HttpConnector for Connector {
    fn connect(&self, _: &object_store::ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
