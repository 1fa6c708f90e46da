//! A fault has its node's other results reviewed, even if no member can be proven faulty.

use crate::faulty_engine::{
    COMPILER, set_corruption, set_refusal, start_faulty_cluster, start_faulty_nodes,
};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use crate::invalidation::{
    assert_wrong_answers_are_faulted, count_wrong_answers, disable_checks, is_faulted,
    look_up_again, restart_nodes, wait_for_faults, wait_until,
};
use hashfold_control::{Command, NO_NODE, ReviewCommand};
use hashfold_model::{
    Answer, Claim, CodeVariant, Evidence, NodeIndex, Object, Outcome, StatementId, StepRecord,
    Witness,
};
use hashfold_node::AnswerStatus;
use hashfold_replication::Effort;
use serde_json::{Value, json};
use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::time::sleep;

const WRONG_BYTES: &str = "999999999";

pub async fn create_leaves(cluster: &mut Cluster, numbers: Range<u32>) -> Vec<Value> {
    let create_leaf = |n: u32| create_step(&n.to_string(), "toolbox", &format!("sum {n}"), &[]);
    numbers.map(create_leaf).chain([cluster.upload_module("toolbox").await]).collect()
}

pub fn list_suspect_members(cluster: &Cluster) -> Vec<NodeIndex> {
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    view.members().iter().filter(|member| member.is_suspect).map(|member| member.index).collect()
}

/// Verifies one wrong answer, and expects a fault for every other and no suspect member.
async fn check_review(cluster: &Cluster, answers: &[Answer]) {
    verify_and_review(cluster, answers).await;
    assert_eq!(list_suspect_members(cluster), [0; 0]);
}

/// Verifies one wrong answer, and expects a fault for every other.
async fn verify_and_review(cluster: &Cluster, answers: &[Answer]) {
    assert!(count_wrong_answers(answers) > 1);
    let faults = cluster.get_gateway().control().subscribe_faults();
    let suspect_count = faults.borrow().suspects().len();
    let wrong = answers.iter().find(|a| count_wrong_answers(std::slice::from_ref(a)) > 0).unwrap();
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, wrong.computation, false).await;
    assert!(is_faulted(&answer.unwrap()));
    wait_for_faults(cluster, |faults| {
        faults.suspects().len() > suspect_count && !faults.needs_review()
    })
    .await;
    assert_wrong_answers_are_faulted(answers, &look_up_again(cluster, TENANT, answers).await);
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
        claims: [Claim { tenant: TENANT, statement: StatementId::PAID }].into(),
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

