//! Takes the first steps of a large file, which can execute while the rest is parsed.

use super::{GraphFile, Retention};
use hashfold_model::Graph;

/// A smaller file is submitted in about the time that its prefix would take.
pub const MIN_PREFIXED_FILE_BYTES: usize = 64 << 20;
/// About 30,000 steps.
const PREFIX_STEP_BYTES: usize = 4 << 20;

/// The graph of the lines up to a little beyond the first `procedure` line. Returns `None` if one of
/// them is invalid, is a `file` line or names a later line, or if they are most of the file.
pub fn parse_prefix(bytes: &[u8]) -> Option<Graph> {
    let head = &bytes[..bytes.len() / 2];
    let first_step = memchr::memmem::find(head, br#""procedure""#)?;
    let end = memchr::memrchr(b'\n', head.get(..first_step + PREFIX_STEP_BYTES)?)?;
    GraphFile::parse(&bytes[..end]).ok()?.into_graph(Retention::Outputs).ok()
}
