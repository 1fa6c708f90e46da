//! The formats of packs and fragments, and their Reed-Solomon coding.
//!
//! A pack's payload is dealt to its data shards in *rows* of one cell for each. The code treats
//! every offset of the shards separately, so the rows of one object decode without the others.

use bytes::Bytes;
use hashfold_model::{Handle, Hash, Object, Position, wire};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

const FORMAT_VERSION: u8 = 1;
/// In a fragment of [`FORMAT_VERSION`], a data shard is one consecutive part of the payload.
const INTERLEAVED_FORMAT_VERSION: u8 = 2;
const CELL_BYTES: usize = 256;
/// The coding library keeps its output stable across versions for multiples of this shard size.
const SHARD_ALIGNMENT: usize = 64;
/// Shards are coded in stripes of this size. The library's working memory is a few thousand stripes,
/// and so fits the processor's cache. The result does not depend on the size.
const ENCODING_STRIPE_BYTES: usize = 2 << 10;
/// Larger, because each decoded stripe has a fixed cost of about a millisecond.
const DECODING_STRIPE_BYTES: usize = 16 << 10;
pub const HEADER_BYTES: usize = 1 + 32 + 4 * 8;

/// A whole object, or consecutive bytes of a blob that spans several packs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub handle: Handle,
    /// The placement key to which the object is restored.
    pub position: Position,
    pub bytes: Bytes,
}

/// The bytes of one encoded [`Piece`] in a pack's payload.
pub type Extent = Range<usize>;

/// Returns the payload, and the extent of each of `pieces`.
pub fn encode_pieces(pieces: &[Piece]) -> (Vec<u8>, Vec<Extent>) {
    let mut end = wire::encode(&(FORMAT_VERSION, pieces.len())).len();
    let compute_extent = |Piece { handle, position, bytes }: &Piece| {
        let start = end;
        end += wire::encode(&(handle, position, bytes.len())).len() + bytes.len();
        start..end
    };
    (wire::encode_presized(&(FORMAT_VERSION, pieces)), pieces.iter().map(compute_extent).collect())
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
    pub is_interleaved: bool,
}

/// A fragment is stored and sent as a blob, so its hash is checked on every read.
pub struct Fragment {
    pub layout: PackLayout,
    pub index: usize,
    pub shard: Bytes,
}

impl Fragment {
    pub fn parse(bytes: &Bytes) -> Option<Self> {
        let (layout, index) = PackLayout::parse_header(bytes)?;
        let shard = bytes.slice(HEADER_BYTES..);
        (layout.get_shard_length() == Some(shard.len())).then_some(Self { layout, index, shard })
    }
}

/// Some rows of an interleaved pack. They form a shorter pack with the same code.
pub struct RowSelection {
    /// Sorted and disjoint.
    rows: Vec<Range<usize>>,
    row_bytes: usize,
}

impl RowSelection {
    /// `extents` is sorted.
    pub fn new(data_count: usize, extents: &[Extent]) -> Self {
        let (row_bytes, mut rows) = (data_count.saturating_mul(CELL_BYTES), Vec::<Range<_>>::new());
        for extent in extents {
            let (start, end) = (extent.start / row_bytes, extent.end.div_ceil(row_bytes));
            match rows.last_mut() {
                Some(last) if start <= last.end => last.end = last.end.max(end),
                _ => rows.push(start..end),
            }
        }
        Self { rows, row_bytes }
    }

    /// Builds a fragment of the rows that hold `extents`. `read` returns bytes of the whole fragment.
    pub fn extract_fragment(
        extents: &[Extent],
        read: impl Fn(Range<usize>) -> Option<Vec<u8>>,
    ) -> Option<Object> {
        let (layout, index) = PackLayout::parse_header(&read(0..HEADER_BYTES)?)?;
        let shard_length = layout.get_shard_length().filter(|_| layout.is_interleaved)?;
        let get_offset = |row: usize| HEADER_BYTES + shard_length.min(row * CELL_BYTES);
        let rows = Self::new(layout.data_count, extents).rows.into_iter();
        let parts = rows.map(|rows| read(get_offset(rows.start)..get_offset(rows.end)));
        let parts: Vec<Vec<u8>> = parts.collect::<Option<_>>()?;
        let length: usize = parts.iter().map(Vec::len).sum();
        let payload_length = length.checked_mul(layout.data_count)?;
        let mut bytes = PackLayout { payload_length, ..layout }.start_fragment(index, length);
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        Some(Object::from_blob(bytes))
    }

