//! Decides when the reader of a small object may wait for a forwarder, and when it stops waiting.
//!
//! The trees of two sources may order the same nodes differently, so the trees alone do not prevent
//! a cycle. Each download therefore publishes one depth, and each request carries the reader's. A
//! forwarder lets a request wait only while its own depth is lower, so every chain of waits ends.

use super::Download;
use crate::messages::{FindObjects, ReadMode, TreePosition};
use crate::state::State;
use hashfold_model::{CHUNK_BYTES, NodeIndex, NodeList};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The depth of a reader that waits for no forwarder.
pub(super) const ROOT_DEPTH: u32 = 0;
/// The depth of a download that waits for the downloads of other objects. Depths order only the
/// readers of one object, so no request may wait for it.
pub(super) const BLOCKED_DEPTH: u32 = u32::MAX;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A waiting reader polls again after this share of its waiting time.
const POLL_INTERVAL_DIVISOR: u32 = 4;

impl Download {
    pub(super) fn get_depth(&self) -> u32 {
        *self.depth.borrow()
    }

    /// No request of this download may be pending, since it would carry the previous depth.
    pub(super) fn set_depth(&self, depth: u32) {
        self.depth.send_replace(depth);
    }

    /// Asks the ancestors in turn, and `source` itself if they all fail. The remaining holders are then
    /// read directly: a greater depth in a second tree would detach this node's subtree.
    pub(super) fn follow_redirect(&mut self, source: NodeIndex, position: &TreePosition) {
        self.sources.push((source, ReadMode::Direct));
        self.set_depth(position.depth);
        self.sources.iter_mut().for_each(|(_, mode)| *mode = ReadMode::Direct);
        let ancestors = position.ancestors.iter().rev();
        self.sources.extend(ancestors.map(|node| (*node, ReadMode::Forwarded)));
    }
}

impl State {
    /// Like [`Self::wait_for_hedge`], for a read of `download` from any kind of source.
    ///
    /// A forwarder may be waiting for its own parent, so it can be late only once that has the whole
    /// object. Thus the children of a slow forwarder bypass it, and their subtrees stay attached.
    pub(super) async fn wait_for_download_hedge(
        &self,
        download: &Download,
        (node, mode): (NodeIndex, ReadMode),
        size_bytes: u64,
        list_alternatives: impl Fn(bool) -> NodeList,
    ) {
        let wait_for_hedge =
            |mode| self.wait_for_hedge((node, mode), size_bytes, &list_alternatives);
        if let (ReadMode::Forwarded, Some((next_source, _))) = (mode, download.sources.last()) {
            tokio::select! {
                biased;
                () = wait_for_hedge(mode) => return,
                () = self.wait_until_stored(*next_source, download) => {}
            }
            return wait_for_hedge(ReadMode::Direct).await;
        }
        wait_for_hedge(mode).await
    }

    async fn wait_until_stored(&self, node: NodeIndex, download: &Download) {
        let start_time = Instant::now();
        loop {
            sleep(MIN_POLL_INTERVAL.max(start_time.elapsed() / POLL_INTERVAL_DIVISOR)).await;
            let request = FindObjects { hashes: [download.handle.hash].iter().collect() };
            // On the bulk lane, the reply queues behind the object if this node's own link is slow.
            if self
                .call(node, request, CHUNK_BYTES)
                .await
                .is_some_and(|offsets| !offsets.is_empty())
            {
                return;
            }
        }
    }
}
