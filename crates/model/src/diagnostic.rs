//! Bounds the text in errors. A tenant chooses its names and logs, and nodes copy and store them.

use std::borrow::Cow;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A log of 8 KiB, with the message that precedes or follows it.
const MAX_DIAGNOSTIC_BYTES: usize = 10 << 10;
/// Enough for the name of a step and the last lines of a traceback.
pub const SHORT_DIAGNOSTIC_BYTES: usize = 600;
/// Enough for any message without a log.
const MIN_DIAGNOSTIC_BYTES: usize = 200;
const MAX_QUOTED_BYTES: usize = 256;
/// Exceeds the length of the note that replaces the middle of a text.
const OMISSION_NOTE_BYTES: usize = 40;

/// Keeps `kept_bytes` of a longer `text`: half from its start, which names the step, and half from
/// its end, where a traceback names the exception. A second call changes nothing.
pub fn abbreviate_text(text: &str, kept_bytes: usize) -> Cow<'_, str> {
    if text.len() <= kept_bytes + OMISSION_NOTE_BYTES {
        return text.into();
    }
    let head_end = text.floor_char_boundary(kept_bytes / 2);
    let tail_start = text.ceil_char_boundary(text.len() - kept_bytes / 2);
    let (head, tail) = (&text[..head_end], &text[tail_start..]);
    format!("{head} [{} bytes omitted] {tail}", tail_start - head_end).into()
}

pub fn abbreviate_diagnostic(diagnostic: &str) -> Cow<'_, str> {
    abbreviate_text(diagnostic, MAX_DIAGNOSTIC_BYTES)
}

/// Quotes a name or a path. It is abbreviated first, since escaping can multiply its length by 6.
pub fn quote_name(name: &str) -> String {
    format!("{:?}", abbreviate_text(name, MAX_QUOTED_BYTES))
}

/// Bounds the diagnostics of a run or a report, which may have one for each of millions of steps.
#[derive(Default)]
pub struct DiagnosticBudget {
    used_bytes: AtomicUsize,
}

impl DiagnosticBudget {
    const WHOLE_TOTAL_BYTES: usize = 16 << 20;
    const SHORT_TOTAL_BYTES: usize = 48 << 20;

    /// Copies `diagnostic`, and abbreviates it more as the total of the copies grows.
    pub fn copy_diagnostic(&self, diagnostic: &str) -> String {
        if diagnostic.is_empty() {
            return String::new();
        }
        let kept_bytes = match self.used_bytes.load(Ordering::Relaxed) {
            ..Self::WHOLE_TOTAL_BYTES => MAX_DIAGNOSTIC_BYTES,
            Self::WHOLE_TOTAL_BYTES..Self::SHORT_TOTAL_BYTES => SHORT_DIAGNOSTIC_BYTES,
            _ => MIN_DIAGNOSTIC_BYTES,
        };
        let copy = String::from(&*abbreviate_text(diagnostic, kept_bytes));
        self.used_bytes.fetch_add(copy.len(), Ordering::Relaxed);
        copy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abbreviation_keeps_both_ends_at_character_boundaries_and_is_idempotent() {
        let text = format!("start{}end", "é".repeat(1000));
        let abbreviated = abbreviate_text(&text, 12);
        assert_eq!(abbreviated, "start [1998 bytes omitted] éend");
        assert_eq!(abbreviate_text(&abbreviated, 12), abbreviated);
    }

    #[test]
    fn budget_bounds_the_total_and_keeps_short_messages() {
        let (budget, log) = (DiagnosticBudget::default(), "L".repeat(8 << 10));
        let lengths: Vec<usize> =
            (0..100_000).map(|_| budget.copy_diagnostic(&log).len()).collect();
        assert!(lengths[..2000].iter().all(|length| *length == log.len()));
        assert!(lengths.iter().sum::<usize>() < 64 << 20);
        assert_eq!(budget.copy_diagnostic(&log[..200]), log[..200]);
    }
}
