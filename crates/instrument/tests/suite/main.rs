//! Tests that execute instrumented modules. They share one binary, which links the engines once.

mod engines;
mod float_programs;
mod fuel;
mod fuzz;
mod nan;
mod validation;

/// Returns the seeds of a randomized test: `default_count`, or `HASHFOLD_SEED_COUNT` if it is set.
fn get_seeds(default_count: u64) -> impl rayon::iter::ParallelIterator<Item = u64> {
    let count = std::env::var("HASHFOLD_SEED_COUNT")
        .map_or(default_count, |text| text.parse().expect("HASHFOLD_SEED_COUNT is an integer"));
    rayon::iter::IntoParallelIterator::into_par_iter(0..count)
}
