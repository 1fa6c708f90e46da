//! Memoization, early cutoff, placement, errors and prices of graphs that are known in advance.

use crate::harness::{Cluster, TENANT, create_reduction, create_step, get_error, parse_graph};
use hashfold_model::{Object, Tree, TreeEntry};
use hashfold_node::{AnswerStatus, JobOptions, JobState};
use serde_json::json;

#[tokio::test(start_paused = true)]
async fn second_run_executes_nothing_and_is_free() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = create_reduction(256, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let first = cluster.run_checked(&lines).await;
    assert_eq!(first.status.totals.execution_count, 341);
    assert_eq!(first.timeline.nodes.len(), 5);
    let second = cluster.run_checked(&lines).await.status.totals;
    assert_eq!((second.execution_count, second.memo_hit_count, second.price), (0, 341, 0));
}

#[test]
fn hashing_in_ranges_gives_the_same_hashes() {
    let mut lines = create_reduction(300, |index| format!("sum {index}"));
    lines.push(json!({"name": "toolbox", "text": "module"}));
    let graph = parse_graph(&lines);
    let ranges = [0..1, 1..130, 130..131, 131..graph.step_count() as u32];
    let partial = ranges
        .map(|range| graph.compute_partial_hashes(range))
        .into_iter()
        .flatten()
        .collect::<Vec<_>>();
    assert!(partial.contains(&None) && partial.iter().flatten().count() > 300);
    assert_eq!(graph.complete_hashes(partial.into_iter()), graph.compute_hashes());
}

#[tokio::test(start_paused = true)]
async fn unchanged_intermediate_cuts_off_its_consumers() {
    let mut cluster = Cluster::start(5).await;
    let module = cluster.upload_module("toolbox").await;
    let mut lines = create_reduction(64, |index| format!("sum {index}"));
    lines.push(module);
    cluster.run_checked(&lines).await;
    lines[7] = create_step("leaf-7", "toolbox", "sum 3 4", &[]);
    assert_eq!(cluster.run_checked(&lines).await.status.totals.execution_count, 1);
    lines[7] = create_step("leaf-7", "toolbox", "sum 1000", &[]);
    assert_eq!(cluster.run_checked(&lines).await.status.totals.execution_count, 4);
}

#[tokio::test(start_paused = true)]
async fn steps_run_where_their_inputs_are() {
    const INPUT_BYTES: usize = 2 << 20;
    let mut cluster = Cluster::start(8).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..16u8 {
        let name = format!("input-{index}");
        lines
            .push(cluster.upload_blob(&name, vec![index; INPUT_BYTES], u32::from(index % 8)).await);
        lines.push(create_step(&format!("length-{index}"), "toolbox", "length", &[&name]));
    }
    let report = cluster.run_checked(&lines).await;
    assert!(report.status.totals.transferred_bytes < INPUT_BYTES as u64, "{:?}", report.status);
}

#[tokio::test(start_paused = true)]
async fn consumers_of_a_stored_directory_run_where_its_files_are() {
    const INPUT_BYTES: usize = 2 << 20;
    let mut cluster = Cluster::start(8).await;
    let (mut lines, mut entries) = (vec![cluster.upload_module("toolbox").await], Vec::new());
    for index in 0..16u8 {
        let file = Object::from_blob(vec![index; INPUT_BYTES]);
        entries.push(TreeEntry { name: index.to_string(), handle: file.handle() });
        cluster.upload_object("file", file, u32::from(index % 8)).await;
        let name = format!("file-{index}");
        lines.push(json!({"name": name, "select": "root", "path": format!("files/{index}")}));
        lines.push(create_step(&format!("length-{index}"), "toolbox", "length", &[&name]));
    }
    let files = Object::from_tree(&Tree::new(entries).unwrap());
    let root = Tree::new(vec![TreeEntry { name: "files".into(), handle: files.handle() }]).unwrap();
    cluster.upload_object("files", files, 0).await;
    lines.push(cluster.upload_object("root", Object::from_tree(&root), 0).await);
    lines.push(json!({"name": "absent", "select": "root", "path": "files/16"}));
    let report = cluster.run_checked(&lines).await;
    assert!(report.status.totals.transferred_bytes < INPUT_BYTES as u64, "{:?}", report.status);
}

#[tokio::test(start_paused = true)]
async fn failure_names_its_step_and_spares_independent_outputs() {
    let mut cluster = Cluster::start(3).await;
    let mut endless = create_step("endless", "toolbox", "spin forever", &[]);
    endless["limits"] = json!({"fuel": 10_000_000});
    let lines = [
        cluster.upload_module("toolbox").await,
        create_step("broken", "toolbox", "exit 7 no-such-variable", &[]),
        create_step("dependent", "toolbox", "sum", &["broken"]),
        create_step("independent", "toolbox", "echo fine", &[]),
        endless,
    ];
    for _ in 0..2 {
        let report = cluster.run_checked(&lines).await;
        assert_eq!(report.status.state, JobState::Failed);
        assert!(
            get_error(&report, 0).contains("\"broken\" failed: exit status 7: no-such-variable")
        );
        assert!(get_error(&report, 2).contains("fuel = 10000000"));
    }
}

