//! The table of request handlers, with their types erased.

use crate::packet::ReplyStatus;
use crate::{Lane, MAX_MESSAGE_BYTES, Rpc};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use hashfold_model::{Map, NodeIndex, wire};
use parking_lot::RwLock;
use std::sync::Arc;

pub(crate) type EncodedReply = (ReplyStatus, Bytes);
type Handler = Arc<dyn Fn(NodeIndex, Bytes) -> BoxFuture<'static, EncodedReply> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Handlers(RwLock<Map<u16, Handler>>);

pub(crate) fn encode_message(message: &impl serde::Serialize, lane: Lane) -> Result<Bytes, String> {
    let body =
        if lane == Lane::Bulk { wire::encode_presized(message) } else { wire::encode(message) };
    check_size(body.into())
}

fn check_size(body: Bytes) -> Result<Bytes, String> {
    if body.len() > MAX_MESSAGE_BYTES {
        return Err(format!("size is {} bytes, limit is {MAX_MESSAGE_BYTES}", body.len()));
    }
    Ok(body)
}

fn encode_reply<R: Rpc>(reply: R::Reply) -> EncodedReply {
    let result = match R::into_raw_reply(reply) {
        Ok(bytes) => check_size(bytes).map(|body| (ReplyStatus::Raw, body)),
        Err(reply) => encode_message(&reply, R::LANE).map(|body| (ReplyStatus::Ok, body)),
    };
    result.unwrap_or_else(|reason| (ReplyStatus::InvalidMessage, reason.into()))
}

impl Handlers {
    pub fn insert<R: Rpc, F: Future<Output = R::Reply> + Send + 'static>(
        &self,
        handler: impl Fn(NodeIndex, R) -> F + Send + Sync + 'static,
    ) {
        let erased: Handler = Arc::new(move |from, body| match wire::decode_shared(&body) {
            Ok(request) => handler(from, request).map(encode_reply::<R>).boxed(),
            Err(error) => {
                tracing::warn!(from, method = R::METHOD, %error, "request does not decode");
                ready((ReplyStatus::InvalidMessage, error.to_string().into())).boxed()
            }
        });
        let previous = self.0.write().insert(R::METHOD, erased);
        assert!(previous.is_none(), "method {} is registered twice", R::METHOD);
    }

    /// Decodes the request and calls its handler. The returned future completes the handling.
    pub fn invoke(
        &self,
        from: NodeIndex,
        method: u16,
        body: Bytes,
    ) -> BoxFuture<'static, EncodedReply> {
        let handler = self.0.read().get(&method).cloned();
        match handler {
            Some(handler) => handler(from, body),
            None => ready((ReplyStatus::UnknownMethod, Bytes::new())).boxed(),
        }
    }

    /// Handlers hold their `Transport`, so a stopped node is freed only after this call.
    pub fn clear(&self) {
        let handlers = std::mem::take(&mut *self.0.write());
        drop(handlers);
    }
}
