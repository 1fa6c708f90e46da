//! Measures what an encoded graph would occupy once decoded, without allocating.
//!
//! An empty string takes 1 byte encoded and 24 decoded, and an operation 2 and about 100. Only
//! literals and operations are measured, since the other tables expand less than the limit allows.
//! The types here mirror the layout of [`crate::Graph`] up to its operations.

use crate::{Hash, Operation, ResultMode, wire};
use serde::Deserialize;
use serde::de::{Deserializer, SeqAccess, Visitor};
use std::{fmt, marker::PhantomData};

/// An encoded value, with the memory that it would occupy inside a vector.
trait Measure {
    fn count_bytes(&self) -> u64;
}

struct Sequence<T>(u64, PhantomData<T>);

impl<'de, T: Deserialize<'de> + Measure> Deserialize<'de> for Sequence<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(0, PhantomData))
    }
}

impl<'de, T: Deserialize<'de> + Measure> Visitor<'de> for Sequence<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element::<T>()? {
            self.0 += item.count_bytes();
        }
        Ok(self)
    }
}

/// A string, or a literal, whose header is about as large.
type Text<'a> = &'a [u8];

impl Measure for Text<'_> {
    fn count_bytes(&self) -> u64 {
        (size_of::<String>() + self.len()) as u64
    }
}

impl Measure for (Text<'_>, Text<'_>) {
    fn count_bytes(&self) -> u64 {
        self.0.count_bytes() + self.1.count_bytes()
    }
}

impl Measure for Hash {
    fn count_bytes(&self) -> u64 {
        size_of::<Self>() as u64
    }
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
enum EncodedOperation<'a> {
    Apply(
        Sequence<Text<'a>>,
        Sequence<(Text<'a>, Text<'a>)>,
        Sequence<Text<'a>>,
        Text<'a>,
        ResultMode,
    ),
    SelectPath(Text<'a>),
    SelectRange((u64, u64)),
    Collect(Sequence<Text<'a>>),
    SaltedSelect(crate::Selector<Text<'a>>, Text<'a>),
}

impl Measure for EncodedOperation<'_> {
    fn count_bytes(&self) -> u64 {
        let heap_bytes = match self {
            Self::Apply(args, env, paths, salt, _result) => {
                args.0 + env.0 + paths.0 + salt.len() as u64
            }
            Self::SelectPath(path) => path.len() as u64,
            Self::SelectRange(_range) => 0,
            Self::Collect(names) => names.0,
            Self::SaltedSelect(crate::Selector::Path(path), salt) => {
                (path.len() + salt.len()) as u64
            }
            Self::SaltedSelect(_, salt) => salt.len() as u64,
        };
        size_of::<Operation>() as u64 + heap_bytes
    }
}

/// The memory for the objects, literals and operations of the graph that `bytes` encodes.
pub(crate) fn measure_tables(bytes: &[u8]) -> Result<u64, wire::DecodeError> {
    let (objects, literals, operations): (
        Sequence<Hash>,
        Sequence<Text>,
        Sequence<EncodedOperation>,
    ) = wire::decode_prefix(bytes)?;
    Ok(objects.0 + literals.0 + operations.0)
}
