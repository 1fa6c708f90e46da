//! Collects a result that is written to standard output: in memory, or in a file once it is too large
//! for the node's memory cache, which would have to write it to the disk anyway.

use crate::file_mapping::FileMapping;
use crate::free_space::check_free_space;
use crate::meter::reserve_buffer;
use bytes::Bytes;
use hashfold_model::{Abort, Hash, Object};
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

const WRITE_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct SpillOptions {
    pub directory: PathBuf,
    /// A larger result moves to an unnamed file in `directory`.
    pub threshold_bytes: u64,
    /// The free space that such files leave on their file system.
    pub reserve_bytes: u64,
}

/// The hash of what was written detects a disk that returns other bytes (I9).
struct SpilledOutput {
    writer: BufWriter<SpillFile>,
    hasher: blake3::Hasher,
}

struct SpillFile {
    file: File,
    reserve_bytes: u64,
}

impl Write for SpillFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Concurrent steps can exceed the reserve by one write each.
        let bytes = &bytes[..bytes.len().min(WRITE_BUFFER_BYTES)];
        check_free_space(&self.file, bytes.len() as u64, self.reserve_bytes)?;
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

pub struct StandardOutput<'a> {
    spill_options: Option<&'a SpillOptions>,
    buffer: Vec<u8>,
    spilled: Option<Box<SpilledOutput>>,
}

/// `size_bytes` is the length of the result so far.
fn convert_error(error: io::Error, size_bytes: u64) -> Abort {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Abort::DiskFull { size_bytes },
        _ => Abort::Transient(format!("cannot keep the step's result in a file: {error}")),
    }
}

impl<'a> StandardOutput<'a> {
    pub fn new(spill_options: Option<&'a SpillOptions>) -> Self {
        Self { spill_options, buffer: Vec::new(), spilled: None }
    }

    /// Prepares for `length` more bytes, and returns how many bytes will then be in the file.
    pub fn spill_if_large(&mut self, length: u64) -> Result<u64, Abort> {
        let total_bytes = self.buffer.len() as u64 + length;
        if let Some(options) = self.spill_options.take_if(|o| total_bytes > o.threshold_bytes) {
            let file = tempfile::tempfile_in(&options.directory)
                .map_err(|error| convert_error(error, total_bytes))?;
            let file = SpillFile { file, reserve_bytes: options.reserve_bytes };
            let writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, file);
            self.spilled = Some(Box::new(SpilledOutput { writer, hasher: blake3::Hasher::new() }));
            let buffer = std::mem::take(&mut self.buffer);
            self.append_bytes(&buffer)?;
        }
        Ok(self.spilled.as_ref().map_or(0, |spilled| spilled.hasher.count() + length))
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<(), Abort> {
        if let Some(spilled) = &mut self.spilled {
            spilled.hasher.update(bytes);
            return spilled
                .writer
                .write_all(bytes)
                .map_err(|error| convert_error(error, spilled.hasher.count()));
        }
        let length = self.buffer.len() + bytes.len();
        reserve_buffer(&mut self.buffer, length as u64)?;
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    pub fn take_object(&mut self) -> Result<Object, Abort> {
        match self.spilled.take() {
            Some(spilled) => {
                let size_bytes = spilled.hasher.count();
                spilled.into_object().map_err(|error| convert_error(error, size_bytes))
            }
            // A cache would not account for the buffer's spare capacity.
            None => Ok(Object::from_blob(std::mem::take(&mut self.buffer).into_boxed_slice())),
        }
    }
}

impl SpilledOutput {
    fn into_object(self) -> io::Result<Object> {
        let mapping =
            FileMapping::new(&self.writer.into_inner()?.file, self.hasher.count() as usize)?;
        let object = Object::from_mapped_blob(Bytes::from_owner(mapping));
        if object.handle().hash != Hash::from(self.hasher.finalize()) {
            return Err(io::Error::other("the disk returned other bytes than were written"));
        }
        Ok(object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    fn write_output(options: &SpillOptions) -> StandardOutput<'_> {
        let mut output = StandardOutput::new(Some(options));
        for (bytes, expected_file_bytes) in [(b"abc", 0), (b"def", 6), (b"ghi", 9)] {
            assert_eq!(output.spill_if_large(3), Ok(expected_file_bytes));
            output.append_bytes(bytes).unwrap();
        }
        output
    }

    #[test]
    fn a_spilled_result_is_unchanged_or_refused() {
        let options =
            SpillOptions { directory: std::env::temp_dir(), threshold_bytes: 4, reserve_bytes: 0 };
        assert_eq!(write_output(&options).take_object().unwrap().bytes(), &b"abcdefghi"[..]);

        let mut output = write_output(&options);
        let writer = &mut output.spilled.as_mut().unwrap().writer;
        writer.flush().unwrap();
        writer.get_ref().file.write_all_at(b"x", 1).unwrap();
        assert!(matches!(output.take_object(), Err(Abort::Transient(_))));
    }

    #[test]
    fn a_large_spilled_result_is_marked_for_verification() {
        let directory = std::env::temp_dir();
        let options = SpillOptions { directory, threshold_bytes: 4, reserve_bytes: 0 };
        let mut output = write_output(&options);
        output.append_bytes(&vec![0; 2 << 20]).unwrap();
        assert!(output.take_object().unwrap().is_mapped());
    }

    #[test]
    fn an_unreadable_spilled_result_fails_its_verification_and_not_the_process() {
        let directory = std::env::temp_dir();
        let options = SpillOptions { directory, threshold_bytes: 4, reserve_bytes: 0 };
        let mut output = write_output(&options);
        output.append_bytes(&vec![1; 2 << 20]).unwrap();
        let file = output.spilled.as_ref().unwrap().writer.get_ref().file.try_clone().unwrap();
        let object = output.take_object().unwrap();
        // A page beyond the end of its file raises the same signal as a read error.
        file.set_len(0).unwrap();
        assert_ne!(Object::from_blob(object.bytes().to_vec()).handle(), object.handle());
    }

    #[test]
    fn a_spilled_result_does_not_use_the_reserve() {
        let directory = std::env::temp_dir();
        let options = SpillOptions { directory, threshold_bytes: 4, reserve_bytes: u64::MAX };
        assert!(matches!(
            write_output(&options).take_object(),
            Err(Abort::DiskFull { size_bytes: 9 })
        ));
    }
}
