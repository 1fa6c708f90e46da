//! Bindings for the file systems of `hashfold.arrays.input.file_systems`.

use crate::{Connection, InvalidInputError, parse_identifier};
use hashfold_client::Download;
use hashfold_client::api::{Bucket, BucketObject, BucketWrite, WriteCondition};
use hashfold_model::{Handle, Hash, Kind, Tree};
use pyo3::prelude::*;
use std::sync::OnceLock;

/// The key, the size and the version.
type ObjectTuple = (String, u64, String);

fn encode_object(BucketObject { key, size, version }: BucketObject) -> ObjectTuple {
    (key, size, version)
}

fn decode_object((key, size, version): ObjectTuple) -> BucketObject {
    BucketObject { key, size, version }
}

fn parse_bucket(bucket_json: &str) -> PyResult<Bucket> {
    // The parser's message could repeat a secret.
    serde_json::from_str(bucket_json)
        .map_err(|_| InvalidInputError::new_err("storage_options has a value of a wrong type"))
}

/// One bucket, as the nodes reach it.
#[pyclass(frozen)]
pub struct BucketConnection {
    connection: Py<Connection>,
    bucket: Bucket,
}

#[pymethods]
impl BucketConnection {
    #[new]
    fn new(connection: Py<Connection>, bucket_json: &str) -> PyResult<Self> {
        Ok(Self { connection, bucket: parse_bucket(bucket_json)? })
    }

    /// Needs no connection, since a computed result can be written after its client has closed.
    #[staticmethod]
    fn wait_for_interrupted_writes(python: Python<'_>, bucket_json: &str) -> PyResult<()> {
        let bucket = parse_bucket(bucket_json)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let waiting = hashfold_client::Client::wait_for_interrupted_writes(&bucket);
        python.detach(|| runtime.block_on(waiting));
        Ok(())
    }

    fn list_objects(
        &self,
        python: Python<'_>,
        prefix: &str,
        is_recursive: bool,
    ) -> PyResult<(Vec<ObjectTuple>, Vec<String>)> {
        let listing = self.connection.get().run_request(python, None, async |client| {
            client.list_bucket(&self.bucket, prefix, is_recursive).await
        })?;
        Ok((listing.objects.into_iter().map(encode_object).collect(), listing.directories))
    }

    fn describe_object(&self, python: Python<'_>, key: String) -> PyResult<Option<ObjectTuple>> {
        let mut objects = self.connection.get().run_request(python, None, async |client| {
            client.describe_bucket_objects(&self.bucket, &[key]).await
        })?;
        Ok(objects.pop().flatten().map(encode_object))
    }

    fn read_range(
        &self,
        python: Python<'_>,
        object: ObjectTuple,
        start: u64,
        end: u64,
    ) -> PyResult<Vec<u8>> {
        self.connection.get().run_request(python, None, async |client| {
            client.read_bucket_range(&self.bucket, &decode_object(object), start..end).await
        })
    }

    fn ingest_objects(
        &self,
        python: Python<'_>,
        objects: Vec<ObjectTuple>,
        is_input: bool,
        on_progress: Option<Bound<'_, PyAny>>,
    ) -> PyResult<Vec<String>> {
        let objects: Vec<_> = objects.into_iter().map(decode_object).collect();
        let hashes = vec![OnceLock::new(); objects.len()];
        let record_hash = |index: usize, hash: Hash| _ = hashes[index].set(hash.to_string());
        self.connection.get().run_request(python, on_progress, async |client| {
            let client = if is_input { client.for_job_inputs() } else { client };
            client.ingest_bucket_objects(&self.bucket, &objects, &record_hash).await
        })?;
        Ok(hashes.into_iter().filter_map(OnceLock::into_inner).collect())
    }

    /// Each of `writes` has the fields of [`BucketWrite`]. Returns the objects' sizes.
    fn create_objects(
        &self,
        python: Python<'_>,
        writes: Vec<(String, String, u64, u64, Option<u32>)>,
    ) -> PyResult<Vec<u64>> {
        let writes = writes.into_iter().map(|(key, hash, offset, length, gzip_level)| {
            let hash = parse_identifier(&hash)?;
            let condition = Some(WriteCondition::Absent);
            Ok(BucketWrite {
                key,
                hash,
                offset,
                length: Some(length),
                gzip_level,
                condition,
                is_immutable: true,
            })
        });
        let writes = writes.collect::<PyResult<Vec<_>>>()?;
        self.connection.get().run_request(python, None, async |client| {
            client.write_bucket_objects(&self.bucket, &writes).await
        })
    }
}

#[derive(IntoPyObject)]
enum Description {
    BlobSize(u64),
    /// The name, whether it is a tree, the size and the hash of each.
    TreeEntries(Vec<(String, bool, u64, String)>),
}

/// The tenant's stored trees and blobs.
#[pyclass(frozen)]
pub struct TreeConnection(Py<Connection>);

#[pymethods]
impl TreeConnection {
    #[new]
    fn new(connection: Py<Connection>) -> Self {
        Self(connection)
    }

    fn describe_object(&self, python: Python<'_>, hash: &str) -> PyResult<Description> {
        let hash = parse_identifier(hash)?;
        let request = async |client: hashfold_client::Client| client.read_object(hash).await;
        let object = match self.0.get().run_request(python, None, request)? {
            Download::Large(blob) => return Ok(Description::BlobSize(blob.size)),
            Download::Complete(object) => object,
        };
        if object.handle().kind == Kind::Blob {
            return Ok(Description::BlobSize(object.handle().size));
        }
        let tree = Tree::decode(object.bytes())
            .map_err(|error| InvalidInputError::new_err(format!("object {hash}: {error}")))?;
        let entries = tree.entries().iter().map(|entry| {
            let Handle { kind, size, hash } = entry.handle;
            (entry.name.clone(), kind == Kind::Tree, size, hash.to_string())
        });
        Ok(Description::TreeEntries(entries.collect()))
    }

    fn read_range(
        &self,
        python: Python<'_>,
        hash: &str,
        offset: u64,
        length: u64,
    ) -> PyResult<Vec<u8>> {
        let hash = parse_identifier(hash)?;
        self.0.get().run_request(python, None, async |client| {
            Ok(client.read_blob_range(hash, offset, length).await?.into())
        })
    }

    /// `files` has the path, the size and the hash of each blob.
    fn put_tree(&self, python: Python<'_>, files: Vec<(String, u64, String)>) -> PyResult<String> {
        let files = files.into_iter().map(|(path, size, hash)| {
            Ok((path, Handle { kind: Kind::Blob, size, hash: parse_identifier(&hash)? }))
        });
        let files = files.collect::<PyResult<Vec<_>>>()?;
        let request = async |client: hashfold_client::Client| client.put_tree(&files).await;
        Ok(self.0.get().run_request(python, None, request)?.hash.to_string())
    }
}
