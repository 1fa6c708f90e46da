//! A result that descends from a fault or a suspect is never `ok`, and checks expose wrong ones.

use crate::faulty_engine::{COMPILER, set_corruption, set_refusal, start_faulty_cluster};
use crate::harness::{Cluster, TENANT, create_step, parse_graph};
use hashfold_control::{Command, Fault, Faults, ReviewCommand};
use hashfold_model::{Answer, CodeVariant, Hash, JobId, NodeIndex, Object, Outcome, TenantId};
use hashfold_node::{AnswerStatus, JobOptions, NodeOptions};
use hashfold_replication::Effort;
use serde_json::{Value, json};
use std::{collections::BTreeSet, time::Duration};

const FAULTY_NODE: NodeIndex = 4;
const TIMEOUT: Duration = Duration::from_secs(120);

pub fn disable_checks(options: &mut NodeOptions) {
    options.check_rate = 0.0;
}

fn check_every_step(options: &mut NodeOptions) {
    options.check_rate = 1.0;
}

pub fn is_faulted(answer: &Answer) -> bool {
    matches!(answer.status, AnswerStatus::DeterminismFault(_))
}

/// Each output of these tests is named after its right value.
fn is_wrong(answer: &Answer, name: &str) -> bool {
    answer.get_result().is_some_and(|value| value != Object::from_blob(name.to_owned()).handle())
}

pub fn count_wrong_answers(answers: &[Answer]) -> usize {
    answers.iter().filter(|answer| is_wrong(answer, answer.name.as_ref().unwrap())).count()
}

/// Chains of two steps, and a step that awaits thunks.
async fn create_chains(cluster: &mut Cluster) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.push(cluster.upload_module("recursion").await);
    for index in 0..200 {
        let leaf = format!("leaf-{index}");
        lines.push(create_step(&leaf, "toolbox", &format!("sum {}", 1_000_000 + index), &[]));
        lines.push(create_step(&(1_000_001 + index).to_string(), "toolbox", "increment", &[&leaf]));
    }
    let sum: u64 = (0..300).map(|index| index * index).sum();
    lines.push(create_step(&sum.to_string(), "recursion", "await-all 300", &[]));
    lines
}

pub async fn look_up_again(cluster: &Cluster, tenant: TenantId, answers: &[Answer]) -> Vec<Answer> {
    let keys: Vec<Hash> = answers.iter().map(|answer| answer.computation).collect();
    let lookups = cluster.get_gateway().jobs.lookup_results(tenant, &keys).await.unwrap();
    let restore_name = |(new, old): (Answer, &Answer)| Answer { name: old.name.clone(), ..new };
    lookups.into_iter().zip(answers).map(restore_name).collect()
}

pub async fn wait_for_faults(cluster: &Cluster, is_done: impl Fn(&Faults) -> bool) {
    let mut faults = cluster.get_gateway().control().subscribe_faults();
    let waiting = faults.wait_for(|faults| is_done(faults));
    drop(tokio::time::timeout(TIMEOUT, waiting).await.unwrap().unwrap());
}

