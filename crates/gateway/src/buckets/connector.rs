//! The HTTP client under the S3 library. It follows no redirect and uses no proxy.
//!
//! The body of an S3 error can repeat the request's session token, and the library would put it in
//! its log and its errors. So only the error's code passes this layer.

use super::document::{ListingSummary, read_root_name, replace_invalid_keys};
use super::{
    BucketEndpoint, conditional::WriteRefusal, lease::WriteDeadline, socket::SocketConnector,
};
use axum::http::header::{CONTENT_RANGE, IF_MATCH, IF_NONE_MATCH};
use axum::http::{HeaderMap, Method, StatusCode};
use bytes::Bytes;
use futures::future::BoxFuture;
use hashfold_client::{ClientOptions, create_tls_configuration};
use http_body_util::{BodyExt, Limited, StreamBody};
use hyper::body::{Body, Incoming};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::PutMode;
use object_store::client::{
    self, HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService,
};
use std::{fmt, io, sync::Arc, time::Duration};
use tokio::time::timeout;

/// For a response's header, and for each part of its body.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A request with a body has one more second for each multiple of this.
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;
const MAX_ERROR_BYTES: usize = 64 << 10;
const MAX_DOCUMENT_BYTES: usize = 64 << 20;
/// The codes that mark an error as transient, whatever its status.
const TRANSIENT_CODES: [&str; 4] =
    ["InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown"];

/// A response that the library must not retry.
#[derive(Debug)]
pub struct Refusal {
    status: StatusCode,
    code: Option<String>,
}

impl Refusal {
    pub fn is_absence(&self) -> bool {
        self.status == StatusCode::NOT_FOUND
    }

    /// Whether the credentials do not allow the request.
    pub fn is_denial(&self) -> bool {
        matches!(self.status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
            && !self.is_clock_error()
    }

    /// Whether this node's clock has invalidated the signature. Another node may succeed.
    pub fn is_clock_error(&self) -> bool {
        self.code.as_deref() == Some("RequestTimeTooSkewed")
    }

    pub fn is_expired_token(&self) -> bool {
        matches!(self.code.as_deref(), Some("ExpiredToken" | "TokenRefreshRequired"))
    }

    /// Whether a repetition would be refused too. A proxy's 400, for example, does not say so.
    pub fn is_definite(&self) -> bool {
        self.is_absence()
            || self.is_denial()
            || matches!(self.status, StatusCode::METHOD_NOT_ALLOWED | StatusCode::NOT_IMPLEMENTED)
            || matches!(
                self.code.as_deref(),
                Some("InvalidArgument" | "InvalidRequest" | "KeyTooLongError" | "NotImplemented")
            )
    }

    pub(super) fn classify_write(&self) -> WriteRefusal {
        match (self.status.as_u16(), self.code.as_deref()) {
            // A repeated completion finds no upload if the first one succeeded and lost its reply.
            (409, _) | (_, Some("ConditionalRequestConflict" | "NoSuchUpload")) => {
                WriteRefusal::Conflict
            }
            (412, _) | (_, Some("NoSuchKey" | "PreconditionFailed")) => {
                WriteRefusal::FalseCondition
            }
            (501, _)
            | (400, None | Some("InvalidArgument" | "InvalidRequest" | "NotImplemented")) => {
                WriteRefusal::BadRequest
            }
            _ => WriteRefusal::Permanent,
        }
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
            _ if self.is_clock_error() => "; the clock of a node is wrong",
            401 | 403 => "; check the credentials and the region",
            _ => "",
        })
    }
}

impl std::error::Error for Refusal {}

#[derive(Clone, Debug)]
pub struct Connector {
    client: Client<HttpsConnector<SocketConnector>, HttpRequestBody>,
    tls: Arc<rustls::ClientConfig>,
    /// Added to each request after its signature, which need not cover them.
    headers: HeaderMap,
}

impl Connector {
    pub fn new(endpoints: &[BucketEndpoint]) -> Self {
        let urls = endpoints.iter().map(ToString::to_string).collect();
        let tls = create_tls_configuration(&ClientOptions::new(urls, String::new()))
            .expect("there is no CA certificate to parse");
        Self::from_tls(Arc::new(tls), None)
    }

