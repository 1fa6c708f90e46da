//! `put`, `get` and `upload`.

use super::Context;
use crate::graph_source::GraphSource;
use anyhow::{Context as _, ensure};
use hashfold_client::{ClientError, graph_file::GraphFile};
use hashfold_model::Hash;
use indicatif::HumanBytes;
use serde_json::json;
use std::fs::{self, File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::{fd::AsFd, unix::fs::PermissionsExt};
use std::path::{Path, PathBuf};

/// Where `-o PATH` writes.
enum Destination {
    /// A device or pipe, which a rename would replace instead of writing to.
    Stream(File),
    /// With symbolic links resolved.
    Path(PathBuf),
}

impl Destination {
    fn open(path: &Path) -> io::Result<Self> {
        if path == "-" || path == "/dev/stdout" {
            return Ok(Self::Stream(io::stdout().as_fd().try_clone_to_owned()?.into()));
        }
        match fs::metadata(path) {
            Ok(metadata) if metadata.is_file() || metadata.is_dir() => {
                path.canonicalize().map(Self::Path)
            }
            Ok(_) => File::options().write(true).open(path).map(Self::Stream),
            Err(_) => std::path::absolute(path).map(Self::Path),
        }
    }
}

/// Replaces `path` atomically, since it may be the only copy of the input graph.
fn write_graph(file: &GraphFile<'_>, path: &Path) -> io::Result<()> {
    let write_lines = |output: &File| {
        let mut writer = BufWriter::with_capacity(1 << 20, output);
        file.write_lines(&mut writer).and_then(|()| writer.flush())
    };
    match Destination::open(path)? {
        Destination::Stream(output) => write_lines(&output),
        Destination::Path(path) => {
            let directory = path.parent().unwrap_or(&path);
            fs::create_dir_all(directory)?;
            let permissions = Permissions::from_mode(0o666);
            let output =
                tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
            write_lines(output.as_file())?;
            output.persist(path).map(drop).map_err(Into::into)
        }
    }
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
        match Destination::open(target)
            .with_context(|| format!("cannot open {}", target.display()))?
        {
            Destination::Stream(file) => match self.client.write_blob(hash, file, target).await {
                Ok(()) | Err(ClientError::ClosedPipe(_)) => {}
                Err(error) => return Err(error.into()),
            },
            Destination::Path(path) => {
                self.client.download(hash, &path).await?;
                if is_json {
                    let record = json!({"hash": hash, "path": target.to_string_lossy()});
                    self.output.write_record(&record, String::new)?;
                }
            }
        }
        Ok(())
    }

    pub(super) async fn upload_graph(&mut self, graph: &Path, output: &Path) -> anyhow::Result<()> {
        ensure!(!output.is_dir(), "{} is a directory, expected a file", output.display());
        let source = GraphSource::read(graph)?;
        let mut file = source.parse()?;
        let upload = async {
            let mut hashes = self.client.upload_files(&mut file, &source.directory).await?;
            let file_count = hashes.len();
            let mut distinct_hashes = hashfold_model::Set::default();
            hashes.extend(file.list_consumed_hashes());
            hashes.retain(|hash| distinct_hashes.insert(*hash));
            self.client.protect_objects(&hashes).await.map(|()| file_count)
        };
        let file_count = upload.await.map_err(|error| source.explain_error(error))?;
        self.progress.clear();
        write_graph(&file, output).with_context(|| format!("cannot write {}", output.display()))?;
        if output != "-" && output != "/dev/stdout" {
            let path = output.to_string_lossy();
            let record = json!({"graph": path, "file_count": file_count});
            self.output
                .write_record(&record, || format!("stored {file_count} files; wrote {path}"))?;
        }
        Ok(())
    }
}