pub async fn wait_until(is_done: impl Fn() -> bool) {
    let deadline = tokio::time::Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(tokio::time::Instant::now() < deadline, "the condition is false after {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

pub async fn add_suspect(cluster: &Cluster, node: NodeIndex) {
    let command = Command::Review(ReviewCommand::AddSuspect((node, 0)));
    cluster.get_gateway().control().propose(command).await.unwrap();
}

pub async fn restart_nodes(cluster: &mut Cluster) {
    (0..5).for_each(|node| cluster.crash_node(node));
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
}

/// Asserts that exactly the wrong ones of the `earlier` answers are faulted now.
pub fn assert_wrong_answers_are_faulted(earlier: &[Answer], current: &[Answer]) {
    assert!(count_wrong_answers(earlier) > 0, "the faulty node executed nothing");
    for (earlier, current) in earlier.iter().zip(current) {
        match is_wrong(earlier, earlier.name.as_ref().unwrap()) {
            true => assert!(is_faulted(current), "{current:?}"),
            false => assert_eq!(current.status, earlier.status),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn results_of_a_suspect_are_executed_again_before_any_reader_gets_them() {
    for reader in ["lookup", "wait", "run"] {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        // Only leaves and thunks are wrong, so healthy nodes derive most of the wrong outputs.
        set_corruption(&engines[4..], |r| ["sum", "square"].contains(&&*r.application.args[0]));
        let lines = create_chains(&mut cluster).await;
        let report = cluster.run_lines(&lines).await;
        assert!(count_wrong_answers(&report.outputs[200..]) > 0, "no thunk is wrong");
        add_suspect(&cluster, FAULTY_NODE).await;
        let answers = match reader {
            "lookup" => look_up_again(&cluster, TENANT, &report.outputs).await,
            "wait" => cluster.wait_for_report(report.status.job).await.outputs,
            _ => cluster.run_lines(&lines).await.outputs,
        };
        assert_wrong_answers_are_faulted(&report.outputs, &answers);
    }
}

#[tokio::test(start_paused = true)]
async fn poll_of_a_report_names_an_unfinished_review() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |r| r.application.args[0] == "sum");
    let lines = create_chains(&mut cluster).await;
    let report = cluster.run_lines(&lines).await;
    // Each execution of the review needs a sync for its record.
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(600)));
    add_suspect(&cluster, FAULTY_NODE).await;
    let jobs = &cluster.get_gateway().jobs;
    let error = jobs.poll_report(TENANT, report.status.job).await.unwrap_err();
    assert!(error.to_string().contains("being reviewed"), "{error}");
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::ZERO));
    wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
    let answers = jobs.poll_report(TENANT, report.status.job).await.unwrap().outputs;
    assert_wrong_answers_are_faulted(&report.outputs, &answers);
}

#[tokio::test(start_paused = true)]
async fn suspect_of_an_earlier_release_is_reviewed_across_restarts_and_stays_doubted() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_chains(&mut cluster).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    let command = Command::MarkSuspect { node: FAULTY_NODE, is_suspect: true };
    cluster.get_gateway().control().propose(command).await.unwrap();
    restart_nodes(&mut cluster).await;
    wait_for_faults(&cluster, |faults| !faults.entries().is_empty()).await;
    restart_nodes(&mut cluster).await;
    wait_for_faults(&cluster, |faults| !faults.needs_review()).await;

    let execution_count = cluster.sum_loads(|load| load.execution_count);
    assert_wrong_answers_are_faulted(&answers, &look_up_again(&cluster, TENANT, &answers).await);
    assert_eq!(cluster.sum_loads(|load| load.execution_count), execution_count);
    assert_wrong_answers_are_faulted(&answers, &cluster.run_lines(&lines).await.outputs);
}

#[tokio::test(start_paused = true)]
async fn replacing_the_disk_during_the_arbitration_does_not_clear_a_node() {
    let mut cluster = Cluster::start(5).await;
    cluster.destroy_node(FAULTY_NODE);
    cluster.start_node(FAULTY_NODE).await;
    cluster.wait_until_ready().await;
    add_suspect(&cluster, FAULTY_NODE).await;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    let member = view.find_member(FAULTY_NODE).unwrap();
    assert_eq!((member.incarnation, member.is_suspect), (1, true));
}

#[tokio::test(start_paused = true)]
async fn first_lookup_after_an_upgrade_doubts_the_marked_suspect() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    set_corruption(&engines[4..], |_| true);
    let lines = create_chains(&mut cluster).await;
    let answers = cluster.run_lines(&lines).await.outputs;
    let command = Command::MarkSuspect { node: FAULTY_NODE, is_suspect: true };
    cluster.get_gateway().control().propose(command).await.unwrap();
    cluster.crash_node(0);
    cluster.start_node(0).await;
    cluster.wait_until_ready().await;
    assert_wrong_answers_are_faulted(&answers, &look_up_again(&cluster, TENANT, &answers).await);
}