    /// Decodes the piece at `extent` of the whole payload from the `payload` of these rows.
    pub fn decode_piece(&self, payload: &[u8], extent: &Extent) -> Option<Piece> {
        let row = extent.start / self.row_bytes;
        let earlier_rows =
            self.rows.iter().map(|rows| row.min(rows.end).saturating_sub(rows.start));
        let skipped_count = row - earlier_rows.take_while(|count| *count > 0).sum::<usize>();
        let bytes = payload.get(extent.start - skipped_count * self.row_bytes..)?;
        wire::decode(bytes.get(..extent.len())?).ok()
    }
}

impl PackLayout {
    /// Also returns the fragment's index.
    pub fn parse_header(bytes: &[u8]) -> Option<(Self, usize)> {
        let (version, header) = bytes.get(..HEADER_BYTES)?.split_first()?;
        let (pack, numbers) = header.split_first_chunk()?;
        let read_number = |index: usize| u64::from_le_bytes(numbers.as_chunks().0[index]) as usize;
        let [data_count, fragment_count, payload_length, index] = std::array::from_fn(read_number);
        let (pack, is_interleaved) = (Hash(*pack), *version == INTERLEAVED_FORMAT_VERSION);
        let layout = Self { pack, data_count, fragment_count, payload_length, is_interleaved };
        let is_valid = (is_interleaved || *version == FORMAT_VERSION)
            && (1..fragment_count).contains(&data_count)
            && index < fragment_count;
        is_valid.then_some((layout, index))
    }

    /// The parts of the padded payload that form `stripe` of data shard `index`. The last row may
    /// have shorter cells.
    fn iterate_cells(
        &self,
        shard_length: usize,
        index: usize,
        stripe: Range<usize>,
    ) -> impl Iterator<Item = Range<usize>> {
        let cell_bytes = if self.is_interleaved { CELL_BYTES } else { shard_length };
        stripe.clone().step_by(cell_bytes).map(move |offset| {
            let row_offset = offset - offset % cell_bytes;
            let length = cell_bytes.min(shard_length - row_offset);
            let start = row_offset * self.data_count + index * length + offset % cell_bytes;
            start..start + cell_bytes.min(stripe.end - offset)
        })
    }

    fn get_shard_length(&self) -> Option<usize> {
        let length = self.payload_length.div_ceil(self.data_count).max(1);
        length.checked_next_multiple_of(SHARD_ALIGNMENT)
    }

    /// The header of a fragment, with capacity for its shard.
    fn start_fragment(&self, index: usize, shard_length: usize) -> Vec<u8> {
        let numbers = [self.data_count, self.fragment_count, self.payload_length, index];
        let mut bytes = Vec::with_capacity(HEADER_BYTES + shard_length);
        bytes.push(if self.is_interleaved { INTERLEAVED_FORMAT_VERSION } else { FORMAT_VERSION });
        bytes.extend_from_slice(&self.pack.0);
        bytes.extend(numbers.into_iter().flat_map(|number| (number as u64).to_le_bytes()));
        bytes
    }

