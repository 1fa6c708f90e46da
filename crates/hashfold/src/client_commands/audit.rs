//! `receipt`, `receipt-key`, `export`, `sources`, `uses` and `diff`.

use super::Context;
use crate::ExitStatus;
use crate::destination::{OutputFile, describe_write_error, is_standard_output};
use anyhow::{Context as _, Result, ensure};
use clap::Subcommand;
use futures::TryStreamExt;
use hashfold_audit::{BundleWriter, Envelope, Manifest, Receipt, list_ancestry, list_contents};
use hashfold_client::Download;
use hashfold_client::api::{Answer, AnswerStatus, OutputComparison, SourceRecord, ValueChanges};
use hashfold_model::{Hash, JobId, Kind, Limits, Object, Set, StepIndex, Tree};
use indicatif::HumanBytes;
use std::path::{Path, PathBuf};
use std::pin::pin;

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Print a signed receipt for a step's result
    Receipt { computation: Hash },
    /// Print the public key that verifies receipts
    ReceiptKey,
    /// Write a step with its inputs and receipt, for `replay`
    Export {
        computation: Hash,
        /// The bundle file to write, or - for standard output
        #[arg(short, long, value_name = "BUNDLE")]
        output: PathBuf,
        /// Include every step that it depends on, with their sources, instead of its inputs. A failed
        /// step needs this
        #[arg(long)]
        ancestry: bool,
    },
    /// List the stored objects from which a step's result is computed
    Sources { computation: Hash },
    /// List the outputs, of all jobs, that depend on a stored object
    Uses { hash: Hash },
    /// List the first steps that differ between two jobs
    Diff {
        first_job: JobId,
        second_job: JobId,
        /// Say instead which outputs changed, where, by how much and why
        #[arg(long)]
        values: bool,
    },
}

impl Context {
    pub(super) async fn run_audit_command(&mut self, command: AuditCommand) -> Result<ExitStatus> {
        let Self { client, output, .. } = self;
        match command {
            AuditCommand::Receipt { computation } => {
                let answer = client.evaluate_step(computation).await;
                if !answer.as_ref().is_ok_and(has_value) {
                    return self.print_answer(computation, answer);
                }
                let envelope = client.create_receipt(computation).await?;
                output.write_record(&envelope, || envelope.to_string())?;
            }
            AuditCommand::ReceiptKey => {
                let key = client.get_receipt_key().await?;
                output.write_record(&key, || key.public_key.clone())?;
            }
            AuditCommand::Export { computation, output, ancestry } => {
                let answer = client.evaluate_step(computation).await;
                if answer.as_ref().is_ok_and(has_value) {
                    self.export_step(computation, ancestry, &output).await?;
                    if is_standard_output(&output) {
                        return Ok(ExitStatus::Success);
                    }
                } else if let Ok(Answer { status: AnswerStatus::Failed(_), .. }) = answer {
                    if ancestry {
                        self.export_failure(computation, &output).await?;
                        eprintln!(
                            "note: the bundle has no receipt, and `replay` repeats the failure"
                        );
                        if is_standard_output(&output) {
                            return Ok(ExitStatus::StepFailed);
                        }
                    } else {
                        eprintln!(
                            "note: a failed step has no receipt; pass --ancestry to export it"
                        );
                    }
                }
                return self.print_answer(computation, answer);
            }
            AuditCommand::Sources { computation } => {
                for source in client.list_sources(computation).await? {
                    let SourceRecord { hash, size, step, argument, .. } = &source;
                    output.write_record(&source, || {
                        format!("{hash}  {}  {argument} of {step}", HumanBytes(*size))
                    })?;
                }
            }
            AuditCommand::Uses { hash } => {
                let (uses, released_job_count) = client.list_uses(hash).await?;
                if released_job_count > 0 {
                    eprintln!(
                        "warning: the list may be incomplete, since the graphs of released jobs \
                         are removed; released jobs: {released_job_count}"
                    );
                }
                for record in uses {
                    output.write_record(&record, || {
                        format!(
                            "{}  job {}  computation {}",
                            record.name, record.job, record.computation
                        )
                    })?;
                }
            }
            AuditCommand::Diff { first_job, second_job, values: true } => {
                for record in client.compare_outputs(first_job, second_job).await? {
                    output.write_record(&record, || format_comparison(&record))?;
                }
            }
            AuditCommand::Diff { first_job, second_job, values: false } => {
                for record in client.list_differences(first_job, second_job).await? {
                    output.write_record(&record, || {
                        format!("{}: {}", record.name, record.causes.join(", "))
                    })?;
                }
            }
        }
        Ok(ExitStatus::Success)
    }

