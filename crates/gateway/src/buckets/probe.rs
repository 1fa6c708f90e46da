//! Finds out whether a server cannot execute a kind of conditional request.
//!
//! A write's own refusal does not show that: a proxy may have sent it, or the condition may be false.
//! So the probe repeats the request on keys of its own, without a condition and with a true one.

use super::conditional::WriteRefusal;
use super::connector::Refusal;
use super::pending::PendingObject;
use super::{OpenBucket, find_refusal};
use crate::error::Result;
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion, path::Path};

/// The conditional request must fail this often, each time after the other has succeeded.
const ROUND_COUNT: usize = 2;

/// The request that makes an object appear.
#[derive(Clone, Copy)]
pub(super) enum FinalRequest<'a> {
    Put,
    Copy(&'a PendingObject),
    Completion,
}

impl OpenBucket {
    /// Whether the server refuses `request` with the kind of condition in `mode`, even if it is true.
    pub(super) async fn refuses_conditions(
        &self,
        path: &Path,
        request: FinalRequest<'_>,
        mode: &PutMode,
    ) -> Result<bool> {
        let run_rounds = || async {
            for _ in 0..ROUND_COUNT {
                let probes = [(); 2].map(|()| self.name_pending_object(path, ""));
                let result = self.run_probe_round(&probes, request, mode).await;
                for probe in probes {
                    self.remove_pending_object(Some(probe)).await;
                }
                if !result? {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let request_index = match request {
            FinalRequest::Put => 0,
            FinalRequest::Copy(_) => 1,
            FinalRequest::Completion => 2,
        };
        let cells = &self.features.refuses_conditions[request_index];
        cells[usize::from(*mode == PutMode::Create)].get_or_try_init(run_rounds).await.copied()
    }

    /// Returns whether only the conditional request is refused.
    async fn run_probe_round(
        &self,
        [existing, absent]: &[PendingObject; 2],
        request: FinalRequest<'_>,
        mode: &PutMode,
    ) -> Result<bool> {
        let convert_error = |error| self.convert_error(existing.path.as_ref(), error);
        self.send_probe(&existing.path, request, PutMode::Overwrite)
            .await?
            .map_err(convert_error)?;
        let result = if *mode == PutMode::Create {
            self.send_probe(&absent.path, request, PutMode::Create).await?
        } else {
            let e_tag = self.store.head(&existing.path).await.map_err(convert_error)?.e_tag;
            let mode = PutMode::Update(UpdateVersion { e_tag, version: None });
            self.send_probe(&existing.path, request, mode).await?
        };
        match result.as_ref().err().and_then(find_refusal).map(Refusal::classify_write) {
            // Some servers match no ETag, not even the one that they report.
            Some(WriteRefusal::FalseCondition | WriteRefusal::BadRequest) => Ok(true),
            _ => result.map(|()| false).map_err(convert_error),
        }
    }

    /// The inner result is that of `request`. It has one attempt, since a repetition's condition
    /// could be false.
    async fn send_probe(
        &self,
        path: &Path,
        request: FinalRequest<'_>,
        mode: PutMode,
    ) -> Result<object_store::Result<()>> {
        let contents = Bytes::from("probe");
        Ok(match request {
            FinalRequest::Put => {
                let payload = PutPayload::from(contents);
                self.single_attempt_store.put_opts(path, payload, mode.into()).await.map(drop)
            }
            FinalRequest::Copy(source) => self.copy_pending_object(source, path, &mode).await,
            FinalRequest::Completion => {
                let length = contents.len() as u64;
                let chunks = stream::iter([Ok(contents)]).boxed();
                let mut upload = self.put_parts(path, chunks, length).await?;
                self.complete_upload(&mut upload, &mode).await.map(drop)
            }
        })
    }
}
