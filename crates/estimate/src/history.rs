//! Predicts a step from the most similar group of the tenant's earlier steps.
//!
//! Within a group, each quantity is a product of powers of the step's *features*: the size of its
//! inputs, and the numbers in its arguments. Where the samples do not tell, work is proportional to
//! the size, and independent of the numbers.

use crate::{SizedGraph, StepCost, compute_work, find_module};
use hashfold_model::{Hash, Map, Operation, StepIndex, Usage};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

const FEATURE_COUNT: usize = 8;
/// Added to a size, because the length of a few parameters says nothing about the work.
const SIZE_OFFSET_BYTES: f64 = 1024.0;
/// How strongly an exponent is drawn to its default, as a sum of squared logarithms.
const DEFAULT_EXPONENT_WEIGHT: f64 = 0.05;
const MAX_EXPONENT: f64 = 3.0;
const FIT_ROUND_COUNT: usize = 30;

type Features = [f64; FEATURE_COUNT];

fn hash_key(key: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(key)
}

/// What a prediction knows about an application.
pub struct Signature {
    module: Hash,
    /// From the narrowest group to the widest: equal arguments and shared objects, equal arguments,
    /// equal arguments apart from their numbers, and an equal module.
    group_keys: [u64; 4],
    /// Logarithms.
    features: Features,
}

impl Signature {
    pub fn new(sized: &SizedGraph<'_>, step: StepIndex) -> Option<Self> {
        let graph = sized.graph;
        let Operation::Apply(application) = graph.get_operation(step) else { return None };
        let module = find_module(graph, step)?;
        let values = application.env.iter().map(|(_, value)| value);
        let texts: Vec<&str> = application.args.iter().chain(values).map(String::as_str).collect();
        let mut features = [0.0; FEATURE_COUNT];
        features[0] = (sized.sum_input_sizes(step) + SIZE_OFFSET_BYTES).ln();
        let numbers = (texts.iter().flat_map(|text| text.split(|c: char| !c.is_ascii_digit())))
            .filter_map(|digits| digits.parse::<u64>().ok());
        for (feature, number) in features[1..].iter_mut().zip(numbers) {
            *feature = (number as f64).ln_1p();
        }
        let words: Vec<String> =
            texts.iter().map(|text| text.replace(|c: char| c.is_ascii_digit(), "")).collect();
        // For an interpreter, these include the script.
        let shared_objects: Vec<Hash> = (sized.get_inputs(step).iter())
            .filter(|edge| !edge.is_thunk() && sized.count_consumers(**edge) > 1)
            .map(|edge| graph.objects()[edge.get_target() as usize])
            .collect();
        let group_keys = [
            hash_key((0, module, &texts, shared_objects)),
            hash_key((1, module, &texts)),
            hash_key((2, module, words)),
            hash_key((3, module)),
        ];
        Some(Self { module, group_keys, features })
    }
}

struct PowerLaw {
    factor: f64,
    exponents: Features,
    /// The mean features.
    origin: Features,
}

impl PowerLaw {
    /// A ridge regression of the logarithms. The factor then makes the samples' sum right.
    fn fit_samples(samples: &[(Features, f64)], default_size_exponent: f64) -> Self {
        let count = samples.len() as f64;
        let origin =
            std::array::from_fn(|i| samples.iter().map(|(x, _)| x[i]).sum::<f64>() / count);
        let mut law = Self { factor: 1.0, exponents: [0.0; FEATURE_COUNT], origin };
        let mut residuals: Vec<f64> = samples.iter().map(|(_, y)| y.max(1e-6).ln()).collect();
        for index in (0..FEATURE_COUNT).cycle().take(FIT_ROUND_COUNT * FEATURE_COUNT) {
            let offsets = || samples.iter().map(|(features, _)| features[index] - origin[index]);
            let variance: f64 = offsets().map(|offset| offset * offset).sum();
            let covariance: f64 = offsets().zip(&residuals).map(|(x, y)| x * y).sum();
            let default = if index == 0 { default_size_exponent } else { 0.0 };
            let exponent = ((covariance
                + variance * law.exponents[index]
                + DEFAULT_EXPONENT_WEIGHT * default)
                / (variance + DEFAULT_EXPONENT_WEIGHT))
                .clamp(-MAX_EXPONENT, MAX_EXPONENT);
            let change = exponent - std::mem::replace(&mut law.exponents[index], exponent);
            residuals.iter_mut().zip(offsets()).for_each(|(y, x)| *y -= change * x);
        }
        let predicted_sum: f64 = samples.iter().map(|(x, _)| law.predict_value(x)).sum();
        law.factor = samples.iter().map(|(_, y)| y).sum::<f64>() / predicted_sum;
        law
    }

