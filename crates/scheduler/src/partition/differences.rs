//! Serializes a list as the differences between neighbors, which take fewer bytes.

use super::PlannedStep;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

pub(super) trait Differentiable: Copy {
    type Difference: Serialize + DeserializeOwned;
    const ZERO: Self;

    fn subtract(self, previous: Self) -> Self::Difference;
    fn advance(self, difference: Self::Difference) -> Self;
}

impl Differentiable for u32 {
    type Difference = i32;
    const ZERO: Self = 0;

    fn subtract(self, previous: Self) -> i32 {
        self.wrapping_sub(previous).cast_signed()
    }

    fn advance(self, difference: i32) -> Self {
        self.wrapping_add_signed(difference)
    }
}

/// For an ascending list.
impl Differentiable for u64 {
    type Difference = u64;
    const ZERO: Self = 0;

    fn subtract(self, previous: Self) -> u64 {
        self.wrapping_sub(previous)
    }

    fn advance(self, difference: u64) -> Self {
        self.wrapping_add(difference)
    }
}

impl Differentiable for PlannedStep {
    type Difference = (i32, i32, i32);
    const ZERO: Self = Self { step: 0, home: 0, rank: 0 };

    fn subtract(self, Self { step, home, rank }: Self) -> Self::Difference {
        (self.step.subtract(step), self.home.subtract(home), self.rank.subtract(rank))
    }

    fn advance(self, (step, home, rank): Self::Difference) -> Self {
        Self {
            step: self.step.advance(step),
            home: self.home.advance(home),
            rank: self.rank.advance(rank),
        }
    }
}

pub(super) fn serialize<T: Differentiable, S: Serializer>(
    items: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut previous = T::ZERO;
    serializer.collect_seq(
        items.iter().map(|item| item.subtract(std::mem::replace(&mut previous, *item))),
    )
}

pub(super) fn deserialize<'de, T: Differentiable, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    let mut item = T::ZERO;
    let advance_item = |difference| {
        item = item.advance(difference);
        item
    };
    Ok(Vec::<T::Difference>::deserialize(deserializer)?.into_iter().map(advance_item).collect())
}
