//! The terms of the applied entries, which show whether two states stem from one log.
//!
//! They always do, unless a disk was rolled back while every node that could tell was unreachable.
//! Two majorities can then commit different entries at one index, and even in one term.

use super::State;
use crate::entry::Entry;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

const MAX_TERM_COUNT: usize = 4096;
/// Every node applies all entries of this format, whichever checkpoint it was upgraded with.
const FIRST_RECORDED_FORMAT_VERSION: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TermStart {
    term: u64,
    first_index: u64,
    /// Of the term's first entry with a payload. It tells two leaders of one term apart.
    checksum: Option<u32>,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(VecDeque<TermStart>);

/// Identifies a state's last applied entry in the history of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPoint {
    index: u64,
    start: Option<TermStart>,
}

impl HistoryPoint {
    pub fn get_index(self) -> u64 {
        self.index
    }
}

impl TermStart {
    fn contradicts(&self, other: &Self) -> bool {
        (self.term, self.first_index) != (other.term, other.first_index)
            || self.checksum.zip(other.checksum).is_some_and(|(left, right)| left != right)
    }
}

impl State {
    pub fn get_history_point(&self) -> HistoryPoint {
        HistoryPoint { index: self.position.index, start: self.history.0.back().copied() }
    }

    /// The point after `entries`, which follow this state, without their other effects.
    pub fn compute_history_point(&self, entries: &[Entry]) -> HistoryPoint {
        let mut state = self.clone();
        for entry in entries {
            state.position = entry.position;
            state.record_history(entry);
        }
        state.get_history_point()
    }

    /// True only if no log contains the entries of both this state and `point`.
    pub fn contradicts(&self, point: HistoryPoint) -> bool {
        let (Some(other), starts) = (point.start, &self.history.0) else { return false };
        if other.first_index > self.position.index {
            return starts.back().is_some_and(|last| last.term >= other.term);
        }
        let mut earlier_starts = starts.iter().rev().filter(|s| s.first_index <= point.index);
        earlier_starts.next().is_some_and(|start| start.contradicts(&other))
    }

    /// Whether this state follows the entries through `point`.
    pub fn continues(&self, point: HistoryPoint) -> bool {
        point.index <= self.position.index && !self.contradicts(point)
    }

    /// The first entry at which the logs of this state and `other` may differ.
    pub fn find_divergence_index(&self, other: &Self) -> u64 {
        let find_first_foreign = |own: &History, other: &History| {
            let first_index = other.0.front().map_or(0, |start| start.first_index);
            let is_foreign = |start: &&TermStart| {
                start.first_index >= first_index && other.0.iter().all(|s| s.contradicts(start))
            };
            own.0.iter().find(is_foreign).map(|start| start.first_index)
        };
        let (left, right) = (&self.history, &other.history);
        let indexes = [find_first_foreign(left, right), find_first_foreign(right, left)];
        indexes.into_iter().flatten().min().unwrap_or(0)
    }

    pub(super) fn record_history(&mut self, entry: &Entry) {
        let (last, has_payload) = (self.history.0.back().copied(), !entry.data.is_empty());
        let is_recorded = last.is_some()
            || has_payload && entry.get_format_version() >= FIRST_RECORDED_FORMAT_VERSION;
        let current = last.filter(|start| start.term == entry.position.term);
        if !is_recorded || current.is_some_and(|start| start.checksum.is_some()) {
            return;
        }
        let starts = &mut Arc::make_mut(&mut self.history).0;
        if current.is_some() {
            starts.pop_back();
        } else if starts.len() == MAX_TERM_COUNT {
            starts.pop_front();
        }
        let compute_checksum =
            || hashfold_model::Hash::from(blake3::hash(&entry.data)).get_prefix();
        starts.push_back(TermStart {
            term: entry.position.term,
            first_index: current.map_or(entry.position.index, |start| start.first_index),
            checksum: has_payload.then(|| compute_checksum() as u32),
        });
    }
}
