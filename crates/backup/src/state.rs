//! Saves the control state as a delta to a state file, which is replaced when the deltas have cost as
//! much as a new one.

use crate::Result;
use crate::format::{Directory, FileId, SavedState};
use crate::repository::Repository;
use crate::writer::ManifestWriter;
use bytes::Bytes;
use fast_rsync::{Signature, SignatureOptions};
use std::sync::Arc;

const SIGNATURE_OPTIONS: SignatureOptions =
    SignatureOptions { block_size: 128, crypto_hash_size: 8 };
/// What a new file costs beside its bytes: a request before the manifest, and one at its deletion.
const FILE_COST_BYTES: usize = 64 << 10;

struct StateFile {
    file: FileId,
    bytes: Bytes,
    signature: Signature,
}

impl StateFile {
    /// `None` if the delta does not yield `state`, since the signature's hashes may collide.
    fn compute_delta(&self, state: &[u8]) -> Option<Bytes> {
        let (mut delta, mut output) = (Vec::new(), Vec::new());
        fast_rsync::diff(&self.signature.index(), state, &mut delta).ok()?;
        fast_rsync::apply(&self.bytes, &delta, &mut output).ok()?;
        (output == state).then(|| delta.into())
    }
}

#[derive(Default)]
pub struct StateWriter {
    file: Option<Arc<StateFile>>,
    /// The size of all deltas to `file`.
    delta_bytes: usize,
    last_state: Option<(Bytes, SavedState)>,
}

impl StateWriter {
    /// An unchanged `state` gives an equal result.
    pub async fn save_state(&mut self, writer: &ManifestWriter, state: &Bytes) -> SavedState {
        if let Some((_, saved)) = self.last_state.as_ref().filter(|(last, _)| last == state) {
            return saved.clone();
        }
        let saved = match self.create_delta(writer, state).await {
            Some(saved) => saved,
            None => self.write_file(writer, state).await,
        };
        self.last_state.insert((state.clone(), saved)).1.clone()
    }

    async fn create_delta(&mut self, writer: &ManifestWriter, state: &Bytes) -> Option<SavedState> {
        let (state_file, bytes) = (self.file.clone()?, state.clone());
        let (file, compute_delta) = (state_file.file, move || state_file.compute_delta(&bytes));
        let delta = writer.repository.tasks.run_blocking(compute_delta).await?;
        self.delta_bytes += delta.len();
        (self.delta_bytes <= state.len() + FILE_COST_BYTES)
            .then_some(SavedState::Delta { file, delta })
    }

    async fn write_file(&mut self, writer: &ManifestWriter, state: &Bytes) -> SavedState {
        let (file, bytes) = (writer.write_file(Directory::States, state).await, state.clone());
        let create_file = move || StateFile {
            file,
            signature: Signature::calculate(&bytes, SIGNATURE_OPTIONS),
            bytes,
        };
        self.file = Some(Arc::new(writer.repository.tasks.run_blocking(create_file).await));
        self.delta_bytes = 0;
        SavedState::Delta { file, delta: Bytes::new() }
    }
}

impl Repository {
    pub async fn read_state(&self, state: &SavedState) -> Result<Bytes> {
        let (name, delta) = match state {
            SavedState::Whole(bytes) => return Ok(bytes.clone()),
            SavedState::Delta { file, delta } => (Directory::States.format_name(*file), delta),
        };
        let (bytes, mut output): (Bytes, _) = (self.read_value(&name).await?, Vec::new());
        if delta.is_empty() {
            return Ok(bytes);
        }
        fast_rsync::apply(&bytes, delta, &mut output).map_err(|error| {
            self.create_error(&name, &format!("does not fit its delta: {error}"))
        })?;
        Ok(output.into())
    }
}
