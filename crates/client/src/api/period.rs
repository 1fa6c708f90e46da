//! Dates and times as users write them.

use std::{ops::Range, time::UNIX_EPOCH};

const DAY_MS: u64 = 86_400_000;

/// Returns milliseconds since the Unix epoch: a whole day, or the empty range at a time.
pub fn parse_period(text: &str) -> Result<Range<u64>, &'static str> {
    let text = text.trim().to_uppercase().replace('/', "-");
    let (timestamp, length_ms) = match text.len() {
        10 => (format!("{text}T00:00:00"), DAY_MS),
        16 => (format!("{text}:00"), 0),
        _ => (text, 0),
    };
    let time = humantime::parse_rfc3339_weak(&timestamp)
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok())
        .ok_or("expected YYYY-MM-DD or YYYY-MM-DDTHH:MM:SSZ, in UTC")?;
    let start_ms = time.as_millis() as u64;
    Ok(start_ms..start_ms + length_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_a_whole_day_and_an_ambiguous_one_is_refused() {
        for text in ["1970-01-03", " 1970/01/03\r"] {
            assert_eq!(parse_period(text).unwrap(), 2 * DAY_MS..3 * DAY_MS);
        }
        for text in ["1970-01-01 00:01", "1970-01-01t00:01:00z", "1970-01-01T00:01:00+00:00"] {
            assert_eq!(parse_period(text).unwrap(), 60_000..60_000);
        }
        for text in ["01/02/2027", "2027-02-30", "2027-01-01T00:00:00+02:00", "2027", "é027-01-0"]
        {
            assert!(parse_period(text).is_err(), "{text}");
        }
    }
}
