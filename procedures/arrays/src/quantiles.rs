//! Quantiles of one line of samples.

use crate::program::Number;

/// At most this many values are sorted, which is faster than selecting among them.
const MAX_SORTED_LENGTH: usize = 24;
/// For more weighted quantiles of one line, sorting once is faster than selecting for each.
const MAX_SELECTED_QUANTILE_COUNT: usize = 4;

/// Allocations that the lines share.
#[derive(Default)]
pub struct Scratch {
    keys: Vec<i64>,
    ranks: Vec<usize>,
    #[cfg(feature = "extended")]
    pub fourier_planner: Option<rustfft::FftPlanner<f64>>,
}

/// An integer that orders like `value`, with one zero. Integers compare faster than floats.
fn encode_key(value: f64) -> i64 {
    flip_negative((value + 0.0).to_bits() as i64)
}

fn decode_key(key: i64) -> f64 {
    f64::from_bits(flip_negative(key) as u64)
}

fn flip_negative(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

/// Moves the keys of the increasing `ranks` to their sorted positions. `keys[0]` has `first_rank`.
fn select_ranks(keys: &mut [i64], first_rank: usize, ranks: &[usize]) {
    let (lower_ranks, [rank, upper_ranks @ ..]) = ranks.split_at(ranks.len() / 2) else { return };
    let (lower_keys, _, upper_keys) = keys.select_nth_unstable(rank - first_rank);
    select_ranks(lower_keys, first_rank, lower_ranks);
    select_ranks(upper_keys, rank + 1, upper_ranks);
}

/// Takes quadratic time, but has no branch that the data could make unpredictable.
fn sort_without_branches(keys: &mut [i64]) {
    for length in 1..keys.len() {
        let (sorted_keys, rest) = keys.split_at_mut(length);
        rest[0] = sorted_keys.iter_mut().fold(rest[0], |carried, key| {
            let greater = carried.max(*key);
            *key = carried.min(*key);
            greater
        });
    }
}

/// NumPy's continuous methods, of which `linear` has `alpha = beta = 1`.
pub fn append_quantiles(
    line: &[f64],
    probabilities: &[Number],
    [alpha, beta]: [f64; 2],
    results: &mut Vec<f64>,
    Scratch { keys, ranks, .. }: &mut Scratch,
) {
    keys.clear();
    keys.extend(line.iter().filter(|value| !value.is_nan()).map(|value| encode_key(*value)));
    let Some(last_rank) = keys.len().checked_sub(1) else {
        return results.extend(probabilities.iter().map(|_| f64::NAN));
    };
    let neighbors = probabilities.iter().map(|&Number(probability)| {
        let position = if alpha == 1.0 && beta == 1.0 {
            last_rank as f64 * probability
        } else {
            (last_rank + 1) as f64 * probability + (alpha + probability * (1.0 - alpha - beta))
                - 1.0
        };
        let position = position.clamp(0.0, last_rank as f64);
        ([position as usize, last_rank.min(position as usize + 1)], position - position.floor())
    });
    if keys.len() <= MAX_SORTED_LENGTH {
        sort_without_branches(keys);
    } else {
        ranks.clear();
        ranks.extend(neighbors.clone().flat_map(|(ranks, _)| ranks));
        ranks.sort_unstable();
        ranks.dedup();
        select_ranks(keys, 0, ranks);
    }
    results.extend(neighbors.map(|(ranks, fraction)| {
        interpolate_neighbors(ranks.map(|rank| decode_key(keys[rank])), fraction)
    }));
}

/// Starts from the nearer end, as NumPy does, but is not NaN merely because an end is infinite.
fn interpolate_neighbors([lower, upper]: [f64; 2], fraction: f64) -> f64 {
    match fraction {
        0.0 => lower,
        _ if !(upper - lower).is_finite() => lower * (1.0 - fraction) + upper * fraction,
        _ if fraction < 0.5 => lower + (upper - lower) * fraction,
        _ => upper - (upper - lower) * (1.0 - fraction),
    }
}

/// xarray's definition, which uses Kish's effective sample size. A sample is `[value, weight]`.
pub fn append_weighted_quantiles(
    line: &[[f64; 2]],
    probabilities: &[Number],
    skips_nan: bool,
    results: &mut Vec<f64>,
) {
    let mut samples: Vec<(i64, f64)> = line
        .iter()
        .filter(|[value, weight]| !value.is_nan() && *weight != 0.0)
        .map(|&[value, weight]| (encode_key(value), weight))
        .collect();
    if samples.is_empty() || !skips_nan && line.iter().any(|[value, _]| value.is_nan()) {
        return results.extend(probabilities.iter().map(|_| f64::NAN));
    }
    // Negative weights leave no part of the line irrelevant.
    let is_sorted = probabilities.len() > MAX_SELECTED_QUANTILE_COUNT
        || samples.iter().any(|(_, weight)| *weight < 0.0);
    if is_sorted {
        samples.sort_unstable_by_key(|(key, _)| *key);
    }
    let total = sum_weights(&samples);
    let size = total * total / samples.iter().map(|(_, weight)| weight * weight).sum::<f64>();
    results.extend(probabilities.iter().map(|Number(probability)| {
        // The quantile is the mean of the sorted values over one effective sample from `start`.
        let start = (size - 1.0).max(0.0) * probability;
        let compute_share = |weight: f64| (weight / total * size - start).clamp(0.0, 1.0);
        integrate_samples(&mut samples, [0.0, total], is_sorted, &compute_share)
    }));
}

fn sum_weights(samples: &[(i64, f64)]) -> f64 {
    samples.iter().map(|(_, weight)| weight).sum()
}

/// Sums each value times the change of `compute_share` over its weight. The samples lie between the
/// cumulative weights `start` and `end`. Only those for which the share changes are sorted.
fn integrate_samples(
    samples: &mut [(i64, f64)],
    [start, end]: [f64; 2],
    is_sorted: bool,
    compute_share: &impl Fn(f64) -> f64,
) -> f64 {
    if !is_sorted {
        if compute_share(start) == compute_share(end) {
            return 0.0;
        } else if samples.len() > MAX_SORTED_LENGTH {
            samples.select_nth_unstable_by_key(samples.len() / 2, |(key, _)| *key);
            let (lower, upper) = samples.split_at_mut(samples.len() / 2);
            let middle = end.min(start + sum_weights(lower));
            return integrate_samples(lower, [start, middle], false, compute_share)
                + integrate_samples(upper, [middle, end], false, compute_share);
        }
        samples.sort_unstable_by_key(|(key, _)| *key);
    }
    let (mut cumulative_weight, mut covered, mut sum) = (start, compute_share(start), 0.0);
    for (index, &(key, weight)) in samples.iter().enumerate() {
        cumulative_weight += weight;
        let share = compute_share(if index + 1 == samples.len() { end } else { cumulative_weight });
        if share != covered {
            sum += decode_key(key) * (share - covered);
            covered = share;
        }
    }
    sum
}
