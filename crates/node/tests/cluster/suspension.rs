//! A system suspend stops the monotonic clock, and must still end a lease.

use crate::harness::Cluster;
use std::{cell::Cell, time::Duration};

thread_local! {
    static SUSPENDED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

#[tokio::test(start_paused = true)]
async fn resumed_node_has_no_lease_until_it_hears_from_the_leader() {
    let cluster = Cluster::start_with_options(5, |options| {
        if options.control.descriptor.address == "node-4:1" {
            options.control.read_suspended_time = || SUSPENDED_TIME.get();
        }
    })
    .await;
    let control = cluster.nodes[&4].control();
    for suspended_s in [9, 18] {
        cluster.network.isolate_node(4);
        assert!(control.is_ready());
        SUSPENDED_TIME.set(Duration::from_secs(suspended_s));
        for _ in 0..100 {
            assert!(!control.is_ready());
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        cluster.network.heal();
        tokio::time::timeout(Duration::from_secs(60), control.wait_until_ready()).await.unwrap();
    }
}
