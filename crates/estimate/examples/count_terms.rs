//! For `bench/estimates/calibrate.py`: sums the terms of the graph file on standard input.

use hashfold_client::graph_file::{GraphFile, Retention};
use hashfold_estimate::{SizedGraph, count_terms};
use std::collections::BTreeMap;
use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    let text = std::io::read_to_string(std::io::stdin())?;
    let graph = GraphFile::parse(text.as_bytes())?.into_graph(Retention::Outputs)?;
    let sizes = [graph.objects().len(), graph.step_count()].map(|count| vec![None; count]);
    let [object_sizes, result_sizes] = sizes;
    let steps: Vec<u32> = (0..graph.step_count() as u32).collect();
    let mut totals = BTreeMap::<String, f64>::new();
    SizedGraph::new(&graph, object_sizes, result_sizes).propagate_sizes(&steps, |_, step, size| {
        let terms = count_terms(graph.get_operation(step), size).unwrap_or_default();
        terms.counts.into_iter().for_each(|(name, n)| *totals.entry(name).or_default() += n);
        terms.result_bytes
    });
    Ok(serde_json::to_writer(std::io::stdout(), &totals)?)
}