#[tokio::test(start_paused = true)]
async fn results_of_a_released_job_are_unconfirmed_until_they_are_run_again() {
    for cause in ["suspect", "fault"] {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        let lines = create_chains(&mut cluster).await;
        // The second job keeps the first chain, whose records name the released job.
        let retained_lines = lines[..4].to_vec();
        let source_lines = [&lines[..1], &lines[4..5]].concat();
        match cause {
            "suspect" => set_corruption(&engines[4..], |r| r.application.args[0] == "square"),
            _ => set_corruption(&engines, |r| r.application.args == ["sum", "1000001"]),
        }
        let report = cluster.run_lines(&lines).await;
        let retained_answers = cluster.run_checked(&retained_lines).await.outputs;
        let source = cluster.run_lines(&source_lines).await.outputs[0].computation;
        cluster.get_gateway().retention.release_job(TENANT, report.status.job).await.unwrap();
        match cause {
            "suspect" => add_suspect(&cluster, FAULTY_NODE).await,
            _ => {
                set_corruption(&engines, |_| false);
                let answer = cluster.get_gateway().jobs.verify_step(TENANT, source, false).await;
                assert!(is_faulted(&answer.unwrap()));
            }
        }
        let waited = cluster.wait_for_report(report.status.job).await.outputs;
        for answers in [waited, look_up_again(&cluster, TENANT, &report.outputs).await] {
            assert_eq!(answers[0], retained_answers[0], "cause = {cause}");
            let is_withheld = |answer: &Answer| answer.status == AnswerStatus::Unconfirmed;
            assert!(answers[1..].iter().all(is_withheld), "cause = {cause}");
        }
        wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
        assert_wrong_answers_are_faulted(&report.outputs, &cluster.run_lines(&lines).await.outputs);
        let answers = look_up_again(&cluster, TENANT, &report.outputs).await;
        assert_wrong_answers_are_faulted(&report.outputs, &answers);
    }
}

#[tokio::test(start_paused = true)]
async fn review_that_cannot_end_withholds_only_its_own_results() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let lines = create_chains(&mut cluster).await;
    let mut expected = cluster.run_checked(&lines[..20]).await.outputs;
    let awaiting_lines = [lines[1].clone(), create_step("1", "recursion", "await-all 2", &[])];
    expected.extend(cluster.run_checked(&awaiting_lines).await.outputs);
    set_refusal(&engines, |request| request.application.args[0] == "await-all");
    add_suspect(&cluster, FAULTY_NODE).await;
    wait_for_faults(&cluster, |faults| faults.is_sweep_over(&faults.get_invalidation_version()))
        .await;
    let mut answers = look_up_again(&cluster, TENANT, &expected).await;
    assert_eq!(answers.pop().unwrap().status, AnswerStatus::Unconfirmed);
    assert_eq!(answers, expected[..answers.len()]);

    set_refusal(&engines, |_| false);
    wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
    assert_eq!(look_up_again(&cluster, TENANT, &expected).await, expected);
}

