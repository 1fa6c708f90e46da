//! A release removes the wrong outputs that workers stored for a run that never learned of them.

use crate::faulty_engine::{set_corruption, start_faulty_cluster};
use crate::harness::{TENANT, create_step, parse_graph};
use crate::invalidation::{add_suspect, disable_checks};
use crate::restoration::count_readable_objects;
use hashfold_control::Attachment;
use hashfold_model::Object;
use hashfold_node::JobOptions;

const REPORT_STEPS: u16 = 402;

#[tokio::test(start_paused = true)]
async fn a_release_removes_the_unreported_outputs_of_an_abandoned_run() {
    for is_cancelled in [false, true] {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        let (node, mut lines) =
            (cluster.get_gateway().clone(), vec![cluster.upload_module("toolbox").await]);
        let retained_step = create_step("output", "toolbox", "echo retained", &[]);
        let retained_hash =
            super::get_result(&cluster.run_lines(&[lines[0].clone(), retained_step]).await);
        let measure_bytes = async || node.replication().measure_stored_bytes(TENANT).await.unwrap();
        let initial_bytes = measure_bytes().await;
        for index in 0..50 {
            let leaf = format!("leaf-{index}");
            lines.push(create_step(&leaf, "toolbox", &format!("spin 20000000 sum {index}"), &[]));
            lines.push(create_step(&index.to_string(), "toolbox", "increment", &[&leaf]));
        }
        set_corruption(&engines[4..], |request| &*request.application.args[0] == "spin");
        cluster.network.block_method(0, REPORT_STEPS);
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        let wrong_hash = Object::from_blob("1000000000").handle().hash;
        crate::maintenance::wait_until("a worker stores a wrong output", async || {
            count_readable_objects(&cluster, &[wrong_hash]).await == 1
        })
        .await;
        if is_cancelled {
            node.jobs.cancel_job(TENANT, job).await.unwrap();
        }
        add_suspect(&cluster, 4).await;
        cluster.network.heal();
        cluster.wait_for_report(job).await;

        node.retention.release_job(TENANT, job).await.unwrap();
        // A release keeps the report.
        let expected_bytes = match node.control().get_job(job).unwrap().unwrap().end.unwrap().report
        {
            Attachment::Stored(report) => initial_bytes + report.size,
            Attachment::Inline(_) => initial_bytes,
        };
        assert_eq!(measure_bytes().await, expected_bytes, "is_cancelled = {is_cancelled}");
        assert_eq!(count_readable_objects(&cluster, &[retained_hash]).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn the_sweep_of_a_release_keeps_the_unreported_outputs_of_a_running_job() {
    let (mut cluster, _) = start_faulty_cluster(disable_checks).await;
    let (node, module) = (cluster.get_gateway().clone(), cluster.upload_module("toolbox").await);
    add_suspect(&cluster, 4).await;
    let failing_lines = [module.clone(), create_step("output", "toolbox", "exit 3", &[])];
    let failed_job = cluster.run_lines(&failing_lines).await.status.job;
    let values = Vec::from_iter((1000..1050).map(|value| value.to_string()));
    let mut lines = vec![module];
    for value in &values {
        lines.push(create_step(value, "toolbox", &format!("spin 20000000 sum {value}"), &[]));
    }
    let hashes = Vec::from_iter(values.into_iter().map(|v| Object::from_blob(v).handle().hash));
    cluster.network.block_method(0, REPORT_STEPS);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    crate::maintenance::wait_until("workers store outputs", async || {
        count_readable_objects(&cluster, &hashes).await >= 20
    })
    .await;

    node.retention.release_job(TENANT, failed_job).await.unwrap();
    assert!(node.control().get_job(job).unwrap().unwrap().end.is_none());
    cluster.network.heal();
    cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    assert_eq!(count_readable_objects(&cluster, &hashes).await, hashes.len());
}