    /// Replaces `path` only with a complete bundle.
    async fn export_step(
        &self,
        computation: Hash,
        covers_ancestry: bool,
        path: &Path,
    ) -> Result<()> {
        let file = OutputFile::create(path)?;
        let envelope: Envelope =
            serde_json::from_value(self.client.create_receipt(computation).await?)?;
        let (receipt, _) = Receipt::from_envelope(&envelope)?;
        ensure!(receipt.computation == computation, "the receipt is for {}", receipt.computation);
        let graph = self.client.get_ancestry(computation).await?;
        let contents = list_contents(&graph, &receipt, covers_ancestry);
        drop(graph);
        let manifest = Manifest::Result { receipt: envelope, covers_ancestry };
        self.write_bundle(file, path, contents, &manifest).await
    }

    async fn export_failure(&self, failed_computation: Hash, path: &Path) -> Result<()> {
        let file = OutputFile::create(path)?;
        let graph = self.client.get_ancestry(failed_computation).await?;
        let limits = (0..graph.step_count() as StepIndex).map(|step| graph.get_limits(step));
        let limits = limits.reduce(Limits::combine_maximum).unwrap_or_default();
        let contents = list_ancestry(&graph, failed_computation);
        self.write_bundle(file, path, contents, &Manifest::Failure { failed_computation, limits })
            .await
    }

    async fn write_bundle(
        &self,
        file: OutputFile,
        path: &Path,
        (objects, stored_hashes): (Vec<Object>, Vec<Hash>),
        manifest: &Manifest,
    ) -> Result<()> {
        let describe_error = || describe_write_error(path);
        let mut writer = BundleWriter::new(file).with_context(describe_error)?;
        objects
            .iter()
            .try_for_each(|object| writer.write_object(object))
            .with_context(describe_error)?;
        drop(objects);
        let writer = self.export_closures(stored_hashes, writer, path).await?;
        let file = writer.finish(manifest);
        file.and_then(OutputFile::commit).with_context(describe_error)
    }

    async fn export_closures(
        &self,
        roots: Vec<Hash>,
        mut writer: BundleWriter<OutputFile>,
        path: &Path,
    ) -> Result<BundleWriter<OutputFile>> {
        let describe_error = || describe_write_error(path);
        let mut visited: Set<Hash> = roots.iter().copied().collect();
        let mut pending = roots;
        while !pending.is_empty() {
            let level = std::mem::take(&mut pending);
            let mut objects = pin!(self.client.stream_objects(&level));
            while let Some(download) = objects.try_next().await? {
                let object = match download {
                    Download::Complete(object) => object,
                    Download::Large(blob) => {
                        let record =
                            writer.start_blob(blob.hash, blob.size).with_context(describe_error)?;
                        writer = self.client.stream_download(blob, record, path).await?.finish();
                        continue;
                    }
                };
                writer.write_object(&object).with_context(describe_error)?;
                if object.handle().kind == Kind::Tree {
                    let tree = Tree::decode(object.bytes())?;
                    let entries = tree.entries().iter().map(|entry| entry.handle.hash);
                    pending.extend(entries.filter(|hash| visited.insert(*hash)));
                }
            }
        }
        Ok(writer)
    }
}

fn has_value(answer: &Answer) -> bool {
    answer.get_result().is_some()
}

fn format_comparison(
    OutputComparison { name, change, causes, values }: &OutputComparison,
) -> String {
    let mut text = format!("{name}: {}", format!("{change:?}").to_lowercase());
    if let Some(values) = values {
        let ValueChanges {
            shapes,
            changed_count,
            nan_change_count,
            max_difference,
            ranges,
            is_complete,
        } = values;
        let scope = if *is_complete { "" } else { "in the compared part, " };
        text += &format!("; {scope}{changed_count} values differ");
        if changed_count > nan_change_count {
            text += &format!(", by up to {max_difference:e}");
        }
        if *nan_change_count > 0 {
            text += &format!("; {nan_change_count} of them are NaN in one job");
        }
        for range in ranges {
            text += &format!("; {} from {} to {}", range.dimension, range.first, range.last);
        }
        if let [first, second] = &shapes[..]
            && first != second
        {
            text += &format!("; the shape {first:?} became {second:?}");
        }
    }
    causes.iter().fold(text, |text, cause| format!("{text}; because of {cause}"))
}
