//! Bundles: a receipt and the objects that its replay needs, in one file.
//!
//! The file is a header, object records, and a final manifest record. Each record carries the hash
//! of its bytes, so no byte of the file can change unnoticed.

use crate::object_files::IndexedFile;
use crate::{Envelope, Receipt, ReceiptArgument};
use hashfold_model::{CHUNK_BYTES, Graph, Handle, Hash, Kind, Limits, Map, Object, Set, StepIndex};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};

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
#[serde(untagged, deny_unknown_fields)]
pub enum Manifest {
    Result {
        receipt: Envelope,
        /// Whether the step's inputs are to be recomputed from their sources, instead of included.
        covers_ancestry: bool,
    },
    /// A failed step with its ancestry, for debugging. Nothing signs it.
    Failure { failed_computation: Hash, limits: Limits },
}

/// What a bundle for `receipt` needs of `graph`, which describes the step and its ancestors: the
/// thunks and literals, and the hashes of stored objects, each with everything that it reaches.
pub fn list_contents(
    graph: &Graph,
    receipt: &Receipt,
    covers_ancestry: bool,
) -> (Vec<Object>, Vec<Hash>) {
    collect_contents(graph, receipt.computation, (!covers_ancestry).then_some(&receipt.arguments))
}

/// Like [`list_contents`], for a step that has no receipt.
pub fn list_ancestry(graph: &Graph, computation: Hash) -> (Vec<Object>, Vec<Hash>) {
    collect_contents(graph, computation, None)
}

