//! Methods that the tests call.

use bytes::Bytes;
use hashfold_model::NodeIndex;
use hashfold_transport::{Lane, Rpc, Transport};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::sync::mpsc;

pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const URGENT: u16 = 0;
pub const SMALL: u16 = 1;
pub const BULK: u16 = 2;

/// Returns the caller's index and `payload`, after `delay`.
#[derive(Default, Serialize, Deserialize)]
pub struct Echo<const LANE_INDEX: u16> {
    pub payload: Bytes,
    pub delay: Duration,
}

impl<const LANE_INDEX: u16> Rpc for Echo<LANE_INDEX> {
    const METHOD: u16 = LANE_INDEX;
    const LANE: Lane = [Lane::Urgent, Lane::Small, Lane::Bulk][LANE_INDEX as usize];
    type Reply = (NodeIndex, Bytes);
}

pub fn create_echo(delay_ms: u64) -> Echo<SMALL> {
    Echo { payload: Bytes::new(), delay: Duration::from_millis(delay_ms) }
}

#[derive(Serialize, Deserialize)]
pub struct Note<const LANE_INDEX: u16>(pub Bytes);

impl<const LANE_INDEX: u16> Rpc for Note<LANE_INDEX> {
    const METHOD: u16 = 10 + LANE_INDEX;
    const LANE: Lane = Echo::<LANE_INDEX>::LANE;
    type Reply = ();
}

pub fn serve_echoes(transport: &Transport) {
    async fn echo<const N: u16>(from: NodeIndex, request: Echo<N>) -> (NodeIndex, Bytes) {
        if !request.delay.is_zero() {
            tokio::time::sleep(request.delay).await;
        }
        (from, request.payload)
    }
    transport.register(echo::<URGENT>);
    transport.register(echo::<SMALL>);
    transport.register(echo::<BULK>);
}

pub fn collect_notes<const N: u16>(
    transport: &Transport,
) -> mpsc::UnboundedReceiver<(NodeIndex, Bytes)> {
    let (sender, receiver) = mpsc::unbounded_channel();
    transport.register(move |from, note: Note<N>| {
        let _ = sender.send((from, note.0));
        async {}
    });
    receiver
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let polling = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, polling).await.expect("the condition holds within TIMEOUT");
}
