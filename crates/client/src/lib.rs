//! The client library: API types, graph files, uploads and verified downloads.

mod administration;
pub mod api;
mod audit;
mod backups;
mod base_cache;
mod buckets;
mod cache_directory;
mod client;
mod cluster_directory;
pub mod commit;
mod connection;
mod download;
mod error;
mod estimates;
mod file_hashes;
mod file_tree;
pub mod graph_file;
mod jobs;
mod large_download;
mod local_object;
mod output_paths;
mod placement;
mod refs;
mod shares;
mod storage;
mod submission;
mod upload;
mod verified_stream;

pub use administration::validate_tenant_name;
pub use buckets::export::{CLAIM_DIRECTORY, Export, ExportError, ExportRefusal, ExportTarget};
pub use buckets::{is_bucket_url, raise_file_limit};
pub use client::{Client, ClientOptions, Progress};
pub use cluster_directory::{
    ClusterDirectory, CredentialsDirectory, DirectoryOrigin, LocalNode, write_private_file,
};
pub use connection::create_tls_configuration;
pub use download::{ClosureSource, Download, write_closure};
pub use error::{ClientError, Result};
pub use large_download::LargeBlob;
pub use local_object::{FileVersion, HashedPath, LocalObject, Source, hash_paths};
pub use output_paths::{validate_output_names, validate_output_path};
pub use submission::{SourceFile, Submission};
pub use upload::resolve_files;
