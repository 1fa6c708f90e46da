//! A tenant pays once for each answer, whatever other tenants, concurrent jobs and faults do.

use crate::deletion::{count_copies, wait_until};
use crate::harness::{Cluster, TENANT, create_reduction, create_step, get_error, parse_graph};
use hashfold_control::{Attachment, Command, Fault, Lookup, RetentionCommand, Settlement, Share};
use hashfold_model::{
    Claim, Hash, JobId, NodeIndex, Object, PricedExecution, StatementId, StepRecord, TenantId, wire,
};
use hashfold_node::{AnswerStatus, JobOptions, JobReport, JobState, Node};
use hashfold_replication::PREVIOUS_VIEW_RETENTION;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::sleep;

const OTHER_TENANT: TenantId = TenantId(1);
const RECURSIONS: [&str; 4] =
    ["await-nested 40", "await-all 600", "await-each 20", "countdown 300"];

/// Starts a cluster in which both tenants have the modules. Returns the modules' lines.
async fn start_cluster(node_count: u32) -> (Cluster, Vec<Value>) {
    let mut cluster = Cluster::start(node_count).await;
    let command = Command::CreateTenant { name: "other".into() };
    cluster.get_gateway().control().propose(command).await.unwrap();
    let lines = store_modules(&mut cluster).await;
    (cluster, lines)
}

async fn store_modules(cluster: &mut Cluster) -> Vec<Value> {
    let mut lines = Vec::new();
    for name in ["toolbox", "recursion"] {
        lines.push(cluster.upload_module(name).await);
        let path = format!("{}/../../procedures/modules/{name}.wasm", env!("CARGO_MANIFEST_DIR"));
        let objects = vec![Object::from_blob(std::fs::read(path).unwrap())];
        cluster.get_gateway().replication().store_objects(OTHER_TENANT, 0, objects).await.unwrap();
    }
    lines
}

fn create_mixed_graph(modules: &[Value]) -> Vec<Value> {
    let mut lines = create_reduction(64, |index| format!("spin 200000 sum {}", index % 50));
    lines.extend(RECURSIONS.map(|command| create_step(command, "recursion", command, &[])));
    [modules, &lines].concat()
}

async fn submit_lines(
    cluster: &Cluster,
    (node, tenant): (NodeIndex, TenantId),
    lines: &[Value],
    budget: Option<u64>,
) -> JobId {
    let gateway = &cluster.nodes[&node];
    gateway.control().wait_for_read_barrier().await.unwrap();
    let ordinal = gateway.control().get_tenant(tenant).unwrap().job_count;
    let job = JobId((u128::from(ordinal) << 64 | u128::from(tenant.0)).to_be_bytes());
    let options = JobOptions { budget, ..JobOptions::default() };
    gateway
        .jobs
        .submit_job(tenant, job, parse_graph(lines).encode().into(), options)
        .await
        .unwrap();
    job
}

async fn run_as(
    cluster: &Cluster,
    tenant: TenantId,
    lines: &[Value],
    budget: Option<u64>,
) -> JobReport {
    let job = submit_lines(cluster, (0, tenant), lines, budget).await;
    cluster.get_gateway().jobs.wait_for_report(tenant, job).await.unwrap()
}

/// The price and the execution count of all of the tenant's jobs.
async fn sum_bills(cluster: &Cluster, tenant: TenantId) -> (u64, u64) {
    let control = cluster.get_gateway().control();
    control.wait_for_read_barrier().await.unwrap();
    let totals = control.get_tenant(tenant).unwrap().totals;
    (totals.price, totals.execution_count)
}

/// The bill of one job that has a cluster to itself.
async fn compute_expected_bill(lines: &[Value]) -> (u64, u64) {
    let (mut cluster, _) = start_cluster(1).await;
    let price = cluster.run_checked(lines).await.status.totals.price;
    assert_eq!(price, cluster.compute_price(lines));
    sum_bills(&cluster, TENANT).await
}

/// Everything in a report that does not depend on timing.
fn describe_report(report: &JobReport) -> String {
    let totals = hashfold_control::JobTotals { transferred_bytes: 0, ..report.status.totals };
    let finished_count = report.timeline.samples.last().unwrap().finished_step_count;
    format!("{totals:?} {finished_count} {:?} {:?}", report.usage, report.outputs)
}

