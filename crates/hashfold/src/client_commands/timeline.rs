//! `status` and `trace`: where a job's time went.

use super::Context;
use crate::destination::write_file;
use crate::output::format_status;
use anyhow::ensure;
use hashfold_client::api::{JobStatus, SlotTime, Timeline};
use hashfold_model::JobId;
use serde::Serialize;
use serde_json::{Value, json};
use std::io::Write;
use std::{path::Path, time::Duration};

/// The status is in the control log. It must not wait for a timeline that is unreachable.
const TIMELINE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct TimeBreakdown {
    duration_us: u64,
    planning_us: u64,
    slot_count: u64,
    #[serde(flatten)]
    totals: SlotTime,
}

#[derive(Serialize)]
struct StatusRecord {
    #[serde(flatten)]
    status: JobStatus,
    time: Option<TimeBreakdown>,
}

fn format_breakdown(time: &TimeBreakdown) -> String {
    let SlotTime { executing_us, waiting_us, queued_us, idle_us } = time.totals;
    let total_us = (executing_us + waiting_us + queued_us + idle_us).max(1) as f64;
    let [executing, waiting, queued, idle] =
        [executing_us, waiting_us, queued_us, idle_us].map(|us| 100.0 * us as f64 / total_us);
    format!(
        "\n{:.3} s, of which planning {:.3} s; {} slots were {executing:.1}% executing, \
         {waiting:.1}% waiting for data, {queued:.1}% waiting for other jobs, {idle:.1}% idle",
        time.duration_us as f64 / 1e6,
        time.planning_us as f64 / 1e6,
        time.slot_count,
    )
}

/// A trace in the Trace Event Format, whose times are microseconds.
fn create_trace(status: &JobStatus, timeline: &Timeline) -> Value {
    let create_name = |kind: &str, track: u64, name: String| json!({"ph": "M", "name": kind, "pid": 1, "tid": track, "args": {"name": name}});
    let create_slice = |name: &str, track: u64, duration_us: u64, args: Value| json!({"ph": "X", "name": name, "pid": 1, "tid": track, "ts": 0, "dur": duration_us, "args": args});
    let create_counter = |name: &str, time_us: u64, args: Value| json!({"ph": "C", "name": name, "pid": 1, "ts": time_us, "args": args});
    let mut events = vec![
        create_name("process_name", 1, format!("job {}", status.job)),
        create_name("thread_name", 1, "coordinator".into()),
        create_slice("job", 1, timeline.duration_us, json!(status)),
        create_slice("planning", 1, timeline.planning_us.min(timeline.duration_us), json!({})),
    ];
    for interval in &timeline.intervals {
        let count_slots =
            |time_us: u64| time_us as f64 / (interval.end_us - interval.start_us) as f64;
        let slots = json!({
            "executing": count_slots(interval.time.executing_us),
            "waiting for data": count_slots(interval.time.waiting_us),
            "waiting for other jobs": count_slots(interval.time.queued_us),
            "idle": count_slots(interval.time.idle_us),
        });
        events.push(create_counter("slots", interval.start_us, slots));
        events.push(create_counter(
            "steps",
            interval.end_us,
            json!({"finished": interval.finished_step_count}),
        ));
    }
    for totals in &timeline.nodes {
        let track = 2 + u64::from(totals.node);
        let name = format!("{} executions", totals.execution_count);
        events.push(create_name("thread_name", track, format!("node {}", totals.node)));
        events.push(create_slice(&name, track, timeline.duration_us, json!(totals)));
    }
    json!({"traceEvents": events})
}

impl Context {
    pub(super) async fn print_status(&mut self, job: JobId) -> anyhow::Result<()> {
        let timeline = tokio::time::timeout(TIMELINE_TIMEOUT, self.client.get_job_timeline(job));
        let (status, timeline) = tokio::join!(self.client.get_job_status(job), timeline);
        let timeline =
            timeline.ok().and_then(Result::ok).filter(|timeline| timeline.duration_us > 0);
        let time =
            timeline.map(|Timeline { duration_us, planning_us, slot_count, totals, .. }| {
                TimeBreakdown { duration_us, planning_us, slot_count, totals }
            });
        let record = StatusRecord { status: status?, time };
        Ok(self.output.write_record(&record, || {
            format_status(&record.status)
                + &record.time.as_ref().map(format_breakdown).unwrap_or_default()
        })?)
    }

    pub(super) async fn write_trace(
        &mut self,
        job: JobId,
        path: Option<&Path>,
    ) -> anyhow::Result<()> {
        let (status, timeline) =
            tokio::try_join!(self.client.get_job_status(job), self.client.get_job_timeline(job))?;
        ensure!(
            timeline.duration_us > 0 || status.state.is_finished(),
            hashfold_client::ClientError::Unavailable(format!("job {job} has no timeline yet"))
        );
        let trace = create_trace(&status, &timeline);
        match path {
            Some(path) => write_file(path, |writer| writeln!(writer, "{trace}")),
            None => Ok(self.output.write_record(&trace, || trace.to_string())?),
        }
    }
}
