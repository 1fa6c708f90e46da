//! Durable objects: their replicas, and the records that locate them and grant them to tenants.
//!
//! A record is written only after its object's replicas are synced, and a tree's record only after
//! its entries' records. So a crash can leave copies without a record, but never the reverse.

mod collection;
mod fanout;
mod grant;
mod incoming;
mod inventory;
mod locate;
mod peer_meters;
mod persist;
mod phases;
mod quota;
mod record;
mod replicas;
mod restore;
mod revoked;
mod stream;
mod sweep;
mod tombstones;
mod upload;

pub use collection::Collector;
pub use fanout::{Fanout, ReplacementLimit};
pub use grant::{FencingToken, Grant, GrantState, UNKNOWN_PIN};
pub use incoming::{IncomingUploads, UploadWriter};
pub use locate::create_location;
pub use peer_meters::SendingSpeed;
pub use phases::UploadPhases;
pub use quota::Accounts;
pub use record::{ObjectRecord, Placement};
pub use replicas::Offer;
pub use revoked::RevokedUpload;
pub use stream::check_hash;
pub use upload::group_by_height;

use crate::state::State;
use std::sync::Arc;

pub fn register_handlers(state: &Arc<State>) {
    state.serve(replicas::handle_store_replicas);
    state.serve(incoming::handle_check_space);
    state.serve(incoming::handle_write_chunk);
    state.serve(incoming::handle_finish);
    state.serve(incoming::handle_abort);
    state.serve(inventory::handle_read_inventory);
    state.serve(quota::handle_reserve_storage);
    state.serve(quota::handle_release_storage);
    state.tasks.spawn(quota::record_accounting_views(state.clone()));
}
