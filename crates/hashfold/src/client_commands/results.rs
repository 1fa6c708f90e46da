//! `lookup`, `eval`, `verify` and `faults`.

use super::{Context, hash_reader::HashReader};
use crate::ExitStatus;
use anyhow::Context as _;
use hashfold_client::api::{Answer, AnswerStatus, ErrorCode, FaultRecord};
use hashfold_model::Hash;
use std::io::{self, Write};

impl Context {
    pub(super) async fn lookup_results(
        &mut self,
        computations: Vec<Hash>,
    ) -> anyhow::Result<ExitStatus> {
        if !computations.is_empty() {
            return self.lookup_batch(&computations).await;
        }
        let mut reader = HashReader::new(io::stdin());
        let mut status = ExitStatus::Success;
        loop {
            match &reader.read_batch().context("standard input")?[..] {
                [] => return Ok(status),
                batch => status = status.max(self.lookup_batch(batch).await?),
            }
        }
    }

    async fn lookup_batch(&mut self, computations: &[Hash]) -> anyhow::Result<ExitStatus> {
        let answers = self.client.lookup_results(computations).await?;
        self.output.write_answers(&answers)?;
        self.output.flush()?;
        Ok(ExitStatus::from_answers(&answers))
    }

    pub(super) async fn warn_about_single_node(&self) {
        if let Some(warning) = self.client.get_check_warning().await {
            self.progress.clear();
            eprintln!("warning: {warning}");
        }
    }

    /// Prints the result of `eval` or `verify`, for which an unknown computation is bad input.
    pub(super) fn print_answer(
        &mut self,
        computation: Hash,
        result: hashfold_client::Result<Answer>,
    ) -> anyhow::Result<ExitStatus> {
        if result.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::NotFound)) {
            let status = AnswerStatus::NotFound;
            self.output.write_answers(&[Answer { name: None, computation, status }])?;
        }
        let answers = [result?];
        self.output.write_answers(&answers)?;
        Ok(ExitStatus::from_answers(&answers))
    }

    pub(super) async fn list_faults(&mut self) -> anyhow::Result<()> {
        for fault in self.client.list_faults().await? {
            self.output.write_record(&fault, || format_fault(&fault))?;
        }
        Ok(())
    }
}

fn format_fault(fault: &FaultRecord) -> String {
    let mut lines = vec![format!("fault {}", fault.computation)];
    let FaultRecord { evidence, engines, affected_outputs, .. } = fault;
    lines.extend(evidence.iter().map(|item| {
        format!("  evidence (not a result) from node {}: {}", item.node, item.outcome)
    }));
    lines.extend(engines.iter().map(|engine| format!("  engine {engine}")));
    lines.extend(affected_outputs.iter().map(|output| {
        format!(
            "  affects {} of job {}, computation {}",
            output.name, output.job, output.computation
        )
    }));
    if let count @ 1.. = fault.unsearched_job_count {
        lines.push(format!(
            "  may affect {count} more jobs, whose graphs are released or unreachable"
        ));
    }
    lines.join("\n")
}
