//! Functions that a table of constants defines.

use anyhow::{Result, bail};
use serde::Deserialize;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TableFunction {
    /// As `numpy.searchsorted`, for a sorted table without NaN.
    SearchLeft,
    SearchRight,
    /// The entry at a value. NaN stays NaN.
    Take,
}

impl TableFunction {
    pub fn apply_to_row(self, table: &[f64], operand: &[f64], values: &mut [f64]) -> Result<()> {
        let pairs = values.iter_mut().zip(operand.iter().copied());
        match self {
            Self::SearchLeft => search_row(table, pairs, |entry, value| entry >= value),
            Self::SearchRight => search_row(table, pairs, |entry, value| entry > value),
            Self::Take => {
                for (value, index) in pairs {
                    *value = match table.get(index as usize) {
                        _ if index.is_nan() => index,
                        Some(entry) if index >= 0.0 => *entry,
                        _ => bail!("index {index} is out of bounds for length {}", table.len()),
                    };
                }
            }
        }
        Ok(())
    }
}

/// First tries the position that evenly spaced entries would give. NaN follows all entries.
#[inline(always)]
fn search_row<'a>(
    table: &[f64],
    pairs: impl Iterator<Item = (&'a mut f64, f64)>,
    is_after: impl Fn(f64, f64) -> bool,
) {
    let first = table.first().copied().unwrap_or(0.0);
    let scale = (table.len() as f64 - 1.0) / (table.last().unwrap_or(&0.0) - first);
    for (result, value) in pairs {
        let guess = ((value - first) * scale) as usize;
        let index = match table.get(guess..).and_then(<[f64]>::first_chunk) {
            Some(&[lower, upper]) if !is_after(lower, value) && is_after(upper, value) => guess + 1,
            _ => table.partition_point(|entry| !is_after(*entry, value)),
        };
        *result = index as f64;
    }
}
