//! Reads the records of all nodes, and decides whether those that answered had every record.
//!
//! A round first completes each node's scan, and then reads each node's feed. At the moment between
//! the two, an acknowledged record has three replicas. Each of those has either received it since its
//! feed began, or has had it throughout its scan. So no handoff can hide a record.

use crate::{Backup, Result, define_rpc};
use futures::future::join_all;
use hashfold_model::{ClusterView, Map, NodeIndex, Set};
use hashfold_replication::{ExportCursor, ExportPage, ExportedRecord, Replication};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc, time::Duration};

const CONCURRENT_CALL_COUNT: usize = 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExportRecords {
    feed_id: u64,
    cursor: ExportCursor,
}
define_rpc!(ExportRecords, 600, Option<ExportPage>);

pub async fn handle_export(
    backup: Arc<Backup>,
    _sender: NodeIndex,
    request: ExportRecords,
) -> Option<ExportPage> {
    backup.replication.export_records(request.feed_id, request.cursor).await
}

/// The next request to each node. The records before it must not be discarded while it is kept.
pub type Cursors = Map<NodeIndex, ExportRecords>;

pub struct Collector<'a> {
    backup: &'a Backup,
    view: Arc<ClusterView>,
    is_reading_feeds: bool,
    /// The nodes with a further page in this phase, each with the end of its feed at the first reply.
    queue: VecDeque<(NodeIndex, Option<u64>)>,
    exported_nodes: Set<NodeIndex>,
}

fn is_scanned(cursors: &Cursors, node: NodeIndex) -> bool {
    cursors.get(&node).is_some_and(|request| matches!(request.cursor, ExportCursor::Feed { .. }))
}

impl<'a> Collector<'a> {
    pub fn new(backup: &'a Backup, cursors: &Cursors) -> Self {
        let view = backup.get_view();
        let nodes = view.members().iter().filter(|member| member.is_up).map(|member| member.index);
        let queue = nodes.filter(|node| !is_scanned(cursors, *node)).map(|n| (n, None)).collect();
        Self { backup, view, is_reading_feeds: false, queue, exported_nodes: Set::default() }
    }

    /// The next records, or `None` once each node has finished or failed.
    pub async fn read_records(&mut self, cursors: &mut Cursors) -> Option<Vec<ExportedRecord>> {
        if self.queue.is_empty() && !std::mem::replace(&mut self.is_reading_feeds, true) {
            let members = self.view.members().iter();
            let members = members.filter(|m| m.is_up && is_scanned(cursors, m.index));
            self.queue = members.map(|member| (member.index, None)).collect();
        }
        let batch = Vec::from_iter(self.queue.drain(..self.queue.len().min(CONCURRENT_CALL_COUNT)));
        let Backup { control, transport, .. } = self.backup;
        let calls = batch.iter().map(|&(node, _)| {
            // No ID is used for two starts, so a delayed one cannot empty a feed unnoticed.
            let start = ExportRecords { feed_id: rand::random(), cursor: ExportCursor::Start };
            let request = cursors.get(&node).copied().unwrap_or(start);
            async move {
                let call = transport.call(node, request, CALL_TIMEOUT);
                Some((request.feed_id, control.run_while_up(node, call).await?.ok()??))
            }
        });
        let (replies, mut records) = (join_all(calls).await, Vec::new());
        for (&(node, end_offset), reply) in batch.iter().zip(replies) {
            let Some((feed_id, page)) = reply else { continue };
            records.extend(page.records);
            cursors.insert(node, ExportRecords { feed_id, cursor: page.next_cursor });
            let end_offset = end_offset.unwrap_or(page.end_offset);
            match page.next_cursor {
                ExportCursor::Start => _ = cursors.remove(&node),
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

    /// Fails unless the records that were read include all that were acknowledged before the round.
    pub async fn check_completeness(&self) -> Result<()> {
        let create_error = |message| Err(crate::BackupError::Unavailable(message));
        if !self.backup.replication.is_view_current(&self.view).await {
            return create_error("the members have changed during the round".into());
        }
        let (view, nodes) = (self.view.clone(), self.exported_nodes.clone());
        let is_complete = move || Replication::has_all_records_on(&view, &nodes);
        if self.backup.options.tasks.run_blocking(is_complete).await {
            return Ok(());
        }
        let nodes = self.view.members().iter().map(|member| member.index);
        let nodes = Vec::from_iter(nodes.filter(|n| !self.exported_nodes.contains(n)).take(16));
        create_error(format!("some records may be only on lost disks, or on the nodes {nodes:?}"))
    }
}
