//! Jobs that lose their coordinator, workers and intermediates.

use crate::harness::{Cluster, TENANT, create_reduction, create_step, parse_graph};
use hashfold_control::Attachment;
use hashfold_model::Object;
use hashfold_node::{Answer, AnswerStatus, JobOptions, JobReport, JobState};
use serde_json::json;
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn job_survives_its_coordinator_and_another_node_at_the_same_price() {
    let mut prices = Vec::new();
    for crashed_nodes in [&[][..], &[0, 3]] {
        let mut cluster = Cluster::start(5).await;
        // Workers report when their steps stop finishing, so one step must outlast the others.
        let get_fuel = |index| if index == 0 { 200_000_000 } else { 2_000_000 };
        let mut lines =
            create_reduction(256, |index| format!("spin {} sum {index}", get_fuel(index)));
        lines.push(cluster.upload_module("toolbox").await);
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        let node = cluster.get_gateway();
        node.jobs.wait_until_accepted(TENANT, job).await.unwrap();
        while cluster.sum_loads(|load| load.execution_count) < 100 {
            sleep(Duration::from_millis(5)).await;
        }
        crashed_nodes.iter().for_each(|node| cluster.crash_node(*node));
        let report = cluster.wait_for_report(job).await;
        cluster.assert_answers(&lines, &report);
        assert_eq!(report.status.coordinator == 0, crashed_nodes.is_empty());
        prices.push(report.status.totals.price);
    }
    assert_eq!(prices[1], prices[0]);
}

#[tokio::test(start_paused = true)]
async fn intermediates_lost_in_a_power_failure_are_recomputed_free_of_charge() {
    let mut cluster = Cluster::start(5).await;
    let mut lines =
        vec![cluster.upload_module("toolbox").await, create_step("0", "toolbox", "sum 0", &[])];
    for index in 1..200 {
        lines.push(create_step(
            &index.to_string(),
            "toolbox",
            "increment",
            &[&(index - 1).to_string()],
        ));
    }
    cluster.run_checked(&lines).await;
    (0..5).for_each(|node| cluster.crash_node(node));
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    lines.push(create_step("branch", "toolbox", "sum 1000", &["150"]));
    assert_eq!(cluster.run_checked(&lines).await.status.totals.execution_count, 1);
}

#[tokio::test(start_paused = true)]
async fn awaiting_step_resumes_after_nodes_crash() {
    for crashed_nodes in [[0, 1], [2, 3], [4, 1]] {
        let mut cluster = Cluster::start(5).await;
        let module = cluster.upload_module("recursion").await;
        let lines = [module, create_step("step", "recursion", "await-each 100", &[])];
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        sleep(Duration::from_millis(100)).await;
        assert!(cluster.get_gateway().control().get_job(job).unwrap().unwrap().end.is_none());
        crashed_nodes.iter().for_each(|node| cluster.crash_node(*node));
        cluster.assert_answers(&lines, &cluster.wait_for_report(job).await);
    }
}

/// Only the job's coordinator has the literal, and the run that misses it is two awaits below.
#[tokio::test(start_paused = true)]
async fn literal_of_a_nested_lazy_argument_is_restored() {
    let mut cluster = Cluster::start(3).await;
    let lines = [
        cluster.upload_module("recursion").await,
        cluster.upload_module("toolbox").await,
        json!({"name": "literal", "text": "41"}),
        create_step("gate", "toolbox", "sum 1", &["literal"]),
        create_step("delay", "toolbox", "spin 50000000 sum 0", &[]),
        json!({"name": "inner", "procedure": "recursion", "args": ["wait", "1"],
               "inputs": {"delay": "delay"}, "thunks": {"gate": "gate"}}),
        json!({"name": "outer", "procedure": "recursion", "args": ["wait", "2"],
               "thunks": {"gate": "inner"}}),
    ];
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    sleep(Duration::from_millis(100)).await;
    let [literal, gate] = ["41", "42"].map(|text| Object::from_blob(text).handle().hash);
    for node in cluster.nodes.values() {
        assert_eq!(node.store().find_handle(&gate), None);
        node.store().remove_objects(&[literal]).unwrap();
    }
    let report = cluster.wait_for_report(job).await;
    assert_eq!(report.status.state, JobState::Succeeded);
    cluster.assert_answers(&lines, &report);
}

#[tokio::test(start_paused = true)]
async fn tree_whose_entries_evict_one_another_is_read() {
    let mut cluster = Cluster::start_with_options(2, |options| {
        // The coordinator pins what was found missing, so it must not execute.
        if options.control.descriptor.address.starts_with("node-0") {
            (options.slot_count, options.control.descriptor.slot_count) = (0, 0);
        }
        (options.memory_cache_bytes, options.disk_cache_bytes) = (16 << 10, 4 << 20);
    })
    .await;
    let mut lines = [
        cluster.upload_module("toolbox").await,
        cluster.upload_blob("input", (0..6_000_000).map(|n| (n % 251) as u8).collect(), 0).await,
        create_step("parts", "toolbox", "split 4", &["input"]),
        create_step("checksum", "toolbox", "checksum", &["parts"]),
    ];
    lines[2]["result"] = json!("directory");
    assert_eq!(cluster.run_checked(&lines).await.status.state, JobState::Succeeded);
}

