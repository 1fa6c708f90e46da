//! Progress on standard error: a bar on a terminal, and otherwise an occasional line.

use crate::output::{escape_control_characters, format_status};
use hashfold_client::{Client, Progress};
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Shorter commands show nothing.
const INITIAL_DELAY: Duration = Duration::from_millis(200);
const TERMINAL_POLL_INTERVAL: Duration = Duration::from_millis(250);
const LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Hashing,
    Uploading,
    Executing,
    Downloading,
}

struct State {
    is_terminal: bool,
    phase: Phase,
    byte_count: u64,
    total_bytes: Option<u64>,
    next_report_at: Instant,
    bar: Option<ProgressBar>,
}

pub struct ProgressDisplay(Arc<Mutex<State>>);

impl ProgressDisplay {
    /// Returns a handle on `client` that reports to the display.
    pub fn attach(client: &Client) -> (Self, Client) {
        let is_terminal = io::stderr().is_terminal();
        let state = Arc::new(Mutex::new(State {
            is_terminal,
            phase: Phase::Hashing,
            byte_count: 0,
            total_bytes: None,
            next_report_at: Instant::now() + if is_terminal { INITIAL_DELAY } else { LOG_INTERVAL },
            bar: None,
        }));
        let display = Self(state.clone());
        let interval = if is_terminal { TERMINAL_POLL_INTERVAL } else { LOG_INTERVAL };
        (display, client.with_progress(interval, move |progress| state.lock().update(progress)))
    }

    /// Call it before writing to a standard stream.
    pub fn clear(&self) {
        self.0.lock().clear_bar();
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        self.clear();
    }
}

impl State {
    fn clear_bar(&mut self) {
        if let Some(bar) = self.bar.take() {
            bar.finish_and_clear();
        }
    }

    fn update(&mut self, progress: Progress<'_>) {
        let (phase, verb, byte_count) = match progress {
            Progress::Hashed { byte_count } => (Phase::Hashing, "hashed", byte_count),
            Progress::UploadStarted { .. } => (Phase::Uploading, "uploaded", 0),
            Progress::Uploaded { byte_count } => (Phase::Uploading, "uploaded", byte_count),
            Progress::Downloaded { byte_count } => (Phase::Downloading, "downloaded", byte_count),
            Progress::Job(_) => (Phase::Executing, "", 0),
        };
        if std::mem::replace(&mut self.phase, phase) != phase {
            (self.byte_count, self.total_bytes) = (0, None);
            self.clear_bar();
        }
        self.byte_count += byte_count;
        if let Progress::UploadStarted { total_bytes } = progress {
            self.total_bytes = Some(total_bytes);
        }
        let now = Instant::now();
        let (message, position, length) = match progress {
            _ if now < self.next_report_at => return,
            Progress::Job(status) => {
                let message = escape_control_characters(&format_status(status)).into_owned();
                (message, status.finished_step_count, Some(status.step_count))
            }
            _ => {
                let total = self.total_bytes.map(|bytes| format!(" of {}", HumanBytes(bytes)));
                let amount = HumanBytes(self.byte_count);
                let message = format!("{verb} {amount}{}", total.unwrap_or_default());
                (message, self.byte_count, self.total_bytes)
            }
        };
        if self.is_terminal {
            self.next_report_at = now + Duration::from_millis(100);
            let bar = self.bar.get_or_insert_with(|| create_bar(length));
            bar.set_position(position);
            bar.set_message(message);
        } else {
            self.next_report_at = now + LOG_INTERVAL;
            // Progress is not worth failing for.
            let _ = writeln!(io::stderr(), "{message}");
        }
    }
}

fn create_bar(length: Option<u64>) -> ProgressBar {
    let template = match length {
        Some(_) => "{wide_msg}\n{wide_bar} {percent}% {elapsed}",
        None => "{spinner} {wide_msg}",
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length.unwrap_or(0)).with_style(style)
}