    /// Returns `None` if the library does not support the counts.
    pub fn encode_fragments(&self, payload: Vec<u8>) -> Option<Vec<Object>> {
        let (data_count, shard_length) = (self.data_count, self.get_shard_length()?);
        let recovery_count = self.fragment_count.checked_sub(data_count)?;
        let mut fragments: Vec<_> = (0..self.fragment_count)
            .map(|index| self.start_fragment(index, shard_length))
            .collect();
        let (originals, recoveries) = fragments.split_at_mut(data_count);
        for stripe in split_stripes(shard_length, ENCODING_STRIPE_BYTES) {
            for (index, fragment) in originals.iter_mut().enumerate() {
                for cell in self.iterate_cells(shard_length, index, stripe.clone()) {
                    let bytes = payload.get(cell.start..cell.end.min(payload.len()));
                    fragment.extend_from_slice(bytes.unwrap_or_default());
                }
                fragment.resize(HEADER_BYTES + stripe.end, 0);
            }
        }
        drop(payload);
        let mut encoder =
            ReedSolomonEncoder::new(data_count, recovery_count, SHARD_ALIGNMENT).ok()?;
        for stripe in split_stripes(shard_length, ENCODING_STRIPE_BYTES) {
            encoder.reset(data_count, recovery_count, stripe.len()).ok()?;
            for fragment in originals.iter() {
                encoder.add_original_shard(&fragment[HEADER_BYTES..][stripe.clone()]).ok()?;
            }
            let result = encoder.encode().ok()?;
            for (fragment, bytes) in recoveries.iter_mut().zip(result.recovery_iter()) {
                fragment.extend_from_slice(bytes);
            }
        }
        Some(fragments.into_iter().map(Object::from_blob).collect())
    }

    /// Returns `None` if `shards`, by fragment index, are fewer than `data_count`.
    pub fn decode_payload(&self, shards: &BTreeMap<usize, Bytes>) -> Option<Vec<u8>> {
        let (data_count, shard_length) = (self.data_count, self.get_shard_length()?);
        let recovery_count = self.fragment_count - data_count;
        let mut payload = vec![0; shard_length * data_count];
        let mut decoder =
            ReedSolomonDecoder::new(data_count, recovery_count, SHARD_ALIGNMENT).ok()?;
        for stripe in split_stripes(shard_length, DECODING_STRIPE_BYTES) {
            let mut write_stripe = |index: usize, mut bytes: &[u8]| {
                for cell in self.iterate_cells(shard_length, index, stripe.clone()) {
                    let (cell_bytes, rest) = bytes.split_at(cell.len());
                    payload[cell].copy_from_slice(cell_bytes);
                    bytes = rest;
                }
            };
            decoder.reset(data_count, recovery_count, stripe.len()).ok()?;
            for (index, shard) in shards {
                let bytes = shard.get(stripe.clone())?;
                if let Some(recovery_index) = index.checked_sub(data_count) {
                    decoder.add_recovery_shard(recovery_index, bytes).ok()?;
                } else {
                    decoder.add_original_shard(*index, bytes).ok()?;
                    write_stripe(*index, bytes);
                }
            }
            let result = decoder.decode().ok()?;
            result.restored_original_iter().for_each(|(index, bytes)| write_stripe(index, bytes));
        }
        payload.truncate(self.payload_length);
        Some(payload)
    }
}

