//! Scenarios that CI does not run, because they need minutes or many cores.

use crate::common::s3_server::{ACCESS_KEY_ID, S3Server, SECRET_ACCESS_KEY};
use crate::common::wait_until;
use crate::fixture::Fixture;
use crate::scenario::*;
use hashfold_history::AuditScope;
use nix::sys::signal::Signal;
use rand::RngExt;
use std::thread::sleep;
use std::time::Duration;

const BACKUP_URL: &str = "s3://data/backup";
/// On an overloaded machine no node becomes an outlier, so the scenario does not wait for that.
const SLOW_NODE_DETECTION_DURATION: Duration = Duration::from_secs(30);

/// Each round kills, stops, pauses or cuts off two nodes, and the next does not wait for their recovery.
/// In turn, they include the root of a job, the leader, or neither.
fn run_churn(fixture: &Fixture, round_count: usize) {
    let mut random = create_random();
    for round in 0..round_count {
        let first_nodes = match round % 3 {
            0 => vec![submit_long_job(fixture)],
            1 => vec![fixture.find_leader()],
            _ => Vec::new(),
        };
        let nodes = &shuffle_nodes(fixture, &mut random, &first_nodes)[..2];
        let fault_duration = Duration::from_millis(random.random_range(100..4000));
        match random.random_range(0..5) {
            0 => {
                fixture.signal_nodes(nodes, Signal::SIGSTOP);
                sleep(fault_duration);
                fixture.signal_nodes(nodes, Signal::SIGCONT);
            }
            1 => {
                partition_nodes(fixture, nodes);
                sleep(fault_duration);
                fixture.network.heal_links();
            }
            choice => {
                fixture
                    .stop_nodes(nodes, if choice == 2 { Signal::SIGTERM } else { Signal::SIGKILL });
                sleep(fault_duration);
                nodes.iter().for_each(|node| fixture.start_node(*node, &[]));
            }
        }
        // The nodes of this round may be unavailable together with those of the next.
        fixture.recorder.declare_outage();
    }
    fixture.restart_nodes();
}

#[test]
#[ignore = "takes minutes"]
fn promises_hold_under_steady_churn() {
    check_scenario(9, |fixture| run_churn(fixture, 25));
}

#[test]
#[ignore = "takes minutes and many cores"]
fn promises_hold_under_churn_in_a_grid_with_partitioned_jobs() {
    let mut fixture = Fixture::create(66, get_seed());
    fixture.min_partitioned_steps = Some("2".into());
    run_scenario(fixture, |fixture| run_churn(fixture, 9));
}

#[test]
#[ignore = "takes minutes and many cores"]
fn promises_hold_with_stripes() {
    check_scenario(20, |fixture| {
        let nodes = shuffle_nodes(fixture, &mut create_random(), &[]);
        let policy =
            ["cluster", "storage-policy", "--min-striped-size", "1MiB", "--results", "stripes"];
        fixture.run_operator_command(&nodes, &policy).expect_status(0);
        fixture.recorder.upload_large_blobs(&nodes, 20);
        let count_shards = |node: &usize| {
            let files =
                fixture.get_data_directory(*node).join("store").read_dir().unwrap().flatten();
            files
                .filter(|file| file.file_name().to_string_lossy().starts_with("objects.shard."))
                .count()
        };
        assert!(nodes.iter().map(count_shards).sum::<usize>() >= 16, "no blob is striped");
        std::thread::scope(|scope| {
            scope.spawn(|| (0..10).for_each(|_| fixture.recorder.upload_large_blobs(&nodes, 5)));
            run_churn(fixture, 6);
        });
        wait_until("the permission to stop a node", || {
            fixture.run_operator_command(&nodes, &["cluster", "ok-to-stop"]).status == Some(0)
        });
        fixture.destroy_nodes(&nodes[..2]);
        fixture.restart_nodes();
        fixture.wait_for_repair();
        fixture.destroy_nodes(&nodes[2..4]);
    });
}

/// Response times make a node an outlier only in a cluster of 24 nodes or more.
#[test]
#[ignore = "depends on the machine's load"]
fn promises_hold_with_slow_nodes() {
    check_scenario(25, |fixture| {
        let nodes = shuffle_nodes(fixture, &mut create_random(), &[fixture.find_leader()]);
        let slow_nodes = &nodes[..2];
        fixture.recorder.declare_outage();
        std::thread::scope(|scope| {
            let faults = scope.spawn(|| {
                sleep(SLOW_NODE_DETECTION_DURATION);
                for nodes in nodes[2..6].chunks(2) {
                    let status = fixture.get_status(nodes[0]).unwrap_or_default();
                    fixture.log_action(&format!(
                        "{slow_nodes:?} are slow; outliers: {}",
                        status["slow_nodes"]
                    ));
                    submit_long_job(fixture);
                    fixture.kill_nodes(nodes);
                    wait_for_progress(fixture);
                    fixture.restart_nodes();
                }
            });
            while !faults.is_finished() {
                fixture.send_signal(slow_nodes, Signal::SIGSTOP);
                sleep(Duration::from_millis(90));
                fixture.send_signal(slow_nodes, Signal::SIGCONT);
                sleep(Duration::from_millis(10));
            }
        });
        // Writes have gone to substitutes of the slow nodes.
        fixture.destroy_nodes(&nodes[2..4]);
    });
}

/// Audits the cluster that is restored from the backup, as if it were the original.
fn check_backup(start_options: &[&str]) {
    let mut fixture = Fixture::create(7, get_seed());
    let server = S3Server::start_conditional(&fixture.workspace.get_path("s3"));
    fixture.variables = vec![
        ("HASHFOLD_BUCKET_ENDPOINTS", server.endpoint.clone()),
        ("AWS_ENDPOINT_URL_S3", server.endpoint.clone()),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID.into()),
        ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY.into()),
    ];
    let nodes = fixture.list_other_nodes(&[]);
    fixture.restart_nodes();
    fixture.recorder.create_tenants(TENANT_COUNT).unwrap();
    fixture.recorder.run_under_load(CLIENT_COUNT, 0, || {
        wait_for_progress(&fixture);
        let arguments = [&["backup", "start", BACKUP_URL], start_options].concat();
        fixture.run_operator_command(&nodes, &arguments).expect_status(0);
        run_churn(&fixture, 9);
        wait_for_progress(&fixture);
        submit_long_job(&fixture);
    });
    wait_until("a current backup", || {
        let output = fixture.run_operator_command(&nodes, &["backup", "status"]);
        output.status == Some(0) && output.get_last_record()["is_current"] == true
    });
    fixture.destroy_nodes(&nodes);
    fixture.recorder.declare_restore();
    fixture.workspace.run_command(&["cluster", "permit-founding", "credentials"]).expect_status(0);
    let options = ["--restore-from", BACKUP_URL, "--take-over"];
    for node in nodes {
        fixture.start_node_with_options(node, &options[..2 + usize::from(node == 0)], &[]);
    }
    fixture.restart_nodes();
    fixture.check_promises(AuditScope::Everything);
}

#[test]
#[ignore = "takes minutes"]
fn promises_hold_after_the_restore_of_an_asynchronous_backup() {
    check_backup(&[]);
}

#[test]
#[ignore = "takes minutes"]
fn promises_hold_after_the_restore_of_a_synchronous_backup() {
    check_backup(&["--synchronous"]);
}
