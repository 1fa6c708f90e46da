//! `share` and `unshare`.

use crate::common::graph::GraphText;
use crate::common::{
    Cluster, CommandOutput, get_count, get_text, hash_blob, send_request, wait_until,
};
use serde_json::{Value, json};

/// `alpha` has run two jobs, and has shared the first with `regulator`.
struct Fixture {
    cluster: Cluster,
    owner: String,
    regulator: String,
    job: String,
    output: Value,
    hidden_job: String,
    hidden_output: Value,
}

fn create_graph(input: Value) -> GraphText {
    let mut graph = GraphText::new();
    graph.add_line(input).add_step("middle", "concatenate !", &["input"]);
    graph
}

impl Fixture {
    fn create(share_options: &[&str]) -> Self {
        let cluster = Cluster::start(3);
        let [owner, regulator] =
            ["alpha", "regulator"].map(|name| cluster.create_token(name, "submitter"));
        cluster.workspace.write_file("audit.py", "print('method')");
        let run_job = |text: &str, command: &str| {
            cluster.workspace.write_file("input", text);
            create_graph(json!({"name": "input", "file": "input"}))
                .add_step("output", command, &["middle"])
                .write_file(&cluster.workspace, "graph.jsonl");
            let arguments = ["run", "graph.jsonl", "--attach", "audit.py"];
            let output = cluster.run_with_token(&owner, &arguments).expect_status(0);
            (get_text(&output.get_last_record(), "job").to_owned(), output.find_record("output"))
        };
        let (hidden_job, hidden_output) = run_job("shared", "concatenate hidden");
        run_job("confidential", "concatenate ?");
        let (job, output) = run_job("shared", "concatenate ?");
        let arguments = [&["share", &job, "--with", "regulator"], share_options].concat();
        cluster.run_with_token(&owner, &arguments).expect_status(0);
        Self { cluster, owner, regulator, job, output, hidden_job, hidden_output }
    }

    fn run_as_owner(&self, arguments: &[&str]) -> CommandOutput {
        self.cluster.run_with_token(&self.owner, arguments)
    }

    fn run_as_regulator(&self, arguments: &[&str]) -> CommandOutput {
        self.cluster.run_with_token(&self.regulator, arguments)
    }

    /// Runs `command` on the shared intermediate, and names the shared input by its hash.
    fn run_variation(&self, command: &str) -> CommandOutput {
        create_graph(json!({"name": "input", "hash": hash_blob("shared")}))
            .add_step("output", command, &["middle"])
            .write_file(&self.cluster.workspace, "variation.jsonl");
        self.run_as_regulator(&["run", "variation.jsonl"])
    }

    fn assert_hidden(&self, job: &str, output: &Value) {
        let (computation, result) = (get_text(output, "computation"), get_text(output, "result"));
        for arguments in [["status", job], ["wait", job], ["get", result], ["verify", computation]]
        {
            self.run_as_regulator(&arguments).expect_status(2);
        }
        assert_eq!(
            self.run_as_regulator(&["lookup", computation]).get_last_record()["status"],
            "not_found"
        );
    }
}

#[test]
fn a_recipient_reads_verifies_and_exports_one_job_and_changes_nothing() {
    let fixture = Fixture::create(&[]);
    let Fixture { job, output, cluster, .. } = &fixture;
    let (computation, result) = (get_text(output, "computation"), get_text(output, "result"));
    assert_eq!(fixture.run_as_regulator(&["wait", job]).find_record("output"), *output);
    assert_eq!(fixture.run_as_regulator(&["get", result]).stdout, b"shared!?");
    for command in ["lookup", "eval", "verify"] {
        assert_eq!(
            fixture.run_as_regulator(&[command, computation]).get_last_record()["result"],
            result
        );
    }
    for options in [&[][..], &["--ancestry"]] {
        fixture
            .run_as_regulator(&[&["export", computation, "-o", "bundle"], options].concat())
            .expect_status(0);
        cluster.workspace.run_command(&["replay", "bundle"]).expect_status(0);
    }
    let status = fixture.run_as_regulator(&["status", job]).get_last_record();
    fixture
        .run_as_regulator(&["get", get_text(&status, "attachments"), "-o", "method"])
        .expect_status(0);
    assert_eq!(cluster.workspace.read_file("method/audit.py"), b"print('method')");

    fixture.assert_hidden(&fixture.hidden_job, &fixture.hidden_output);
    fixture.run_as_regulator(&["get", &hash_blob("confidential")]).expect_status(2);
    assert!(fixture.run_as_regulator(&["usage"]).parse_records().is_empty());
    let third_token = cluster.create_token("third", "admin");
    cluster.run_with_token(&third_token, &["get", result]).expect_status(2);
    for arguments in [
        &["release", job][..],
        &["cancel", job],
        &["delete", result],
        &["share", job, "--with", "third"],
        &["ref", "set", "copy", result],
    ] {
        fixture.run_as_regulator(arguments).expect_status(2);
    }

    // The share is a root, and the release follows its end.
    fixture.run_as_owner(&["release", job]).expect_status(0);
    fixture.run_as_regulator(&["verify", computation]).expect_status(0);
    fixture.run_as_owner(&["unshare", job, "--with", "regulator"]).expect_status(0);
    fixture.assert_hidden(job, output);
    wait_until("the job is released", || {
        fixture.run_as_owner(&["status", job]).get_last_record()["is_released"] == true
    });
}

