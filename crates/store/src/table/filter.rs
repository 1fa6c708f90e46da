//! A blocked Bloom filter: a query reads one 32-byte bucket, with about 0.6% false positives.

const BITS_PER_KEY: u64 = 12;
const BUCKET_BYTES: usize = 32;
/// Larger runs have no filter, which bounds the filters of a table of any size to a few hundred
/// MB. Each such run adds one block read to a lookup that reaches it.
const MAX_KEY_COUNT: u64 = 1 << 26;

/// An empty filter admits every key.
pub struct Filter(pub Vec<u8>);

impl Filter {
    pub fn new(key_count: u64) -> Self {
        let bit_count = if key_count > MAX_KEY_COUNT { 0 } else { key_count * BITS_PER_KEY };
        Self(vec![0; (bit_count as usize / 8).next_multiple_of(BUCKET_BYTES)])
    }

    /// The byte offset and mask of one bit in each 32-bit word of the key's bucket.
    fn select_bits(&self, digest: u64) -> impl Iterator<Item = (usize, u8)> + use<> {
        let bucket = ((digest >> 32) * (self.0.len() / BUCKET_BYTES) as u64) >> 32;
        let bits = digest.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
        (0..if self.0.is_empty() { 0 } else { 8 }).map(move |word| {
            let bit = (bits >> (5 * word)) as usize % 32;
            (bucket as usize * BUCKET_BYTES + 4 * word + bit / 8, 1 << (bit % 8))
        })
    }

    pub fn insert(&mut self, digest: u64) {
        self.select_bits(digest).for_each(|(offset, mask)| self.0[offset] |= mask);
    }

    pub fn may_contain(&self, digest: u64) -> bool {
        self.select_bits(digest).all(|(offset, mask)| self.0[offset] & mask != 0)
    }
}
