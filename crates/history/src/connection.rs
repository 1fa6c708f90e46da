//! Sends one attempt of a request to one node, through the documented API.

use crate::history::{Reply, Request};
use anyhow::{Context, Result};
use bytes::Bytes;
use hashfold_client::api::{
    DeletionRecord, DeletionState, ErrorCode, OutputComparison, Quotas, StorageRecord, binary,
};
use hashfold_client::{Client, ClientError, ClientOptions};
use hashfold_model::{Hash, Kind, Object, Tree, TreeEntry};
use http_body_util::{BodyExt, Full};
use hyper::Method;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client as HttpClient, connect::HttpConnector};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a node holds a request for an unfinished job.
const POLL_TIMEOUT_MS: u64 = 2000;
const JOBS_PER_PAGE: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadMode {
    /// A blob in one `PUT`. A tree has no JSON upload, so it takes the path of `Upload`.
    Direct,
    /// As `hashfold put`, from files.
    Put,
    /// As `hashfold upload`.
    Upload,
}

/// What the recorder knows of a tenant that it has created.
#[derive(Default)]
pub struct CreatedTenant {
    pub name: String,
    pub weight: u32,
    pub operator_token: String,
    /// The tenant with which this one shares.
    pub recipient: String,
    pub recipient_token: String,
}

impl CreatedTenant {
    pub fn create_quotas(&self, monthly_credits: Option<u64>) -> Quotas {
        Quotas { weight: Some(self.weight), monthly_credits, ..Quotas::default() }
    }
}

/// One tenant's access to every node.
pub struct Connection {
    http: HttpClient<HttpsConnector<HttpConnector>, Full<Bytes>>,
    options: ClientOptions,
    /// One for each endpoint.
    upload_clients: Vec<Client>,
    pub tenant: CreatedTenant,
}

fn create_http_client(
    options: &ClientOptions,
) -> Result<HttpClient<HttpsConnector<HttpConnector>, Full<Bytes>>> {
    let mut roots = rustls::RootCertStore::empty();
    let pem = options.ca_certificate_pem.as_deref().unwrap_or_default();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
    #[expect(deprecated, reason = "the post-quantum provider needs a large C build")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let builder = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1();
    let executor = hyper_util::rt::TokioExecutor::new();
    Ok(HttpClient::builder(executor).build(builder.wrap_connector(connector)))
}

fn hash_tree(body: &[u8]) -> Result<Hash> {
    let parse_entry = |entry: &Value| -> Result<TreeEntry> {
        let name = entry["name"].as_str().context("an entry has no name")?.into();
        Ok(TreeEntry { name, handle: serde_json::from_value(entry.clone())? })
    };
    let entries: Vec<Value> = serde_json::from_slice(body)?;
    let tree = Tree::new(entries.iter().map(parse_entry).collect::<Result<_>>()?)?;
    Ok(Object::from_tree(&tree).handle().hash)
}

fn decode_reply(request: &Request, response: &hyper::Response<Bytes>) -> Result<Reply> {
    let body = response.body();
    if !response.status().is_success() {
        let error: Value = serde_json::from_slice(body)?;
        return Ok(match error["code"].as_str() {
            Some("unavailable" | "overloaded") => Reply::Indefinite(error.to_string()),
            Some("not_found" | "unknown_objects") => Reply::Absent(error.to_string()),
            Some("lost") => Reply::Lost(error.to_string()),
            Some("quota_exceeded") => Reply::OverQuota(error.to_string()),
            Some("conflict") => Reply::Conflict(error.to_string()),
            _ => Reply::Unexpected(error.to_string()),
        });
    }
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|t| t == "application/json");
    Ok(match request {
        Request::Put(_) | Request::Protect(_) => Reply::Stored,
        Request::SetMonthlyLimit(_) => Reply::LimitChanged,
        Request::Compare(..) => {
            let outputs: Vec<OutputComparison> = serde_json::from_slice(body)?;
            Reply::Comparison(outputs.into_iter().map(|o| (o.name, o.change)).collect())
        }
        Request::Get(_) | Request::GetShared(_) if is_json => Reply::Object(hash_tree(body)?),
        Request::Share { .. } | Request::Unshare(_) => Reply::ShareChanged,
        Request::Get(_) | Request::GetShared(_) | Request::GetRange { .. } => {
            Reply::Object(Kind::Blob.hash_bytes(body))
        }
        Request::Submit(..) | Request::Wait(_) | Request::Status(_) | Request::Cancel(_) => {
            Reply::Job(serde_json::from_slice(body)?)
        }
        Request::Delete { .. } => {
            let records: Vec<DeletionRecord> = serde_json::from_slice(body)?;
            let absent = records.iter().filter(|record| record.status != DeletionState::Kept);
            Reply::Deleted(absent.map(|record| record.hash).collect())
        }
        Request::Release(_) => Reply::Released,
        Request::SetRef { .. } | Request::GetRef(_) => {
            Reply::Refs(vec![serde_json::from_slice(body)?])
        }
        Request::DeleteRef(_) | Request::ListRefs => Reply::Refs(serde_json::from_slice(body)?),
        Request::ListJobs | Request::ListUsage => Reply::Jobs(serde_json::from_slice(body)?),
        Request::MeasureStorage => {
            Reply::StoredBytes(serde_json::from_slice::<StorageRecord>(body)?.stored_bytes)
        }
        Request::Lookup(_) => Reply::Answers(serde_json::from_slice(body)?),
        Request::Evaluate(_) | Request::Verify(_) => {
            Reply::Answers(vec![serde_json::from_slice(body)?])
        }
    })
}

