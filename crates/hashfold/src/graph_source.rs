//! Reads the graph file that a command names, and attributes errors to its lines.

use crate::descriptor::{duplicate_descriptor, find_descriptor};
use crate::{ExitStatus, output::Output};
use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use hashfold_client::api::ErrorCode;
use hashfold_client::graph_file::{GraphFile, Retention, read_graph_file, read_graph_stream};
use hashfold_client::{Client, ClientError, LocalObject, hash_paths, resolve_files};
use hashfold_model::{Graph, Hash};
use libc::STDIN_FILENO;
use serde::Serialize;
use std::io::Write;
use std::path::{Path, PathBuf};

pub struct GraphSource {
    path: PathBuf,
    /// The base of relative paths in `file` lines.
    pub directory: PathBuf,
    pub bytes: Bytes,
}

impl GraphSource {
    /// The base of the relative paths of a graph in a regular file. `None` is a pipe, a descriptor
    /// or `-`, which is read once, and whose paths are relative to the working directory.
    pub fn find_directory(path: &Path) -> Option<&Path> {
        path.parent().filter(|_| path.is_file() && find_descriptor(path, STDIN_FILENO).is_none())
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let directory = Self::find_directory(path).unwrap_or(Path::new(""));
        let bytes = duplicate_descriptor(path, STDIN_FILENO)
            .and_then(|stream| stream.map_or_else(|| read_graph_file(path), read_graph_stream));
        let path = if path == "-" { Path::new("/dev/stdin") } else { path };
        let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path: path.into(), directory: directory.into(), bytes: bytes.into() })
    }

    /// Puts a `hash` line in place of each `ref` line.
    pub async fn resolve_refs(self, client: &Client) -> anyhow::Result<Self> {
        let bytes = client.resolve_ref_lines(self.bytes.clone()).await;
        Ok(Self { bytes: bytes.map_err(|error| self.explain_error(error))?, ..self })
    }

    pub fn parse(&self) -> anyhow::Result<GraphFile<'_>> {
        GraphFile::parse(&self.bytes).map_err(|error| self.explain_error(error.into()))
    }

    /// Parses a file that must have a step, which a truncated or empty export lacks.
    pub fn parse_with_steps(&self) -> anyhow::Result<GraphFile<'_>> {
        let (file, path) = (self.parse()?, self.path.display());
        ensure!(file.step_count() > 0, r#"{path}: the graph has no "procedure" or "select" line"#);
        Ok(file)
    }

    pub fn convert_file(&self, file: GraphFile<'_>, retention: Retention) -> anyhow::Result<Graph> {
        file.into_graph(retention).map_err(|error| self.explain_error(error.into()))
    }

    /// Builds the graph with the hashes of its files, which are not uploaded.
    pub fn build_offline(&self, retention: Retention) -> anyhow::Result<Graph> {
        Ok(self.hash_files(retention)?.0)
    }

    /// Like [`Self::build_offline`], and also returns the files' objects.
    pub fn hash_files(&self, retention: Retention) -> anyhow::Result<(Graph, Vec<LocalObject>)> {
        let mut file = self.parse_with_steps()?;
        let files = file.list_files();
        if let Some(url) = files.iter().find(|file| hashfold_client::is_bucket_url(file.path)) {
            let message = "only the nodes can hash a bucket's object; `hashfold upload` stores it";
            return Err(self.explain_error(file.create_error(url.line, message).into()));
        }
        let paths: Vec<_> = files.iter().map(|file| self.directory.join(file.path)).collect();
        let (_, objects) = resolve_files(&mut file, hash_paths(&paths, &|_| {}))
            .map_err(|error| self.explain_error(error))?;
        Ok((self.convert_file(file, retention)?, objects))
    }

    /// Adds the file's path to an error about a line, and the line to an unknown hash.
    pub fn explain_error(&self, error: ClientError) -> anyhow::Error {
        let line_error = match &error {
            ClientError::GraphFile(error) => Some(error.clone()),
            ClientError::Rejected(body) if body.code == ErrorCode::UnknownObjects => {
                let file = GraphFile::parse(&self.bytes).ok();
                file.zip(body.hashes.first()).and_then(|(file, hash)| {
                    let message = format!("unknown hash {hash}: the tenant has no such object");
                    Some(file.create_error(file.find_hash_line(*hash)?, &message))
                })
            }
            _ => None,
        };
        line_error.map_or_else(|| error.into(), |error| anyhow!("{}: {error}", self.path.display()))
    }
}

pub fn print_hashes(path: &Path, is_json: bool) -> anyhow::Result<ExitStatus> {
    #[derive(Serialize)]
    struct Record<'a> {
        name: &'a str,
        computation: Hash,
    }
    let graph = GraphSource::read(path)?.build_offline(Retention::Outputs)?;
    let hashes = graph.compute_hashes();
    let mut output = Output::new(is_json);
    for label in graph.labels().iter() {
        let (name, computation) = (label.name, hashes[label.step as usize]);
        output.write_record(&Record { name, computation }, || format!("{computation}  {name}"))?;
    }
    output.flush()?;
    Ok(ExitStatus::Success)
}