    /// A connector with its own connections, which send nothing after `deadline`.
    pub fn with_deadline(&self, deadline: WriteDeadline) -> Self {
        Self::from_tls(self.tls.clone(), Some(deadline))
    }

    fn from_tls(tls: Arc<rustls::ClientConfig>, deadline: Option<WriteDeadline>) -> Self {
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(Duration::from_secs(15))
            .build(HttpsConnector::from((SocketConnector::new(deadline), tls.clone())));
        Self { client, tls, headers: HeaderMap::new() }
    }

    /// For a copy or a multipart upload's completion, to which the library gives no condition.
    pub fn with_condition(&self, mode: &PutMode) -> Self {
        let (name, value) = match mode {
            PutMode::Create => (IF_NONE_MATCH, Some("*")),
            PutMode::Update(version) => (IF_MATCH, version.e_tag.as_deref()),
            PutMode::Overwrite => return self.clone(),
        };
        let header = value.and_then(|value| Some((name, value.parse().ok()?)));
        Self { headers: header.into_iter().collect(), ..self.clone() }
    }

    async fn send_request(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        request.headers_mut().extend(self.headers.clone());
        let send_seconds = request.body().content_length() as u64 / MIN_BYTES_PER_SECOND;
        let duration = IDLE_TIMEOUT + Duration::from_secs(send_seconds);
        // Only a listing is a GET with a query, and only multipart uploads use POST.
        let is_listing = request.method() == Method::GET && request.uri().query().is_some();
        let is_copy = request.headers().contains_key("x-amz-copy-source");
        let expects_document = is_listing || is_copy || request.method() == Method::POST;
        let response = timeout(duration, self.client.request(request)).await;
        // The library repeats a POST only after this kind of error.
        let response = response.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
        let mut response =
            response.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
        let status = response.status();
        // A server that ignores the source header has executed an empty PUT.
        if status.is_success() && is_copy && response.body().is_end_stream() {
            return convert_failure(StatusCode::NOT_IMPLEMENTED, None);
        }
        if status.is_success() && expects_document {
            return check_document(response.map(limit_idle_time), is_listing).await;
        }
        if status.is_success() {
            // rclone answers a request for a range with status 200.
            if response.headers().contains_key(CONTENT_RANGE) {
                *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            }
            return Ok(response.map(limit_idle_time));
        }
        convert_failure(status, read_error_code(response.into_body()).await)
    }
}

/// Returns a response that the library retries, or else a [`Refusal`].
fn convert_failure(status: StatusCode, code: Option<String>) -> Result<HttpResponse, HttpError> {
    let is_transient = status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED
        || matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT)
        || code.as_deref().map_or(status.is_success(), |code| TRANSIENT_CODES.contains(&code));
    if !is_transient {
        return Err(HttpError::new(HttpErrorKind::InvalidRequest, Refusal { status, code }));
    }
    let mut response = HttpResponse::new(Bytes::from(code.unwrap_or_default()).into());
    *response.status_mut() =
        if status.is_server_error() { status } else { StatusCode::SERVICE_UNAVAILABLE };
    Ok(response)
}

/// S3 can send an error after the status 200, and the library takes any XML for an empty listing.
/// A listing gets its [`ListingSummary`] as an extension.
async fn check_document(
    response: HttpResponse,
    is_listing: bool,
) -> Result<HttpResponse, HttpError> {
    let (mut head, body) = response.into_parts();
    let body = Limited::new(body, MAX_DOCUMENT_BYTES).collect().await;
    let body =
        body.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, io::Error::other(error)))?;
    let mut body = body.to_bytes();
    if read_root_name(&body).is_none_or(|name| name == "Error") {
        return convert_failure(head.status, find_error_code(&body));
    }
    if is_listing {
        let Some((summary, listing)) =
            ListingSummary::parse(&body).zip(replace_invalid_keys(&body))
        else {
            return convert_failure(head.status, None);
        };
        body = listing.into();
        head.extensions.insert(summary);
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

async fn read_error_code(body: Incoming) -> Option<String> {
    let body = timeout(IDLE_TIMEOUT, Limited::new(body, MAX_ERROR_BYTES).collect()).await;
    find_error_code(&body.ok()?.ok()?.to_bytes())
}

fn find_error_code(body: &[u8]) -> Option<String> {
    let code = str::from_utf8(body).ok()?.split_once("<Code>")?.1.split_once("</Code>")?.0;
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
