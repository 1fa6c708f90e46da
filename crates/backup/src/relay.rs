//! Sends the driver's requests to the bucket from another node after each failure, since the driver may
//! be the only node that cannot reach the bucket.

use crate::repository::{ListingPage, ListingRequest, Repository};
use crate::segments::flatten_reply;
use crate::{Backup, BackupError, BackupOptions, Bucket, Result, define_rpc};
use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use hashfold_control::Control;
use hashfold_model::NodeIndex;
use hashfold_transport::Transport;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::{sync::Arc, time::Duration};

/// Exceeds the retries of one request to a bucket.
const CALL_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
enum Operation {
    Put(Bytes),
    Create(Bytes),
    Read,
    Delete,
    List(ListingRequest),
}

#[derive(Serialize, Deserialize)]
pub struct BucketRequest {
    destination: Bytes,
    name: String,
    operation: Operation,
}
define_rpc!(BucketRequest, 604, Result<BucketReply>);

/// Each operation sets only the field of its result.
#[derive(Default, Serialize, Deserialize)]
pub struct BucketReply {
    is_created: bool,
    bytes: Option<Bytes>,
    listing: ListingPage,
}

async fn execute_request(options: &BackupOptions, request: BucketRequest) -> Result<BucketReply> {
    let (bucket, name) = (options.open_repository(&request.destination)?.bucket, &request.name);
    let mut reply = BucketReply::default();
    match request.operation {
        Operation::Put(bytes) => bucket.put_file(name, bytes).await?,
        Operation::Create(bytes) => reply.is_created = bucket.create_file(name, bytes).await?,
        Operation::Read => reply.bytes = bucket.read_file(name).await?.map(Bytes::from),
        Operation::Delete => bucket.delete_file(name).await?,
        Operation::List(listing) => reply.listing = bucket.list_files(listing).await?,
    }
    Ok(reply)
}

pub async fn handle_request(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    request: BucketRequest,
) -> Result<BucketReply> {
    execute_request(&backup.options, request).await
}

struct RelayedBucket {
    options: BackupOptions,
    control: Control,
    transport: Transport,
    relay_node: Arc<AtomicU32>,
    destination: Bytes,
    /// Of the prefix.
    url: String,
}

impl RelayedBucket {
    async fn send_request(&self, name: &str, operation: Operation) -> Result<BucketReply> {
        let (node, is_deletion) =
            (self.relay_node.load(SeqCst), matches!(operation, Operation::Delete));
        let request =
            BucketRequest { destination: self.destination.clone(), name: name.into(), operation };
        let result = match node == self.transport.get_local_index() {
            true => execute_request(&self.options, request).await,
            false => {
                let call = self.transport.call(node, request, CALL_TIMEOUT);
                flatten_reply(node, self.control.run_while_up(node, call).await)
            }
        };
        // The next node may have other settings or another route. But a deletion follows a listing
        // that has succeeded, so its refusal is final.
        result.map_err(|error| {
            if is_deletion && matches!(error, BackupError::Invalid(_)) {
                return error;
            }
            let view = self.control.subscribe_view().borrow().clone();
            let up_nodes = view.members().iter().filter(|member| member.is_up).map(|m| m.index);
            let next_node = up_nodes.min_by_key(|other| other.wrapping_sub(node).wrapping_sub(1));
            _ = self.relay_node.compare_exchange(node, next_node.unwrap_or(node), SeqCst, SeqCst);
            BackupError::Unavailable(error.to_string())
        })
    }
}

impl Bucket for RelayedBucket {
    fn format_url(&self, name: &str) -> String {
        format!("{}{name}", self.url)
    }

    fn put_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.send_request(name, Operation::Put(bytes)).map_ok(drop).boxed()
    }

    fn create_file<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<bool>> {
        self.send_request(name, Operation::Create(bytes)).map_ok(|reply| reply.is_created).boxed()
    }

    fn read_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        self.send_request(name, Operation::Read).map_ok(|reply| reply.bytes.map(Vec::from)).boxed()
    }

    fn delete_file<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.send_request(name, Operation::Delete).map_ok(drop).boxed()
    }

    fn list_files(&self, request: ListingRequest) -> BoxFuture<'_, Result<ListingPage>> {
        self.send_request("", Operation::List(request)).map_ok(|reply| reply.listing).boxed()
    }
}

impl Backup {
    pub(crate) fn open_relayed_repository(&self, destination: &Bytes) -> Result<Repository> {
        let BackupOptions { key, tasks, provider, .. } = self.options.clone();
        let bucket = RelayedBucket {
            options: self.options.clone(),
            control: self.control.clone(),
            transport: self.transport.clone(),
            relay_node: self.relay_node.clone(),
            destination: destination.clone(),
            url: provider.format_url(&self.options.decrypt_destination(destination)?)?,
        };
        Ok(Repository { bucket: Arc::new(bucket), key, tasks, retry_timeout: Duration::ZERO })
    }
}
