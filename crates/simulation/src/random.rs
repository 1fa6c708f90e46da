//! Seeded random choices.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use std::time::Duration;

pub struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn draw_seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn draw_count(&mut self, range: Range<usize>) -> usize {
        self.0.random_range(range)
    }

    /// Log-uniform from 1 to `maximum`, so that every order of magnitude is as likely.
    pub fn draw_magnitude(&mut self, maximum: u64) -> u64 {
        let bit_count = self.0.random_range(0..=maximum.ilog2());
        self.0.random_range(1 << bit_count..=maximum.min((2 << bit_count) - 1))
    }

    pub fn draw_duration(&mut self, max_ms: u64) -> Duration {
        Duration::from_millis(self.draw_magnitude(max_ms))
    }

    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.0).cloned()
    }

    pub fn choose_value<T: Copy, const N: usize>(&mut self, values: [T; N]) -> T {
        values[self.draw_count(0..N)]
    }

    pub fn shuffle_items<T>(&mut self, mut items: Vec<T>) -> Vec<T> {
        items.shuffle(&mut self.0);
        items
    }
}
