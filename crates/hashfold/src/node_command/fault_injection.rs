//! Imitates faulty hardware, to test the detection of determinism faults. It is compiled only with
//! the `fault-injection` feature.

use anyhow::{Context, Result};
use bytes::Bytes;
use hashfold_model::{
    Abort, CodeCache, Completion, Engine, Execution, Handle, Hash, Host, Kind, Map, Object,
    Outcome, Request, Tree,
};
use std::sync::Arc;

/// Applies `HASHFOLD_FAULT`, if it is set.
pub fn wrap_engine(engine: Arc<dyn Engine>) -> Result<Arc<dyn Engine>> {
    let Some(fault) = crate::arguments::read_variable("HASHFOLD_FAULT") else { return Ok(engine) };
    let probability = fault.strip_prefix("corrupt-output=").and_then(|text| text.parse().ok());
    let probability =
        probability.filter(|value| (0.0..=1.0).contains(value)).with_context(|| {
            format!("HASHFOLD_FAULT is {fault:?}, expected corrupt-output=P with P from 0 to 1")
        })?;
    tracing::warn!(probability, "this node corrupts outputs on purpose");
    Ok(Arc::new(CorruptingEngine { engine, probability }))
}

struct CorruptingEngine {
    engine: Arc<dyn Engine>,
    probability: f64,
}

impl Engine for CorruptingEngine {
    fn is_prepared(&self, module: &Hash) -> bool {
        self.engine.is_prepared(module)
    }

    fn get_code_cache(&self) -> Option<&dyn CodeCache> {
        self.engine.get_code_cache()
    }

    fn prepare(&self, module: &Handle, host: &mut dyn Host) -> Result<(), Abort> {
        self.engine.prepare(module, host)
    }

    fn execute(&self, request: &Request<'_>, host: &mut dyn Host) -> Execution {
        if !rand::random_bool(self.probability) {
            return self.engine.execute(request, host);
        }
        let mut recorder = RecordingHost { host, outputs: Map::default() };
        let mut execution = self.engine.execute(request, &mut recorder);
        if let Ok(Completion::Outcome(Outcome::Value(value))) = execution.result
            && value.size > 0
        {
            let corrupted = recorder.flip_bit(value, rand::random_range(0..value.size));
            execution.result = corrupted.map(|value| Completion::Outcome(Outcome::Value(value)));
        }
        execution
    }

    fn cancel(&self, cancellation_group: u64) {
        self.engine.cancel(cancellation_group);
    }

    fn get_description(&self) -> String {
        self.engine.get_description()
    }
}

/// Keeps the objects that an execution builds.
struct RecordingHost<'a> {
    host: &'a mut dyn Host,
    outputs: Map<Hash, Object>,
}

impl RecordingHost<'_> {
    /// Stores a copy of `value` with one bit of byte `offset` flipped. An object that the execution
    /// only passed on is no output of this machine, and stays intact.
    fn flip_bit(&mut self, value: Handle, mut offset: u64) -> Result<Handle, Abort> {
        let Some(original) = self.outputs.get(&value.hash) else { return Ok(value) };
        let corrupted = if value.kind == Kind::Tree {
            let tree = Tree::decode(original.bytes()).expect("the engine encoded this tree");
            let mut entries = tree.entries().to_vec();
            for entry in &mut entries {
                if offset < entry.handle.size {
                    entry.handle = self.flip_bit(entry.handle, offset)?;
                    break;
                }
                offset -= entry.handle.size;
            }
            Object::from_tree(&Tree::new(entries).expect("names and sizes are unchanged"))
        } else if value.kind == Kind::Blob {
            let mut bytes = original.bytes().to_vec();
            bytes[offset as usize] ^= 1 << rand::random_range(0..8);
            Object::from_blob(bytes)
        } else {
            return Ok(value);
        };
        let handle = corrupted.handle();
        self.host.store_object(corrupted)?;
        // The soak test checks that every such hash becomes the evidence of a fault.
        tracing::warn!(hash = %handle.hash, "corrupted an output");
        Ok(handle)
    }
}

impl Host for RecordingHost<'_> {
    fn read_blob(&mut self, blob: &Handle, offset: u64, length_hint: u64) -> Result<Bytes, Abort> {
        self.host.read_blob(blob, offset, length_hint)
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        self.host.read_tree(tree)
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        self.outputs.insert(object.handle().hash, object.clone());
        self.host.store_object(object)
    }

    fn create_spill_file(&mut self) -> std::io::Result<Box<dyn hashfold_model::SpillFile>> {
        self.host.create_spill_file()
    }

    fn retain_spilled_blob(&mut self, blob: &Handle) {
        self.host.retain_spilled_blob(blob);
    }

    fn reserve_memory(&mut self, size_bytes: u64) -> Result<u64, Abort> {
        self.host.reserve_memory(size_bytes)
    }

    fn await_thunks(
        &mut self,
        thunks: &[Hash],
        references: &[Handle],
    ) -> Result<Vec<Outcome>, Abort> {
        self.host.await_thunks(thunks, references)
    }
}
