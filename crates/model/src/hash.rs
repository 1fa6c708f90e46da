//! 256-bit BLAKE3 hashes and their text form.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::{fmt, str::FromStr};

/// Names an object, a computation or a memo key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// The first eight bytes, which are uniformly distributed.
    pub fn get_prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Which of `range_count` equal ranges of the key space has this hash.
    pub fn select_range(&self, range_count: usize) -> usize {
        ((u128::from(self.get_prefix()) * range_count as u128) >> u64::BITS) as usize
    }

    /// The next hash in key order, at which a paged scan continues.
    pub fn get_successor(mut self) -> Option<Self> {
        let index = self.0.iter().rposition(|byte| *byte != u8::MAX)?;
        self.0[index] += 1;
        self.0[index + 1..].fill(0);
        Some(self)
    }
}

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.get_prefix())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("expected {digit_count} hexadecimal digits, found {text:.80?}")]
pub struct ParseHashError {
    digit_count: usize,
    text: String,
}

impl FromStr for Hash {
    type Err = ParseHashError;

    fn from_str(text: &str) -> Result<Self, ParseHashError> {
        parse_hex(text).map(Self)
    }
}

pub(crate) fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], ParseHashError> {
    // The length check refuses the prefix "0x", which the decoder would accept.
    let bytes = const_hex::decode_to_array(text).ok().filter(|_| text.len() == 2 * N);
    bytes
        .ok_or_else(|| ParseHashError { digit_count: 2 * N, text: text.chars().take(80).collect() })
}

/// Writes hexadecimal text to JSON and raw bytes to binary formats.
pub(crate) fn serialize_identifier<S: Serializer>(
    identifier: &impl fmt::Display,
    bytes: &[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        serializer.collect_str(identifier)
    } else {
        serializer.serialize_bytes(bytes)
    }
}

pub(crate) fn deserialize_identifier<'de, D: Deserializer<'de>, const N: usize>(
    deserializer: D,
) -> Result<[u8; N], D::Error> {
    struct IdentifierVisitor<const N: usize>;

    impl<const N: usize> de::Visitor<'_> for IdentifierVisitor<N> {
        type Value = [u8; N];

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(formatter, "{} hexadecimal digits", 2 * N)
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<[u8; N], E> {
            parse_hex(text).map_err(E::custom)
        }

        fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<[u8; N], E> {
            bytes.try_into().map_err(|_| E::invalid_length(bytes.len(), &self))
        }
    }

    if deserializer.is_human_readable() {
        deserializer.deserialize_str(IdentifierVisitor)
    } else {
        deserializer.deserialize_bytes(IdentifierVisitor)
    }
}

impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_identifier(self, &self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_identifier(deserializer).map(Self)
    }
}
