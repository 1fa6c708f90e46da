//! Observes a run: through the engine that executes its steps, and through the nodes' trace events.

use super::graphs::compute_result;
use hashfold_model::{
    Abort, Completion, Engine, Execution, Handle, Hash, Host, Kind, NodeIndex, Outcome, Request,
    Usage, Value,
};
use hashfold_node::Node;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{fmt::Debug, sync::Arc, time::Duration};
use tokio::time::Instant;
use tracing::{Event, Subscriber, field::Field, span};
use tracing_subscriber::{Layer, layer::Context, registry::LookupSpan};

/// The target of the events that name a mechanism.
pub const MECHANISM_TARGET: &str = "mechanism";
/// The event of each object that a node produces or receives.
const INSERTION: &str = "insertion";
const HANDOVER: &str = "handover";

#[derive(Clone, Copy, Debug)]
pub struct Insertion {
    pub node: NodeIndex,
    /// The node already had the object.
    pub was_present: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Handover {
    pub step: usize,
    pub sender: NodeIndex,
    pub receiver: NodeIndex,
    pub time: Instant,
}

#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub step: usize,
    pub node: NodeIndex,
    pub start: Instant,
    pub end: Instant,
    /// The number of nodes that had the step's result when it started.
    pub holder_count: usize,
    cancellation_group: u64,
}

#[derive(Default)]
pub struct Trace {
    /// The running nodes.
    pub nodes: BTreeMap<NodeIndex, Node>,
    pub attempts: Vec<Attempt>,
    /// When each step first had a slot. One that streams its inputs then gives the slot up again.
    pub start_times: BTreeMap<usize, Instant>,
    pub handovers: Vec<Handover>,
    pub mechanism_counts: BTreeMap<String, u64>,
    /// For each object's hash in hexadecimal, its insertions on all nodes.
    pub insertions: BTreeMap<String, Vec<Insertion>>,
}

pub type SharedTrace = Arc<Mutex<Trace>>;

/// A procedure's arguments are its step's index, the size of its result, and its fuel.
pub struct TracingEngine {
    pub node: NodeIndex,
    pub trace: SharedTrace,
}

impl TracingEngine {
    fn run_procedure(&self, request: &Request, host: &mut dyn Host) -> Result<Execution, Abort> {
        let [step, size_bytes, fuel] = [0, 1, 2]
            .map(|index| request.application.args[index].parse::<u64>().expect("an integer"));
        self.trace.lock().start_times.entry(step as usize).or_insert_with(Instant::now);
        let mut inputs = Vec::new();
        for input in request.arguments[1..].iter().filter_map(Value::get_handle) {
            let bytes = hashfold_model::rules::read_range(&input, 0, input.size, host)?;
            inputs.push(Kind::Blob.hash_bytes(&bytes));
        }
        let result = compute_result(step as usize, &inputs, size_bytes as usize);
        let (handle, start) = (result.handle(), Instant::now());
        let nodes = Vec::from_iter(self.trace.lock().nodes.values().cloned());
        let holders = nodes.iter().filter(|node| node.store().find_handle(&handle.hash).is_some());
        let attempt = Attempt {
            step: step as usize,
            node: self.node,
            start,
            end: start + Duration::from_nanos(fuel),
            holder_count: holders.count(),
            cancellation_group: request.cancellation_group,
        };
        tracing::debug!(step, duration = ?attempt.end - start, "executing");
        self.trace.lock().attempts.push(attempt);
        host.store_object(result)?;
        let result = Ok(Completion::Outcome(Outcome::Value(handle)));
        Ok(Execution { result, usage: Usage { fuel, ..Usage::default() }, diagnostic: "".into() })
    }
}

impl Engine for TracingEngine {
    fn is_prepared(&self, _module: &Hash) -> bool {
        true
    }

    fn prepare(&self, _module: &Handle, _host: &mut dyn Host) -> Result<(), Abort> {
        Ok(())
    }

    fn execute(&self, request: &Request, host: &mut dyn Host) -> Execution {
        self.run_procedure(request, host).unwrap_or_else(|abort| Execution {
            result: Err(abort),
            usage: Usage::default(),
            diagnostic: String::new(),
        })
    }

    fn cancel(&self, cancellation_group: u64) {
        for attempt in &mut self.trace.lock().attempts {
            if (attempt.node, attempt.cancellation_group) == (self.node, cancellation_group) {
                attempt.end = attempt.end.min(Instant::now());
            }
        }
    }

    fn get_description(&self) -> String {
        "simulation".into()
    }
}

/// Records the events of `MECHANISM_TARGET`.
pub struct TraceLayer(pub SharedTrace);

fn find_field(name: &str, record: impl FnOnce(&mut dyn tracing::field::Visit)) -> Option<String> {
    let mut found = None;
    record(&mut |field: &Field, value: &dyn Debug| {
        if field.name() == name {
            found = Some(format!("{value:?}"));
        }
    });
    found
}

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for TraceLayer {
    fn on_new_span(&self, attributes: &span::Attributes, id: &span::Id, context: Context<S>) {
        let index = find_field("index", |visitor| attributes.record(visitor));
        if let Some((span, index)) = context.span(id).zip(index)
            && span.name() == "node"
        {
            span.extensions_mut().insert(index.parse::<NodeIndex>().expect("a node's index"));
        }
    }

    fn on_event(&self, event: &Event, context: Context<S>) {
        let find_value = |name| find_field(name, |visitor| event.record(visitor));
        let name = find_value("message").filter(|_| event.metadata().target() == MECHANISM_TARGET);
        let mut spans = context.event_scope(event).into_iter().flatten();
        let node = spans.find_map(|span| span.extensions().get::<NodeIndex>().copied());
        if name.as_deref() == Some(HANDOVER) {
            let [step, receiver] = ["step", "receiver"]
                .map(|name| find_value(name).and_then(|text| text.parse().ok()).expect("an index"));
            let (step, sender) = (step as usize, node.expect("a node hands steps over"));
            self.0.lock().handovers.push(Handover { step, sender, receiver, time: Instant::now() });
        }
        match (name, find_value("hash").zip(node)) {
            (Some(name), Some((hash, node))) if name == INSERTION => {
                let mut trace = self.0.lock();
                let object = hash.parse().expect("a hash in hexadecimal");
                let store = trace.nodes.get(&node).map(|node| node.store());
                let was_present = store.is_some_and(|store| store.find_handle(&object).is_some());
                trace.insertions.entry(hash).or_default().push(Insertion { node, was_present });
            }
            (Some(name), _) => *self.0.lock().mechanism_counts.entry(name).or_default() += 1,
            (None, _) => {}
        }
    }
}