#[tokio::test(start_paused = true)]
async fn running_job_returns_nothing_that_a_new_suspect_gave_it() {
    for delay_ms in (0..60).step_by(6) {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        set_corruption(&engines[4..], |_| true);
        let graph = parse_graph(&create_chains(&mut cluster).await);
        let job = cluster.submit_graph(&graph, JobOptions::default()).await;
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        add_suspect(&cluster, FAULTY_NODE).await;
        wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
        let answers = cluster.wait_for_report(job).await.outputs;
        assert_eq!(count_wrong_answers(&answers), 0, "delay_ms = {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn descendants_of_every_kind_and_tenant_report_the_fault() {
    for is_restarted in [false, true] {
        let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
        let mut lines = vec![create_step("source", "toolbox", "sum 12", &[])];
        for name in ["toolbox", "recursion", "branch"] {
            lines.push(cluster.upload_module(name).await);
        }
        lines.extend([
            create_step("child", "toolbox", "increment", &["source"]),
            create_step("grandchild", "toolbox", "increment", &["child"]),
            json!({"name": "selection", "select": "child", "offset": 0, "length": 1}),
            json!({"name": "awaiting", "procedure": "recursion", "args": ["try"],
                "thunks": {"0": "child"}}),
            create_step("after-await", "toolbox", "length", &["awaiting"]),
            json!({"name": "yes", "text": "1"}),
            json!({"name": "calling", "procedure": "branch",
                "inputs": {"condition": "yes"}, "thunks": {"then": "child"}}),
            create_step("after-call", "toolbox", "checksum", &["calling"]),
            create_step("unrelated", "toolbox", "sum 7", &[]),
        ]);
        set_corruption(&engines, |request| request.application.args == ["sum", "12"]);
        let answers = cluster.run_lines(&lines).await.outputs;
        assert!(answers.len() == 5 && answers.iter().all(|answer| answer.get_result().is_some()));
        let other_tenant = TenantId(1);
        let gateway = cluster.get_gateway().clone();
        gateway.control().propose(Command::CreateTenant { name: "other".into() }).await.unwrap();
        cluster.grant_objects(other_tenant).await;
        lines.push(create_step("foreign", "toolbox", "length", &["grandchild"]));
        let (job, description) = (JobId([7; 16]), parse_graph(&lines).encode().into());
        gateway
            .jobs
            .submit_job(other_tenant, job, description, JobOptions::default())
            .await
            .unwrap();
        let other_answers = gateway.jobs.wait_for_report(other_tenant, job).await.unwrap().outputs;

        set_corruption(&engines, |_| false);
        let source = parse_graph(&lines[..2]).compute_hashes()[0];
        assert!(is_faulted(&gateway.jobs.verify_step(TENANT, source, false).await.unwrap()));
        if is_restarted {
            restart_nodes(&mut cluster).await;
            wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
        }
        let gateway = cluster.get_gateway();
        let mut all_answers = look_up_again(&cluster, other_tenant, &other_answers).await;
        all_answers.extend(look_up_again(&cluster, TENANT, &answers).await);
        all_answers.extend(gateway.jobs.wait_for_report(other_tenant, job).await.unwrap().outputs);
        for answer in &answers {
            let evaluated = gateway.jobs.evaluate_step(TENANT, answer.computation).await.unwrap();
            all_answers.push(Answer { name: answer.name.clone(), ..evaluated });
        }
        // The record of "awaiting" has one outcome, so this tail call may be a hit on it.
        lines.push(json!({"name": "late-call", "procedure": "branch",
            "inputs": {"condition": "yes"}, "thunks": {"then": "awaiting"}}));
        all_answers.extend(cluster.run_lines(&lines).await.outputs);
        for answer in all_answers {
            let is_unrelated = answer.name.as_deref() == Some("unrelated");
            assert_eq!(is_faulted(&answer), !is_unrelated, "{answer:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn tail_call_of_a_faulted_key_without_a_conflicting_record_is_faulted() {
    let (mut cluster, _) = start_faulty_cluster(disable_checks).await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.push(create_step("callee", "toolbox", "sum 12", &[]));
    let fault = Fault { key: parse_graph(&lines).compute_hashes()[0], ..Fault::default() };
    cluster.get_gateway().control().propose(Command::Fault(fault)).await.unwrap();
    cluster.get_gateway().control().wait_for_fault_propagation().await;
    lines.extend([
        cluster.upload_module("branch").await,
        json!({"name": "yes", "text": "1"}),
        json!({"name": "caller", "procedure": "branch",
            "inputs": {"condition": "yes"}, "thunks": {"then": "callee"}}),
    ]);
    let answers = cluster.run_lines(&lines).await.outputs;
    assert!(answers.len() == 1 && is_faulted(&answers[0]), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn resumed_sample_checks_every_step_that_awaited_thunks_on_the_lost_coordinator() {
    let (mut cluster, engines) = start_faulty_cluster(|options| options.check_rate = 0.1).await;
    set_refusal(&engines, |request| request.code != CodeVariant::Shared);
    let mut lines = vec![cluster.upload_module("recursion").await];
    let command = |index: usize| format!("await-all {}", index + 1);
    lines.extend((0..60).map(|i| create_step(&i.to_string(), "recursion", &command(i), &[])));
    let report = cluster.run_checked(&lines).await;
    let keys: Vec<Hash> = report.outputs.iter().map(|answer| answer.computation).collect();
    let records = cluster.get_gateway().replication().read_step_records(&keys, Effort::Thorough);
    let executors = records.await.into_iter().map(|record| record.unwrap().witnesses[0].executor);
    let indexes = executors.enumerate().filter(|(_, executor)| *executor == 0);
    let expected: Vec<String> = indexes.map(|(index, _)| command(index)).collect();
    assert!(expected.len() >= 3, "the coordinator executed only {expected:?}");
    cluster.crash_node(0);
    set_refusal(&engines, |_| false);
    wait_until(|| !cluster.get_gateway().control().is_job_sampled(report.status.job)).await;
    let checked = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().clone());
    let checked: BTreeSet<String> = checked.collect();
    assert!(expected.iter().all(|command| checked.contains(command)), "{expected:?}");
}

#[tokio::test(start_paused = true)]
async fn node_that_was_given_a_wrong_argument_is_only_doubted() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let lines = create_chains(&mut cluster).await;
    let key = cluster.run_checked(&lines[..4]).await.outputs[0].computation;
    // What an earlier run leaves if the records of the wrong argument are lost.
    let replication = cluster.get_gateway().replication();
    let mut record =
        replication.read_step_records(&[key], Effort::Thorough).await.remove(0).unwrap();
    record.evidence[0].outcome = Outcome::Value(Object::from_blob("wrong").handle());
    record.witnesses[0].outcome_checksum = record.evidence[0].outcome.compute_checksum();
    let executor = record.witnesses[0].executor;
    replication.write_step_records(vec![(key, record)]).await.unwrap();
    assert!(is_faulted(&cluster.run_lines(&lines[..4]).await.outputs[0]));

    let control = cluster.get_gateway().control();
    wait_until(|| control.list_open_arbitrations().is_empty()).await;
    wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
    // The third execution, and then one on the node that seemed wrong.
    assert!(engines.iter().map(|e| e.checked_commands.lock().unwrap().len()).sum::<usize>() >= 2);
    // A node that errs only at times leaves the same record.
    let faults = control.subscribe_faults().borrow().clone();
    assert_eq!(Vec::from_iter(faults.suspects().iter().map(|(node, _)| *node)), [executor]);
    assert_eq!(Vec::from_iter(faults.iterate_proven_suspects()), [None]);
}

#[tokio::test(start_paused = true)]
async fn thunks_are_sampled_and_verified() {
    for is_sampled in [true, false] {
        let configure = if is_sampled { check_every_step } else { disable_checks };
        let (mut cluster, engines) = start_faulty_cluster(configure).await;
        set_corruption(&engines[4..], |request| request.application.args[0] == "square");
        let module = cluster.upload_module("recursion").await;
        let lines = [module, create_step("squares", "recursion", "collect 300", &[])];
        let key = cluster.run_lines(&lines).await.outputs[0].computation;
        if !is_sampled {
            assert!(is_faulted(
                &cluster.get_gateway().jobs.verify_step(TENANT, key, false).await.unwrap()
            ));
        }
        wait_for_faults(&cluster, |faults| faults.contains(&key)).await;
        wait_for_faults(&cluster, |faults| faults.suspects() == [(FAULTY_NODE, 0)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn job_is_sampled_however_it_ends() {
    for ending in ["failure", "cancellation", "crash", "restart"] {
        let (mut cluster, engines) = start_faulty_cluster(check_every_step).await;
        set_corruption(&engines[4..], |_| true);
        let mut lines = vec![cluster.upload_module("toolbox").await];
        let create_leaf = |n: u32| create_step(&n.to_string(), "toolbox", &format!("sum {n}"), &[]);
        lines.extend((0..200).map(create_leaf));
        set_refusal(&engines, |request| request.application.args == ["trap"]);
        match ending {
            "failure" => lines.push(create_step("failing", "toolbox", "exit 1", &[])),
            "cancellation" => lines.push(create_step("endless", "toolbox", "trap", &[])),
            _ => {}
        }
        let job = cluster.submit_graph(&parse_graph(&lines), JobOptions::default()).await;
        if ending == "cancellation" {
            let gateway = cluster.get_gateway();
            while gateway.jobs.get_job_status(TENANT, job).await.unwrap().totals.execution_count
                < 100
            {}
            gateway.jobs.cancel_job(TENANT, job).await.unwrap();
        }
        let report = cluster.wait_for_report(job).await;
        assert_eq!(report.outputs.is_empty(), ending == "cancellation");
        if ["crash", "restart"].contains(&ending) {
            cluster.crash_node(0);
            assert_eq!(cluster.get_gateway().control().subscribe_faults().borrow().count(), 0);
        }
        if ending == "restart" {
            cluster.start_node(0).await;
        }
        wait_for_faults(&cluster, |faults| faults.suspects() == [(FAULTY_NODE, 0)]).await;
        wait_until(|| !cluster.get_gateway().control().is_job_sampled(job)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn thunks_that_a_lost_coordinator_awaited_are_still_sampled() {
    let (mut cluster, engines) = start_faulty_cluster(check_every_step).await;
    set_refusal(&engines, |request| request.code != CodeVariant::Shared);
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.push(cluster.upload_module("recursion").await);
    for index in 0..100 {
        let thunk = format!("thunk-{index}");
        lines.push(create_step(&thunk, "toolbox", &format!("sum {index}"), &[]));
        lines.push(json!({"name": index.to_string(), "procedure": "recursion", "args": ["try"],
            "thunks": {"0": thunk}}));
    }
    let job = cluster.run_checked(&lines).await.status.job;
    cluster.crash_node(0);
    set_refusal(&engines, |_| false);
    let count_checked_commands = || {
        let commands = engines.iter().flat_map(|e| e.checked_commands.lock().unwrap().clone());
        commands.filter(|command| command.starts_with("sum")).collect::<BTreeSet<_>>().len()
    };
    wait_until(|| count_checked_commands() == 100).await;
    wait_until(|| !cluster.get_gateway().control().is_job_sampled(job)).await;
}

#[tokio::test(start_paused = true)]
async fn wrong_shared_code_confirms_nothing_and_only_its_compiler_becomes_suspect() {
    for check in ["twice", "verify", "sample"] {
        let configure = if check == "sample" { check_every_step } else { disable_checks };
        let (mut cluster, engines) = start_faulty_cluster(configure).await;
        set_corruption(&engines, |request| request.code == CodeVariant::Shared);
        let mut lines = vec![cluster.upload_module("toolbox").await];
        let create_leaf = |n: u32| create_step(&n.to_string(), "toolbox", &format!("sum {n}"), &[]);
        lines.extend((0..50).map(create_leaf));
        let options = JobOptions { execute_twice: check == "twice", ..JobOptions::default() };
        let job = cluster.submit_graph(&parse_graph(&lines), options).await;
        let answers = cluster.wait_for_report(job).await.outputs;
        assert!(check != "twice" || answers.iter().all(is_faulted));
        if check == "verify" {
            let key = answers[0].computation;
            assert!(is_faulted(
                &cluster.get_gateway().jobs.verify_step(TENANT, key, false).await.unwrap()
            ));
        }
        wait_for_faults(&cluster, |f| !f.suspects().is_empty() && !f.needs_review()).await;
        let answers = look_up_again(&cluster, TENANT, &answers).await;
        assert!(answers.iter().all(is_faulted), "check = {check}");
        lines.truncate(1);
        lines.extend((50..100).map(create_leaf));
        cluster.run_checked(&lines).await;
        let faults = cluster.get_gateway().control().subscribe_faults().borrow().clone();
        assert_eq!(faults.suspects(), [(COMPILER, 0)], "check = {check}");
    }
}

#[tokio::test(start_paused = true)]
async fn reviews_end_although_the_disk_of_a_reviewer_hangs() {
    let (mut cluster, engines) = start_faulty_cluster(disable_checks).await;
    let module = cluster.upload_module("toolbox").await;
    // A node that cannot apply the log waits for ever for the commit of a conflict that it found.
    set_corruption(&engines[4..], |_| true);
    // The ID of a job selects its reviewer.
    for index in 0..=u8::MAX / 8 {
        let commands = (0..30).map(|term| format!("sum {index} {term}"));
        let steps = commands.map(|command| create_step(&command, "toolbox", &command, &[]));
        let description =
            parse_graph(&Vec::from_iter(steps.chain([module.clone()]))).encode().into();
        let (jobs, job) = (&cluster.get_gateway().jobs, JobId([8 * index; 16]));
        jobs.submit_job(TENANT, job, description, JobOptions::default()).await.unwrap();
        cluster.wait_for_report(job).await;
    }
    set_refusal(&engines, |_| true);
    add_suspect(&cluster, FAULTY_NODE).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.disks[2].set_sync_latency(Duration::from_secs(1_000_000));
    let control = cluster.get_gateway().control();
    control.propose(Command::Batch(Vec::new())).await.unwrap();
    set_refusal(&engines, |_| false);
    wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
}
