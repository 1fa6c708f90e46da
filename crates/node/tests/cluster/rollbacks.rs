//! Disks that are restored from old copies, so that the control log and the records disagree.

use crate::harness::{Cluster, create_step};
use std::ops::Range;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Crashes every node, and starts `nodes`.
async fn restart_nodes(cluster: &mut Cluster, nodes: Range<u32>) {
    for node in Vec::from_iter(cluster.nodes.keys().copied()) {
        cluster.crash_node(node);
    }
    for node in nodes {
        cluster.start_node(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_rolling_backup_reports_its_losses() {
    for is_interrupted in [false, true] {
        let mut cluster = Cluster::start(7).await;
        let toolbox = cluster.upload_module("toolbox").await;
        let (mut snapshots, mut jobs) = (Vec::new(), Vec::new());
        for node in 0..7 {
            for index in 0..8 {
                let bytes = vec![1; 30_000 + 8 * node as usize + index];
                let input = cluster.upload_scattered_blob("input", bytes).await;
                let step = create_step("length", "toolbox", "length", &["input"]);
                jobs.push(cluster.run_lines(&[toolbox.clone(), input, step]).await.status.job);
            }
            cluster.crash_node(node);
            snapshots.push(cluster.get_disk(node).take_snapshot());
            cluster.start_node(node).await;
            sleep(Duration::from_secs(100)).await;
        }
        restart_nodes(&mut cluster, 0..0).await;
        cluster.disks.iter().zip(&snapshots).for_each(|(disk, snapshot)| disk.roll_back(snapshot));
        restart_nodes(&mut cluster, 0..7).await;
        if is_interrupted {
            // The disks no longer look old, and the ledger does not have the rollback yet.
            while cluster.get_gateway().control().get_status().leader.is_none() {
                sleep(Duration::from_micros(100)).await;
            }
            restart_nodes(&mut cluster, 0..7).await;
        }
        sleep(Duration::from_secs(200)).await;

        let maintenance = &cluster.get_gateway().maintenance;
        let has_lost_segments = async || {
            let blockers = maintenance.list_stop_blockers(None).await;
            blockers.iter().any(|blocker| blocker.contains("lost all their holders"))
        };
        for job in jobs {
            timeout(Duration::from_secs(100), cluster.wait_for_report(job)).await.unwrap();
        }
        assert!(has_lost_segments().await);
        maintenance.acknowledge_loss().await.unwrap();
        assert!(!has_lost_segments().await);
    }
}