/// Writes the object `hash` of `objects` as a file or a directory.
fn write_object(path: &Path, hash: Hash, objects: &BTreeMap<Hash, &Object>) -> Result<()> {
    let object = objects[&hash];
    if object.handle().kind == Kind::Blob {
        return Ok(std::fs::write(path, object.bytes())?);
    }
    std::fs::create_dir(path)?;
    let tree = Tree::decode(object.bytes())?;
    tree.entries()
        .iter()
        .try_for_each(|entry| write_object(&path.join(&entry.name), entry.handle.hash, objects))
}

impl Connection {
    pub fn new(options: ClientOptions) -> Result<Self> {
        let create_client = |endpoint: &String| {
            let (endpoints, retry_timeout) = (vec![endpoint.clone()], Duration::ZERO);
            Client::new(ClientOptions { endpoints, retry_timeout, ..options.clone() })
        };
        let upload_clients =
            options.endpoints.iter().map(create_client).collect::<Result<_, _>>()?;
        Ok(Self {
            http: create_http_client(&options)?,
            options,
            upload_clients,
            tenant: CreatedTenant::default(),
        })
    }

    /// Sends any request other than an upload or a submission.
    pub async fn send_request(&self, node: usize, request: &Request) -> Reply {
        let body = match request {
            Request::ListJobs | Request::ListUsage => return self.list_bills(node, request).await,
            Request::Lookup(hashes) => serde_json::to_vec(hashes).expect("hashes are JSON").into(),
            Request::Delete { hashes, .. } | Request::Protect(hashes) => {
                binary::encode_hashes(hashes)
            }
            Request::SetRef { hash, request_id, if_version, .. } => {
                let request_id = request_id.to_string();
                json!({"hash": hash, "request_id": request_id, "if_version": if_version})
                    .to_string()
                    .into()
            }
            Request::SetMonthlyLimit(limit) => {
                json!(self.tenant.create_quotas(*limit)).to_string().into()
            }
            _ => Bytes::new(),
        };
        self.send_http(node, request, body, "").await
    }

    async fn list_bills(&self, node: usize, request: &Request) -> Reply {
        // A job that starts meanwhile shifts the pages, which repeats others.
        let mut bills = BTreeMap::new();
        for skip_count in (0..).step_by(JOBS_PER_PAGE) {
            let query = format!("skip={skip_count}&limit={JOBS_PER_PAGE}");
            match self.send_http(node, request, Bytes::new(), &query).await {
                Reply::Jobs(page) if page.is_empty() => break,
                Reply::Jobs(page) => bills.extend(page.into_iter().map(|bill| (bill.job, bill))),
                reply => return reply,
            }
        }
        Reply::Jobs(bills.into_values().collect())
    }