/// The executor never wrote its record under the resolved key, as on a full disk.
#[tokio::test(start_paused = true)]
async fn conflict_under_only_a_computation_hash_has_its_executor_reviewed() {
    for (is_down, has_witness) in [(true, false), (false, false), (false, true)] {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        set_corruption(&engines[4..], |_| true);
        let leaves = create_leaves(&mut cluster, 0..200).await;
        let answers = cluster.run_lines(&leaves).await.outputs;
        assert!(count_wrong_answers(&answers) > 0);
        set_corruption(&engines, |_| false);
        let lines = [
            cluster.upload_module("toolbox").await,
            create_step("source", "toolbox", "echo 1", &[]),
            create_step("output", "toolbox", "sum 2", &["source"]),
        ];
        let computation = cluster.run_checked(&lines).await.outputs[0].computation;
        if is_down {
            cluster.crash_node(4);
            sleep(Duration::from_secs(10)).await;
        }
        let outcome = Outcome::Value(Object::from_blob(WRONG_BYTES).handle());
        let witness = has_witness.then_some(Witness {
            suspect_count: 0,
            is_self_contained: true,
            executor: 4,
            code: None,
            outcome_checksum: outcome.compute_checksum(),
        });
        let record = StepRecord {
            evidence: [Evidence { outcome, node: 4 }].into_iter().collect(),
            witnesses: witness.into_iter().collect(),
            ..StepRecord::default()
        };
        let node = cluster.get_gateway();
        node.replication().write_step_records(vec![(computation, record)]).await.unwrap();
        wait_for_faults(&cluster, |faults| faults.contains(&computation)).await;
        wait_until(|| node.control().list_open_arbitrations().is_empty()).await;
        let faults = node.control().subscribe_faults().borrow().clone();
        let mut nodes = Vec::from_iter(faults.suspects().iter().map(|(node, _)| *node));
        nodes.retain(|node| *node != NO_NODE);
        nodes.dedup();
        assert_eq!(nodes, [4], "is_down = {is_down}, has_witness = {has_witness}");
        wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
        let later_answers = look_up_again(&cluster, TENANT, &answers).await;
        assert_wrong_answers_are_faulted(&answers, &later_answers);
    }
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

/// Steps that tail-call a thunk, and have another thunk that a faulty node may call instead.
async fn create_callers(cluster: &mut Cluster) -> Vec<Value> {
    let mut lines = vec![
        cluster.upload_module("toolbox").await,
        cluster.upload_module("branch").await,
        json!({"name": "yes", "text": "1"}),
        create_step("other", "toolbox", "echo other", &[]),
    ];
    for number in 0..200 {
        let callee = format!("callee-{number}");
        lines.push(create_step(&callee, "toolbox", &format!("sum {number}"), &[]));
        lines.push(json!({"name": number.to_string(), "procedure": "branch", "args": ["call"],
            "inputs": {"condition": "yes"}, "thunks": {"then": callee, "else": "other"}}));
    }
    lines
}

#[tokio::test(start_paused = true)]
async fn fault_in_a_chain_of_tail_calls_has_its_node_reviewed() {
    for (reduction, is_repeated) in
        [("callee", true), ("callee", false), ("caller", true), ("caller", false)]
    {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        match reduction {
            "callee" => set_corruption(&engines[4..], |r| r.application.args[0] == "sum"),
            _ => set_corruption(&engines[4..], |r| r.application.args[0] == "call"),
        }
        let lines = create_callers(&mut cluster).await;
        let answers = cluster.run_lines(&lines).await.outputs;
        if !is_repeated {
            set_corruption(&engines, |_| false);
        }
        verify_and_review(&cluster, &answers).await;
        // Only a repetition tells the executor of several modules from their compilers.
        let expected = Vec::from_iter(is_repeated.then_some(4));
        assert_eq!(list_suspect_members(&cluster), expected, "{reduction}, {is_repeated}");
    }
}

#[tokio::test(start_paused = true)]
async fn healthy_machine_that_reuses_the_index_of_a_faulty_one_is_not_suspect() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_leaves(&mut cluster, 0..200).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    set_corruption(&engines, |_| false);
    replace_machine(&mut cluster).await;
    // A new disk does not make it the machine that executed the steps.
    replace_disk(&mut cluster, 2).await;
    check_review(&cluster, &answers).await;
}

/// Removes node 4, and has another machine join with its index.
async fn replace_machine(cluster: &mut Cluster) {
    let control = cluster.get_gateway().control().clone();
    control.propose(Command::Remove { node: 4 }).await.unwrap();
    wait_until(|| control.get_voters().len() == 4).await;
    replace_disk(cluster, 1).await;
}

async fn replace_disk(cluster: &mut Cluster, incarnation: u32) {
    cluster.destroy_node(4);
    cluster.start_node(4).await;
    wait_until(|| cluster.get_gateway().control().get_voters().contains(&(4, incarnation))).await;
}

#[tokio::test(start_paused = true)]
async fn machine_with_a_new_disk_is_suspect_without_repeating_its_error() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    replace_disk(&mut cluster, 1).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_leaves(&mut cluster, 0..200).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    set_corruption(&engines, |_| false);
    verify_and_review(&cluster, &answers).await;
    assert_eq!(list_suspect_members(&cluster), [4]);
}

