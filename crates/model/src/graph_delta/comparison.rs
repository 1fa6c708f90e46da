//! Finds the delta between two graphs, without computing a computation hash.

use super::{ABSENT, GraphDelta, Layout, Run, TableRuns, map_edge};
use crate::{Graph, GraphTables, Label, Map, Step, StepIndex};
use foldhash::fast::FixedState;
use std::hash::{BuildHasher, Hash};

/// Matches the entries of a table, in order, with equal entries of the base's table.
struct Matcher<F> {
    /// Hashes the base's entry at an index.
    hash_entry: F,
    /// Built at the first entry that does not follow its predecessor in the base too. A collision
    /// only loses a match.
    indexes: Option<Map<u64, u32>>,
    is_matched: Vec<bool>,
    origins: Vec<u32>,
    runs: Vec<Run>,
}

fn hash_key(key: impl Hash) -> u64 {
    FixedState::default().hash_one(key)
}

impl<F: Fn(u32) -> u64> Matcher<F> {
    fn new(base_count: usize, hash_entry: F) -> Self {
        let (is_matched, origins) = (vec![false; base_count], Vec::with_capacity(base_count));
        Self { hash_entry, indexes: None, is_matched, origins, runs: vec![Run::default()] }
    }

    /// Returns whether the base has the next entry. `is_equal` compares it with the base's entry at
    /// an index.
    fn match_entry(&mut self, key: impl Hash, is_equal: impl Fn(u32) -> bool) -> bool {
        let run = self.runs.last().expect("there is always a run");
        let next_index = run.base_start + run.copied_count;
        let is_match =
            |index: &u32| self.is_matched.get(*index as usize) == Some(&false) && is_equal(*index);
        let origin = Some(next_index).filter(is_match).or_else(|| {
            let indexes = self.indexes.get_or_insert_with(|| {
                let indexes = 0..self.is_matched.len() as u32;
                indexes.map(|index| ((self.hash_entry)(index), index)).collect()
            });
            indexes.get(&hash_key(key)).copied().filter(is_match)
        });
        let run = self.runs.last_mut().expect("there is always a run");
        match origin {
            Some(origin) if origin == next_index => run.copied_count += 1,
            Some(origin) if run.copied_count == 0 => {
                (run.base_start, run.copied_count) = (origin, 1)
            }
            Some(base_start) => self.runs.push(Run { added_count: 0, base_start, copied_count: 1 }),
            None if run.copied_count == 0 => run.added_count += 1,
            None => self.runs.push(Run { added_count: 1, base_start: next_index, copied_count: 0 }),
        }
        origin.inspect(|origin| self.is_matched[*origin as usize] = true);
        self.origins.push(origin.unwrap_or(ABSENT));
        origin.is_some()
    }
}

/// Returns the runs, the additions, and each entry's index in `base`.
fn compare_table<T: Hash + Eq + Clone>(base: &[T], table: &[T]) -> (Vec<Run>, Vec<T>, Vec<u32>) {
    let mut matcher = Matcher::new(base.len(), |index| hash_key(&base[index as usize]));
    let is_added =
        |entry: &&T| !matcher.match_entry(entry, |index| base[index as usize] == **entry);
    let additions = table.iter().filter(is_added).cloned().collect();
    (matcher.runs, additions, matcher.origins)
}

impl GraphDelta {
    /// Applying the result to `base` gives exactly `graph`.
    pub fn compare_graphs(base: &Graph, graph: &Graph) -> Self {
        let (old, new) = (&*base.template, &*graph.template);
        if base.objects.len() == graph.objects.len() && old == new {
            let bindings = (0..).zip(graph.objects.iter().copied());
            return Self::from_bindings(
                bindings.filter(|(index, hash)| base.objects[*index as usize] != *hash),
            );
        }
        let (object_runs, objects, object_origins) = compare_table(&base.objects, &graph.objects);
        let (literal_runs, literals, _) = compare_table(&old.literals, &new.literals);
        let (operation_runs, operations, operation_origins) =
            compare_table(&old.operations, &new.operations);
        let (limits_runs, limits, limits_origins) = compare_table(&old.limits, &new.limits);
        let mut additions =
            GraphTables { objects, literals, operations, limits, ..GraphTables::default() };

        let get_step_key = |step: StepIndex| {
            let Step { operation, limits, .. } = old.steps[step as usize];
            (operation, limits, base.get_edges(step))
        };
        let mut steps = Matcher::new(old.steps.len(), |step| hash_key(get_step_key(step)));
        let mut base_edges = Vec::new();
        for (index, step) in (0..).zip(&new.steps) {
            let edges = graph.get_edges(index);
            base_edges.clear();
            base_edges.extend(edges.iter().map(|e| map_edge(*e, &object_origins, &steps.origins)));
            let operation = operation_origins[step.operation as usize];
            let key = (operation, limits_origins[step.limits as usize], &base_edges[..]);
            if !steps.match_entry(key, |origin| get_step_key(origin) == key) {
                additions.edges.extend_from_slice(edges);
                additions.steps.push(Step { edge_end: additions.edges.len() as u32, ..*step });
            }
        }

        let get_label = |index: u32| old.labels.get_label(index as usize);
        let mut labels = Matcher::new(old.labels.len(), |index| hash_key(get_label(index)));
        let is_added = |label: &Label<&str>| {
            let key = Label { step: steps.origins[label.step as usize], ..*label };
            !labels.match_entry(key, |index| get_label(index) == key)
        };
        additions.labels = new.labels.iter().filter(is_added).collect();
        let runs = TableRuns {
            objects: object_runs,
            literals: literal_runs,
            operations: operation_runs,
            limits: limits_runs,
            steps: steps.runs,
            labels: labels.runs,
        };
        Self { additions, layout: Layout::Splicing(Box::new(runs)) }
    }
}
