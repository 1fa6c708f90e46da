//! `hashfold cluster ok-to-stop`.

use crate::ExitStatus;
use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::output::Output;
use anyhow::Result;
use hashfold_client::api::StopVerdict;
use hashfold_model::NodeIndex;
use std::io::Write;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PRINTED_REASON_COUNT: usize = 20;

fn format_verdict(verdict: &StopVerdict, subject: &str) -> String {
    if verdict.is_ok {
        return format!("It is safe to stop {subject}.");
    }
    let mut lines = vec![format!("It is not safe to stop {subject}:")];
    let (printed, omitted) =
        verdict.reasons.split_at(verdict.reasons.len().min(MAX_PRINTED_REASON_COUNT));
    lines.extend(printed.iter().map(|reason| format!("  {reason}")));
    lines.extend((!omitted.is_empty()).then(|| format!("  and {} more reasons", omitted.len())));
    lines.join("\n")
}

pub async fn check_stop(
    global: &GlobalOptions,
    index: Option<NodeIndex>,
    failure_domain: Option<String>,
    timeout: Duration,
) -> Result<ExitStatus> {
    // A cluster that does not answer is a no, which is not worth a longer wait than any other.
    let retry_timeout = global.retry_timeout.or(Some(timeout.as_secs() as u32));
    let client = connect(&GlobalOptions { retry_timeout, ..global.clone() })?;
    let start_time = Instant::now();
    let verdict = loop {
        let request_time = Instant::now();
        let verdict = match &failure_domain {
            Some(name) => client.check_domain_stop(name).await?,
            None => client.check_stop(index).await?,
        };
        if verdict.is_ok || start_time.elapsed() >= timeout {
            break verdict;
        }
        // Each request asks every node, which takes longer in a large cluster.
        tokio::time::sleep(POLL_INTERVAL.max(request_time.elapsed())).await;
    };
    let subject = match (failure_domain, index) {
        (Some(name), _) => format!("the failure domain {name}"),
        (None, Some(index)) => format!("node {index}"),
        (None, None) => "any one node".into(),
    };
    let mut output = Output::new(global.json);
    output.write_record(&verdict, || format_verdict(&verdict, &subject))?;
    output.flush()?;
    Ok(if verdict.is_ok { ExitStatus::Success } else { ExitStatus::Unavailable })
}