/// Steps that await a thunk, and return its value.
async fn create_waiters(cluster: &mut Cluster, numbers: Range<u32>) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.push(cluster.upload_module("recursion").await);
    for number in numbers {
        let thunk = format!("thunk-{number}");
        lines.push(create_step(&thunk, "toolbox", &format!("sum {number}"), &[]));
        lines.push(json!({"name": number.to_string(), "procedure": "recursion", "args": ["try"],
            "thunks": {"0": thunk}}));
    }
    lines
}

#[tokio::test(start_paused = true)]
async fn unproven_error_doubts_its_executor_and_a_later_one_makes_it_suspect() {
    for is_awaiting in [true, false] {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        if !is_awaiting {
            replace_machine(&mut cluster).await;
        }
        for (numbers, expected_suspects) in [(0..200, &[][..]), (200..400, &[4])] {
            let lines = if is_awaiting {
                set_corruption(&engines[4..], |request| request.application.args[0] == "try");
                create_waiters(&mut cluster, numbers).await
            } else {
                set_corruption(&engines[4..], |_| true);
                create_leaves(&mut cluster, numbers).await
            };
            let answers = cluster.run_lines(&lines).await.outputs;
            set_corruption(&engines, |_| false);
            verify_and_review(&cluster, &answers).await;
            assert_eq!(list_suspect_members(&cluster), expected_suspects, "{is_awaiting}");
            let faults = cluster.get_gateway().control().subscribe_faults().borrow().clone();
            assert!(faults.suspects().iter().all(|(node, _)| *node == 4), "{faults:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn doubt_without_a_node_repeats_a_run_only_after_its_end() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let mut lines = create_waiters(&mut cluster, 0..20).await;
    lines.push(create_step("1000", "toolbox", "echo 1000", &[]));
    set_refusal(&engines, |request| request.application.args[0] == "echo");
    let job = cluster.submit_graph(&parse_graph(&lines), <_>::default()).await;
    let count_waiters = || engines.iter().map(|e| e.count_completions("try")).sum::<usize>();
    wait_until(|| count_waiters() >= 20).await;
    let first_count = count_waiters();
    for suspect_count in 0..3 {
        sleep(Duration::from_millis(200)).await;
        let command = ReviewCommand::DoubtResults { node: NO_NODE, suspect_count };
        cluster.get_gateway().control().propose(Command::Review(command)).await.unwrap();
    }
    sleep(Duration::from_millis(200)).await;
    assert_eq!(count_waiters(), first_count, "a doubt restarted the run");
    set_refusal(&engines, |_| false);
    let answers = cluster.wait_for_report(job).await.outputs;
    assert!(answers.iter().all(|answer| answer.get_result().is_some()), "{answers:?}");
    assert_eq!(count_waiters(), first_count + 20);
}

#[tokio::test(start_paused = true)]
async fn doubted_node_that_was_down_is_tested_when_it_returns() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_leaves(&mut cluster, 0..200).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    replace_machine(&mut cluster).await;
    cluster.crash_node(4);
    check_review(&cluster, &answers).await;
    cluster.start_node(4).await;
    wait_until(|| list_suspect_members(&cluster) == [4]).await;
}

#[tokio::test(start_paused = true)]
async fn node_beyond_the_limit_of_suspects_is_reviewed() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    for node in [1, 2] {
        let command = Command::Review(ReviewCommand::AddSuspect((node, 0)));
        cluster.get_gateway().control().propose(command).await.unwrap();
    }
    set_corruption(&engines[4..], |_| true);
    let lines = create_leaves(&mut cluster, 0..200).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    // The review may execute on node 4 again.
    set_corruption(&engines, |_| false);
    verify_and_review(&cluster, &answers).await;
    assert_eq!(list_suspect_members(&cluster), [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn code_that_left_the_caches_during_its_execution_is_traced_to_its_compiler() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    engines.iter().for_each(|engine| engine.evicts_code.store(true, Relaxed));
    set_corruption(&engines, |request| request.code == CodeVariant::Shared);
    let lines = create_leaves(&mut cluster, 0..50).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    engines.iter().for_each(|engine| engine.evicts_code.store(false, Relaxed));
    verify_and_review(&cluster, &answers).await;
    assert_eq!(list_suspect_members(&cluster), [COMPILER]);
}

#[tokio::test(start_paused = true)]
async fn output_that_failed_through_the_step_of_a_suspect_is_faulted() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |request| request.application.args[0] == "echo");
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..100 {
        let [source, middle] = ["source", "middle"].map(|name| format!("{name}-{index}"));
        // Three copies of the wrong bytes are no 64-bit integer.
        let mut copies = create_step(&middle, "toolbox", "concatenate", &[source.as_str(); 3]);
        copies["salt"] = json!(index.to_string());
        lines.extend([
            create_step(&source, "toolbox", &format!("echo {index}"), &[]),
            copies,
            create_step(&format!("sum-{index}"), "toolbox", "sum", &[&middle]),
            create_step(&index.to_string(), "toolbox", "increment", &[&format!("sum-{index}")]),
        ]);
    }
    let report = cluster.run_lines(&lines).await;
    let is_failed = |answer: &Answer| matches!(answer.status, AnswerStatus::Failed(_));
    assert!(report.outputs.iter().any(is_failed), "node 4 executed no source");
    let command = Command::Review(ReviewCommand::AddSuspect((4, 0)));
    cluster.get_gateway().control().propose(command).await.unwrap();
    let answers = cluster.wait_for_report(report.status.job).await.outputs;
    for (earlier, answer) in report.outputs.iter().zip(answers) {
        assert_eq!(is_faulted(&answer), is_failed(earlier), "{answer:?}");
    }
    wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
}

#[tokio::test(start_paused = true)]
async fn arbitration_that_a_restart_ends_is_resumed() {
    for is_awaited in [false, true] {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        set_corruption(&engines[4..], |request| request.application.args[0] == "sum");
        let mut lines = vec![cluster.upload_module("toolbox").await];
        lines.push(cluster.upload_module("recursion").await);
        for number in 0..200 {
            let mut name = format!("{}{number}", if is_awaited { "thunk-" } else { "" });
            lines.push(create_step(&name, "toolbox", &format!("sum {number}"), &[]));
            for waiter in [format!("inner-{number}"), number.to_string()] {
                let thunk = std::mem::replace(&mut name, waiter);
                let step = json!({"name": name, "procedure": "recursion", "args": ["try"],
                    "thunks": {"0": thunk}});
                lines.extend(is_awaited.then_some(step));
            }
        }
        let answers = cluster.run_lines(&lines).await.outputs;
        let wrong = answers.iter().find(|a| count_wrong_answers(std::slice::from_ref(a)) > 0);
        let node = cluster.get_gateway().clone();
        let refuse_third_execution = async {
            let mut faults = node.control().subscribe_faults();
            drop(faults.wait_for(|faults| faults.count() > 0).await);
            set_refusal(&engines, |request| request.application.args[0] == "sum");
        };
        let verifying = node.jobs.verify_step(TENANT, wrong.unwrap().computation, false);
        assert!(is_faulted(&tokio::join!(biased; refuse_third_execution, verifying).1.unwrap()));
        wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(list_suspect_members(&cluster), [0; 0]);
        restart_nodes(&mut cluster).await;
        set_refusal(&engines, |_| false);
        wait_for_faults(&cluster, |f| f.suspects().contains(&(4, 0)) && !f.needs_review()).await;
        assert_wrong_answers_are_faulted(
            &answers,
            &look_up_again(&cluster, TENANT, &answers).await,
        );
        wait_until(|| cluster.get_gateway().control().list_sampled_jobs().is_empty()).await;
    }
}

/// Publishes `bytes` as the result of `answer` through `node`, as a run that missed its record would.
/// Only a run arbitrates, so the caller must start one.
async fn publish_conflict(cluster: &Cluster, node: NodeIndex, answer: &Answer, bytes: String) {
    let entries = vec![(answer.computation, Outcome::Value(Object::from_blob(bytes).handle()))];
    let command = Command::Publish { tenant: TENANT, last_fault_count: 0, entries };
    let applied = cluster.nodes[&node].control().propose(command).await.unwrap();
    assert_eq!(applied.faulted_keys, [answer.computation]);
}

#[tokio::test(start_paused = true)]
async fn conflict_of_publications_makes_the_executor_suspect() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_leaves(&mut cluster, 0..200).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    let wrong = answers.iter().find(|a| count_wrong_answers(std::slice::from_ref(a)) > 0).unwrap();
    publish_conflict(&cluster, 2, wrong, wrong.name.clone().unwrap()).await;
    cluster.run_lines(&lines).await;
    wait_for_faults(&cluster, |faults| !faults.suspects().is_empty() && !faults.needs_review())
        .await;
    assert_eq!(list_suspect_members(&cluster), [4]);
    assert_wrong_answers_are_faulted(&answers, &look_up_again(&cluster, TENANT, &answers).await);
}

