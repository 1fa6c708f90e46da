//! The SDK for Hashfold procedures that use references, thunks, tail calls and awaits.
//!
//! A procedure that only reads files and writes a result needs no SDK. Build for `wasm32-wasip1`.
//! Misuse, such as reading a reference or repeating an entry's name, fails the step with a message.
//!
//! ```no_run
//! use hashfold_guest::{Application, find_input, get_procedure, set_result};
//!
//! // Reads one entry of a large tree, then continues in a new step at the entry that it names.
//! let archive = find_input("archive").unwrap();
//! let latest = archive.select_path("latest").await_value().unwrap().read_to_vec();
//! let snapshot = archive.select_path(str::from_utf8(&latest).unwrap());
//! let summary = Application::new(get_procedure()).with_arg("summarize").with_input("0", snapshot);
//! set_result(summary.create_thunk());
//! ```

mod abi;
mod application;

pub use application::{Access, Application};

use std::{fmt, num::NonZeroU32};

/// Names a blob, a tree or a thunk within this execution.
///
/// Two handles may name the same object; compare their hashes.
#[derive(Clone, Copy, Debug)]
#[repr(transparent)]
pub struct Handle(NonZeroU32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Blob,
    Tree,
    Thunk,
}

/// An awaited thunk failed, or one of its arguments did. The cause is not observable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ThunkFailed;

impl fmt::Display for ThunkFailed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an awaited thunk failed")
    }
}

impl std::error::Error for ThunkFailed {}

impl Handle {
    pub fn kind(self) -> Kind {
        [Kind::Blob, Kind::Tree, Kind::Thunk][abi::get_kind(self) as usize]
    }

    /// False for a reference and for a thunk.
    pub fn is_readable(self) -> bool {
        abi::is_readable(self) != 0
    }

    /// The length of a blob, the total of a tree's blobs, or 0 for a thunk.
    pub fn size(self) -> u64 {
        abi::get_size(self)
    }

    /// The hash of an object, or the computation hash of a thunk.
    pub fn hash(self) -> [u8; 32] {
        let mut hash = [0; 32];
        abi::get_hash(self, &mut hash);
        hash
    }

    /// Fills `buffer` up to the end of a readable blob, and returns the number of bytes.
    pub fn read_at(self, offset: u64, buffer: &mut [u8]) -> usize {
        // SAFETY: the host writes at most `buffer.len()` bytes.
        unsafe { abi::read_blob(self, offset, buffer.as_mut_ptr(), buffer.len()) }
    }

    pub fn read_to_vec(self) -> Vec<u8> {
        let mut bytes = vec![0; self.size().try_into().expect("the blob fits in linear memory")];
        self.read_at(0, &mut bytes);
        bytes
    }

    /// The names in a readable tree, sorted by their bytes.
    pub fn list_entry_names(self) -> Vec<String> {
        let read_name = |index| {
            // SAFETY: the host writes at most `buffer.len()` bytes.
            read_string(|buffer| unsafe {
                abi::get_entry_name(self, index, buffer.as_mut_ptr(), buffer.len())
            })
        };
        (0..abi::get_entry_count(self)).map(read_name).collect()
    }

    /// An entry of a readable tree. It is readable too.
    pub fn find_entry(self, name: &str) -> Option<Handle> {
        abi::find_entry(self, name.as_ptr(), name.len())
    }

    /// The thunk for the entry at `path`, whose components are separated by `/`. `self` may be a
    /// reference or a thunk; only the trees on the path are transferred.
    pub fn select_path(self, path: &str) -> Handle {
        abi::create_path_selection(self, path.as_ptr(), path.len())
    }

    /// The thunk for a byte range. `self` may be a reference or a thunk.
    pub fn select_range(self, offset: u64, length: u64) -> Handle {
        abi::create_range_selection(self, offset, length)
    }

    /// Like [`await_values`], for one handle.
    pub fn await_value(self) -> Result<Handle, ThunkFailed> {
        await_values(&[self])[0]
    }
}

/// `fill_buffer` copies as much of the string as fits, and returns its full length.
fn read_string(fill_buffer: impl Fn(&mut [u8]) -> usize) -> String {
    let mut bytes = vec![0; fill_buffer(&mut [])];
    fill_buffer(&mut bytes);
    String::from_utf8(bytes).expect("names are UTF-8")
}

/// The running procedure's own module, for recursion.
pub fn get_procedure() -> Handle {
    abi::get_procedure()
}

/// The argument that is bound at the absolute path `path`.
pub fn find_argument(path: &str) -> Option<Handle> {
    abi::find_argument(path.as_ptr(), path.len())
}

/// The argument at `/in/KEY`: an entry of `inputs`, `references` or `thunks` in a graph file.
pub fn find_input(key: &str) -> Option<Handle> {
    find_argument(&["/in/", key].concat())
}

/// The paths of all arguments, sorted by their bytes.
pub fn list_argument_paths() -> Vec<String> {
    let read_path = |index| {
        // SAFETY: the host writes at most `buffer.len()` bytes.
        read_string(|buffer| unsafe {
            abi::get_argument_path(index, buffer.as_mut_ptr(), buffer.len())
        })
    };
    (0..abi::get_argument_count()).map(read_path).collect()
}

pub fn create_blob(bytes: impl AsRef<[u8]>) -> Handle {
    abi::create_blob(bytes.as_ref().as_ptr(), bytes.as_ref().len())
}

fn convert_entries(entries: &[(impl AsRef<str>, Handle)]) -> Vec<abi::Entry> {
    entries
        .iter()
        .map(|(name, handle)| abi::Entry { name: name.as_ref().into(), handle: *handle })
        .collect()
}

/// A tree of objects and references, in any order. It is readable if all its entries are.
pub fn create_tree(entries: &[(impl AsRef<str>, Handle)]) -> Handle {
    abi::create_tree(convert_entries(entries).as_ptr(), entries.len())
}

/// The thunk for the tree of the entries' values. Entries that are thunks are evaluated in parallel.
pub fn create_collection(entries: &[(impl AsRef<str>, Handle)]) -> Handle {
    abi::create_collection(convert_entries(entries).as_ptr(), entries.len())
}

/// Evaluates the thunks among `handles` in parallel, and returns their readable values in order.
/// Any other handle is returned as it is.
///
/// The platform may discard the procedure while it waits, and replay it from its start. Await many
/// thunks at once where possible, and end a long computation's phases with tail calls.
pub fn await_values(handles: &[Handle]) -> Vec<Result<Handle, ThunkFailed>> {
    let mut results = vec![None; handles.len()];
    // SAFETY: the host writes `handles.len()` handles, each of which may be null.
    unsafe { abi::await_handles(handles.as_ptr(), handles.len(), results.as_mut_ptr()) };
    results.into_iter().map(|result| result.ok_or(ThunkFailed)).collect()
}

/// Makes `handle` the result, in place of standard output or `/out`, if the procedure then exits
/// with status 0. A thunk is a tail call: the result is that thunk's.
pub fn set_result(handle: Handle) {
    abi::set_result(handle);
}