    fn predict_value(&self, features: &Features) -> f64 {
        let terms = (0..FEATURE_COUNT).map(|i| self.exponents[i] * (features[i] - self.origin[i]));
        self.factor * terms.sum::<f64>().exp()
    }
}

#[derive(Default)]
struct Group {
    samples: Vec<(Features, StepCost)>,
    /// For the fields of [`StepCost`].
    laws: Option<[PowerLaw; 3]>,
}

#[derive(Default)]
pub struct History {
    groups: Map<u64, Group>,
    /// For a module without samples, the sum of its executions.
    totals: Map<Hash, StepCost>,
}

impl History {
    pub fn add_sample(&mut self, signature: &Signature, cost: StepCost) {
        for (level, key) in signature.group_keys.into_iter().enumerate() {
            let group = self.groups.entry(key).or_default();
            group.samples.push((Self::select_features(signature, level), cost));
            group.laws = None;
        }
    }

    /// `usage` is the sum of the executions.
    pub fn add_total(&mut self, module: Hash, execution_count: u64, usage: &Usage) {
        let total = self.totals.entry(module).or_default();
        total.execution_count += execution_count as f64;
        total.work += compute_work(usage);
    }

    /// The numbers of different commands cannot be compared.
    fn select_features(signature: &Signature, level: usize) -> Features {
        let is_widest = level + 1 == signature.group_keys.len();
        std::array::from_fn(|i| if i > 0 && is_widest { 0.0 } else { signature.features[i] })
    }

    pub fn predict_step(&mut self, signature: &Signature) -> Option<StepCost> {
        let keys = signature.group_keys;
        let Some(level) = keys.iter().position(|key| self.groups.contains_key(key)) else {
            let total = self.totals.get(&signature.module)?;
            let work = total.work / total.execution_count.max(1.0);
            return Some(StepCost { execution_count: 1.0, work, result_bytes: 0.0 });
        };
        let Group { samples, laws } = self.groups.get_mut(&keys[level])?;
        let laws = laws.get_or_insert_with(|| {
            let fit_field = |get_field: fn(&StepCost) -> f64, default_size_exponent| {
                let points: Vec<_> =
                    samples.iter().map(|(x, cost)| (*x, get_field(cost))).collect();
                PowerLaw::fit_samples(&points, default_size_exponent)
            };
            let is_dynamic = samples.iter().any(|(_, cost)| cost.execution_count > 1.0);
            // A result that is smaller than the offset is probably a summary.
            let is_large = samples.iter().any(|(_, cost)| cost.result_bytes > SIZE_OFFSET_BYTES);
            [
                fit_field(|cost| cost.execution_count, f64::from(is_dynamic)),
                fit_field(|cost| cost.work, 1.0),
                fit_field(|cost| cost.result_bytes, f64::from(is_large)),
            ]
        });
        let features = Self::select_features(signature, level);
        let [count, work, result_bytes] = laws.each_ref().map(|law| law.predict_value(&features));
        Some(StepCost { execution_count: count.max(1.0), work, result_bytes })
    }
}
