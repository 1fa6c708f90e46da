//! Standard output, as JSON Lines or as text.

use hashfold_client::api::{Answer, AnswerRecord, AnswerStatus, JobState, JobStatus};
use indicatif::HumanBytes;
use serde::Serialize;
use std::borrow::Cow;
use std::io::{self, BufWriter, Write};
use time::UtcDateTime;

/// Buffered. Once the reader has closed the pipe, as `head` does, further output is discarded.
pub struct Output {
    writer: BufWriter<PipeWriter>,
    is_json: bool,
}

struct PipeWriter(io::Stdout);

fn ignore_closed_pipe<T>(result: io::Result<T>, value: T) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(value),
        result => result,
    }
}

impl Write for PipeWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        ignore_closed_pipe(self.0.write(bytes), bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        ignore_closed_pipe(self.0.flush(), ())
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Escapes control characters other than newlines and tabs, so that names and a step's standard
/// error cannot control the terminal.
pub fn escape_control_characters(text: &str) -> Cow<'_, str> {
    let is_unsafe = |character: char| match character {
        '\n' | '\t' => false,
        // These reorder the text after them.
        '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => true,
        _ => character.is_control(),
    };
    if !text.contains(is_unsafe) {
        return text.into();
    }
    let escape = |character: char| match is_unsafe(character) {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect::<String>().into()
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { writer: BufWriter::with_capacity(64 << 10, PipeWriter(io::stdout())), is_json }
    }

    /// Writes `record` with `--json`, and otherwise the result of `format_text`.
    pub fn write_record(
        &mut self,
        record: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> io::Result<()> {
        if self.is_json {
            serde_json::to_writer(&mut self.writer, record)?;
        } else {
            self.writer.write_all(escape_control_characters(&format_text()).as_bytes())?;
        }
        self.writer.write_all(b"\n")
    }

    pub fn write_answers(&mut self, answers: &[Answer]) -> io::Result<()> {
        answers.iter().try_for_each(|answer| {
            self.write_record(&AnswerRecord::from(answer), || format_answer(answer))
        })
    }

    pub fn write_status(&mut self, status: &JobStatus) -> io::Result<()> {
        self.write_record(status, || format_status(status))
    }
}

fn format_answer(Answer { name, computation, status }: &Answer) -> String {
    let label = name.clone().unwrap_or_else(|| computation.to_string());
    let indent = |error: &str| error.trim_end().replace('\n', "\n    ");
    match status {
        AnswerStatus::Ok(result) => {
            let text = format!("{label}  ok  result {}  {}", result.hash, HumanBytes(result.size));
            if name.is_some() { format!("{text}  computation {computation}") } else { text }
        }
        AnswerStatus::Failed(error) => format!("{label}  failed: {}", indent(error)),
        AnswerStatus::DeterminismFault(error) => {
            format!("{label}  determinism fault: {}", indent(error))
        }
        AnswerStatus::Unconfirmed => {
            format!("{label}  unconfirmed: {}", hashfold_model::UNCONFIRMED_MESSAGE)
        }
        AnswerStatus::NotFound => format!("{label}  not found"),
    }
}

pub fn format_status(status: &JobStatus) -> String {
    let JobStatus { job, state, step_count, execution_count, memo_hit_count, price, .. } = status;
    let steps = match *state == JobState::Succeeded {
        true => step_count.to_string(),
        false => format!("{}/{step_count}", status.finished_step_count),
    };
    let transfers = match status.transferred_bytes {
        0 => String::new(),
        byte_count => format!("{} transferred, ", HumanBytes(byte_count)),
    };
    let waiting = status.waiting_for.as_ref().map(|cause| format!("; waiting for {cause}"));
    let label = status.label.as_ref().map(|label| format!("; label {label:?}")).unwrap_or_default();
    format!(
        "job {job} {}{}: {steps} steps, {execution_count} executions, {memo_hit_count} memo hits, \
         {transfers}{price} credits{label}{}{}",
        state.as_str(),
        if status.is_released { " and released" } else { "" },
        status.attachments.map(|hash| format!("; attachments {hash}")).unwrap_or_default(),
        waiting.unwrap_or_default(),
    )
}

/// The status after the time of submission, by which people find a job in a list.
pub fn format_dated_status(status: &JobStatus) -> String {
    let time = UtcDateTime::from_unix_timestamp((status.submitted_at_ms / 1000) as i64)
        .unwrap_or(UtcDateTime::MAX);
    let (hour, minute, second) = time.as_hms();
    format!("{}T{hour:02}:{minute:02}:{second:02}Z  {}", time.date(), format_status(status))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_reverse_the_text_after_it() {
        assert_eq!(escape_control_characters("é\u{202e}b\u{2067}\n"), "é\\u{202e}b\\u{2067}\n");
    }
}