#[tokio::test(start_paused = true)]
async fn second_tenant_executes_every_step_and_gets_the_same_bill() {
    let (cluster, modules) = start_cluster(5).await;
    let lines = create_mixed_graph(&modules);
    let first = run_as(&cluster, TENANT, &lines, None).await;
    assert_eq!(first.status.totals.price, cluster.compute_price(&lines));
    sleep(Duration::from_secs(10)).await;
    let execution_count = cluster.sum_loads(|load| load.execution_count);

    let second = run_as(&cluster, OTHER_TENANT, &lines, None).await;
    // A chain of tail calls is one attempt.
    let minimum_count = execution_count + second.status.totals.execution_count - 301;
    assert!(cluster.sum_loads(|load| load.execution_count) >= minimum_count);
    assert_eq!(describe_report(&second), describe_report(&first));
    assert!(second.timeline.samples.last().unwrap().executing_us > 0);
    let third = run_as(&cluster, OTHER_TENANT, &lines, None).await.status.totals;
    assert_eq!((third.price, third.execution_count), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn limits_budgets_and_undemanded_steps_do_not_reveal_another_tenants_step() {
    let create_probes = |modules: &[Value]| {
        let step = create_step("step", "toolbox", "spin 3000000 echo secret", &[]);
        let failing = create_step("step", "toolbox", "spin 3000000 exit 1", &[]);
        let (mut limited, mut output) = (step.clone(), create_step("out", "toolbox", "sum 1", &[]));
        (limited["limits"], output["output"]) = (json!({"fuel": 1000}), json!(true));
        let probes = [
            (vec![limited], None),
            (vec![step.clone()], Some(2)),
            (vec![failing.clone()], Some(2)),
            (vec![step.clone(), output], None),
            (vec![step], None),
            (vec![failing], None),
        ];
        probes.map(|(lines, budget)| ([modules, &lines].concat(), budget))
    };
    let mut transcripts = Vec::new();
    for is_computed in [false, true] {
        let (cluster, modules) = start_cluster(5).await;
        let probes = create_probes(&modules);
        for (lines, _) in probes[4..].iter().filter(|_| is_computed) {
            run_as(&cluster, OTHER_TENANT, lines, None).await;
        }
        let mut transcript = Vec::new();
        for (lines, budget) in &probes {
            let (gateway, graph) = (cluster.get_gateway(), parse_graph(lines));
            let estimate = gateway
                .jobs
                .estimate_job(TENANT, graph.encode().into(), &Default::default())
                .await
                .unwrap();
            let report = run_as(&cluster, TENANT, lines, *budget).await;
            let lookups =
                gateway.jobs.lookup_results(TENANT, &graph.compute_hashes()).await.unwrap();
            transcript.push(format!("{estimate:?} {} {lookups:?}", describe_report(&report)));
        }
        transcripts.push(transcript);
    }
    assert_eq!(transcripts[0], transcripts[1]);
}

#[tokio::test(start_paused = true)]
async fn fault_does_not_reveal_a_dependant_of_another_tenant() {
    let (cluster, modules) = start_cluster(5).await;
    let lines = create_fan_out(&modules, "shared", 0..1);
    let dependant = run_as(&cluster, TENANT, &lines, None).await.outputs[0].computation;
    let report = run_as(&cluster, OTHER_TENANT, &lines[..lines.len() - 1], None).await;
    let (key, control) = (report.outputs[0].computation, cluster.get_gateway().control());
    let (related_keys, tenants) = (vec![dependant], vec![TENANT, OTHER_TENANT]);
    let fault = Fault { key, related_keys, tenants, ..Fault::default() };
    control.propose(Command::Fault(fault)).await.unwrap();
    let look_up_keys =
        async |tenant| control.lookup_publications(tenant, &[key, dependant]).await.unwrap();
    assert_eq!(look_up_keys(TENANT).await, [Lookup::Faulted; 2]);
    assert_eq!(look_up_keys(OTHER_TENANT).await, [Lookup::Faulted, Lookup::NotFound]);
    // The dependant inherits the fault, as it would if no tenant had computed it.
    let report = run_as(&cluster, OTHER_TENANT, &lines, None).await;
    assert!(matches!(report.outputs[0].status, AnswerStatus::DeterminismFault(_)), "{report:?}");
    assert_eq!(look_up_keys(OTHER_TENANT).await, [Lookup::Faulted, Lookup::NotFound]);
    // An unrelated fault has the job reviewed, which discloses the dependant that it named.
    let fault = Fault { key: Hash([9; 32]), ..Fault::default() };
    control.propose(Command::Fault(fault)).await.unwrap();
    crate::invalidation::wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
    for tenant in [TENANT, OTHER_TENANT] {
        assert_eq!(look_up_keys(tenant).await, [Lookup::Faulted; 2]);
    }
}

/// What `TENANT` observes when it runs the last of `steps`, after a fault of the first.
/// `is_computed` tells whether `OTHER_TENANT` has computed them before.
async fn probe_faulted_dependant(steps: &[Value], fuel: u64, is_computed: bool) -> String {
    let (cluster, modules) = start_cluster(5).await;
    let (gateway, mut lines) = (cluster.get_gateway(), [&modules, steps].concat());
    let source_lines = &lines[..=modules.len()];
    let key = run_as(&cluster, TENANT, source_lines, None).await.outputs[0].computation;
    let other_lines = if is_computed { &lines } else { source_lines };
    run_as(&cluster, OTHER_TENANT, other_lines, None).await;
    let dependants = steps.iter().zip(parse_graph(other_lines).compute_hashes()).skip(1);
    let dependants = dependants.filter(|(step, _)| step["name"] != "sibling");
    let related_keys = dependants.map(|(_, key)| key).collect();
    let tenants = vec![TENANT, OTHER_TENANT];
    let fault = Fault { key, related_keys, tenants, ..Fault::default() };
    gateway.control().propose(Command::Fault(fault)).await.unwrap();
    crate::invalidation::wait_for_faults(&cluster, |faults| !faults.needs_review()).await;

    lines[modules.len() + 1..].iter_mut().for_each(|line| line["limits"] = json!({"fuel": fuel}));
    let graph = parse_graph(&lines);
    let estimate = gateway
        .jobs
        .estimate_job(TENANT, graph.encode().into(), &Default::default())
        .await
        .unwrap();
    let job = run_as(&cluster, TENANT, &lines, None).await.status.job;
    let observe_job = async || {
        let report = gateway.jobs.wait_for_report(TENANT, job).await.unwrap();
        let lookups = gateway.jobs.lookup_results(TENANT, &graph.compute_hashes()).await.unwrap();
        format!("{} {lookups:?}", describe_report(&report))
    };
    let unreviewed = observe_job().await;
    // A later run must not depend on what the first has recorded for lookups.
    let repeated = describe_report(&run_as(&cluster, TENANT, &lines, None).await);
    // An unrelated fault has every job reviewed.
    let fault = Fault { key: Hash([9; 32]), ..Fault::default() };
    gateway.control().propose(Command::Fault(fault)).await.unwrap();
    crate::invalidation::wait_for_faults(&cluster, |faults| !faults.needs_review()).await;
    format!("{estimate:?} {unreviewed} {repeated} {}", observe_job().await)
}

async fn assert_dependant_is_hidden(steps: &[Value], fuel: u64) {
    let expected = probe_faulted_dependant(steps, fuel, false).await;
    let actual = probe_faulted_dependant(steps, fuel, true).await;
    assert_eq!(actual, expected, "the job reveals another tenant's step");
}

#[tokio::test(start_paused = true)]
async fn job_does_not_reveal_another_tenants_consumer_of_a_faulted_step() {
    let steps = [
        create_step("source", "toolbox", "sum 1", &[]),
        create_step("sibling", "toolbox", "spin 3000000 sum 2", &[]),
        create_step("dependant", "toolbox", "sum", &["source", "sibling"]),
    ];
    assert_dependant_is_hidden(&steps, 100_000_000).await;
}

#[tokio::test(start_paused = true)]
async fn job_does_not_reveal_another_tenants_waiter_on_a_faulted_step() {
    let steps = [
        create_step("source", "toolbox", "sum 1", &[]),
        json!({"name": "waiter", "procedure": "recursion", "args": ["try"], "thunks": {"0": "source"}}),
    ];
    assert_dependant_is_hidden(&steps, 1).await;
    assert_dependant_is_hidden(&steps, 100_000_000).await;
    let consumer = create_step("consumer", "toolbox", "length", &["waiter"]);
    assert_dependant_is_hidden(&[&steps[..], &[consumer]].concat(), 1).await;
}

#[tokio::test(start_paused = true)]
async fn job_does_not_reveal_another_tenants_tail_caller_of_a_faulted_step() {
    let steps = [
        create_step("source", "recursion", "square 0", &[]),
        create_step("caller", "recursion", "collect 1", &[]),
    ];
    assert_dependant_is_hidden(&steps, 100_000_000).await;
}

/// The run cannot find the fault from which the related key descends.
#[tokio::test(start_paused = true)]
async fn hidden_fault_withholds_the_outcomes_of_its_step_and_its_consumers() {
    let (cluster, modules) = start_cluster(5).await;
    let mut lines = create_fan_out(&modules, "", 0..1);
    let related_keys = vec![parse_graph(&lines).compute_hashes()[1]];
    lines.push(create_step("consumer", "toolbox", "sum 1", &["0"]));
    let fault = Fault { key: Hash([9; 32]), related_keys, ..Fault::default() };
    cluster.get_gateway().control().propose(Command::Fault(fault)).await.unwrap();
    for _ in 0..2 {
        let report = run_as(&cluster, TENANT, &lines, None).await;
        assert!(
            matches!(report.outputs[0].status, AnswerStatus::DeterminismFault(_)),
            "{report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn failed_job_does_not_pay_for_a_step_that_only_another_tenant_has_finished() {
    let mut prices = Vec::new();
    for is_computed in [false, true] {
        let (cluster, mut lines) = start_cluster(5).await;
        cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(10)));
        lines.push(create_step("slow", "recursion", "await-each 50", &[]));
        if is_computed {
            run_as(&cluster, OTHER_TENANT, &lines, None).await;
        }
        lines.push(create_step("failing", "toolbox", "exit 1", &[]));
        lines.push(create_step("total", "toolbox", "length", &["slow", "failing"]));
        prices.push(run_as(&cluster, TENANT, &lines, None).await.status.totals.price);
    }
    assert_eq!(prices, [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn evaluation_pays_once_for_a_step_that_no_output_demanded() {
    let (cluster, mut lines) = start_cluster(5).await;
    lines.push(create_step("costly", "toolbox", "spin 3000000 echo costly", &[]));
    let (expected, computation) =
        (compute_expected_bill(&lines).await, parse_graph(&lines).compute_hashes()[0]);
    lines.push(
        json!({"name": "cheap", "select": "toolbox", "offset": 0, "length": 1, "output": true}),
    );
    assert_eq!(run_as(&cluster, TENANT, &lines, Some(1)).await.status.totals.price, 0);
    for _ in 0..2 {
        let answer =
            cluster.get_gateway().jobs.verify_step(TENANT, computation, true).await.unwrap();
        assert!(matches!(answer.status, AnswerStatus::Ok(_)), "{answer:?}");
        assert_eq!(sum_bills(&cluster, TENANT).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_that_stop_at_their_budgets_leave_the_rest_to_later_ones() {
    let (cluster, modules) = start_cluster(5).await;
    let lines = create_mixed_graph(&modules);
    let expected = compute_expected_bill(&lines).await;
    for tenant in [TENANT, OTHER_TENANT] {
        for budget in [0, 1, 50, expected.0 / 2] {
            let report = run_as(&cluster, tenant, &lines, Some(budget)).await;
            assert_eq!(report.status.state, JobState::Failed);
            let index = report.outputs.iter().position(|a| a.get_result().is_none()).unwrap();
            assert!(get_error(&report, index).contains("budget"), "{report:?}");
            assert!(report.status.totals.price <= budget, "{:?}", report.status);
        }
        let remainder = expected.0 - sum_bills(&cluster, tenant).await.0;
        cluster.assert_answers(&lines, &run_as(&cluster, tenant, &lines, Some(remainder)).await);
        assert_eq!(sum_bills(&cluster, tenant).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn late_payment_of_an_earlier_run_counts_toward_the_budget() {
    for (is_cancelled, expected_state) in [(false, JobState::Failed), (true, JobState::Cancelled)] {
        let (cluster, modules) = start_cluster(5).await;
        let lines = create_mixed_graph(&modules);
        let budget = compute_expected_bill(&lines).await.0;
        let (job, gateway) = (
            submit_lines(&cluster, (0, TENANT), &lines, Some(budget)).await,
            cluster.get_gateway(),
        );
        while gateway.jobs.get_job_status(TENANT, job).await.unwrap().totals.price < 2 {
            sleep(Duration::from_millis(1)).await;
        }
        // A run that a new suspect has ended may have proposed this.
        let mut settlement = Settlement::create_guard(job, 0);
        (settlement.statements, settlement.payment.price) = (vec![StatementId(1)], budget - 1);
        gateway.control().propose(Command::Settle(settlement)).await.unwrap();
        if is_cancelled {
            gateway.jobs.cancel_job(TENANT, job).await.unwrap();
        }
        let status = cluster.wait_for_report(job).await.status;
        assert!(status.totals.price <= budget, "budget = {budget}: {status:?}");
        assert_eq!(status.state, expected_state);
        assert_eq!(sum_bills(&cluster, TENANT).await.0, status.totals.price);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_identical_jobs_pay_once_for_each_tenant() {
    let (cluster, modules) = start_cluster(5).await;
    let lines = create_mixed_graph(&modules);
    let expected = compute_expected_bill(&lines).await;
    let submitters = (0..10u8).map(|index| (index, TenantId(u32::from(index / 5))));
    let runs = submitters.map(async |(index, tenant)| {
        let (node, job) = (&cluster.nodes[&u32::from(index % 5)], JobId([index; 16]));
        node.control().wait_for_read_barrier().await.unwrap();
        let description = parse_graph(&lines).encode().into();
        node.jobs.submit_job(tenant, job, description, JobOptions::default()).await.unwrap();
        node.jobs.wait_for_report(tenant, job).await.unwrap().status.state
    });
    assert_eq!(futures::future::join_all(runs).await, [JobState::Succeeded; 10]);
    assert_eq!(sum_bills(&cluster, TENANT).await, expected);
    assert_eq!(sum_bills(&cluster, OTHER_TENANT).await, expected);
}

#[tokio::test(start_paused = true)]
async fn cancellations_and_failed_coordinators_do_not_change_the_total() {
    let (mut cluster, modules) = start_cluster(5).await;
    let lines = create_mixed_graph(&modules);
    let expected = compute_expected_bill(&lines).await;
    for (finished_count, is_crashed, is_cancelled) in
        [(5, false, true), (20, true, true), (40, true, false)]
    {
        let job = submit_lines(&cluster, (4, TENANT), &lines, None).await;
        let gateway = cluster.get_gateway().clone();
        while gateway.jobs.get_job_status(TENANT, job).await.unwrap().finished_step_count
            < finished_count
        {
            sleep(Duration::from_millis(1)).await;
        }
        if is_crashed {
            cluster.crash_node(4);
            cluster.start_node(4).await;
        }
        if is_cancelled {
            gateway.jobs.cancel_job(TENANT, job).await.unwrap();
        }
        cluster.wait_for_report(job).await;
        cluster.wait_until_ready().await;
    }
    assert_eq!(sum_bills(&cluster, TENANT).await, expected);
}

/// With three of seven nodes lost, one key in 35 has no replica of its record.
#[tokio::test(start_paused = true)]
async fn loss_of_a_minority_repeats_no_charge_and_waives_only_unreachable_keys() {
    let (mut cluster, modules) = start_cluster(7).await;
    let create_graph = |leaf_count| {
        let leaves = (0..leaf_count)
            .map(|i| create_step(&format!("{i}"), "toolbox", &format!("sum {i}"), &[]));
        let names: Vec<String> = (0..leaf_count).map(|index| index.to_string()).collect();
        let names: Vec<&str> = names.iter().map(String::as_str).collect();
        let total = create_step("total", "toolbox", "sum", &names);
        modules.iter().cloned().chain(leaves).chain([total]).collect::<Vec<_>>()
    };
    run_as(&cluster, TENANT, &create_graph(200), None).await;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let report = run_as(&cluster, TENANT, &create_graph(400), None).await;
    let new_keys = parse_graph(&create_graph(400)).compute_hashes().split_off(200);
    let is_reachable = |key: &&Hash| view.select_holders(key.get_prefix()).iter().any(|n| *n < 4);
    let expected_count = new_keys[..200].iter().filter(is_reachable).count() as u64;
    // The resolved key of the total may be unreachable too.
    let count = report.status.totals.execution_count;
    assert!(
        expected_count < 200 && [expected_count, expected_count + 1].contains(&count),
        "{count}"
    );
}

/// For some keys node 1 is the only live holder, and the first search for their claims misses it.
#[tokio::test(start_paused = true)]
async fn failed_read_of_the_last_intact_holder_waives_no_key() {
    const READ_RECORDS_METHOD: u16 = 201;
    let (mut cluster, modules) = start_cluster(7).await;
    run_as(&cluster, TENANT, &create_fan_out(&modules, "", 0..1), None).await;
    let view = cluster.get_gateway().control().subscribe_view().borrow().clone();
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let create_leaf = |i| create_step(&format!("{i}"), "toolbox", &format!("sum 7 {i}"), &[]);
    let lines = Vec::from_iter(modules.into_iter().chain((0..200).map(create_leaf)));
    let job = submit_lines(&cluster, (0, TENANT), &lines, None).await;
    cluster.network.block_method(1, READ_RECORDS_METHOD);
    sleep(Duration::from_secs(10)).await;
    cluster.network.heal();
    cluster.wait_for_report(job).await;
    let is_unreachable = |key: &&Hash| view.select_holders(key.get_prefix()).iter().all(|n| *n > 3);
    let expected_count = parse_graph(&lines).compute_hashes().iter().filter(is_unreachable).count();
    assert_eq!(count_waived_executions(&cluster, job), expected_count as u64);
}

/// The publication of this many outputs takes several entries of the control log.
#[tokio::test(start_paused = true)]
async fn job_whose_coordinator_fails_during_its_publication_is_charged_in_full() {
    const STEP_COUNT: u64 = 4000;
    let (mut cluster, mut lines) = start_cluster(3).await;
    let create_leaf =
        |index| create_step(&format!("{index}"), "toolbox", &format!("sum {index}"), &[]);
    lines.extend((0..STEP_COUNT).map(create_leaf));
    let hashes = parse_graph(&lines).compute_hashes();
    let job = submit_lines(&cluster, (2, TENANT), &lines, None).await;
    let is_published = |node: &Node| {
        node.control().read_local_publications(TENANT, &hashes[..1]).unwrap() != [Lookup::NotFound]
    };
    while !cluster.nodes.values().any(is_published) {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.crash_node(2);
    let report = cluster.wait_for_report(job).await;
    assert!(report.status.coordinator != 2, "the job finished before the crash");
    assert_eq!((report.status.totals.price, report.usage[0].price), (STEP_COUNT, STEP_COUNT));
    assert_eq!(report.status.totals.memo_hit_count, 0);
}

/// Steps whose price is under their resolved keys and their thunks' keys, which no graph lists.
fn create_indirect_graph(modules: &[Value], salt: &str) -> Vec<Value> {
    let mut lines = modules.to_vec();
    lines.push(json!({"name": "zero", "procedure": "toolbox", "args": ["sum", "0"], "salt": salt}));
    let create_leaf =
        |index| create_step(&format!("{index}"), "toolbox", &format!("sum {index}"), &["zero"]);
    lines.extend((0..300).map(create_leaf));
    lines.push(create_step("thunks", "recursion", "await-all 300", &["zero"]));
    lines
}

fn count_waived_executions(cluster: &Cluster, job: JobId) -> u64 {
    let payments = cluster.get_gateway().control().list_payments(job).unwrap();
    hashfold_node::sum_payments(&payments).waived.execution_count
}

#[tokio::test(start_paused = true)]
async fn memo_hit_whose_cost_is_unreachable_is_charged_in_full() {
    let (mut cluster, modules) = start_cluster(7).await;
    let lines = create_indirect_graph(&modules, "");
    let expected = run_as(&cluster, OTHER_TENANT, &lines, None).await.status.totals;
    // The records of a job of `TENANT` whose coordinator failed before it paid.
    let claims = [Claim { tenant: TENANT, statement: StatementId::EXECUTED }].into();
    let marker = StepRecord { claims, ..StepRecord::default() };
    let records = parse_graph(&lines).compute_hashes().into_iter().map(|key| (key, marker.clone()));
    cluster.get_gateway().replication().write_step_records(records.collect()).await.unwrap();
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let totals = run_as(&cluster, TENANT, &lines, None).await.status.totals;
    assert_eq!((totals.price, totals.execution_count), (expected.price, expected.execution_count));
}

#[tokio::test(start_paused = true)]
async fn key_whose_claims_are_unreachable_is_not_charged_again() {
    let (mut cluster, modules) = start_cluster(7).await;
    run_as(&cluster, TENANT, &create_indirect_graph(&modules, "first"), None).await;
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let JobReport { status, usage, .. } =
        run_as(&cluster, TENANT, &create_indirect_graph(&modules, "second"), None).await;
    assert_eq!(status.totals.execution_count, 1);
    assert!(count_waived_executions(&cluster, status.job) > 0);
    assert_eq!(Vec::from_iter(usage.iter().map(|item| item.price)), [status.totals.price]);
    let (price, execution_count) =
        compute_expected_bill(&create_indirect_graph(&modules, "first")).await;
    assert_eq!(
        sum_bills(&cluster, TENANT).await,
        (price + status.totals.price, execution_count + 1)
    );
}

/// Each of the steps costs one credit, and reads a source that has `salt`.
fn create_fan_out(modules: &[Value], salt: &str, indexes: std::ops::Range<u32>) -> Vec<Value> {
    let source =
        json!({"name": "zero", "procedure": "toolbox", "args": ["sum", "0"], "salt": salt});
    let create_leaf =
        |index| create_step(&format!("{index}"), "toolbox", &format!("sum {index}"), &["zero"]);
    modules.iter().cloned().chain([source]).chain(indexes.map(create_leaf)).collect()
}

#[tokio::test(start_paused = true)]
async fn waived_executions_count_toward_the_budget() {
    let (mut cluster, modules) = start_cluster(7).await;
    run_as(&cluster, TENANT, &create_fan_out(&modules, "", 0..1), None).await;
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    // In a chain, the first keys are waived long before the last ones execute.
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(10)));
    let mut lines = modules.clone();
    lines.push(create_step("chain", "recursion", "await-each 600", &[]));
    let status = run_as(&cluster, TENANT, &lines, Some(400)).await.status;
    let waived_count = count_waived_executions(&cluster, status.job);
    assert!(waived_count > 0);
    assert_eq!((status.state, status.totals.price + waived_count), (JobState::Failed, 400));
}

/// Node 3 stays up, but cannot be written to until the nodes that have its claims are down.
#[tokio::test(start_paused = true)]
async fn holder_that_missed_a_claim_does_not_prove_a_key_unpaid() {
    const WRITE_RECORDS_METHOD: u16 = 200;
    let (mut cluster, modules) = start_cluster(7).await;
    cluster.network.block_method(3, WRITE_RECORDS_METHOD);
    run_as(&cluster, TENANT, &create_fan_out(&modules, "first", 0..500), None).await;
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.network.heal();
    sleep(Duration::from_secs(5)).await;
    let report = run_as(&cluster, TENANT, &create_fan_out(&modules, "second", 0..500), None).await;
    assert!(report.status.totals.execution_count <= 1, "{:?}", report.status);
}

#[tokio::test(start_paused = true)]
async fn holder_that_has_received_its_missed_claims_proves_a_key_unpaid() {
    const WRITE_RECORDS_METHOD: u16 = 200;
    let (mut cluster, modules) = start_cluster(7).await;
    let is_bypassed = |node| cluster.get_gateway().control().get_bypassed_holders().contains(&node);
    for node in 1..4 {
        cluster.network.block_method(node, WRITE_RECORDS_METHOD);
        let lines = create_fan_out(&modules, "first", 100 * node..100 * (node + 1));
        run_as(&cluster, TENANT, &lines, None).await;
        sleep(Duration::from_secs(60)).await;
        assert!(is_bypassed(node), "node {node} still lacks its claims");
        cluster.network.heal();
        sleep(Duration::from_secs(60)).await;
    }
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    let lines = create_fan_out(&modules, "second", 100..1400);
    let status = run_as(&cluster, TENANT, &lines, None).await.status;
    // One key in 35 has no live holder. The second source is new too.
    assert!((900..=1001).contains(&status.totals.execution_count), "{status:?}");
    let lines = create_fan_out(&modules, "third", 100..400);
    assert!(run_as(&cluster, TENANT, &lines, None).await.status.totals.execution_count <= 1);
}

#[tokio::test(start_paused = true)]
async fn two_lost_disks_and_a_damaged_table_repeat_no_charge() {
    for delay_s in [0, 120] {
        let (mut cluster, modules) = start_cluster(5).await;
        run_as(&cluster, TENANT, &create_fan_out(&modules, "first", 0..500), None).await;
        (2..5).for_each(|node| cluster.crash_node(node));
        [3, 4].into_iter().for_each(|node| cluster.disks[node].wipe());
        for _ in 0..3 {
            cluster.disks[2].truncate_random_file("step_records.log").unwrap();
        }
        for node in 2..5 {
            cluster.start_node(node).await;
        }
        cluster.wait_until_ready().await;
        sleep(Duration::from_secs(delay_s)).await;
        let modules = store_modules(&mut cluster).await;
        let report =
            run_as(&cluster, TENANT, &create_fan_out(&modules, "second", 0..500), None).await;
        assert_eq!(report.status.totals.execution_count, 1, "delay_s = {delay_s}");
        assert!(count_waived_executions(&cluster, report.status.job) > 0, "no claim was lost");
    }
}

#[tokio::test(start_paused = true)]
async fn budget_does_not_stop_a_paid_step_whose_executor_is_down() {
    for stopped_node in 0..5 {
        let (mut cluster, modules) = start_cluster(5).await;
        let create_lines = |salt: &str| {
            let mut lines = create_fan_out(&modules, salt, 0..0);
            lines.push(create_step("costly", "toolbox", "spin 3000000 sum 1", &["zero"]));
            lines
        };
        run_as(&cluster, TENANT, &create_lines("first"), None).await;
        cluster.crash_node(stopped_node);
        sleep(Duration::from_secs(5)).await;
        let (lines, submitter) = (create_lines("second"), ((stopped_node + 1) % 5, TENANT));
        let job = submit_lines(&cluster, submitter, &lines, Some(2)).await;
        let report = cluster.wait_for_report(job).await;
        cluster.assert_answers(&lines, &report);
        assert_eq!(report.status.totals.price, 1, "stopped_node = {stopped_node}");
    }
}

#[tokio::test(start_paused = true)]
async fn paid_step_that_awaits_thunks_is_verified_at_the_monthly_limit() {
    let (mut cluster, mut lines) = start_cluster(5).await;
    lines.push(create_step("thunks", "recursion", "await-all 50", &[]));
    lines.push(create_step("last", "toolbox", "increment", &["thunks"]));
    let price = run_as(&cluster, TENANT, &lines, None).await.status.totals.price;
    let command = Command::SetMonthlyLimit { tenant: TENANT, limit: Some(price) };
    cluster.get_gateway().control().propose(command).await.unwrap();
    (0..5).for_each(|node| cluster.crash_node(node));
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    let computation = parse_graph(&lines).compute_hashes()[0];
    let answer = cluster.get_gateway().jobs.verify_step(TENANT, computation, false).await.unwrap();
    assert!(matches!(answer.status, AnswerStatus::Ok(_)), "{answer:?}");
    assert_eq!(sum_bills(&cluster, TENANT).await.0, price);
}

#[tokio::test(start_paused = true)]
async fn evaluation_by_a_recipient_is_free_if_the_owner_had_the_step_through_a_share() {
    let (cluster, mut lines) = start_cluster(5).await;
    let (provider, regulator) = (OTHER_TENANT, cluster.create_tenant("regulator").await);
    let (jobs, retention) = (&cluster.get_gateway().jobs, &cluster.get_gateway().retention);
    let share_job = async |owner, job, recipient| {
        let share = Share { owner, job, recipient, expires_at_ms: None };
        retention.share_job(share, None).await.unwrap();
        share
    };
    lines.push(create_step("thunks", "recursion", "await-all 50", &[]));
    lines.push(create_step("baseline", "toolbox", "spin 3000000 sum 1", &["thunks"]));
    let share =
        share_job(provider, run_as(&cluster, provider, &lines, None).await.status.job, TENANT)
            .await;
    lines.push(create_step("anomaly", "toolbox", "increment", &["baseline"]));
    share_job(TENANT, run_as(&cluster, TENANT, &lines, None).await.status.job, regulator).await;
    retention.unshare_job(share, None).await.unwrap();
    assert_eq!(sum_bills(&cluster, TENANT).await, (1, 1));
    for computation in parse_graph(&lines).compute_hashes() {
        let scope = jobs.select_step_scope(regulator, computation).await.unwrap();
        let answer = jobs.verify_step(scope, computation, true).await.unwrap();
        assert!(matches!(answer.status, AnswerStatus::Ok(_)), "{answer:?}");
    }
    assert_eq!(sum_bills(&cluster, TENANT).await, (1, 1));
    assert_eq!(sum_bills(&cluster, regulator).await, (0, 0));
}

async fn replace_disks(cluster: &mut Cluster, nodes: &[NodeIndex]) {
    for node in nodes {
        cluster.crash_node(*node);
        cluster.disks[*node as usize].wipe();
    }
    for node in nodes {
        cluster.start_node(*node).await;
    }
    cluster.wait_until_ready().await;
}

#[tokio::test(start_paused = true)]
async fn loss_of_three_disks_repeats_no_charge_and_leaves_new_steps_charged() {
    let (mut cluster, modules) = start_cluster(7).await;
    let count_executions = async |cluster: &Cluster, tenant, lines: Vec<Value>| {
        run_as(cluster, tenant, &lines, None).await.status.totals.execution_count
    };
    count_executions(&cluster, TENANT, create_fan_out(&modules, "first", 0..300)).await;
    count_executions(&cluster, OTHER_TENANT, create_indirect_graph(&modules, "first")).await;
    replace_disks(&mut cluster, &[4, 5, 6]).await;
    // In the second round no node remembers the earlier holders, so workers claim the keys.
    for (round, delay) in [(1, Duration::from_secs(60)), (2, PREVIOUS_VIEW_RETENTION)] {
        sleep(delay).await;
        store_modules(&mut cluster).await;
        let salt = round.to_string();
        let paid_lines = create_fan_out(&modules, &salt, 150 * (round - 1)..150 * round);
        assert_eq!(count_executions(&cluster, TENANT, paid_lines).await, 1);
        let new_lines = create_fan_out(&modules, &salt, 300 * round..300 * (round + 1));
        assert_eq!(count_executions(&cluster, TENANT, new_lines).await, 300);
    }
    let lines = create_indirect_graph(&modules, "second");
    assert_eq!(count_executions(&cluster, OTHER_TENANT, lines).await, 1);
}

/// Replaces three disks. Then repeats the paid leaves `0..paid_count`, and runs 300 new ones.
async fn assert_exact_bills_after_loss(cluster: &mut Cluster, paid_count: u32) {
    replace_disks(cluster, &[4, 5, 6]).await;
    sleep(Duration::from_secs(60)).await;
    let modules = store_modules(cluster).await;
    let lines = create_fan_out(&modules, "second", 0..paid_count);
    assert_eq!(run_as(cluster, TENANT, &lines, None).await.status.totals.execution_count, 1);
    let lines = create_fan_out(&modules, "second", 1000..1300);
    let totals = run_as(cluster, TENANT, &lines, None).await.status.totals;
    assert_eq!(totals.execution_count, 300, "new steps are waived");
}

#[tokio::test(start_paused = true)]
async fn failed_job_before_a_loss_leaves_new_steps_charged() {
    let (mut cluster, modules) = start_cluster(7).await;
    let mut lines = create_fan_out(&modules, "first", 0..300);
    lines.push(create_step("failing", "toolbox", "exit 1", &[]));
    let status = run_as(&cluster, TENANT, &lines, None).await.status;
    assert_eq!((status.state, status.totals.execution_count), (JobState::Failed, 302));
    assert_exact_bills_after_loss(&mut cluster, 300).await;
}

#[tokio::test(start_paused = true)]
async fn thunks_before_a_loss_leave_new_steps_of_other_procedures_charged() {
    let (mut cluster, modules) = start_cluster(7).await;
    run_as(&cluster, TENANT, &create_indirect_graph(&modules, "first"), None).await;
    assert_exact_bills_after_loss(&mut cluster, 300).await;
}

async fn assert_exact_bills_after_release_and_loss(leaf_count: u32) {
    let (mut cluster, modules) = start_cluster(7).await;
    let lines = create_fan_out(&modules, "first", 0..leaf_count);
    let job = run_as(&cluster, TENANT, &lines, None).await.status.job;
    cluster.get_gateway().retention.release_job(TENANT, job).await.unwrap();
    assert_exact_bills_after_loss(&mut cluster, leaf_count).await;
}

#[tokio::test(start_paused = true)]
async fn released_inline_description_before_a_loss_leaves_new_steps_charged() {
    assert_exact_bills_after_release_and_loss(2).await;
}

#[tokio::test(start_paused = true)]
async fn removed_description_before_a_loss_leaves_new_steps_charged() {
    assert_exact_bills_after_release_and_loss(1000).await;
}

async fn restart_all_nodes(cluster: &mut Cluster) {
    let nodes = Vec::from_iter(cluster.nodes.keys().copied());
    nodes.iter().for_each(|node| cluster.crash_node(*node));
    for node in nodes {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    sleep(Duration::from_secs(60)).await;
}

#[tokio::test(start_paused = true)]
async fn restart_after_a_loss_does_not_read_each_key_list_again() {
    /// The fingerprints of 701 keys, and a nonce.
    const LIST_BYTES: u64 = 6 * 701 + 5;
    let (mut cluster, modules) = start_cluster(7).await;
    run_as(&cluster, TENANT, &create_fan_out(&modules, "first", 0..700), None).await;
    assert_exact_bills_after_loss(&mut cluster, 300).await;
    sleep(Duration::from_secs(1)).await;
    restart_all_nodes(&mut cluster).await;
    // A job that still read the list would now waive every key in the lost ranges.
    let stores = || cluster.nodes.values().map(|node| node.store());
    let copies = stores().flat_map(|store| store.list_replicas(Hash::default(), 10_000).unwrap());
    let lists = copies.map(|copy| copy.handle).filter(|handle| handle.size == LIST_BYTES);
    let hashes = Vec::from_iter(lists.map(|handle| handle.hash));
    assert!(!hashes.is_empty());
    stores().for_each(|store| store.remove_objects(&hashes).unwrap());

    let lines = create_fan_out(&modules, "third", 300..1000);
    let status = run_as(&cluster, TENANT, &lines, None).await.status;
    assert_eq!(status.totals.execution_count, 301);
    assert!(count_waived_executions(&cluster, status.job) > 0, "no claim was lost");
}

#[tokio::test(start_paused = true)]
async fn payment_of_an_earlier_release_before_a_loss_leaves_new_steps_charged() {
    let (mut cluster, modules) = start_cluster(7).await;
    let toolbox = serde_json::from_value::<Hash>(modules[0]["hash"].clone()).unwrap();
    let mut bill = hashfold_scheduler::Bill::default();
    let procedure_prefix = toolbox.get_prefix();
    bill.add_execution(PricedExecution { procedure_prefix, usage: Default::default() });
    let mut paid_lines = modules.clone();
    let commands = (0..1000).map(|index| format!("echo {index}"));
    paid_lines.extend(commands.map(|command| create_step(&command, "toolbox", &command, &[])));
    let claims = [Claim { tenant: TENANT, statement: StatementId(1) }].into();
    let record = StepRecord { claims, ..StepRecord::default() };
    let keys = parse_graph(&paid_lines).compute_hashes().into_iter();
    let records = keys.map(|key| (key, record.clone())).collect();
    cluster.get_gateway().replication().write_step_records(records).await.unwrap();
    let lines = [&modules[..], &[create_step("slow", "recursion", "await-each 50", &[])]].concat();
    let job = submit_lines(&cluster, (0, TENANT), &lines, None).await;
    let mut settlement = Settlement::create_guard(job, 0);
    settlement.statements = vec![StatementId(1)];
    settlement.payment.execution_count = 1;
    settlement.payment.items = wire::encode_versioned(1, &bill.procedures).into();
    cluster.get_gateway().control().propose(Command::Settle(settlement)).await.unwrap();
    cluster.wait_for_report(job).await;
    restart_all_nodes(&mut cluster).await;
    assert_exact_bills_after_loss(&mut cluster, 0).await;
    let status = run_as(&cluster, TENANT, &paid_lines, None).await.status;
    assert_eq!(status.totals.execution_count, 0);
    assert!(count_waived_executions(&cluster, status.job) > 0, "no claim was lost");
}

#[tokio::test(start_paused = true)]
async fn sweep_removes_only_the_key_list_of_a_rejected_settlement() {
    const FINGERPRINT_BYTES: u64 = 6;
    let mut cluster =
        Cluster::start_with_options(5, |options| options.sweep_interval = Duration::from_secs(20))
            .await;
    let modules = [cluster.upload_module("toolbox").await];
    let list_key_counts = || {
        let stores = cluster.nodes.values().map(|node| node.store());
        let copies = stores.flat_map(|store| store.list_replicas(Hash::default(), 10_000).unwrap());
        let key_counts = copies.map(|copy| copy.handle.size / FINGERPRINT_BYTES);
        std::collections::BTreeSet::from_iter(key_counts.filter(|n| [701, 1401].contains(n)))
    };
    // The first job stores its key list, and then waits for this removal of one of its outputs.
    let (control, id) = (cluster.get_gateway().control(), 1 << 32);
    let hashes = vec![Object::from_blob(b"held".to_vec()).handle().hash];
    let command = RetentionCommand::BeginRemoval { id, last_epoch: 0, hashes };
    control.propose(Command::Retention(TENANT, command)).await.unwrap();
    let mut lines = create_fan_out(&modules, "", 0..1399);
    lines.push(create_step("held", "toolbox", "echo held", &[]));
    let job = submit_lines(&cluster, (0, TENANT), &lines, None).await;
    wait_until("the key list is stored", || list_key_counts().contains(&1401)).await;
    run_as(&cluster, TENANT, &create_fan_out(&modules, "", 0..699), None).await;
    let command = RetentionCommand::EndRemoval { id, hashes: Vec::new(), jobs: Vec::new() };
    control.propose(Command::Retention(TENANT, command)).await.unwrap();
    assert_eq!(cluster.wait_for_report(job).await.status.totals.execution_count, 701);
    assert_eq!(list_key_counts(), [701, 1401].into());
    sleep(Duration::from_secs(100)).await;
    assert_eq!(list_key_counts(), [701].into());
}

#[tokio::test(start_paused = true)]
async fn payment_between_two_losses_is_not_repeated_and_leaves_new_steps_charged() {
    let (mut cluster, modules) = start_cluster(7).await;
    run_as(&cluster, TENANT, &create_fan_out(&modules, "first", 0..2), None).await;
    assert_exact_bills_after_loss(&mut cluster, 2).await;
    let lines = create_fan_out(&modules, "third", 2000..2700);
    let job = run_as(&cluster, TENANT, &lines, None).await.status.job;
    cluster.get_gateway().retention.release_job(TENANT, job).await.unwrap();
    replace_disks(&mut cluster, &[1, 2, 3]).await;
    sleep(Duration::from_secs(60)).await;
    store_modules(&mut cluster).await;
    let lines = create_fan_out(&modules, "fourth", 2400..3000);
    let status = run_as(&cluster, TENANT, &lines, None).await.status;
    assert_eq!(status.totals.execution_count, 301);
    assert!(count_waived_executions(&cluster, status.job) > 0);
}

#[tokio::test(start_paused = true)]
async fn job_after_the_repair_of_a_loss_does_not_widen_the_waivers() {
    let (mut cluster, modules) = start_cluster(7).await;
    run_as(&cluster, TENANT, &create_fan_out(&modules, "first", 0..2), None).await;
    assert_exact_bills_after_loss(&mut cluster, 2).await;
    let lines = create_fan_out(&modules, "third", 2000..3000);
    let job = run_as(&cluster, TENANT, &lines, None).await.status.job;
    cluster.get_gateway().retention.release_job(TENANT, job).await.unwrap();
    replace_disks(&mut cluster, &[3]).await;
    sleep(Duration::from_secs(60)).await;
    let lines = create_fan_out(&modules, "second", 3000..3300);
    assert_eq!(run_as(&cluster, TENANT, &lines, None).await.status.totals.execution_count, 300);
}

#[tokio::test(start_paused = true)]
async fn overlapping_jobs_pay_exactly_while_disks_are_replaced_in_turn() {
    let (mut cluster, modules) = start_cluster(7).await;
    for round in 0..10 {
        let lines = create_fan_out(&modules, "", 100 * round..100 * (round + 2));
        let mut jobs = Vec::new();
        for node in [0, 1] {
            jobs.push(submit_lines(&cluster, (node, TENANT), &lines, None).await);
        }
        replace_disks(&mut cluster, &[2 + round % 5]).await;
        for job in jobs {
            assert_eq!(cluster.wait_for_report(job).await.status.state, JobState::Succeeded);
            assert_eq!(count_waived_executions(&cluster, job), 0);
        }
        assert_eq!(sum_bills(&cluster, TENANT).await.1, u64::from(100 * (round + 2) + 1));
        sleep(Duration::from_secs(60)).await;
    }
}

/// The first job's claims are on substitutes. The second job follows a restart of every node, so
/// no node remembers that the holders were down.
#[tokio::test(start_paused = true)]
async fn restart_of_all_nodes_does_not_hide_the_claims_on_substitutes() {
    let (mut cluster, modules) = start_cluster(7).await;
    let expected = compute_expected_bill(&create_indirect_graph(&modules, "first")).await.1 + 1;
    [4, 5, 6].into_iter().for_each(|node| cluster.crash_node(node));
    sleep(Duration::from_secs(5)).await;
    run_as(&cluster, TENANT, &create_indirect_graph(&modules, "first"), None).await;
    (0..4).for_each(|node| cluster.crash_node(node));
    for node in 0..7 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    run_as(&cluster, TENANT, &create_indirect_graph(&modules, "second"), None).await;
    assert_eq!(sum_bills(&cluster, TENANT).await.1, expected);
}

#[tokio::test(start_paused = true)]
async fn provisional_payment_of_an_earlier_release_is_refunded_after_the_upgrade() {
    let (mut cluster, mut lines) = start_cluster(5).await;
    lines.push(create_step("paid", "toolbox", "sum 1", &[]));
    run_as(&cluster, TENANT, &lines, None).await;
    let execution = PricedExecution { procedure_prefix: 1, usage: Default::default() };
    let keys = [parse_graph(&lines).compute_hashes()[0], Hash([7; 32])];
    let executions = keys.map(|key| (key, execution)).to_vec();
    let charges = Object::from_blob(wire::encode_versioned(1, &(StatementId(1), executions)));
    let (gateway, handle) = (cluster.get_gateway().clone(), charges.handle());
    let objects = vec![(charges, handle.hash.get_prefix())];
    let grant = hashfold_replication::Grant::for_root(TENANT, 0);
    gateway.replication().store_granted_objects(&grant, objects).await.unwrap();

    lines.push(create_step("slow", "recursion", "await-each 50", &[]));
    let job = submit_lines(&cluster, (0, TENANT), &lines, None).await;
    let mut settlement = Settlement::create_guard(job, 0);
    settlement.statements = vec![StatementId(1)];
    (settlement.payment.execution_count, settlement.payment.price) = (2, 2);
    settlement.verification.provisional_charges = Some(Attachment::Stored(handle));
    gateway.control().propose(Command::Settle(settlement)).await.unwrap();
    let price = cluster.wait_for_report(job).await.status.totals.price;
    let total_price = sum_bills(&cluster, TENANT).await.0;

    (0..5).for_each(|node| cluster.crash_node(node));
    for node in 0..5 {
        cluster.start_node(node).await;
    }
    cluster.wait_until_ready().await;
    wait_until("the keys are collected", || count_copies(&cluster, &handle.hash) == 0).await;
    assert_eq!(cluster.wait_for_report(job).await.status.totals.price, price - 1);
    assert_eq!(sum_bills(&cluster, TENANT).await.0, total_price - 1);
    assert_eq!(cluster.get_gateway().control().sum_charged_credits(), total_price);
}

/// A failure ends the job early. Steps that await finish one by one, while it writes its records.
#[tokio::test(start_paused = true)]
async fn steps_that_settle_while_a_failed_job_ends_are_charged() {
    let (cluster, mut lines) = start_cluster(5).await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(10)));
    let mut names: Vec<String> = (1..20).map(|depth| format!("await-nested {depth}")).collect();
    lines.extend(names.iter().map(|command| create_step(command, "recursion", command, &[])));
    names.push("failing".into());
    lines.push(create_step("failing", "toolbox", "exit 1", &[]));
    let names: Vec<&str> = names.iter().map(String::as_str).collect();
    lines.push(create_step("total", "toolbox", "sum", &names));
    assert_eq!(run_as(&cluster, TENANT, &lines, None).await.status.totals.memo_hit_count, 0);
}

#[tokio::test(start_paused = true)]
async fn aborted_input_of_a_failed_thunk_does_not_change_another_tenants_price() {
    let failing_step = create_step("failing", "toolbox", "exit 1", &[]);
    let failing_selection =
        json!({"name": "failing", "select": "toolbox", "offset": 1 << 30, "length": 1});
    for (failing, (fuel, budget)) in [
        (&failing_step, (1_000_000, None)),
        (&failing_step, (1 << 40, Some(5))),
        (&failing_selection, (1_000_000, None)),
    ] {
        let (cluster, modules) = start_cluster(5).await;
        let create_lines = |fuel: u64| {
            let mut lines = vec![
                failing.clone(),
                create_step("expensive", "toolbox", "spin 3000000 echo", &[]),
                create_step("consumer", "toolbox", "length", &["expensive", "failing"]),
                json!({"name": "output", "procedure": "recursion", "args": ["try"],
                    "thunks": ["consumer"]}),
            ];
            for line in lines.iter_mut().filter(|line| line.get("procedure").is_some()) {
                line["limits"] = json!({"fuel": fuel});
            }
            [&modules[..], &lines].concat()
        };
        run_as(&cluster, OTHER_TENANT, &create_lines(fuel), budget).await;
        let lines = create_lines(1 << 40);
        let status = run_as(&cluster, TENANT, &lines, None).await.status;
        let expected = (JobState::Succeeded, cluster.compute_price(&lines));
        assert_eq!((status.state, status.totals.price), expected, "{failing}, {budget:?}");
    }
}