#[tokio::test(start_paused = true)]
async fn inner_step_is_evaluated_and_verified_by_its_hash() {
    let mut cluster = Cluster::start(5).await;
    let mut lines = create_reduction(16, |index| format!("sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    cluster.run_checked(&lines).await;
    let node = cluster.get_gateway();
    for computation in parse_graph(&lines).compute_hashes() {
        let answer = node.jobs.evaluate_step(TENANT, computation).await.unwrap();
        assert!(matches!(answer.status, AnswerStatus::Ok(_)), "{answer:?}");
        for covers_ancestry in [false, true] {
            assert_eq!(
                node.jobs.verify_step(TENANT, computation, covers_ancestry).await.unwrap(),
                answer
            );
        }
    }
    let unknown = node.jobs.verify_step(TENANT, Default::default(), false).await.unwrap();
    assert_eq!(unknown.status, AnswerStatus::NotFound);
}

#[tokio::test(start_paused = true)]
async fn price_is_independent_of_cluster_size_and_double_execution() {
    let mut prices = Vec::new();
    for (node_count, execute_twice) in [(1, false), (5, true), (12, false)] {
        let mut cluster = Cluster::start(node_count).await;
        let mut lines =
            create_reduction(64, |index| format!("spin {} sum {index}", index * 30_000));
        lines.push(cluster.upload_module("toolbox").await);
        let options = JobOptions { execute_twice, ..JobOptions::default() };
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        let report = cluster.wait_for_report(job).await;
        cluster.assert_answers(&lines, &report);
        let execution_count: u64 = report.timeline.nodes.iter().map(|n| n.execution_count).sum();
        assert!(execution_count >= 85 << u32::from(execute_twice));
        prices.push(report.status.totals.price);
    }
    assert!(prices[0] > 85 && prices.iter().all(|price| *price == prices[0]), "{prices:?}");
}

#[tokio::test(start_paused = true)]
async fn job_stops_at_its_budget() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = create_reduction(256, |index| format!("spin 1000000 sum {index}"));
    lines.push(cluster.upload_module("toolbox").await);
    let options = JobOptions { budget: Some(20), ..JobOptions::default() };
    let job = cluster.submit_graph(&parse_graph(&lines), options).await;
    let report = cluster.wait_for_report(job).await;
    // A third leaf, at 8 credits, does not fit.
    assert_eq!((report.status.state, report.status.totals.price), (JobState::Failed, 16));
    assert!(get_error(&report, 0).contains("budget of 20"));
}

#[tokio::test(start_paused = true)]
async fn reports_and_lookups_include_a_bounded_number_of_diagnostics() {
    let mut cluster = Cluster::start(3).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    let names = (0..1001).map(|index| format!("output-{index}"));
    lines.extend(names.map(|name| create_step(&name, "toolbox", "exit 7 details", &[])));
    let outputs = cluster.run_lines(&lines).await.outputs;
    let keys: Vec<_> = outputs.iter().map(|answer| answer.computation).collect();
    for answers in
        [outputs, cluster.get_gateway().jobs.lookup_results(TENANT, &keys).await.unwrap()]
    {
        let has_diagnostic = |index: usize| match &answers[index].status {
            AnswerStatus::Failed(message) => message.ends_with("details"),
            status => panic!("expected a failure, found {status:?}"),
        };
        assert_eq!([999, 1000].map(has_diagnostic), [true, false]);
    }
}

#[tokio::test(start_paused = true)]
async fn node_refuses_a_file_beyond_its_memory() {
    let mut cluster = Cluster::start(3).await;
    let args = ["write /tmp/a x", "edit /tmp/a", "truncate 1000000000000"];
    let limits = json!({"output_bytes": 1u64 << 50});
    let step = json!({"name": "output", "procedure": "probe", "args": args, "limits": limits});
    let lines = [cluster.upload_module("probe").await, step];
    let report = cluster.run_lines(&lines).await;
    assert!(get_error(&report, 0).contains("more than the 17179869184 bytes"), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn log_that_imitates_the_message_of_a_lost_object_is_an_ordinary_failure() {
    let mut cluster = Cluster::start(5).await;
    let arguments = ["exit", "7", "object 00 has no copy left; upload it again"];
    let step = json!({"name": "failing", "procedure": "toolbox", "args": arguments});
    let lines = [cluster.upload_module("toolbox").await, step];
    let (jobs, job) = (&cluster.get_gateway().jobs, hashfold_model::JobId([1; 16]));
    let description = parse_graph(&lines).encode().into();
    jobs.submit_job(TENANT, job, description, JobOptions::default()).await.unwrap();
    let report = cluster.wait_for_report(job).await;
    assert!(get_error(&report, 0).ends_with(arguments[2]), "{report:?}");
    let expected_kind = hashfold_node::FailureKind::OwnStep { is_object_lost: false };
    assert_eq!(report.failure_kinds[&report.outputs[0].computation], expected_kind);
    jobs.wait_until_accepted(TENANT, job).await.unwrap();
}
