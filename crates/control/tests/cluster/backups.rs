//! Exports of the state for a continuous backup.

use crate::harness::*;
use hashfold_control::{Capture, Command};

/// A round reads the records after the state, so they may have grants of such a tenant.
#[tokio::test(start_paused = true)]
async fn an_exported_state_has_the_tenants_that_were_created_during_its_round() {
    let cluster = Cluster::start(3).await;
    let control = cluster.get_control(0);
    let mut capture = Capture::start(control, 1).await.unwrap();
    let changes = capture.take_changes().await.unwrap();
    let initial_state = capture.encode_state(changes).await;

    let earlier_changes = capture.take_changes().await.unwrap();
    control.propose(Command::CreateTenant { name: "later".into() }).await.unwrap();
    let later_changes = capture.take_changes().await.unwrap();
    let expected_state = capture.encode_state(later_changes).await;
    assert_ne!(expected_state, initial_state);
    assert_eq!(capture.encode_state(earlier_changes).await, expected_state);
}
