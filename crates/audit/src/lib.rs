//! What a regulator uses: signed receipts, bundles, offline replay and provenance.
//!
//! Nothing here contacts a cluster. `docs/auditing.md` specifies the formats.

mod array_values;
mod bundle;
mod differences;
mod envelope;
mod object_files;
mod provenance;
mod receipt;
mod replay;

pub use array_values::{ArrayComparison, ArrayMetadata, METADATA_NAME, list_tile_steps};
pub use bundle::{
    BlobWriter, Bundle, BundleError, BundleWriter, Manifest, list_ancestry, list_contents,
};
pub use differences::{Difference, find_first_differences, trace_differences};
pub use envelope::{Envelope, PublicKey, SignatureError, Signer};
pub use provenance::{Provenance, Source, StoredObjects};
pub use receipt::{Receipt, ReceiptArgument};
pub use replay::{Ceilings, Replay, ReplayError, replay_bundle};
