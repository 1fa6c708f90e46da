//! Each fault leads to a suspect or to doubted results, whatever becomes of the run that found it.

use crate::faulty_engine::{
    COMPILER, FaultyEngine, set_corruption, set_refusal, start_faulty_cluster,
};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::invalidation::{
    assert_wrong_answers_are_faulted, count_wrong_answers, disable_checks, is_faulted,
    look_up_again, wait_for_faults, wait_until,
};
use crate::unproven_culprits::{create_leaves, list_suspect_members};
use hashfold_control::{Command, ReviewCommand};
use hashfold_model::{
    Answer, CodeVariant, Evidence, JobId, NodeIndex, Object, Outcome, StepRecord, TenantId,
};
use hashfold_node::{JobOptions, NodeOptions};
use serde_json::Value;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const FAULTY_NODE: NodeIndex = 4;
const REPEATING_JOB: JobId = JobId([7; 16]);

/// A cluster whose faulty node has returned wrong results, and still corrupts its outputs.
struct Scenario {
    cluster: Cluster,
    engines: Vec<Arc<FaultyEngine>>,
    job: JobId,
    answers: Vec<Answer>,
    module: Value,
}

fn list_wrong_answers(answers: &[Answer]) -> Vec<&Answer> {
    answers.iter().filter(|a| count_wrong_answers(std::slice::from_ref(a)) > 0).collect()
}

fn recreate_leaf(answer: &Answer) -> Value {
    let name = answer.name.as_ref().unwrap();
    create_step(name, "toolbox", &format!("sum {name}"), &[])
}

impl Scenario {
    async fn start(configure: fn(&mut NodeOptions)) -> Self {
        let (mut cluster, engines) = start_faulty_cluster(configure).await;
        set_corruption(&engines[4..], |_| true);
        let mut lines = create_leaves(&mut cluster, 0..200).await;
        let report = cluster.run_lines(&lines).await;
        assert!(count_wrong_answers(&report.outputs) > 5);
        let (job, module) = (report.status.job, lines.pop().unwrap());
        Self { cluster, engines, job, answers: report.outputs, module }
    }

    fn get_wrong_answer(&self) -> &Answer {
        list_wrong_answers(&self.answers)[0]
    }

    async fn verify_wrong_answer(&self) {
        let (jobs, key) = (&self.cluster.get_gateway().jobs, self.get_wrong_answer().computation);
        assert!(is_faulted(&jobs.verify_step(TENANT, key, false).await.unwrap()));
    }

    /// Has another tenant, which gets no memo hit, run a wrong step beside `lines` until its fault.
    async fn repeat_wrong_step(&self, mut lines: Vec<Value>) -> TenantId {
        let (tenant, answer) = (self.cluster.create_tenant("other").await, self.get_wrong_answer());
        lines.extend([self.module.clone(), recreate_leaf(answer)]);
        let (jobs, description) = (&self.cluster.get_gateway().jobs, parse_graph(&lines).encode());
        jobs.submit_job(tenant, REPEATING_JOB, description.into(), <_>::default()).await.unwrap();
        wait_for_faults(&self.cluster, |faults| faults.contains(&answer.computation)).await;
        tenant
    }

    async fn wait_for_doubt(&self) {
        wait_for_faults(&self.cluster, |f| f.suspects().iter().any(|(n, _)| *n == FAULTY_NODE))
            .await;
    }

    async fn check_review(&self, expected_suspects: &[NodeIndex]) {
        wait_until(|| list_suspect_members(&self.cluster) == expected_suspects).await;
        self.check_answers().await;
    }

