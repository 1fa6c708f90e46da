//! Reads the records of all nodes, and decides whether those that answered had every record.
//!
//! A round reads the feeds of the nodes whose scans are complete, and counts the others as silent. At the
//! moment before that, an acknowledged record has three replicas. Each of those has either received it
//! since its feed began, or has had it throughout its scan. So no handoff can hide a record.

use crate::repository::Head;
use crate::{Backup, Result, define_rpc};
use futures::future::join_all;
use hashfold_model::{ClusterView, Map, NodeIndex, Set};
use hashfold_replication::{ExportCursor, ExportPage, ExportedRecord, FeedMark, Replication};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc, time::Duration};

const CONCURRENT_CALL_COUNT: usize = 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExportRecords {
    feed_id: u64,
    cursor: ExportCursor,
    mark: Option<FeedMark>,
}
define_rpc!(ExportRecords, 600, Option<ExportPage>);

pub async fn handle_export(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    request: ExportRecords,
) -> Option<ExportPage> {
    backup.replication.export_records(request.feed_id, request.cursor, request.mark).await
}

/// The next request to each node. The records before it must not be discarded while it is kept.
#[derive(Default)]
pub struct Cursors(Map<NodeIndex, ExportRecords>);

impl Cursors {
    /// Continues the feeds of the writer of `head`, which must lack no object.
    pub fn resume_feeds(view: &ClusterView, head: &Head) -> Self {
        let (writer_id, sequence_number) = (head.manifest.writer_id, head.sequence_number);
        let cursor = ExportCursor::Resume { writer_id, sequence_number };
        let create_request = || ExportRecords { feed_id: rand::random(), cursor, mark: None };
        Self(view.members().iter().map(|member| (member.index, create_request())).collect())
    }

    /// Tells each node with its next request that `head` has all records that were read from it.
    pub fn mark_as_saved(&mut self, head: &Head) {
        let (writer_id, sequence_number) = (head.manifest.writer_id, head.sequence_number);
        for request in self.0.values_mut() {
            if let ExportCursor::Feed { offset } = request.cursor {
                request.mark = Some(FeedMark { writer_id, sequence_number, offset });
            }
        }
    }

    fn is_scanned(&self, node: NodeIndex) -> bool {
        let cursor = self.0.get(&node).map(|request| request.cursor);
        matches!(cursor, Some(ExportCursor::Feed { .. } | ExportCursor::Resume { .. }))
    }
}

/// One pass over the nodes' scans, or over their feeds.
pub struct Collector {
    backup: Arc<Backup>,
    view: Arc<ClusterView>,
    is_reading_feeds: bool,
    /// The nodes with a further page in this pass, each with the end of its feed at the first reply.
    queue: VecDeque<(NodeIndex, Option<u64>)>,
    exported_nodes: Set<NodeIndex>,
    pub has_replies: bool,
}

impl Collector {
    fn new(backup: Arc<Backup>, cursors: &Cursors, is_reading_feeds: bool) -> Self {
        let (view, exported_nodes) = (backup.get_view(), Set::default());
        let nodes = view.members().iter().filter(|member| member.is_up).map(|member| member.index);
        let nodes = nodes.filter(|node| cursors.is_scanned(*node) == is_reading_feeds);
        let queue = nodes.map(|node| (node, None)).collect();
        Self { backup, view, is_reading_feeds, queue, exported_nodes, has_replies: false }
    }

    pub fn for_scans(backup: Arc<Backup>, cursors: &Cursors) -> Self {
        Self::new(backup, cursors, false)
    }

    pub fn for_feeds(backup: Arc<Backup>, cursors: &Cursors) -> Self {
        Self::new(backup, cursors, true)
    }

    /// The next records, or `None` once each node has finished or failed.
    pub async fn read_records(&mut self, cursors: &mut Cursors) -> Option<Vec<ExportedRecord>> {
        let batch = Vec::from_iter(self.queue.drain(..self.queue.len().min(CONCURRENT_CALL_COUNT)));
        let Backup { control, transport, .. } = &*self.backup;
        let calls = batch.iter().map(|&(node, _)| {
            // No ID is used for two starts, so a delayed one cannot empty a feed unnoticed.
            let start =
                ExportRecords { feed_id: rand::random(), cursor: ExportCursor::Start, mark: None };
            let request = cursors.0.get(&node).copied().unwrap_or(start);
            async move {
                let call = transport.call(node, request, CALL_TIMEOUT);
                Some((request, control.run_while_up(node, call).await?.ok()??))
            }
        });
        let (replies, mut records) = (join_all(calls).await, Vec::new());
        for (&(node, end_offset), reply) in batch.iter().zip(replies) {
            let Some((request, page)) = reply else { continue };
            self.has_replies = true;
            records.extend(page.records);
            cursors.0.insert(node, ExportRecords { cursor: page.next_cursor, ..request });
            let end_offset = end_offset.unwrap_or(page.end_offset);
            match page.next_cursor {
                ExportCursor::Start | ExportCursor::Resume { .. } => _ = cursors.0.remove(&node),
                ExportCursor::Scan { .. } => self.queue.push_back((node, None)),
                ExportCursor::Feed { .. } if !self.is_reading_feeds => {}
                ExportCursor::Feed { offset } if offset < end_offset => {
                    self.queue.push_back((node, Some(end_offset)))
                }
                ExportCursor::Feed { .. } => {
                    self.exported_nodes.extend(page.is_intact.then_some(node))
                }
            }
        }
        (!batch.is_empty()).then_some(records)
    }

    /// The members that have not answered this round, or have failed since.
    pub fn count_silent_nodes(&self) -> usize {
        let view = self.backup.get_view();
        let has_answered = |node| {
            self.exported_nodes.contains(&node)
                && view.is_up(node)
                && self.backup.transport.is_reachable(node)
        };
        view.members().iter().filter(|member| !has_answered(member.index)).count()
    }

    /// Whether the nodes that have answered hold every acknowledged record, if the view is current.
    pub async fn has_all_records(&self) -> bool {
        let (view, nodes) = (self.view.clone(), self.exported_nodes.clone());
        let is_complete = move || Replication::has_all_records_on(&view, &nodes);
        !self.exported_nodes.is_empty() && self.backup.options.tasks.run_blocking(is_complete).await
    }

    /// Fails unless the records that were read include all that were acknowledged before the round.
    pub async fn check_completeness(&self) -> Result<()> {
        let create_error = |message| Err(crate::BackupError::Unavailable(message));
        if !self.backup.replication.is_view_current(&self.view).await {
            return create_error("the members have changed during the round".into());
        }
        if self.has_all_records().await {
            return Ok(());
        }
        let nodes = self.view.members().iter().map(|member| member.index);
        let nodes = Vec::from_iter(nodes.filter(|n| !self.exported_nodes.contains(n)).take(16));
        create_error(format!("some records may be only on lost disks, or on the nodes {nodes:?}"))
    }
}
