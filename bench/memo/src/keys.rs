//! The publications and step records of the benchmark, each derived from its number, and their popularity.

use crate::steps::RECORDS_PER_EXECUTION;
use anyhow::Result;
use hashfold_model::{
    Claim, Cost, Evidence, Handle, Hash, JobId, Kind, Origin, Outcome, PricedExecution,
    StatementId, StepRecord, TenantId, Usage,
};
use rand::{Rng, RngExt};
use rand_distr::{Distribution, Zipf};

/// A prime above any key count. It spreads popular keys over old and new publications.
const RANK_MULTIPLIER: u128 = 1_000_000_000_039;
const STEPS_PER_JOB: u64 = 200_000;

/// The SplitMix64 finalizer.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

fn derive_hash(number: u64, salt: u64) -> Hash {
    let words =
        [0, 1, 2, 3].map(|word| mix_bits(mix_bits(number) ^ (salt * 4 + word)).to_le_bytes());
    Hash(words.as_flattened().try_into().expect("four words have 32 bytes"))
}

pub fn derive_key(number: u64) -> Hash {
    derive_hash(number, 1)
}

pub fn derive_result(number: u64) -> Handle {
    Handle { kind: Kind::Blob, size: 1024 + number % 1024, hash: derive_hash(number, 2) }
}

/// An even `number` is an execution's computation hash, and the next one is its resolved key.
pub fn derive_record(number: u64) -> (Hash, StepRecord) {
    let execution = number / RECORDS_PER_EXECUTION;
    let job = JobId(*derive_hash(execution / STEPS_PER_JOB, 3).0.first_chunk().expect("32 bytes"));
    let (outcome, node) = (Outcome::Value(derive_result(execution)), (execution % 1000) as u32);
    let statement = StatementId(1 + execution / STEPS_PER_JOB);
    let mut record = StepRecord {
        evidence: [Evidence { outcome, node }].into(),
        origins: [Origin::new(TenantId(0), job, true)].into(),
        claims: [Claim { tenant: TenantId(0), statement }].into(),
        ..StepRecord::default()
    };
    if !number.is_multiple_of(RECORDS_PER_EXECUTION) {
        let (fuel, memory_bytes) = (1 << 32, 1 << 27);
        let usage = Usage { fuel, input_bytes: 1 << 26, output_bytes: 1 << 20, memory_bytes };
        let priced = PricedExecution { procedure_prefix: u64::MAX, usage };
        record.cost = Some(Cost::new(Some(priced), Vec::new()));
        record.parents.push(derive_hash(number - 1, 4));
    }
    (derive_hash(number, 4), record)
}

#[derive(clap::Args)]
pub struct KeyOptions {
    /// The number of stored keys.
    #[arg(long)]
    key_count: u64,
    #[arg(long, default_value_t = 0.1)]
    miss_share: f64,
    #[arg(long, default_value_t = 0.99)]
    zipf_exponent: f64,
    /// The share of lookups that go to one key, in addition to its Zipf share.
    #[arg(long, default_value_t = 0.0)]
    hot_key_share: f64,
}

/// Numbers below `key_count` are stored.
#[derive(Clone, Copy)]
pub struct KeyDistribution {
    pub key_count: u64,
    miss_share: f64,
    hot_key_share: f64,
    ranks: Zipf<f64>,
}

impl KeyDistribution {
    pub fn new(options: &KeyOptions) -> Result<Self> {
        let KeyOptions { key_count, miss_share, hot_key_share, .. } = *options;
        let ranks = Zipf::new(key_count as f64, options.zipf_exponent)?;
        Ok(Self { key_count, miss_share, hot_key_share, ranks })
    }

    pub fn draw_number(&self, random: &mut impl Rng) -> u64 {
        let choice: f64 = random.random();
        if choice < self.miss_share {
            return random.random_range(self.key_count..u64::MAX);
        }
        let is_hot = choice < self.miss_share + self.hot_key_share;
        let rank = if is_hot { 1 } else { self.ranks.sample(random) as u128 };
        (rank * RANK_MULTIPLIER % u128::from(self.key_count)) as u64
    }
}
