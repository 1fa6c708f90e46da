//! `put`, `get` and `upload`.

use super::Context;
use crate::destination::{Destination, is_standard_output, write_file};
use crate::graph_source::GraphSource;
use anyhow::{Context as _, bail, ensure};
use hashfold_client::{ClientError, api::ErrorCode};
use hashfold_model::{Hash, MODULE_HEADER};
use indicatif::HumanBytes;
use serde_json::json;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

fn is_module_file(path: &Path) -> bool {
    let mut header = [0; MODULE_HEADER.len()];
    path.is_file()
        && File::open(path).and_then(|mut file| file.read_exact(&mut header)).is_ok()
        && header == *MODULE_HEADER
}

impl Context {
    pub(super) async fn put_paths(&mut self, paths: &[PathBuf]) -> anyhow::Result<()> {
        let handles = self.client.put_paths(paths).await?;
        self.progress.clear();
        for (path, handle) in paths.iter().zip(handles) {
            let (path, hash, size) = (path.to_string_lossy(), handle.hash, handle.size);
            let record = json!({"path": path, "hash": hash, "size": size, "kind": handle.kind});
            self.output
                .write_record(&record, || format!("{hash}  {}  {path}", HumanBytes(size)))?;
        }
        Ok(())
    }

    pub(super) async fn get_object(
        &mut self,
        hash: Hash,
        path: Option<&Path>,
        is_json: bool,
    ) -> anyhow::Result<()> {
        let target = path.unwrap_or(Path::new("/dev/stdout"));
        let destination = Destination::open(target)
            .with_context(|| format!("cannot open {}", target.display()))?;
        let prints_record = is_json && matches!(destination, Destination::Path(_));
        let download = match destination {
            Destination::Stream(file) => self.client.write_blob(hash, file, target).await,
            Destination::Path(path) => self.client.download(hash, &path).await,
        };
        match download {
            Ok(()) if prints_record => {
                let record = json!({"hash": hash, "path": target.to_string_lossy()});
                Ok(self.output.write_record(&record, String::new)?)
            }
            Ok(()) | Err(ClientError::ClosedPipe(_)) => Ok(()),
            Err(error) => {
                if error.get_code() == Some(ErrorCode::NotFound)
                    && let Ok([answer]) = self.client.lookup_results(&[hash]).await.as_deref()
                    && let Some(result) = answer.get_result()
                {
                    bail!("{error}; it is a computation, whose result is {}", result.hash);
                }
                Err(error.into())
            }
        }
    }

    pub(super) async fn upload_graph(
        &mut self,
        graph: &Path,
        output: &Path,
        protects_inputs: bool,
    ) -> anyhow::Result<()> {
        ensure!(!output.is_dir(), "{} is a directory, expected a file", output.display());
        let source = GraphSource::read(graph)?.resolve_refs(&self.client).await?;
        let mut file = source.parse()?;
        let upload = async {
            let is_module: Vec<bool> = file
                .list_files()
                .iter()
                .map(|file| is_module_file(&source.directory.join(file.path)))
                .collect();
            let mut hashes = self.client.upload_files(&mut file, &source.directory).await?;
            let file_count = hashes.len();
            let modules = hashes.iter().zip(is_module).filter(|(_, is_module)| *is_module);
            let modules: Vec<Hash> = modules.map(|(hash, _)| *hash).collect();
            let mut distinct_hashes = hashfold_model::Set::default();
            hashes.retain(|hash| distinct_hashes.insert(*hash));
            let uploaded_count = hashes.len();
            hashes.extend(
                file.list_consumed_hashes().into_iter().filter(|h| distinct_hashes.insert(*h)),
            );
            let protecting = async {
                match protects_inputs {
                    true => self.client.protect_objects(&hashes).await,
                    false => self.client.check_stored_objects(&hashes[uploaded_count..]).await,
                }
            };
            // A failed distribution only delays the first job, so it does not fail the upload.
            let distribution = self.client.distribute_modules(&modules);
            let (protection, _) = tokio::join!(protecting, distribution);
            protection.map(|()| file_count)
        };
        let file_count = upload.await.map_err(|error| source.explain_error(error))?;
        self.progress.clear();
        write_file(output, |writer| file.write_lines(writer))?;
        if !is_standard_output(output) {
            let path = output.to_string_lossy();
            let record = json!({"graph": path, "file_count": file_count});
            self.output
                .write_record(&record, || format!("stored {file_count} files; wrote {path}"))?;
        }
        Ok(())
    }
}
