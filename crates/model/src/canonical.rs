//! Primitives of the canonical encoding: little-endian integers and length-prefixed strings.

use crate::Hash;

/// Bytes or fields that have no canonical encoding.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct EncodingError(pub String);

pub(crate) fn write_count(output: &mut Vec<u8>, count: usize) {
    output.extend(u32::try_from(count).expect("inputs are limited to 4 GiB").to_le_bytes());
}

pub(crate) fn write_string(output: &mut Vec<u8>, text: &str) {
    write_count(output, text.len());
    output.extend_from_slice(text.as_bytes());
}

pub(crate) fn write_strings(output: &mut Vec<u8>, texts: &[String]) {
    write_count(output, texts.len());
    texts.iter().for_each(|text| write_string(output, text));
}

pub(crate) struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], EncodingError> {
        let (head, tail) = self.0.split_first_chunk().ok_or_else(create_truncation_error)?;
        self.0 = tail;
        Ok(*head)
    }

    pub fn read_u8(&mut self) -> Result<u8, EncodingError> {
        self.read_array().map(u8::from_le_bytes)
    }

    pub fn read_u32(&mut self) -> Result<u32, EncodingError> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub fn read_u64(&mut self) -> Result<u64, EncodingError> {
        self.read_array().map(u64::from_le_bytes)
    }

    pub fn read_hash(&mut self) -> Result<Hash, EncodingError> {
        self.read_array().map(Hash)
    }

    pub fn read_string(&mut self) -> Result<String, EncodingError> {
        let length = self.read_u32()? as usize;
        let bytes = self.0.split_off(..length).ok_or_else(create_truncation_error)?;
        String::from_utf8(bytes.to_vec()).map_err(|error| EncodingError(error.to_string()))
    }

    pub fn read_list<T>(
        &mut self,
        mut read_item: impl FnMut(&mut Self) -> Result<T, EncodingError>,
    ) -> Result<Vec<T>, EncodingError> {
        (0..self.read_u32()?).map(|_| read_item(self)).collect()
    }

    pub fn expect_end(&self) -> Result<(), EncodingError> {
        match self.0.len() {
            0 => Ok(()),
            count => Err(EncodingError(format!("{count} bytes follow the end of the encoding"))),
        }
    }
}

fn create_truncation_error() -> EncodingError {
    EncodingError("the encoding is truncated".into())
}
