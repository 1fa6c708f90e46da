//! Writes step records, and the parents that do not fit in them.
//!
//! A replica whose record is full ignores a writer's parents, but never another replica's. Its
//! reply shows that it is full, and the writer then stores them in the record's overflow records.
//! So every acknowledged parent can be found from any of the replicas.

use crate::quorum::Acknowledgements;
use crate::state::State;
use crate::{Unavailable, WrittenRecords};
use hashfold_model::{Hash, StepRecord};
use std::sync::Arc;

impl State {
    pub async fn write_step_records(
        self: &Arc<Self>,
        records: Vec<(Hash, StepRecord)>,
    ) -> Result<WrittenRecords, Unavailable> {
        let (acknowledged, mut overflow) = self.write_level(records).await?;
        while !overflow.is_empty() {
            overflow = self.write_level(overflow).await?.1;
        }
        Ok(acknowledged)
    }

    /// Returns the acknowledged records, and the overflow records that remain to be written.
    async fn write_level(
        self: &Arc<Self>,
        records: Vec<(Hash, StepRecord)>,
    ) -> Result<(WrittenRecords, Vec<(Hash, StepRecord)>), Unavailable> {
        let mut edges = Vec::new();
        for (index, (key, record)) in records.iter().enumerate() {
            edges.extend(record.parents.iter().map(|parent| (index, *key, *parent)));
        }
        let (records, Acknowledgements { stray_indexes, bypassed_holders, .. }) =
            self.write_to_replicas(records).await?;
        let acknowledged = WrittenRecords { records, stray_indexes, bypassed_holders };
        edges.retain(|(index, ..)| acknowledged.records[*index].has_full_parents());
        let create_overflow_record = |(_, key, parent): (usize, Hash, Hash)| {
            let record = StepRecord { parents: vec![parent], ..StepRecord::default() };
            (StepRecord::select_overflow_key(&key, &parent), record)
        };
        Ok((acknowledged, edges.into_iter().map(create_overflow_record).collect()))
    }
}