fn split_stripes(length: usize, stripe_bytes: usize) -> impl Iterator<Item = Range<usize>> {
    (0..length).step_by(stripe_bytes).map(move |start| start..length.min(start + stripe_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    #[test]
    fn any_data_count_fragments_decode_and_fewer_do_not() {
        let random = &mut StdRng::seed_from_u64(0);
        for (data_count, fragment_count) in [(1, 4), (3, 7), (45, 99), (450, 1000), (1350, 3000)] {
            let lengths = [0, 1, 64 * data_count, 100_003].into_iter();
            for (payload_length, is_interleaved) in lengths.flat_map(|n| [(n, false), (n, true)]) {
                let payload: Vec<u8> = (0..payload_length).map(|_| random.random()).collect();
                let layout = PackLayout {
                    pack: Hash([1; 32]),
                    data_count,
                    fragment_count,
                    payload_length,
                    is_interleaved,
                };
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
    fn stripes_give_the_same_shards_as_one_encoding() {
        let shard_length = 2 * DECODING_STRIPE_BYTES + SHARD_ALIGNMENT;
        let mut payload = vec![0; 45 * shard_length];
        StdRng::seed_from_u64(0).fill(&mut payload[..]);
        let expected = reed_solomon_simd::encode(45, 54, payload.chunks(shard_length)).unwrap();
        let payload_length = payload.len();
        let layout = PackLayout {
            pack: Hash([1; 32]),
            data_count: 45,
            fragment_count: 99,
            payload_length,
            is_interleaved: false,
        };
        let fragments = layout.encode_fragments(payload.clone()).unwrap();
        let shards = fragments.iter().map(|object| Fragment::parse(object.bytes()).unwrap().shard);
        let shards: BTreeMap<_, _> = shards.enumerate().skip(45).collect();
        assert!(shards.values().eq(&expected));
        assert!(layout.decode_payload(&shards) == Some(payload));
    }

    /// The library picks one of two codes from the counts, and its arithmetic from the processor.
    /// Stored fragments must decode after an upgrade, and on another machine.
    #[test]
    fn fragments_are_stable() {
        assert_eq!(
            [false, true].map(hash_sample_fragments),
            [
                "918d0b5c057a74650d94b21d27d150c14fb6f6d11ee199dae79aa964bfd8ccce",
                "3bf1cc975d1f1046ac71a0aaa018594526076f04933087acf680e9165b4b42a2"
            ]
        );
    }

    fn hash_sample_fragments(is_interleaved: bool) -> String {
        let mut hashes = Vec::new();
        for (data_count, fragment_count) in
            [(1, 7), (3, 7), (4, 7), (6, 8), (270, 800), (450, 1000)]
        {
            let payload: Vec<u8> = (0..50_000u32).flat_map(u32::to_le_bytes).collect();
            let payload_length = payload.len();
            let layout = PackLayout {
                pack: Hash([1; 32]),
                data_count,
                fragment_count,
                payload_length,
                is_interleaved,
            };
            let fragments = layout.encode_fragments(payload).unwrap();
            hashes.extend(fragments.iter().flat_map(|fragment| fragment.handle().hash.0));
        }
        Object::from_blob(hashes).handle().hash.to_string()
    }

    #[test]
    fn any_pieces_decode_from_their_rows_alone() {
        let random = &mut StdRng::seed_from_u64(0);
        for (data_count, fragment_count) in [(1, 4), (3, 7), (45, 99)].repeat(20) {
            let create_piece = |_| {
                let mut bytes =
                    vec![0; random.random_range(0..40_000) >> random.random_range(0..12)];
                random.fill(&mut bytes[..]);
                let object = Object::from_blob(bytes);
                let (handle, bytes) = (object.handle(), object.bytes().clone());
                Piece { handle, position: random.random(), bytes }
            };
            let pieces = Vec::from_iter((0..150).map(create_piece));
            let (payload, extents) = encode_pieces(&pieces);
            let (pack, payload_length) = (Hash([1; 32]), payload.len());
            let layout = PackLayout {
                pack,
                data_count,
                fragment_count,
                payload_length,
                is_interleaved: true,
            };
            let mut fragments = layout.encode_fragments(payload).unwrap();
            fragments.shuffle(random);
            let is_selected = |(_, extent): &(Piece, Extent)| {
                random.random_bool(0.1) || extent.end == payload_length
            };
            let (pieces, extents): (Vec<_>, Vec<_>) =
                pieces.into_iter().zip(extents).filter(is_selected).unzip();
            let parts = Vec::from_iter(fragments[..data_count].iter().map(|whole| {
                let read = |range| Some(whole.bytes().slice(range).to_vec());
                let part = RowSelection::extract_fragment(&extents, read).unwrap();
                Fragment::parse(part.bytes()).unwrap()
            }));
            let shards = parts.iter().map(|part| (part.index, part.shard.clone())).collect();
            let payload = parts[0].layout.decode_payload(&shards).unwrap();
            let rows = RowSelection::new(data_count, &extents);
            assert!(payload.len() <= extents.iter().map(|e| e.len() + 2 * rows.row_bytes).sum());
            for (piece, extent) in pieces.into_iter().zip(&extents) {
                assert_eq!(rows.decode_piece(&payload, extent), Some(piece));
            }
        }
    }

    #[test]
    fn a_truncated_fragment_is_rejected() {
        let layout = PackLayout {
            pack: Hash([1; 32]),
            data_count: 2,
            fragment_count: 5,
            payload_length: 9,
            is_interleaved: true,
        };
        let bytes = layout.encode_fragments(vec![7; 9]).unwrap()[4].bytes().clone();
        assert_eq!(Fragment::parse(&bytes).map(|fragment| fragment.layout), Some(layout));
        assert!((0..bytes.len()).all(|length| Fragment::parse(&bytes.slice(..length)).is_none()));
    }
}
