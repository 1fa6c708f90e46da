//! Sends single HTTP requests to nodes.

mod retries;
mod transfers;

use crate::api::{ErrorBody, ErrorCode, binary};
use crate::{ClientError, ClientOptions, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, combinators::UnsyncBoxBody};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Method, Response, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client as HttpClient, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{collections::HashMap, io, time::Duration};
use tokio::time::{Instant, timeout};

/// A request with a larger body is a transfer.
pub(crate) const MAX_SMALL_BODY_BYTES: usize = 1 << 20;
/// By a part of rustls's message.
const TLS_HINTS: [(&str, &str); 3] = [
    ("InvalidContentType", "a node that listens on loopback serves http, not https"),
    ("UnknownIssuer", "set HASHFOLD_CA_CERTIFICATE to the cluster's ca.pem"),
    ("not valid for name", "add this name to the node's --api-hosts"),
];

pub(crate) type Body = UnsyncBoxBody<Bytes, io::Error>;

pub(crate) struct Endpoint {
    url: String,
    failed_at: Mutex<Option<Instant>>,
    /// Until then, a request that may be rerouted prefers its other holders.
    lagging_until: Mutex<Option<Instant>>,
    /// Held during a probe, so that concurrent requests share it.
    probed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Endpoint {
    fn parse(url: &str) -> Result<Arc<Self>> {
        let url = url.trim().trim_end_matches('/');
        let is_valid = url.parse::<Uri>().is_ok_and(|uri| {
            matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none()
        });
        if !is_valid {
            let message = format!("endpoint {url:?} is not a URL such as https://HOST:PORT");
            return Err(ClientError::InvalidInput(message));
        }
        Ok(Arc::new(Self {
            url: url.into(),
            failed_at: None.into(),
            lagging_until: None.into(),
            probed_at: None.into(),
        }))
    }

    pub fn url(&self) -> &str {
        &self.url
    }
}

/// The failure of one attempt.
pub(crate) enum AttemptError {
    /// Another node may succeed.
    Node {
        message: String,
        retry_after: Duration,
        /// The node itself reported the failure, so it no longer executes the request.
        is_answered: bool,
    },
    Client(ClientError),
}

impl AttemptError {
    pub fn from_message(message: impl Into<String>) -> Self {
        Self::Node { message: message.into(), retry_after: Duration::ZERO, is_answered: false }
    }

    pub fn from_invalid_reply(cause: String) -> Self {
        Self::from_message(format!("invalid reply: {cause}"))
    }

    /// Reports the root cause, since the outer errors of the HTTP library are generic.
    pub fn from_cause(error: impl std::error::Error) -> Self {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        let cause = causes.last().map_or_else(|| error.to_string(), ToString::to_string);
        Self::from_message(match TLS_HINTS.iter().find(|(name, _)| cause.contains(name)) {
            Some((_, hint)) => format!("{cause}; {hint}"),
            None => cause,
        })
    }
}

impl From<ClientError> for AttemptError {
    fn from(error: ClientError) -> Self {
        Self::Client(error)
    }
}

pub(crate) struct Request {
    pub method: Method,
    /// With the query string.
    pub path: String,
    pub body: Bytes,
    /// Both bodies are binary rather than JSON.
    pub is_binary: bool,
    /// See [`binary::REROUTABLE_HEADER`].
    pub is_reroutable: bool,
}

impl Request {
    pub fn new_json(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            body: Bytes::new(),
            is_binary: false,
            is_reroutable: false,
        }
    }

    pub fn new_binary(method: Method, path: impl Into<String>, body: Bytes) -> Self {
        Self { method, path: path.into(), body, is_binary: true, is_reroutable: false }
    }

    pub fn create_body(&self) -> Body {
        Full::new(self.body.clone()).map_err(|never| match never {}).boxed_unsync()
    }
}

pub(crate) struct Connection {
    http: HttpClient<HttpsConnector<HttpConnector>, Body>,
    authorization: HeaderValue,
    endpoints: Vec<Arc<Endpoint>>,
    /// The index of the endpoint in use. It advances when that endpoint fails.
    current_index: AtomicUsize,
    holders: Mutex<HashMap<String, Arc<Endpoint>>>,
    may_have_running_node: AtomicBool,
    retry_timeout: Duration,
    transfers: transfers::Transfers,
}