    /// Expects a fault for each wrong answer, and no open arbitration.
    async fn check_answers(&self) {
        let cluster = &self.cluster;
        wait_for_faults(cluster, |faults| !faults.needs_review()).await;
        let answers = look_up_again(cluster, TENANT, &self.answers).await;
        assert_wrong_answers_are_faulted(&self.answers, &answers);
        wait_until(|| cluster.get_gateway().control().list_open_arbitrations().is_empty()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn fault_of_a_job_that_is_cancelled_or_never_ends_is_arbitrated() {
    for is_cancelled in [true, false] {
        let scenario = Scenario::start(disable_checks).await;
        set_corruption(&scenario.engines, |_| false);
        set_refusal(&scenario.engines, |request| request.application.args[0] == "trap");
        let endless_step = create_step("endless", "toolbox", "trap", &[]);
        let tenant = scenario.repeat_wrong_step(vec![endless_step]).await;
        if is_cancelled {
            scenario.cluster.get_gateway().jobs.cancel_job(tenant, REPEATING_JOB).await.unwrap();
        }
        scenario.check_review(&[FAULTY_NODE]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_wrong_outcomes_make_each_of_their_nodes_suspect() {
    for (second_node, expected_suspects) in [(4, &[4][..]), (2, &[2, 4])] {
        let scenario = Scenario::start(disable_checks).await;
        let engines = &scenario.engines;
        set_refusal(engines, |request| request.code == CodeVariant::Shared);
        set_refusal(&engines[second_node..=second_node], |_| false);
        set_corruption(&engines[second_node..=second_node], |_| true);
        *engines[second_node].wrong_bytes.lock().unwrap() = "888888888";
        scenario.repeat_wrong_step(Vec::new()).await;
        set_refusal(engines, |_| false);
        set_corruption(engines, |_| false);
        scenario.check_review(expected_suspects).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_faults_of_a_job_do_not_hide_its_new_one() {
    let mut scenario = Scenario::start(disable_checks).await;
    scenario.verify_wrong_answer().await;
    scenario.check_review(&[FAULTY_NODE]).await;
    let mut lines =
        Vec::from_iter(list_wrong_answers(&scenario.answers).into_iter().map(recreate_leaf));

    set_corruption(&scenario.engines[2..3], |_| true);
    let new_lines = create_leaves(&mut scenario.cluster, 200..400).await;
    scenario.answers = scenario.cluster.run_lines(&new_lines).await.outputs;
    lines.extend([recreate_leaf(scenario.get_wrong_answer()), scenario.module.clone()]);
    let options = JobOptions { execute_twice: true, ..JobOptions::default() };
    scenario.cluster.submit_graph(&parse_graph(&lines), options).await;
    scenario.check_review(&[2, FAULTY_NODE]).await;
}

#[tokio::test(start_paused = true)]
async fn compiler_that_never_finishes_its_test_does_not_block_the_verdict() {
    let scenario = Scenario::start(disable_checks).await;
    set_refusal(&scenario.engines[COMPILER as usize..][..1], |_| true);
    scenario.verify_wrong_answer().await;
    scenario.check_review(&[FAULTY_NODE]).await;
}

#[tokio::test(start_paused = true)]
async fn arbitration_survives_a_crash_at_its_fault() {
    let mut scenario = Scenario::start(disable_checks).await;
    let key = scenario.get_wrong_answer().computation;
    tokio::select! {
        biased;
        () = wait_for_faults(&scenario.cluster, |faults| faults.contains(&key)) => {}
        () = scenario.verify_wrong_answer() => panic!("`verify` has ended before its fault"),
    }
    scenario.cluster.crash_node(0);
    scenario.cluster.start_node(0).await;
    scenario.cluster.wait_until_ready().await;
    scenario.check_review(&[FAULTY_NODE]).await;
}

#[tokio::test(start_paused = true)]
async fn aborted_third_execution_doubts_the_executors() {
    let mut scenario = Scenario::start(|options| {
        disable_checks(options);
        if ["node-0:1", "node-1:1"].contains(&&*options.control.descriptor.address) {
            options.step_memory_bytes = 32 << 20;
        }
    })
    .await;
    scenario.cluster.crash_node(2);
    let lines =
        [scenario.module.clone(), create_step("1", "toolbox", "allocate 100000000 echo 1", &[])];
    let options = JobOptions { execute_twice: true, ..JobOptions::default() };
    let job = scenario.cluster.submit_graph(&parse_graph(&lines), options).await;
    assert!(is_faulted(&scenario.cluster.wait_for_report(job).await.outputs[0]));
    // Both executors will be doubted, and node 4 may review the other one's results.
    set_corruption(&scenario.engines, |_| false);
    scenario.wait_for_doubt().await;
    scenario.check_answers().await;
}

#[tokio::test(start_paused = true)]
async fn third_execution_that_never_ends_doubts_the_executors() {
    let scenario = Scenario::start(disable_checks).await;
    let key = scenario.get_wrong_answer().computation;
    let refuse_third_execution = async {
        wait_for_faults(&scenario.cluster, |faults| faults.contains(&key)).await;
        set_refusal(&scenario.engines, |request| request.code != CodeVariant::Shared);
    };
    tokio::join!(biased; refuse_third_execution, scenario.verify_wrong_answer());
    sleep(Duration::from_secs(300)).await;
    scenario.wait_for_doubt().await;
}

#[tokio::test(start_paused = true)]
async fn late_conflict_of_a_released_job_doubts_the_executors() {
    let scenario = Scenario::start(disable_checks).await;
    let (node, answer) = (scenario.cluster.get_gateway(), scenario.get_wrong_answer());
    node.retention.release_job(TENANT, scenario.job).await.unwrap();
    let outcome = Outcome::Value(Object::from_blob(answer.name.clone().unwrap()).handle());
    let record = StepRecord { evidence: [Evidence { outcome, node: 1 }].into(), ..<_>::default() };
    node.replication().write_step_records(vec![(answer.computation, record)]).await.unwrap();
    scenario.wait_for_doubt().await;
    wait_until(|| node.control().list_open_arbitrations().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn doubted_node_does_not_confirm_its_own_result() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let mut answers = Vec::new();
    // Each job has one step, whose only large input is on the faulty node.
    for number in 0..5 {
        let size_bytes = (1 << 20) + number;
        let lines = [
            cluster.upload_module("toolbox").await,
            cluster.upload_blob("input", vec![1; size_bytes], FAULTY_NODE).await,
            create_step(&size_bytes.to_string(), "toolbox", "length", &["input"]),
        ];
        answers.extend(cluster.run_lines(&lines).await.outputs);
    }
    let command = ReviewCommand::DoubtResults { node: FAULTY_NODE, suspect_count: 0 };
    cluster.get_gateway().control().propose(Command::Review(command)).await.unwrap();
    wait_for_faults(&cluster, |f| !f.suspects().is_empty() && !f.needs_review()).await;
    assert_wrong_answers_are_faulted(&answers, &look_up_again(&cluster, TENANT, &answers).await);
}
