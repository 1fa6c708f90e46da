//! How a determinism fault reaches clients. Run it with `--features fault-injection`.

#![cfg(feature = "fault-injection")]

mod common;

use common::browser::Browser;
use common::graph::GraphText;
use common::{Cluster, get_text, send_request};

#[test]
fn a_fault_is_permanent_reported_with_status_3_and_private_to_its_tenant() {
    // Each node flips its own random bit, so any two executions disagree.
    let variables = [("HASHFOLD_FAULT", "corrupt-output=1"), ("HASHFOLD_CHECK_RATE", "0")];
    let cluster = Cluster::start_with(3, &["--slots", "2"], &variables);
    let (token, other_token) =
        (cluster.create_token("alpha", "submitter"), cluster.create_token("beta", "admin"));
    let run_command = |arguments: &[&str]| cluster.run_with_token(&token, arguments);
    let mut graph = GraphText::new();
    graph.add_step("source", "generate 1000000 1", &[]).add_step(
        "published",
        "checksum",
        &["source"],
    );
    graph.write_file(&cluster.workspace, "first.jsonl");
    let first = run_command(&["run", "first.jsonl"]).expect_status(0);
    let source = cluster.workspace.run_command(&["hash", "first.jsonl"]).find_record("source");
    let source = get_text(&source, "computation");

    for command in ["verify", "eval", "lookup"] {
        let record = run_command(&[command, source]).expect_status(3).get_last_record();
        assert_eq!(record["status"], "determinism_fault", "{command}");
        assert!(record["error"].is_string() && record["result"].is_null(), "{record}");
    }
    graph
        .add_step("dependent", "length", &["source"])
        .write_file(&cluster.workspace, "second.jsonl");
    let second = run_command(&["run", "second.jsonl"]).expect_status(3);
    assert_eq!(second.find_record("dependent")["status"], "determinism_fault");
    assert_eq!(second.find_record("published")["status"], "determinism_fault");
    let published = first.find_record("published");
    let computation = get_text(&published, "computation");
    for command in ["lookup", "eval", "verify", "receipt"] {
        run_command(&[command, computation]).expect_status(3);
    }
    run_command(&["export", computation, "-o", "published.bundle"]).expect_status(3);
    run_command(&["wait", get_text(&first.get_last_record(), "job")]).expect_status(3);
    run_command(&["get", get_text(&published, "result"), "-o", "published"]).expect_status(0);
    // The first job leaves the default page of the tenant's jobs.
    let mut filler = GraphText::new();
    filler.add_step("empty", "spin 1", &[]).write_file(&cluster.workspace, "filler.jsonl");
    (0..100).for_each(|_| drop(run_command(&["run", "filler.jsonl"]).expect_status(0)));

    let faults = run_command(&["faults"]).expect_status(0).parse_records();
    let outputs = faults[0]["affected_outputs"].as_array().unwrap();
    assert!(outputs.iter().any(|output| output["name"] == "dependent"));
    run_command(&["release", get_text(&second.get_last_record(), "job")]).expect_status(0);
    let faults = run_command(&["faults"]).expect_status(0).parse_records();
    assert_eq!((faults.len(), get_text(&faults[0], "computation")), (1, source));
    assert!(faults[0]["evidence"].as_array().unwrap().len() >= 2);
    let outputs = faults[0]["affected_outputs"].as_array().unwrap();
    let first_job = &first.get_last_record()["job"];
    assert!(
        outputs.iter().any(|output| output["name"] == "published" && output["job"] == *first_job)
    );
    let second_job = &second.get_last_record()["job"];
    assert!(outputs.iter().any(|output| output["job"] == *second_job));
    assert_eq!(faults[0]["unsearched_job_count"], 1);

    assert!(cluster.run_with_token(&other_token, &["faults"]).expect_status(0).stdout.is_empty());
    let output = cluster.run_with_token(&other_token, &["lookup", source]).expect_status(0);
    assert_eq!(output.get_last_record()["status"], "not_found");
}

#[test]
#[ignore = "needs chromedriver"]
fn injected_corruption_is_a_determinism_fault() {
    let cluster = Cluster::start_with(3, &[], &[("HASHFOLD_FAULT", "corrupt-output=1")]);
    let mut graph = GraphText::new();
    graph.add_step("blob", "generate 1000000 1", &[]).set_key("output", true);
    graph.add_step("tree", "split 3", &["toolbox"]).set_key("result", "directory");
    graph.set_key("output", true).write_file(&cluster.workspace, "graph");
    let output = cluster.run_command(&["run", "graph"]);
    let browser = Browser::start();
    let job = get_text(&output.get_last_record(), "job").to_owned();
    browser.open_page(&format!("{}/#{job}", cluster.get_node(0).endpoint));
    browser.sign_in(&cluster.get_client_options().token);
    browser.wait_for_text("#job", &job);
    for name in ["blob", "tree"] {
        let record = output.find_record(name);
        cluster.run_command(&["verify", get_text(&record, "computation")]).expect_status(3);
    }
    // A sampled check can fault either output before `verify` does, so the page may show one first.
    for name in ["blob", "tree"] {
        browser.wait_for_text("#job", &format!("“{name}” has a determinism fault"));
    }
    browser.wait_for_text("#job", "executions disagreed");
}

#[test]
#[ignore = "needs chromedriver"]
fn the_operator_sees_which_jobs_of_another_tenant_a_fault_affects_but_not_their_outputs() {
    let variables = [("HASHFOLD_FAULT", "corrupt-output=1"), ("HASHFOLD_CHECK_RATE", "0")];
    let cluster = Cluster::start_with(3, &[], &variables);
    let [token, other_token] = ["alpha", "beta"].map(|name| cluster.create_token(name, "admin"));
    let mut graph = GraphText::new();
    graph.add_step("private", "generate 1000000 1", &[]).write_file(&cluster.workspace, "graph");
    let output = cluster.run_with_token(&token, &["run", "graph"]).expect_status(0);
    let record = output.find_record("private");
    cluster.run_with_token(&token, &["verify", get_text(&record, "computation")]).expect_status(3);

    let (endpoint, operator) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    // The operator knows the job by another ID than its tenant does.
    let jobs = send_request(&endpoint, Some(&operator), "GET /v1/jobs?tenant=alpha", b"");
    let status = jobs.parse_json()[0].take();
    let list_faults =
        |token| send_request(&endpoint, Some(token), "GET /v1/faults?tenant=alpha", b"");
    list_faults(&other_token).expect_status(404);
    let faults = list_faults(&operator).expect_status(200).parse_json();
    assert_eq!(faults[0]["affected_jobs"][0], status["job"]);
    assert!(!faults.to_string().contains("private"), "{faults}");

    let browser = Browser::start();
    browser.open_page(&endpoint);
    browser.sign_in(&operator);
    browser.wait_for_text("#tenant", "alpha");
    browser.click_element("#tenant [value=alpha]");
    browser.wait_for_text("#jobs .bad", "succeeded, determinism fault");
    browser.wait_for_text("#faults a", get_text(&status, "job"));
    browser.run_script("document.querySelector('#faults').scrollIntoView()");
    browser.wait_until_visible("#faults a");
}