#[test]
fn a_recipient_pays_only_for_its_variation_which_outlasts_the_share() {
    let fixture = Fixture::create(&[]);
    let count_executions =
        |output: &CommandOutput| get_count(&output.get_last_record(), "execution_count");
    let repetition = fixture.run_variation("concatenate ?").expect_status(0);
    assert_eq!(
        (count_executions(&repetition), get_count(&repetition.get_last_record(), "price")),
        (0, 0)
    );
    // The owner has paid for this step too, but in another job.
    let variation = fixture.run_variation("concatenate hidden").expect_status(0);
    assert_eq!(count_executions(&variation), 1);

    let hashes =
        fixture.cluster.workspace.run_command(&["hash", "variation.jsonl"]).expect_status(0);
    let middle = fixture
        .run_as_regulator(&["eval", get_text(&hashes.find_record("middle"), "computation")])
        .get_last_record();
    let (output, status) = (variation.find_record("output"), variation.get_last_record());
    fixture.cluster.create_token("third", "admin");
    for job in [&fixture.job, &fixture.hidden_job] {
        fixture.run_as_owner(&["unshare", job, "--with", "regulator"]).expect_status(0);
        fixture.run_as_owner(&["release", job]).expect_status(0);
    }
    fixture.run_as_owner(&["get", &hash_blob("shared")]).expect_status(2);
    fixture
        .run_as_regulator(&["verify", get_text(&output, "computation"), "--ancestry"])
        .expect_status(0);
    let refusal = ["another tenant has shared"];
    fixture
        .run_as_regulator(&["share", get_text(&status, "job"), "--with", "third"])
        .expect_invalid_input(&refusal);
    for hash in
        [&*hash_blob("shared"), get_text(&fixture.output, "result"), get_text(&middle, "result")]
    {
        fixture.run_as_regulator(&["ref", "set", "copy", hash]).expect_invalid_input(&refusal);
    }
    fixture.run_as_regulator(&["ref", "set", "own", get_text(&output, "result")]).expect_status(0);

    for status in [status, repetition.get_last_record()] {
        fixture.run_as_regulator(&["release", get_text(&status, "job")]).expect_status(0);
    }
    fixture.run_variation("concatenate late").expect_invalid_input(&["unknown hash"]);
}

#[test]
fn expiry_ends_the_access_and_the_free_steps() {
    let fixture = Fixture::create(&["--expire-after", "1h"]);
    assert_eq!(fixture.run_as_regulator(&["shares"]).get_last_record()["job"], fixture.job);
    fixture.run_variation("concatenate first").expect_status(0);
    fixture
        .run_as_owner(&["share", &fixture.job, "--with", "regulator", "--expire-after", "1s"])
        .expect_status(0);
    wait_until("the share expires", || {
        fixture.run_as_regulator(&["shares"]).parse_records().is_empty()
    });
    fixture.assert_hidden(&fixture.job, &fixture.output);
    let status = fixture.run_variation("concatenate ?").expect_status(0).get_last_record();
    assert!(get_count(&status, "execution_count") >= 1, "{status}");
}

