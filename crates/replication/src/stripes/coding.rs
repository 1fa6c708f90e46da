//! Encodes and decodes one row of a stripe.

use bytes::Bytes;
use hashfold_model::{CHUNK_BYTES, Stripe, StripeCode};
use hashfold_store::Cell;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use std::{collections::BTreeMap, ops::Range};

/// Cells are coded in slices of this length, which keeps the library's memory in the processor's
/// cache. The result does not depend on it.
const ENCODING_SLICE_BYTES: usize = 16 << 10;
/// Larger, because each decoded slice has a high fixed cost.
const DECODING_SLICE_BYTES: usize = 256 << 10;
/// An odd multiple of the library's block of 64 bytes, so that an error that repeats in every slice
/// does not cancel itself.
const SIGNATURE_BYTES: usize = 67 * 64;

fn split_range(length: usize, part_length: usize) -> impl Iterator<Item = Range<usize>> {
    (0..length).step_by(part_length).map(move |start| start..length.min(start + part_length))
}

/// Cuts or pads the concatenation of `parts` to `length`, and splits it every `part_length` bytes.
fn regroup_bytes(parts: Vec<Bytes>, length: usize, part_length: usize) -> Vec<Bytes> {
    if parts.iter().map(Bytes::len).eq(split_range(length, part_length).map(|range| range.len())) {
        return parts;
    }
    let mut bytes = Vec::with_capacity(length + part_length);
    parts.iter().for_each(|part| bytes.extend_from_slice(part));
    bytes.resize(length, 0);
    let bytes = Bytes::from(bytes);
    split_range(length, part_length).map(|range| bytes.slice(range)).collect()
}

fn compute_parity(code: StripeCode, data: &[Bytes]) -> Option<Vec<Bytes>> {
    let (length, parity_count) = (data.first()?.len(), code.parity_count.into());
    let mut parity = Vec::from_iter((0..parity_count).map(|_| Vec::with_capacity(length)));
    let mut encoder = ReedSolomonEncoder::new(data.len(), parity_count, 64).ok()?;
    for slice in split_range(length, ENCODING_SLICE_BYTES) {
        encoder.reset(data.len(), parity_count, slice.len()).ok()?;
        data.iter().try_for_each(|cell| encoder.add_original_shard(&cell[slice.clone()])).ok()?;
        for (cell, bytes) in parity.iter_mut().zip(encoder.encode().ok()?.recovery_iter()) {
            cell.extend_from_slice(bytes);
        }
    }
    Some(parity.into_iter().map(Bytes::from).collect())
}

/// The XOR of the cell's blocks. The code is linear, so the signatures of a row are a code word too.
fn compute_signature(cell: &Cell) -> Bytes {
    let mut signature = vec![0; SIGNATURE_BYTES];
    for block in cell.bytes.chunks(SIGNATURE_BYTES) {
        signature.iter_mut().zip(block).for_each(|(sum, byte)| *sum ^= byte);
    }
    signature.into()
}

fn is_parity_consistent(code: StripeCode, cells: &[Cell]) -> bool {
    let signatures = Vec::from_iter(cells.iter().map(compute_signature));
    let (data, parity) = signatures.split_at(code.data_count.into());
    compute_parity(code, data).is_some_and(|expected| expected == parity)
}

/// Returns the cells of `row`, which has `chunks`, or `None` if faulty memory has damaged the parity.
///
/// No blob hash covers parity. So the checksums are computed first, and the parity is then checked
/// against the data cells. The caller must hash [`split_chunks`] of those cells afterwards.
pub fn encode_row(code: StripeCode, row: u64, chunks: Vec<Bytes>) -> Option<Vec<Cell>> {
    let cell_bytes = code.compute_cell_bytes(chunks.iter().map(|c| c.len() as u64).sum()) as usize;
    let mut parts = regroup_bytes(chunks, cell_bytes * usize::from(code.data_count), cell_bytes);
    parts.extend(compute_parity(code, &parts)?);
    let cells = Vec::from_iter((0..).zip(parts).map(|(index, bytes)| Cell::new(index, row, bytes)));
    if !is_parity_consistent(code, &cells) {
        tracing::error!(row, "the parity of a row is wrong; this node's memory may be faulty");
        return None;
    }
    Some(cells)
}

/// The chunks in the `cells` of a row that has `row_bytes` of its blob.
pub fn split_chunks(code: StripeCode, cells: &[Cell], row_bytes: usize) -> Vec<Bytes> {
    let data = cells.iter().take(code.data_count.into()).map(|cell| cell.bytes.clone());
    regroup_bytes(data.collect(), row_bytes, CHUNK_BYTES as usize)
}