/// The values of `arguments` replace the ancestors of `computation`.
fn collect_contents(
    graph: &Graph,
    computation: Hash,
    arguments: Option<&[ReceiptArgument]>,
) -> (Vec<Object>, Vec<Hash>) {
    let hashes = graph.compute_hashes();
    let steps: Map<Hash, StepIndex> = hashes.iter().copied().zip(0..).collect();
    let literals = graph.literals().iter().cloned().map(Object::from_blob);
    let literals: Map<Hash, Object> =
        literals.map(|object| (object.handle().hash, object)).collect();
    let (mut objects, mut stored_hashes) = (Vec::new(), Vec::new());
    let (mut pending, mut visited) = (vec![computation], Set::default());
    while let Some(hash) = pending.pop() {
        if !visited.insert(hash) {
            continue;
        }
        if let Some(step) = steps.get(&hash) {
            let thunk = graph.get_thunk(*step, &hashes);
            if let Some(arguments) = arguments.filter(|_| hash == computation) {
                pending.extend(
                    arguments.iter().filter_map(|argument| argument.hash.or(argument.computation)),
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

fn get_tag(kind: Kind) -> u8 {
    KINDS.iter().position(|other| *other == kind).expect("KINDS is complete") as u8
}

pub struct BundleWriter<W>(W);

/// Writes the bytes of one blob into a bundle.
pub struct BlobWriter<W>(BundleWriter<W>);

impl<W> BlobWriter<W> {
    pub fn finish(self) -> BundleWriter<W> {
        self.0
    }
}

impl<W: Write> Write for BlobWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.0.flush()
    }
}

impl<W: Write> BundleWriter<W> {
    pub fn new(mut writer: W) -> io::Result<Self> {
        writer.write_all(MAGIC)?;
        writer.write_all(&[FORMAT_VERSION])?;
        Ok(Self(writer))
    }

    pub fn write_object(&mut self, object: &Object) -> io::Result<()> {
        self.write_record(get_tag(object.handle().kind), object)
    }

    /// Starts the record of a blob whose `size` bytes the caller writes next.
    pub fn start_blob(mut self, hash: Hash, size: u64) -> io::Result<BlobWriter<W>> {
        self.write_header(get_tag(Kind::Blob), hash, size)?;
        Ok(BlobWriter(self))
    }

    pub fn finish(mut self, manifest: &Manifest) -> io::Result<W> {
        self.write_record(MANIFEST_TAG, &Object::from_blob(serde_json::to_vec(manifest)?))?;
        self.0.flush()?;
        Ok(self.0)
    }

    fn write_record(&mut self, tag: u8, object: &Object) -> io::Result<()> {
        self.write_header(tag, object.handle().hash, object.bytes().len() as u64)?;
        self.0.write_all(object.bytes())
    }

    fn write_header(&mut self, tag: u8, hash: Hash, length: u64) -> io::Result<()> {
        self.0.write_all(&[tag])?;
        self.0.write_all(&hash.0)?;
        self.0.write_all(&length.to_le_bytes())
    }
}

/// A verified bundle. Its objects stay on disk.
#[derive(Debug)]
pub struct Bundle {
    pub manifest: Manifest,
    pub(crate) objects: IndexedFile,
}

const RECORD_HEADER_BYTES: usize = 1 + 32 + 8;

/// Returns fewer than `length` bytes at the end of the file. Memory grows only with what is read.
fn read_bytes(reader: &mut impl Read, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(length).read_to_end(&mut bytes)?;
    bytes.shrink_to_fit();
    Ok(bytes)
}

fn check_header(reader: &mut impl Read) -> Result<(), BundleError> {
    match read_bytes(reader, MAGIC.len() as u64 + 1)?.strip_prefix(MAGIC) {
        Some([FORMAT_VERSION]) => Ok(()),
        Some([version]) => Err(BundleError::Version(*version)),
        _ => Err(BundleError::Magic),
    }
}

impl Bundle {
    /// Reads a regular file in place, and anything else as [`Self::read`] does.
    pub fn open(mut file: File) -> Result<Self, BundleError> {
        if !file.metadata()?.is_file() {
            return Self::read(file);
        }
        check_header(&mut file)?;
        Self::index_records(file)
    }

    /// Copies a stream to a temporary file, because a replay reads objects in any order.
    pub fn read(mut reader: impl Read) -> Result<Self, BundleError> {
        check_header(&mut reader)?;
        let mut file = BundleWriter::new(tempfile::tempfile()?)?.0;
        io::copy(&mut reader, &mut file)?;
        file.rewind()?;
        Self::open(file)
    }

    /// Verifies every record from the position of `file`.
    fn index_records(mut file: File) -> Result<Self, BundleError> {
        let (mut offset, file_length) = (file.stream_position()?, file.metadata()?.len());
        let mut reader = BufReader::new(file.try_clone()?);
        let mut objects = IndexedFile::new(file);
        loop {
            let header = read_bytes(&mut reader, RECORD_HEADER_BYTES as u64)?;
            let [tag, header @ ..]: [u8; RECORD_HEADER_BYTES] =
                header.try_into().map_err(|_| BundleError::Truncated(offset))?;
            let hash = Hash(*header.first_chunk().expect("the header starts with a hash"));
            let length = u64::from_le_bytes(*header.last_chunk().expect("it ends with a length"));
            let create_error = |reason| BundleError::Object { hash, offset, reason };
            let start = offset + RECORD_HEADER_BYTES as u64;
            let available_length = file_length.saturating_sub(start);
            if available_length < length {
                let reason =
                    format!("the file ends after {available_length} of its {length} bytes");
                return Err(create_error(reason));
            }
            if tag == get_tag(Kind::Blob) && length > CHUNK_BYTES {
                let (found, chunk_hashes) = hash_chunks(&mut reader, length)?;
                compare_hashes(hash, found).map_err(create_error)?;
                let handle = Handle { kind: Kind::Blob, size: length, hash };
                objects.index_large_blob(handle, start, chunk_hashes);
            } else {
                let bytes = read_bytes(&mut reader, length)?;
                let object = verify_record(tag, hash, bytes).map_err(create_error)?;
                if tag == MANIFEST_TAG {
                    let manifest = serde_json::from_slice(object.bytes())
                        .map_err(|error| create_error(format!("it is not a manifest: {error}")))?;
                    if available_length > length {
                        return Err(create_error("bytes follow the manifest".into()));
                    }
                    return Ok(Self { manifest, objects });
                }
                objects.index_object(&object, start);
            }
            offset = start + length;
        }
    }
}

/// Returns the hash of the next `length` bytes, and that of each of their chunks.
fn hash_chunks(reader: &mut impl Read, length: u64) -> io::Result<(Hash, Vec<Hash>)> {
    let (mut hasher, mut chunk_hashes) = (blake3::Hasher::new(), Vec::new());
    let mut buffer = vec![0; CHUNK_BYTES as usize];
    for start in (0..length).step_by(CHUNK_BYTES as usize) {
        let chunk = &mut buffer[..CHUNK_BYTES.min(length - start) as usize];
        reader.read_exact(chunk)?;
        hasher.update(chunk);
        chunk_hashes.push(Kind::Blob.hash_bytes(chunk));
    }
    Ok((hasher.finalize().into(), chunk_hashes))
}

fn compare_hashes(expected: Hash, found: Hash) -> Result<(), String> {
    (found == expected).then_some(()).ok_or_else(|| format!("its bytes have the hash {found}"))
}

fn verify_record(tag: u8, hash: Hash, bytes: Vec<u8>) -> Result<Object, String> {
    let kind = match tag {
        MANIFEST_TAG => Kind::Blob,
        _ => *KINDS.get(usize::from(tag)).ok_or_else(|| format!("its tag {tag} is unknown"))?,
    };
    let object = Object::new(kind, bytes.into()).map_err(|error| error.to_string())?;
    compare_hashes(hash, object.handle().hash).map(|()| object)
}