#[test]
fn a_later_job_does_not_inherit_the_free_steps_of_an_ended_share() {
    let fixture = Fixture::create(&[]);
    let write_graph = |suffix: &str| {
        let (mut graph, step_count) = (GraphText::new(), hashfold_model::MIN_BASE_STEP_COUNT);
        let names = Vec::from_iter((0..step_count).map(|index| index.to_string()));
        names.iter().for_each(|name| _ = graph.add_step(name, &format!("echo {name}"), &[]));
        let inputs = Vec::from_iter(names.iter().map(String::as_str));
        graph.add_step("output", &format!("concatenate {suffix}"), &inputs);
        graph.write_file(&fixture.cluster.workspace, "large.jsonl");
        step_count as u64
    };
    let run_variation = |suffix: &str| {
        write_graph(suffix);
        let status = fixture.run_as_regulator(&["run", "large.jsonl"]).expect_status(0);
        get_count(&status.get_last_record(), "execution_count")
    };
    let step_count = write_graph("original");
    let status = fixture.run_as_owner(&["run", "large.jsonl"]).expect_status(0).get_last_record();
    fixture
        .run_as_owner(&["share", get_text(&status, "job"), "--with", "regulator"])
        .expect_status(0);
    assert_eq!(run_variation("first"), 1);
    fixture
        .run_as_owner(&["unshare", get_text(&status, "job"), "--with", "regulator"])
        .expect_status(0);
    assert_eq!(run_variation("second"), step_count + 1);
}

#[test]
fn a_share_does_not_prevent_a_ref_to_a_result_that_the_recipient_has_paid_for() {
    let fixture = Fixture::create(&[]);
    let mut graph = GraphText::new();
    graph.add_step("output", "echo public", &[]);
    graph.write_file(&fixture.cluster.workspace, "public.jsonl");
    let run_graph = |token: &str| {
        let output = fixture.cluster.run_with_token(token, &["run", "public.jsonl"]);
        get_text(&output.expect_status(0).get_last_record(), "job").to_owned()
    };
    fixture.run_as_regulator(&["release", &run_graph(&fixture.regulator)]).expect_status(0);
    let job = run_graph(&fixture.owner);
    fixture.run_as_owner(&["share", &job, "--with", "regulator"]).expect_status(0);
    run_graph(&fixture.regulator);
    fixture.run_as_regulator(&["ref", "set", "own", &hash_blob("public")]).expect_status(0);
}

#[test]
fn a_recipient_has_one_shared_job_for_each_id() {
    let fixture = Fixture::create(&[]);
    let Fixture { job, cluster, .. } = &fixture;
    let token = cluster.create_token("third", "submitter");
    let graph = json!({"name": "text", "text": "other"}).to_string()
        + "\n"
        + &json!({"name": "output", "select": "text", "offset": 0, "length": 5}).to_string();
    let route = format!("POST /v1/jobs?job={job}&wait=finished");
    send_request(&cluster.get_node(0).endpoint, Some(&token), &route, graph.as_bytes())
        .expect_status(200);
    let arguments = ["share", job, "--with", "regulator"];
    cluster.run_with_token(&token, &arguments).expect_invalid_input(&["another tenant has shared"]);
    assert_eq!(fixture.run_as_regulator(&["wait", job]).find_record("output"), fixture.output);

    fixture.run_as_regulator(&["unshare", job, "--with", "regulator"]).expect_status(0);
    cluster.run_with_token(&token, &arguments).expect_status(0);
    assert_eq!(fixture.run_as_regulator(&["status", job]).get_last_record()["tenant"], "third");
}

#[test]
fn a_delayed_decline_does_not_undo_a_later_share() {
    let fixture = Fixture::create(&[]);
    let Fixture { job, cluster, regulator, .. } = &fixture;
    let send =
        |route: &str| send_request(&cluster.get_node(0).endpoint, Some(regulator), route, b"");
    let revision = &send("GET /v1/shares").parse_json()["revision"];
    let route = format!("DELETE /v1/jobs/{job}/shares/regulator?revision={revision}");
    send(&route).expect_status(200);
    fixture.run_as_owner(&["share", job, "--with", "regulator"]).expect_status(0);
    send(&route).expect_status(409);
    fixture.run_as_regulator(&["status", job]).expect_status(0);
}