/// Returns the unverified chunks of `row`, from any `data_count` of its `cells` by shard index.
pub fn decode_row(stripe: &Stripe, row: u64, mut cells: BTreeMap<u8, Bytes>) -> Option<Vec<Bytes>> {
    let (code, length) = (stripe.code, stripe.get_cell_bytes(row) as usize);
    let (data_count, parity_count) = (code.data_count.into(), code.parity_count.into());
    if (0..code.data_count).any(|index| !cells.contains_key(&index)) {
        let mut decoded = BTreeMap::<u8, Vec<u8>>::new();
        let mut decoder = ReedSolomonDecoder::new(data_count, parity_count, 64).ok()?;
        for slice in split_range(length, DECODING_SLICE_BYTES) {
            decoder.reset(data_count, parity_count, slice.len()).ok()?;
            for (index, cell) in &cells {
                let (index, bytes) = (usize::from(*index), cell.get(slice.clone())?);
                match index.checked_sub(data_count) {
                    Some(parity_index) => decoder.add_recovery_shard(parity_index, bytes).ok()?,
                    None => decoder.add_original_shard(index, bytes).ok()?,
                }
            }
            for (index, bytes) in decoder.decode().ok()?.restored_original_iter() {
                let cell = decoded.entry(index as u8).or_insert_with(|| Vec::with_capacity(length));
                cell.extend_from_slice(bytes);
            }
        }
        cells.extend(decoded.into_iter().map(|(index, bytes)| (index, bytes.into())));
    }
    let data = (0..code.data_count).map(|index| cells.remove(&index)).collect::<Option<_>>()?;
    let range = stripe.get_row_range(row);
    Some(regroup_bytes(data, (range.end - range.start) as usize, CHUNK_BYTES as usize))
}

#[cfg(test)]
mod tests {
    use super::*;
    use hashfold_model::Object;

    fn encode_blob(size_bytes: usize) -> (Stripe, Vec<Bytes>, Vec<Cell>) {
        let mut bytes = vec![0; size_bytes];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (blob, code) = (Object::from_blob(bytes), StripeCode::DEFAULT);
        let chunks = regroup_bytes(vec![blob.bytes().clone()], size_bytes, CHUNK_BYTES as usize);
        let cells = encode_row(code, 0, chunks.clone()).unwrap();
        (Stripe { handle: blob.handle(), code, position: 0 }, chunks, cells)
    }

    fn select_cells(cells: &[Cell], lost_mask: u32) -> BTreeMap<u8, Bytes> {
        let kept = (0..).zip(cells).filter(|(index, _)| lost_mask >> index & 1 == 0);
        kept.map(|(index, cell)| (index, cell.bytes.clone())).collect()
    }

    #[test]
    fn any_twelve_cells_decode_and_eleven_do_not() {
        let (stripe, chunks, cells) = encode_blob(49_000);
        for lost_mask in (0..1u32 << 16).filter(|mask| mask.count_ones() == 4) {
            assert!(decode_row(&stripe, 0, select_cells(&cells, lost_mask)).unwrap() == chunks);
        }
        assert!(decode_row(&stripe, 0, select_cells(&cells, 0b11111)).is_none());
    }

    #[test]
    fn rows_of_every_shape_decode() {
        for size_bytes in [1, 1 << 20, (5 << 20) + 1, (12 << 20) - 1, 12 << 20] {
            let (stripe, chunks, cells) = encode_blob(size_bytes);
            assert!(split_chunks(stripe.code, &cells, size_bytes) == chunks);
            assert!(decode_row(&stripe, 0, select_cells(&cells, 0x2821)).unwrap() == chunks);
        }
    }

    #[test]
    fn a_bit_that_flips_in_every_slice_of_any_cell_is_detected() {
        let (stripe, _, cells) = encode_blob(24 * ENCODING_SLICE_BYTES);
        for index in 0..cells.len() {
            let (mut cells, mut bytes) = (cells.clone(), cells[index].bytes.to_vec());
            bytes.iter_mut().step_by(ENCODING_SLICE_BYTES).for_each(|byte| *byte ^= 4);
            cells[index].bytes = bytes.into();
            assert!(!is_parity_consistent(stripe.code, &cells), "index = {index}");
        }
    }

    /// Stored shards must decode after an upgrade of the library, and on another processor.
    #[test]
    fn cells_are_stable() {
        let checksums = encode_blob(300_000).2.into_iter().map(|cell| cell.checksum);
        assert_eq!(checksums.fold(0, u64::wrapping_add), 7_714_943_588_874_433_911);
    }
}