#[tokio::test(start_paused = true)]
async fn publisher_of_an_outcome_that_the_record_lacks_is_not_doubted() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let lines = create_leaves(&mut cluster, 0..1).await;
    let answers = cluster.run_checked(&lines).await.outputs;
    publish_conflict(&cluster, 2, &answers[0], WRONG_BYTES.into()).await;
    assert!(is_faulted(&cluster.run_lines(&lines).await.outputs[0]));
    let control = cluster.get_gateway().control();
    wait_until(|| engines.iter().map(|e| e.count_completions("sum")).sum::<usize>() > 1).await;
    wait_until(|| control.list_sampled_jobs().is_empty()).await;
    assert_eq!(control.subscribe_faults().borrow().suspects(), []);
}

#[tokio::test(start_paused = true)]
async fn executor_whose_witness_was_unreachable_becomes_suspect_when_the_holders_return() {
    check_arbitration_after_outage(30, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn arbitration_that_waits_for_a_record_survives_a_restart() {
    check_arbitration_after_outage(30, &[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn arbitration_waits_for_a_record_for_over_an_hour() {
    check_arbitration_after_outage(3700, &[]).await;
}

/// Faults a step while its record's holders are down, and restarts `restarted_nodes` after `delay_s`.
async fn check_arbitration_after_outage(delay_s: u64, restarted_nodes: &[NodeIndex]) {
    let (mut cluster, engines) = start_faulty_nodes(7, disable_checks).await;
    set_corruption(&engines[3..4], |_| true);
    let lines = create_leaves(&mut cluster, 0..1000).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    set_corruption(&engines, |_| false);
    (4..7).for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(10)).await;
    let mut wrong = answers.clone();
    wrong.retain(|answer| count_wrong_answers(std::slice::from_ref(answer)) > 0);
    let (node, keys) = (cluster.get_gateway(), Vec::from_iter(wrong.iter().map(|a| a.computation)));
    let records = node.replication().read_step_records(&keys, Effort::Thorough).await;
    let key = keys[records.iter().position(Option::is_none).expect("a record is unreachable")];
    assert!(is_faulted(&node.jobs.verify_step(TENANT, key, false).await.unwrap()));
    sleep(Duration::from_secs(delay_s)).await;
    for node in restarted_nodes {
        cluster.crash_node(*node);
        cluster.start_node(*node).await;
        sleep(Duration::from_secs(30)).await;
    }
    for node in 4..7 {
        cluster.start_node(node).await;
    }
    wait_until(|| list_suspect_members(&cluster) == [3]).await;
    wait_until(|| cluster.get_gateway().control().list_sampled_jobs().is_empty()).await;
}