/// Trusts the CA certificate of `options`, or else the system's certificates.
pub fn create_tls_configuration(options: &ClientOptions) -> Result<rustls::ClientConfig> {
    let mut roots = rustls::RootCertStore::empty();
    if let Some(pem) = &options.ca_certificate_pem {
        let certificates = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten();
        if roots.add_parsable_certificates(certificates).0 == 0 {
            return Err(ClientError::InvalidInput("the CA certificate is not valid PEM".into()));
        }
    } else if options.endpoints.iter().any(|url| url.trim().starts_with("https:")) {
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    #[expect(deprecated, reason = "the post-quantum provider needs a large C build")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The first key exchange would be on P-384, which takes most of a handshake's time.
    provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
    let builder = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions");
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

impl Connection {
    pub fn new(options: &ClientOptions) -> Result<Self> {
        let endpoints = options.endpoints.iter().map(|url| Endpoint::parse(url));
        let endpoints = endpoints.collect::<Result<Vec<_>>>()?;
        if endpoints.is_empty() {
            return Err(ClientError::InvalidInput("the list of endpoints is empty".into()));
        }
        if options.token.trim().starts_with(['{', '"']) {
            let message = "the token is JSON; `jq -r .token` extracts it from `token create`";
            return Err(ClientError::InvalidInput(message.into()));
        }
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", options.token.trim()))
            .map_err(|_| {
            ClientError::InvalidInput("the token has a control character".into())
        })?;
        authorization.set_sensitive(true);
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        // Detects a lost connection to a node that still answers probes, as after a power loss.
        connector.set_keepalive(Some(Duration::from_secs(5)));
        connector.set_keepalive_interval(Some(Duration::from_secs(2)));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(create_tls_configuration(options)?)
            .https_or_http()
            .enable_http1()
            .wrap_connector(connector);
        let http = HttpClient::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(Duration::from_secs(20))
            .build(connector);
        Ok(Self {
            http,
            authorization,
            current_index: rand::random_range(0..endpoints.len()).into(),
            endpoints,
            holders: Mutex::default(),
            may_have_running_node: false.into(),
            transfers: Default::default(),
            retry_timeout: options.retry_timeout,
        })
    }

    /// Whether `url` is one of the configured endpoints.
    pub fn is_configured(&self, url: &str) -> bool {
        self.endpoints.iter().any(|endpoint| endpoint.url == url)
    }

    /// Makes one attempt, and returns the response if its status is a success.
    pub async fn send_request(
        &self,
        endpoint: &Endpoint,
        request: &Request,
        body: Body,
    ) -> Result<Response<Incoming>, AttemptError> {
        let media_type = if request.is_binary { binary::MEDIA_TYPE } else { "application/json" };
        let mut builder = hyper::Request::builder()
            .method(request.method.clone())
            .uri([&*endpoint.url, &request.path].concat())
            .header(AUTHORIZATION, self.authorization.clone())
            .header(CONTENT_TYPE, HeaderValue::from_static(media_type))
            .header(ACCEPT, HeaderValue::from_static(media_type))
            .header(binary::REPLY_VERSION_HEADER, binary::REPLY_VERSION);
        if request.is_reroutable {
            builder = builder.header(binary::REROUTABLE_HEADER, "true");
        }
        let request =
            builder.body(body).map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        let response = self.http.request(request).await.map_err(AttemptError::from_cause)?;
        self.may_have_running_node.store(true, Relaxed);
        if response.status().is_success() { Ok(response) } else { Err(read_error(response).await) }
    }

    /// Makes one attempt, and returns the body of a successful response.
    pub async fn exchange_bodies(
        &self,
        endpoint: &Endpoint,
        request: &Request,
    ) -> Result<Bytes, AttemptError> {
        read_body(self.send_request(endpoint, request, request.create_body()).await?).await
    }

    /// Whether one unauthenticated request for `path` at `url` succeeds within `duration`.
    pub async fn probe_path(&self, url: &str, path: &str, duration: Duration) -> bool {
        let Ok(uri) = [url, path].concat().parse() else { return false };
        let probe = async {
            let response = self.http.get(uri).await.ok()?;
            response.status().is_success().then_some(())?;
            response.into_body().collect().await.ok()
        };
        matches!(timeout(duration, probe).await, Ok(Some(_)))
    }
}

pub(crate) async fn read_body(response: Response<Incoming>) -> Result<Bytes, AttemptError> {
    Ok(response.into_body().collect().await.map_err(AttemptError::from_cause)?.to_bytes())
}

async fn read_error(response: Response<Incoming>) -> AttemptError {
    let status = response.status();
    let retry_after = response.headers().get(RETRY_AFTER);
    let retry_after = retry_after.and_then(|value| value.to_str().ok()?.parse::<u32>().ok());
    let retry_after = Duration::from_secs(retry_after.unwrap_or(0).into());
    let body = read_body(response).await.unwrap_or_default();
    match serde_json::from_slice::<ErrorBody>(&body) {
        Ok(ErrorBody { code: ErrorCode::Unavailable, error: message, .. }) => {
            AttemptError::Node { message, retry_after, is_answered: true }
        }
        Ok(ErrorBody { code: ErrorCode::Overloaded, error: message, .. }) => {
            ClientError::Overloaded { message, retry_after }.into()
        }
        Ok(body) => ClientError::Rejected(body).into(),
        Err(_) => AttemptError::Node {
            message: format!("HTTP status {status}"),
            retry_after,
            is_answered: false,
        },
    }
}
