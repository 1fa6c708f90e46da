//! A fault has its node's other results reviewed, even if no member can be proven faulty.

use crate::doubts::{
    assert_wrong_answers_are_faulted, count_wrong_answers, disable_checks, is_faulted,
    look_up_again, wait_for_faults, wait_until,
};
use crate::faulty_engine::{COMPILER, set_corruption, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{Answer, CodeVariant, Evidence, StepRecord};
use hashfold_replication::Effort;
use serde_json::Value;
use std::ops::Range;

const WRONG_BYTES: &str = "999999999";

async fn create_leaves(cluster: &mut Cluster, numbers: Range<u32>) -> Vec<Value> {
    let create_leaf = |n: u32| create_step(&n.to_string(), "toolbox", &format!("sum {n}"), &[]);
    numbers.map(create_leaf).chain([cluster.upload_module("toolbox").await]).collect()
}

/// Verifies one wrong answer, and expects a fault for every other and no suspect member.
async fn check_review(cluster: &Cluster, answers: &[Answer]) {
    assert!(count_wrong_answers(answers) > 1);
    let wrong = answers.iter().find(|a| count_wrong_answers(std::slice::from_ref(a)) > 0).unwrap();
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, wrong.computation, false).await;
    assert!(is_faulted(&answer.unwrap()));
    wait_for_faults(cluster, |faults| !faults.suspects().is_empty() && !faults.needs_review())
        .await;
    assert_wrong_answers_are_faulted(answers, &look_up_again(cluster, TENANT, answers).await);
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    assert!(view.members().iter().all(|member| !member.is_suspect));
}

#[tokio::test(start_paused = true)]
async fn wrong_code_is_withdrawn_although_its_compiler_is_down() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines, |request| request.code == CodeVariant::Shared);
    cluster.crash_node(COMPILER);
    let lines = create_leaves(&mut cluster, 0..50).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    check_review(&cluster, &answers).await;
    cluster.start_node(COMPILER).await;
    cluster.wait_until_ready().await;
    let lines = create_leaves(&mut cluster, 50..500).await;
    cluster.run_checked(&lines).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_results_of_a_removed_node_are_reviewed() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_leaves(&mut cluster, 0..200).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    let control = cluster.get_gateway().control();
    control.propose(Command::Remove { node: 4 }).await.unwrap();
    wait_until(|| control.get_voters().len() == 4).await;
    cluster.crash_node(4);
    check_review(&cluster, &answers).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_result_without_a_witness_has_the_others_reviewed() {
    let (mut source, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines, |_| true);
    let lines = create_leaves(&mut source, 0..10).await;
    source.run_lines(&lines).await;
    let keys = parse_graph(&lines).compute_hashes();
    let records = source.get_gateway().replication().read_step_records(&keys, Effort::Thorough);
    // A record of format 1 reads like this.
    let convert_record = |record: StepRecord| StepRecord {
        evidence: [Evidence { node: 4, ..record.evidence[0] }].into_iter().collect(),
        cost: record.cost,
        ..StepRecord::default()
    };
    let records = Vec::from_iter(records.await.into_iter().flatten().map(convert_record));

    let (mut cluster, _) = start_faulty_cluster(disable_checks).await;
    cluster.upload_module("toolbox").await;
    cluster.upload_blob("wrong", WRONG_BYTES.into(), 4).await;
    let records = keys.into_iter().zip(records).collect();
    cluster.get_gateway().replication().write_step_records(records).await.unwrap();
    let answers = cluster.run_lines(&lines).await.outputs;
    check_review(&cluster, &answers).await;
}

#[tokio::test(start_paused = true)]
async fn doubted_node_becomes_suspect_when_its_review_proves_it_faulty() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_leaves(&mut cluster, 0..200).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    let control = cluster.get_gateway().control();
    let command = ReviewCommand::DoubtResults { node: 4, suspect_count: 0 };
    control.propose(Command::Review(command)).await.unwrap();
    wait_for_faults(&cluster, |faults| {
        faults.suspects().contains(&(4, 0)) && !faults.needs_review()
    })
    .await;
    assert_wrong_answers_are_faulted(&answers, &look_up_again(&cluster, TENANT, &answers).await);
}