    pub async fn send_http(
        &self,
        node: usize,
        request: &Request,
        body: Bytes,
        query: &str,
    ) -> Reply {
        let CreatedTenant { name, recipient, .. } = &self.tenant;
        let token = match request {
            Request::GetShared(_) => &self.tenant.recipient_token,
            Request::SetMonthlyLimit(_) => &self.tenant.operator_token,
            _ => &self.options.token,
        };
        let poll = format!("timeout_ms={POLL_TIMEOUT_MS}");
        let (method, path) = match request {
            Request::Put(hashes) => (Method::PUT, format!("objects?hash={}", hashes[0])),
            Request::Protect(_) => (Method::POST, "objects/protect".into()),
            Request::SetMonthlyLimit(_) => (Method::PUT, format!("tenants/{name}/quotas")),
            Request::Compare(job, other_job) => {
                (Method::GET, format!("jobs/{job}/comparison/{other_job}"))
            }
            Request::Share { job, expire_after_ms } => {
                let query =
                    expire_after_ms.map_or(String::new(), |ms| format!("?expire_after_ms={ms}"));
                (Method::PUT, format!("jobs/{job}/shares/{recipient}{query}"))
            }
            Request::Unshare(job) => (Method::DELETE, format!("jobs/{job}/shares/{recipient}")),
            Request::Get(hash) | Request::GetShared(hash) => {
                (Method::GET, format!("objects/{hash}"))
            }
            Request::GetRange { hash, offset, length, .. } => {
                (Method::GET, format!("objects/{hash}?offset={offset}&length={length}"))
            }
            Request::Submit(job, milestone) => {
                let wait = format!("{milestone:?}").to_lowercase();
                (Method::POST, format!("jobs?job={job}&wait={wait}&{poll}&{query}"))
            }
            Request::Wait(job) => (Method::GET, format!("jobs/{job}/report?{poll}")),
            Request::Status(job) => (Method::GET, format!("jobs/{job}")),
            Request::Cancel(job) => (Method::POST, format!("jobs/{job}/cancel")),
            Request::Delete { is_recursive, .. } => {
                (Method::POST, format!("objects/delete?recursive={is_recursive}"))
            }
            Request::Release(job) => (Method::POST, format!("jobs/{job}/release")),
            Request::SetRef { name, .. } => (Method::POST, format!("refs/{name}")),
            Request::GetRef((name, number)) => (Method::GET, format!("refs/{name}@{number}")),
            Request::DeleteRef((name, number)) => {
                (Method::DELETE, format!("refs/{name}/versions?first={number}&last={number}"))
            }
            Request::ListRefs => (Method::GET, "refs".into()),
            Request::ListJobs => (Method::GET, format!("jobs?{query}")),
            Request::ListUsage => (Method::GET, format!("usage?{query}")),
            Request::MeasureStorage => (Method::GET, "storage".into()),
            Request::Lookup(_) => (Method::POST, "lookups".into()),
            Request::Evaluate(hash) => (Method::POST, format!("computations/{hash}/evaluate")),
            Request::Verify(hash) => {
                (Method::POST, format!("computations/{hash}/verify?ancestry=true"))
            }
        };
        let exchange = async {
            let request = hyper::Request::builder()
                .method(method)
                .uri(format!("{}/v1/{path}", self.options.endpoints[node]))
                .header(AUTHORIZATION, format!("Bearer {token}"))
                .body(Full::new(body))?;
            let (parts, body) = self.http.request(request).await?.into_parts();
            anyhow::Ok(hyper::Response::from_parts(parts, body.collect().await?.to_bytes()))
        };
        match exchange.await {
            Ok(response) => decode_reply(request, &response).unwrap_or_else(|error| {
                let body = String::from_utf8_lossy(response.body());
                Reply::Unexpected(format!("{}: {error}: {body:.300}", response.status()))
            }),
            Err(error) => Reply::Indefinite(format!("{error:#}")),
        }
    }

    /// `objects` is a blob, or everything that a tree reaches and then the tree.
    pub async fn send_objects(&self, node: usize, objects: &[Object], mode: UploadMode) -> Reply {
        let (client, root) = (&self.upload_clients[node], objects[objects.len() - 1].handle());
        let result = match (mode, objects) {
            (UploadMode::Direct, [blob]) => {
                let request = Request::Put(vec![root.hash]);
                return self.send_http(node, &request, blob.bytes().clone(), "").await;
            }
            (UploadMode::Put, _) => {
                let directory = tempfile::tempdir().expect("a temporary directory can be created");
                let path = directory.path().join("upload");
                let objects = objects.iter().map(|object| (object.handle().hash, object)).collect();
                write_object(&path, root.hash, &objects)
                    .expect("the temporary directory is writable");
                client.put_paths(&[path]).await.map(|handles| assert_eq!(handles, [root]))
            }
            _ => client.upload_objects(objects.iter().cloned().map(Into::into).collect()).await,
        };
        match result {
            Ok(()) => Reply::Stored,
            Err(ClientError::Rejected(error)) if error.code == ErrorCode::UnknownObjects => {
                Reply::Absent(format!("{error:?}"))
            }
            Err(ClientError::Rejected(error)) => Reply::Unexpected(format!("{error:?}")),
            Err(error) => Reply::Indefinite(error.to_string()),
        }
    }
}
