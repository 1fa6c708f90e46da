//! The formats of packs and fragments, and their Reed-Solomon coding.

use bytes::Bytes;
use hashfold_model::{Handle, Hash, Object, Position, wire};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const FORMAT_VERSION: u8 = 1;
/// The coding library keeps its output stable across versions for multiples of this shard size.
const SHARD_ALIGNMENT: usize = 64;
const HEADER_BYTES: usize = 1 + 32 + 4 * 8;

/// A whole object, or consecutive bytes of a blob that spans several packs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub handle: Handle,
    /// The placement key to which the object is restored.
    pub position: Position,
    pub bytes: Bytes,
}

pub fn encode_pieces(pieces: &[Piece]) -> Vec<u8> {
    wire::encode_versioned(FORMAT_VERSION, &pieces)
}

pub fn decode_pieces(payload: &[u8]) -> Option<Vec<Piece>> {
    wire::decode_versioned(FORMAT_VERSION, payload).ok()
}

/// What all fragments of a pack have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackLayout {
    pub pack: Hash,
    /// Any this many fragments decode the pack.
    pub data_count: usize,
    pub fragment_count: usize,
    pub payload_length: usize,
}

/// A fragment is stored and sent as a blob, so its hash is checked on every read.
pub struct Fragment {
    pub layout: PackLayout,
    pub index: usize,
    pub shard: Bytes,
}

impl Fragment {
    pub fn parse(bytes: &Bytes) -> Option<Self> {
        let header = bytes.get(..HEADER_BYTES)?.strip_prefix(&[FORMAT_VERSION])?;
        let (pack, numbers) = header.split_first_chunk()?;
        let read_number = |index: usize| u64::from_le_bytes(numbers.as_chunks().0[index]) as usize;
        let [data_count, fragment_count, payload_length, index] = std::array::from_fn(read_number);
        let layout = PackLayout { pack: Hash(*pack), data_count, fragment_count, payload_length };
        let shard = bytes.slice(HEADER_BYTES..);
        let is_valid = (1..fragment_count).contains(&data_count)
            && index < fragment_count
            && layout.get_shard_length() == Some(shard.len());
        is_valid.then_some(Self { layout, index, shard })
    }
}

impl PackLayout {
    fn get_shard_length(&self) -> Option<usize> {
        let length = self.payload_length.div_ceil(self.data_count).max(1);
        length.checked_next_multiple_of(SHARD_ALIGNMENT)
    }

    fn create_fragment(&self, index: usize, shard: &[u8]) -> Object {
        let numbers = [self.data_count, self.fragment_count, self.payload_length, index];
        let numbers = numbers.map(|number| (number as u64).to_le_bytes());
        Object::from_blob(
            [&[FORMAT_VERSION], &self.pack.0[..], numbers.as_flattened(), shard].concat(),
        )
    }

    /// Returns `None` if the library does not support the counts.
    pub fn encode_fragments(&self, mut payload: Vec<u8>) -> Option<Vec<Object>> {
        let shard_length = self.get_shard_length()?;
        payload.resize(shard_length * self.data_count, 0);
        let recovery_count = self.fragment_count.checked_sub(self.data_count)?;
        let mut encoder = reed_solomon_simd::ReedSolomonEncoder::new(
            self.data_count,
            recovery_count,
            shard_length,
        )
        .ok()?;
        payload
            .chunks(shard_length)
            .try_for_each(|shard| encoder.add_original_shard(shard))
            .ok()?;
        let result = encoder.encode().ok()?;
        let shards = payload.chunks(shard_length).chain(result.recovery_iter());
        Some(shards.enumerate().map(|(index, shard)| self.create_fragment(index, shard)).collect())
    }

    /// Returns `None` if `shards`, by fragment index, are fewer than `data_count`.
    pub fn decode_payload(&self, shards: &BTreeMap<usize, Bytes>) -> Option<Vec<u8>> {
        let data_count = self.data_count;
        let restored = reed_solomon_simd::decode(
            data_count,
            self.fragment_count - data_count,
            shards.range(..data_count).map(|(index, shard)| (*index, shard)),
            shards.range(data_count..).map(|(index, shard)| (index - data_count, shard)),
        )
        .ok()?;
        let mut payload = Vec::with_capacity(self.get_shard_length()? * data_count);
        for index in 0..data_count {
            let shard = shards.get(&index).map(|shard| &shard[..]);
            payload.extend_from_slice(shard.or_else(|| Some(restored.get(&index)?))?);
        }
        payload.truncate(self.payload_length);
        Some(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    #[test]
    fn any_data_count_fragments_decode_and_fewer_do_not() {
        let random = &mut StdRng::seed_from_u64(0);
        for (data_count, fragment_count) in [(1, 4), (3, 7), (45, 99), (450, 1000), (1350, 3000)] {
            for payload_length in [0, 1, 64 * data_count, 100_003] {
                let payload: Vec<u8> = (0..payload_length).map(|_| random.random()).collect();
                let layout =
                    PackLayout { pack: Hash([1; 32]), data_count, fragment_count, payload_length };
                let mut fragments = layout.encode_fragments(payload.clone()).unwrap();
                assert_eq!(fragments.len(), fragment_count);
                fragments.shuffle(random);
                let parsed =
                    fragments.iter().map(|object| Fragment::parse(object.bytes()).unwrap());
                let mut shards: BTreeMap<_, _> = parsed
                    .take(data_count)
                    .map(|fragment| (fragment.index, fragment.shard))
                    .collect();
                assert_eq!(layout.decode_payload(&shards), Some(payload));
                shards.pop_first();
                assert_eq!(layout.decode_payload(&shards), None);
            }
        }
    }

    #[test]
    fn a_truncated_fragment_is_rejected() {
        let layout =
            PackLayout { pack: Hash([1; 32]), data_count: 2, fragment_count: 5, payload_length: 9 };
        let bytes = layout.encode_fragments(vec![7; 9]).unwrap()[4].bytes().clone();
        assert_eq!(Fragment::parse(&bytes).map(|fragment| fragment.layout), Some(layout));
        assert!((0..bytes.len()).all(|length| Fragment::parse(&bytes.slice(..length)).is_none()));
    }
}
