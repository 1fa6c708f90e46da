//! An S3 server in the test's process, so that a test needs no installed program.

use super::{ACCESS_KEY_ID, SECRET_ACCESS_KEY};
use hyper::header::{IF_MATCH, IF_NONE_MATCH};
use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3Result, auth::SimpleAuth, service::S3ServiceBuilder};
use std::{net::SocketAddr, path::Path, sync::Arc};
use tokio::{net::TcpListener, runtime::Runtime, sync::Mutex};

struct AnonymousAccess;

#[async_trait::async_trait]
impl S3Access for AnonymousAccess {
    async fn check(&self, _: &mut S3AccessContext<'_>) -> S3Result<()> {
        Ok(())
    }
}

/// It stops when it is dropped.
pub struct EmbeddedServer {
    pub address: SocketAddr,
    _runtime: Runtime,
}

impl EmbeddedServer {
    /// Serves each directory in `root` as a bucket.
    pub fn start(root: &Path, enforces_conditions: bool) -> Self {
        let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).unwrap());
        builder.set_auth(SimpleAuth::from_single(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
        builder.set_access(AnonymousAccess);
        // `s3s-fs` checks a write's condition before it writes, so requests must not overlap.
        let service = Arc::new(Mutex::new(builder.build()));
        let handle_request = service_fn(move |mut request: Request<Incoming>| {
            let service = service.clone();
            if !enforces_conditions {
                request.headers_mut().remove(IF_MATCH);
                request.headers_mut().remove(IF_NONE_MATCH);
            }
            async move { service.lock().await.call(request.map(Into::into)).await }
        });
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (stream, service) = (TokioIo::new(stream), handle_request.clone());
                tokio::spawn(http1::Builder::new().serve_connection(stream, service));
            }
        });
        Self { address, _runtime: runtime }
    }
}
