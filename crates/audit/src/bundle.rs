//! Bundles: a receipt and the objects that its replay needs, in one file.
//!
//! The file is a header, object records, and a final manifest record. Each record carries the hash
//! of its bytes, so no byte of the file can change unnoticed.

use crate::{Envelope, Receipt};
use hashfold_model::{Graph, Hash, Kind, Map, Object, Set, StepIndex};
use serde::{Deserialize, Serialize};
use std::io::{self, Read, Write};

const MAGIC: &[u8; 15] = b"hashfold-bundle";
const FORMAT_VERSION: u8 = 1;
/// An object's tag is its index here.
const KINDS: [Kind; 3] = [Kind::Blob, Kind::Tree, Kind::Thunk];
/// The manifest is hashed as a blob.
const MANIFEST_TAG: u8 = 3;

#[derive(Debug, thiserror::Error)]
pub enum BundleError {
    #[error("the file is not a bundle")]
    Magic,
    #[error("the bundle's format version is {0}, expected {FORMAT_VERSION}")]
    Version(u8),
    #[error("object {hash} at offset {offset} is corrupt: {reason}")]
    Object { hash: Hash, offset: u64, reason: String },
    #[error("the bundle is truncated at offset {0}")]
    Truncated(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub receipt: Envelope,
    /// Whether the step's inputs are to be recomputed from their sources, instead of included.
    pub covers_ancestry: bool,
}

/// What a bundle for `receipt` needs of `graph`, which describes the step and its ancestors: the
/// thunks and literals, and the hashes of stored objects, each with everything that it reaches.
pub fn list_contents(
    graph: &Graph,
    receipt: &Receipt,
    covers_ancestry: bool,
) -> (Vec<Object>, Vec<Hash>) {
    let hashes = graph.compute_hashes();
    let steps: Map<Hash, StepIndex> = hashes.iter().copied().zip(0..).collect();
    let literals = graph.literals().iter().cloned().map(Object::from_blob);
    let literals: Map<Hash, Object> =
        literals.map(|object| (object.handle().hash, object)).collect();
    let (mut objects, mut stored_hashes) = (Vec::new(), Vec::new());
    let (mut pending, mut visited) = (vec![receipt.computation], Set::default());
    while let Some(hash) = pending.pop() {
        if !visited.insert(hash) {
            continue;
        }
        if let Some(step) = steps.get(&hash) {
            let thunk = graph.get_thunk(*step, &hashes);
            if hash == receipt.computation && !covers_ancestry {
                let arguments = receipt.arguments.iter();
                pending.extend(
                    arguments.filter_map(|argument| argument.hash.or(argument.computation)),
                );
            } else {
                pending.extend(thunk.arguments.iter().map(|argument| argument.get_target()));
            }
            objects.push(Object::from_thunk(&thunk));
        } else if let Some(literal) = literals.get(&hash) {
            objects.push(literal.clone());
        } else {
            stored_hashes.push(hash);
        }
    }
    (objects, stored_hashes)
}

pub struct BundleWriter<W>(W);

impl<W: Write> BundleWriter<W> {
    pub fn new(mut writer: W) -> io::Result<Self> {
        writer.write_all(MAGIC)?;
        writer.write_all(&[FORMAT_VERSION])?;
        Ok(Self(writer))
    }

    pub fn write_object(&mut self, object: &Object) -> io::Result<()> {
        let tag = KINDS.iter().position(|kind| *kind == object.handle().kind);
        self.write_record(tag.expect("KINDS is complete") as u8, object)
    }

    pub fn finish(mut self, manifest: &Manifest) -> io::Result<W> {
        self.write_record(MANIFEST_TAG, &Object::from_blob(serde_json::to_vec(manifest)?))?;
        self.0.flush()?;
        Ok(self.0)
    }

    fn write_record(&mut self, tag: u8, object: &Object) -> io::Result<()> {
        self.0.write_all(&[tag])?;
        self.0.write_all(&object.handle().hash.0)?;
        self.0.write_all(&(object.bytes().len() as u64).to_le_bytes())?;
        self.0.write_all(object.bytes())
    }
}

/// A bundle in memory, whose objects match their hashes.
#[derive(Clone, Debug)]
pub struct Bundle {
    pub manifest: Manifest,
    pub objects: Vec<Object>,
}

const RECORD_HEADER_BYTES: usize = 1 + 32 + 8;

/// Returns fewer than `length` bytes at the end of the file. Memory grows only with what is read.
fn read_bytes(reader: &mut impl Read, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(length).read_to_end(&mut bytes)?;
    bytes.shrink_to_fit();
    Ok(bytes)
}

impl Bundle {
    pub fn read(mut reader: impl Read) -> Result<Self, BundleError> {
        match read_bytes(&mut reader, MAGIC.len() as u64 + 1)?.strip_prefix(MAGIC) {
            Some([FORMAT_VERSION]) => {}
            Some([version]) => return Err(BundleError::Version(*version)),
            _ => return Err(BundleError::Magic),
        }
        let (mut objects, mut offset) = (Vec::new(), MAGIC.len() as u64 + 1);
        loop {
            let header = read_bytes(&mut reader, RECORD_HEADER_BYTES as u64)?;
            let [tag, header @ ..]: [u8; RECORD_HEADER_BYTES] =
                header.try_into().map_err(|_| BundleError::Truncated(offset))?;
            let hash = Hash(*header.first_chunk().expect("the header starts with a hash"));
            let length = u64::from_le_bytes(*header.last_chunk().expect("it ends with a length"));
            let create_error = |reason| BundleError::Object { hash, offset, reason };
            let bytes = read_bytes(&mut reader, length)?;
            let object = verify_record(tag, hash, length, bytes).map_err(create_error)?;
            if tag == MANIFEST_TAG {
                let manifest = serde_json::from_slice(object.bytes())
                    .map_err(|error| create_error(format!("it is not a manifest: {error}")))?;
                if !read_bytes(&mut reader, 1)?.is_empty() {
                    return Err(create_error("bytes follow the manifest".into()));
                }
                return Ok(Self { manifest, objects });
            }
            objects.push(object);
            offset += RECORD_HEADER_BYTES as u64 + length;
        }
    }
}

fn verify_record(tag: u8, hash: Hash, length: u64, bytes: Vec<u8>) -> Result<Object, String> {
    let kind = match tag {
        MANIFEST_TAG => Kind::Blob,
        _ => *KINDS.get(usize::from(tag)).ok_or_else(|| format!("its tag {tag} is unknown"))?,
    };
    if bytes.len() as u64 != length {
        return Err(format!("the file ends after {} of its {length} bytes", bytes.len()));
    }
    let object = Object::new(kind, bytes.into()).map_err(|error| error.to_string())?;
    match object.handle().hash {
        found if found == hash => Ok(object),
        found => Err(format!("its bytes have the hash {found}")),
    }
}