#[tokio::test(start_paused = true)]
async fn cancelled_job_ends_without_outputs() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = create_reduction(1024, |index| format!("spin 2000000 sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
    cluster.nodes[&2].jobs.cancel_job(TENANT, job).await.unwrap();
    let report = cluster.wait_for_report(job).await;
    assert_eq!((report.status.state, report.outputs.len()), (JobState::Cancelled, 0));
}

#[tokio::test(start_paused = true)]
async fn submitted_job_returns_its_bytes_when_a_minority_is_lost_after_it_finished() {
    let mut cluster = Cluster::start(7).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..300 {
        let input = format!("input-{index}");
        lines.push(cluster.upload_blob(&input, index.to_string().into(), index % 7).await);
        lines.push(create_step(&format!("output-{index}"), "toolbox", "sum 1000", &[&input]));
    }
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let JobReport { outputs: expected, usage, .. } = cluster.wait_for_report(job).await;
    let end = cluster.get_gateway().control().get_job(job).unwrap().unwrap().end.unwrap();
    let Attachment::Stored(report) = end.report else { panic!("the report is inline") };
    let has_report = |node: &u32| cluster.nodes[node].store().is_durable(&report.hash);
    let holders: Vec<u32> = (0..7).filter(has_report).collect();
    assert_eq!(holders.len(), 3);
    for node in cluster.nodes.values() {
        node.store().remove_objects(&[report.hash]).unwrap();
    }
    holders.into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let count_lost_outputs = || {
        let is_lost = |answer: &&Answer| {
            let AnswerStatus::Ok(handle) = answer.status else { panic!("{answer:?}") };
            !cluster.nodes.values().any(|node| node.store().is_durable(&handle.hash))
        };
        expected.iter().filter(is_lost).count()
    };
    assert!(count_lost_outputs() > 0);

    let report = cluster.wait_for_report(job).await;
    assert_eq!(report.outputs, expected);
    assert_eq!(format!("{:?}", report.usage), format!("{usage:?}"));
    assert_eq!(count_lost_outputs(), 0);
}

#[tokio::test(start_paused = true)]
async fn accepted_step_is_evaluated_when_the_description_of_its_first_job_is_lost() {
    let mut cluster = Cluster::start(7).await;
    let mut lines = create_reduction(256, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let graph = parse_graph(&lines);
    // The two jobs must have different descriptions.
    lines.push(create_step("other", "toolbox", "echo other", &[]));
    let job = cluster.run_lines(&lines).await.status.job;
    let entry = cluster.get_gateway().control().get_job(job).unwrap().unwrap();
    assert_eq!(entry.coverage, None);
    let Attachment::Stored(description) = entry.spec.description else { panic!("it is inline") };
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&graph, options).await;
    cluster.wait_for_report(job).await;

    sleep(Duration::from_secs(5)).await;
    let has_description = |node: &u32| cluster.nodes[node].store().is_durable(&description.hash);
    let holders: Vec<u32> = (0..7).filter(has_description).collect();
    holders.into_iter().for_each(|node| cluster.crash_node(node));
    for node in cluster.nodes.values() {
        node.store().remove_objects(&[description.hash]).unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    for computation in &graph.compute_hashes()[..10] {
        let answer = cluster.get_gateway().jobs.evaluate_step(TENANT, *computation).await.unwrap();
        assert!(matches!(answer.status, AnswerStatus::Ok(_)), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_job_is_free_after_every_replica_of_some_records_is_lost() {
    let mut cluster = Cluster::start(7).await;
    let mut lines = create_reduction(256, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let (graph, options) =
        (parse_graph(&lines), JobOptions { execute_twice: true, ..JobOptions::default() });
    let job = cluster.submit_graph(&graph, options.clone()).await;
    cluster.get_gateway().jobs.wait_until_accepted(TENANT, job).await.unwrap();
    assert!(cluster.wait_for_report(job).await.status.totals.price > 0);
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let job = cluster.submit_graph(&graph, options).await;
    let report = cluster.wait_for_report(job).await;
    cluster.assert_answers(&lines, &report);
    assert_eq!((report.status.totals.price, report.usage.len()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn input_is_restored_when_its_last_live_holder_lacks_it() {
    let mut cluster = Cluster::start(7).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for input in ["1", "2"] {
        lines.push(cluster.upload_blob(input, input.into(), 0).await);
    }
    lines.push(create_step("output", "toolbox", "sum", &["1", "2"]));
    let options = JobOptions { requires_acceptance: true, ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    cluster.wait_for_report(job).await;
    (4..7).for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let hashes = ["1", "2"].map(|input| Object::from_blob(input).handle().hash);
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&hashes).unwrap());

    let node = cluster.get_gateway();
    let locations = node.storage.locate_or_restore_objects(TENANT, &hashes).await;
    let locations: Vec<_> = locations.into_iter().map(Result::unwrap).collect();
    assert!(locations.iter().all(|location| location.holders.contains(&0)));
    assert_eq!(
        node.storage.read_or_restore_range(TENANT, &locations[0], 0, 1).await,
        Ok("1".into())
    );
    cluster.nodes.values().for_each(|node| node.store().remove_objects(&hashes).unwrap());
    assert_eq!(node.storage.fetch_or_restore_objects(TENANT, &locations).await, Ok(()));
}
