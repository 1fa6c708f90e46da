//! Ends the storage reservation of an upload whose body stalls.
//!
//! A client whose connection fell silent retries on another, and its first attempt must not keep the room.

use futures::{Stream, StreamExt, stream};
use hashfold_model::TenantId;
use hashfold_replication::{QuotaError, Replication, UploadContents};
use std::{io, pin::pin, time::Duration};
use tokio::{sync::watch, time::timeout};

/// Well below the clients' default retry timeout of 30 s.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq)]
enum BodyState {
    #[default]
    Active,
    Stalled,
    /// The body's next chunk or its end has arrived, and waits for a new reservation.
    Resuming,
}

/// Connects the body of one upload with its reservation.
#[derive(Default)]
pub(crate) struct StallMonitor(watch::Sender<BodyState>);

impl StallMonitor {
    async fn wait_for_state(&self, expected: BodyState) {
        // It fails only without a sender.
        _ = self.0.subscribe().wait_for(|state| *state == expected).await;
    }

    /// After a stall of `chunks`, withholds everything but an error until the upload is admitted again.
    pub fn monitor_body<T: Send>(
        &self,
        chunks: impl Stream<Item = io::Result<T>> + Send + Unpin,
    ) -> impl Stream<Item = io::Result<T>> + Send {
        stream::unfold(chunks, move |mut chunks| async move {
            if let Ok(item) = timeout(STALL_TIMEOUT, chunks.next()).await {
                return Some((item?, chunks));
            }
            self.0.send_replace(BodyState::Stalled);
            let item = chunks.next().await;
            if !matches!(item, Some(Err(_))) {
                self.0.send_replace(BodyState::Resuming);
                self.wait_for_state(BodyState::Active).await;
            }
            Some((item?, chunks))
        })
    }

    /// Like [`Replication::run_within_quota`], for an `upload` that reads [`Self::monitor_body`].
    pub async fn run_within_quota<T>(
        &self,
        replication: &Replication,
        tenant: TenantId,
        limit_bytes: u64,
        contents: UploadContents,
        upload: impl Future<Output = T>,
    ) -> Result<T, QuotaError> {
        let (mut upload, mut has_started) = (pin!(upload), false);
        loop {
            let run_until_stalled = async {
                self.0.send_replace(BodyState::Active);
                let mut states = self.0.subscribe();
                tokio::select! {
                    biased;
                    output = &mut upload => Some(output),
                    _ = states.wait_for(|state| *state != BodyState::Active) => None,
                }
            };
            let running = replication.run_within_quota(
                tenant,
                limit_bytes,
                contents.clone(),
                run_until_stalled,
            );
            match running.await {
                Ok(Some(output)) => return Ok(output),
                Ok(None) => has_started = true,
                // A refusal would tell the caller that the body is unread.
                Err(_) if has_started => return Err(QuotaError::Unavailable),
                Err(error) => return Err(error),
            }
            tokio::select! {
                biased;
                output = &mut upload => return Ok(output),
                () = self.wait_for_state(BodyState::Resuming) => {}
            }
        }
    }
}
