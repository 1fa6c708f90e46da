//! `estimate` and `usage`.

use super::{Context, jobs::GraphArguments};
use crate::{graph_source::GraphSource, output::format_dated_status};
use hashfold_client::api::{
    Estimate, JobQuery, JobStatus, JobUsage, ProcedureUsage, TenantUsage, UsagePeriod, WaivedUsage,
};
use indicatif::HumanBytes;
use serde_json::json;
use std::io::Write;

const CSV_COLUMNS: [&str; 9] = [
    "job",
    "state",
    "submitted_at_ms",
    "procedure",
    "execution_count",
    "fuel",
    "input_bytes",
    "output_bytes",
    "price",
];

/// No column holds a user's text, so no cell can be a formula. A job without items has one row
/// with its totals.
fn write_csv(usage: &[JobUsage], output: impl Write) -> csv::Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(CSV_COLUMNS)?;
    for JobUsage { status, procedures, .. } in usage {
        let JobStatus { execution_count, price, .. } = *status;
        let totals = [ProcedureUsage { execution_count, price, ..ProcedureUsage::default() }];
        for item in if procedures.is_empty() { &totals[..] } else { procedures } {
            let job = (status.job.to_string(), status.state.as_str(), status.submitted_at_ms);
            let counts = [item.execution_count, item.fuel, item.input_bytes, item.output_bytes];
            writer.serialize((job, &item.procedure, counts, item.price))?;
        }
    }
    Ok(writer.flush()?)
}

fn format_usage(usage: &JobUsage) -> String {
    let lines = usage.procedures.iter().map(|item| {
        format!(
            "\n  procedure {:.16}: {} executions, {} fuel, {} read, {} written, {} credits",
            item.procedure,
            item.execution_count,
            item.fuel,
            HumanBytes(item.input_bytes),
            HumanBytes(item.output_bytes),
            item.price,
        )
    });
    let waiver = usage.waived.map(|WaivedUsage { execution_count, price }| {
        format!("\n  waived: {execution_count} executions, {price} credits")
    });
    format_dated_status(&usage.status) + &lines.chain(waiver).collect::<String>()
}

impl Context {
    pub(super) async fn print_usage(
        &mut self,
        query: JobQuery,
        is_csv: bool,
        is_json: bool,
    ) -> anyhow::Result<()> {
        let usage = self.client.get_usage(query).await?;
        for JobUsage { status, procedures_error, .. } in &usage {
            if let Some(error) = procedures_error {
                eprintln!("warning: the bill lacks items of job {}: {error}", status.job);
            }
        }
        if is_csv {
            return Ok(write_csv(&usage, &mut self.output)?);
        }
        usage.iter().try_for_each(|job| self.output.write_record(job, || format_usage(job)))?;
        if !is_json {
            let price: u64 = usage.iter().map(|job| job.status.price).sum();
            let waiver = match usage.iter().filter_map(|job| Some(job.waived?.price)).sum::<u64>() {
                0 => String::new(),
                price => format!(", and {price} waived"),
            };
            writeln!(self.output, "total: {} jobs, {price} credits{waiver}", usage.len())?;
        }
        Ok(())
    }

    /// A tenant's name starts with a letter or a digit, so no cell can be a formula.
    pub(super) async fn print_tenant_usage(
        &mut self,
        period: UsagePeriod,
        is_csv: bool,
    ) -> anyhow::Result<()> {
        let records = self.client.list_tenant_usage(period).await?;
        if is_csv {
            let mut writer = csv::Writer::from_writer(&mut self.output);
            records.iter().try_for_each(|record| writer.serialize(record))?;
            return Ok(writer.flush()?);
        }
        for record in &records {
            let TenantUsage { tenant, job_count, execution_count, price, stored_bytes } = record;
            self.output.write_record(record, || {
                format!(
                    "{tenant}: {job_count} jobs, {execution_count} paid executions, {price} \
                     credits, {} stored",
                    HumanBytes(*stored_bytes)
                )
            })?;
        }
        Ok(())
    }

    /// Uploads nothing.
    pub(super) async fn estimate_graph(
        &mut self,
        arguments: &GraphArguments,
    ) -> anyhow::Result<()> {
        let source = GraphSource::read(&arguments.graph)?.resolve_refs(&self.client).await?;
        let (graph, objects) = source.hash_files(arguments.get_retention())?;
        let estimate = self.client.estimate_graph(&graph, &objects, &Default::default()).await;
        let Estimate {
            steps,
            estimated_price,
            unpriced_step_count,
            estimated_duration_ms,
            upload_bytes,
            ..
        } = estimate.map_err(|error| source.explain_error(error))?;
        for step in &steps {
            let state = if step.is_answered { "answered  " } else { "unanswered" };
            self.output.write_record(step, || format!("{state}  {}", step.name))?;
        }
        let step_count = steps.len();
        let answered_step_count = steps.iter().filter(|step| step.is_answered).count();
        let summary = json!({
            "step_count": step_count,
            "answered_step_count": answered_step_count,
            "estimated_price": estimated_price,
            "unpriced_step_count": unpriced_step_count,
            "estimated_duration_ms": estimated_duration_ms,
            "upload_bytes": upload_bytes,
        });
        Ok(self.output.write_record(&summary, || {
            let unpriced = match unpriced_step_count {
                0 => String::new(),
                count => format!(", counting 1 for each of {count} steps whose procedure is new"),
            };
            format!(
                "{answered_step_count} of {step_count} steps are answered; the rest cost about \
                 {estimated_price} credits{unpriced}, and take about {:.1} s after an upload of {}",
                estimated_duration_ms as f64 / 1000.0,
                HumanBytes(upload_bytes)
            )
        })?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_shows_the_waived_sum() {
        let usage = json!({
            "job": "0".repeat(32), "state": "succeeded", "is_accepted": true, "step_count": 9,
            "finished_step_count": 9, "execution_count": 7, "memo_hit_count": 2,
            "transferred_bytes": 0, "price": 7, "is_price_provisional": false, "coordinator": 0,
            "submitted_at_ms": 0, "is_released": false, "tenant": "a", "priority": "normal",
            "procedures": [], "waived": {"execution_count": 2, "price": 5},
        });
        let text = format_usage(&serde_json::from_value(usage).unwrap());
        assert!(text.ends_with("\n  waived: 2 executions, 5 credits"), "{text}");
    }
}
