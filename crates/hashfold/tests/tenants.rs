//! Tokens, roles, isolation between tenants, quotas and the bill.

mod common;
#[path = "tenants/shares.rs"]
mod shares;

use common::graph::GraphText;
use common::{Cluster, generate_bytes, get_count, get_text, hash_blob, send_request, wait_until};
use hashfold_client::api::{UploadEntry, binary};
use hashfold_model::{Handle, Hash, Kind, Object, Tree, TreeEntry};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;

/// Every route in the node's own description, such as `GET /v1/jobs/{job}`.
fn list_routes(endpoint: &str) -> Vec<String> {
    let description = send_request(endpoint, None, "GET /v1/openapi.json", b"").parse_json();
    let paths = description["paths"].as_object().unwrap().iter();
    let routes = paths.flat_map(|(path, item)| {
        item.as_object()
            .unwrap()
            .keys()
            .map(move |method| format!("{} {path}", method.to_uppercase()))
    });
    routes.collect()
}

/// The data of the tenant `alpha`, which has run one job.
struct TenantData {
    token: String,
    job: String,
    input: String,
    computation: String,
    result: String,
}

impl TenantData {
    fn create(cluster: &Cluster) -> Self {
        let token = cluster.create_token("alpha", "submitter");
        cluster.workspace.write_file("input", "confidential");
        GraphText::new()
            .add_line(json!({"name": "input", "file": "input"}))
            .add_step("secret-name", "concatenate !", &["input"])
            .write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.run_with_token(&token, &["run", "graph.jsonl"]).expect_status(0);
        let record = output.find_record("secret-name");
        cluster
            .run_with_token(&token, &["upload", "graph.jsonl", "-o", "stored.jsonl"])
            .expect_status(0);
        Self {
            token,
            job: get_text(&output.get_last_record(), "job").into(),
            input: hash_blob("confidential"),
            computation: get_text(&record, "computation").into(),
            result: get_text(&record, "result").into(),
        }
    }

    /// A request to `route` that names this tenant's data wherever it can.
    fn create_request(&self, cluster: &Cluster, route: &str) -> (String, Vec<u8>) {
        let input: Hash = self.input.parse().unwrap();
        let body = match route {
            "POST /v1/jobs" | "POST /v1/estimates" => cluster.workspace.read_file("stored.jsonl"),
            "POST /v1/lookups" => json!([self.computation]).to_string().into(),
            "POST /v1/tokens" => json!({"tenant": "alpha", "role": "admin"}).to_string().into(),
            "POST /v1/objects/upload" => {
                let handle = Handle { kind: Kind::Blob, size: 12, hash: input };
                let tree = Object::from_tree(
                    &Tree::new(vec![TreeEntry { name: "x".into(), handle }]).unwrap(),
                );
                let (hash, length) = (tree.handle().hash, tree.bytes().len() as u64);
                let entries = vec![UploadEntry { kind: Kind::Tree, hash, length, position: 0 }];
                [&binary::start_frame(&entries, 0)[..], tree.bytes()].concat()
            }
            _ if route.starts_with("POST /v1/objects/") => input.0.into(),
            _ if route.starts_with("PUT ") => b"{}".into(),
            _ => Vec::new(),
        };
        let token_id = hash_blob(&self.token);
        let parameters = [
            ("{job}", &*self.job),
            ("{other_job}", &self.job),
            ("{hash}", &self.input),
            ("{computation}", &self.computation),
            ("{id}", &token_id),
            ("{name}", "alpha"),
            ("{index}", "0"),
        ];
        let route = parameters
            .iter()
            .fold(route.to_owned(), |route, (name, value)| route.replace(name, value));
        assert!(!route.contains('{'), "the test has no value for a parameter of {route}");
        (route, body)
    }
}

const PUBLIC_ROUTES: [&str; 3] = ["GET /v1/health", "GET /v1/ready", "GET /v1/openapi.json"];

#[test]
fn every_route_needs_a_token_and_reveals_nothing_of_another_tenant() {
    let cluster = Cluster::start(3);
    let alpha = TenantData::create(&cluster);
    let (endpoint, other_token) =
        (cluster.get_node(1).endpoint, cluster.create_token("beta", "admin"));
    let routes = list_routes(&endpoint);
    assert!(routes.len() > 20);
    for template in routes.iter().filter(|route| !PUBLIC_ROUTES.contains(&route.as_str())) {
        let (route, body) = alpha.create_request(&cluster, template);
        for token in [None, Some("wrong"), Some(&*hash_blob(&alpha.token))] {
            assert_eq!(send_request(&endpoint, token, &route, &body).status, 401, "{route}");
        }
        let response = send_request(&endpoint, Some(&other_token), &route, &body);
        let (request, text) = (
            route.clone() + &String::from_utf8_lossy(&body),
            String::from_utf8_lossy(&response.body),
        );
        let secrets = [
            &*alpha.job,
            &alpha.computation,
            &alpha.result,
            "confidential",
            "secret-name",
            "alpha",
        ];
        for secret in secrets.iter().filter(|secret| !request.contains(**secret)) {
            assert!(!text.contains(secret), "{route} reveals {secret}: {text}");
        }
        let names_victim = template.contains('{') || !body.is_empty();
        match &**template {
            "POST /v1/objects/missing" => assert_eq!(response.body, body),
            "GET /v1/objects/{hash}/uses" => assert_eq!(response.parse_json()["uses"], json!([])),
            "POST /v1/lookups" | "POST /v1/objects/delete" => {
                assert_eq!(response.parse_json()[0]["status"], "not_found")
            }
            // These answer 200 with the same content as for objects that nobody has stored.
            "PUT /v1/objects" | "POST /v1/objects/download" | "POST /v1/estimates" => {
                assert!(!text.contains("true"), "{route}: {text}");
            }
            _ if names_victim => {
                assert!(matches!(response.status, 400..=404 | 422), "{route}: {text}")
            }
            _ => {}
        }
    }
    cluster.run_with_token(&alpha.token, &["get", &alpha.input]).expect_status(0);

    // Uploading the same bytes grants them. The tenant is charged as if it had been the first.
    let output = cluster.run_with_token(&other_token, &["run", "graph.jsonl"]).expect_status(0);
    assert_eq!(output.find_record("secret-name")["result"], alpha.result);
    assert_eq!(output.get_last_record()["execution_count"], 1);
    assert_eq!(
        cluster.run_with_token(&other_token, &["get", &alpha.result]).stdout,
        b"confidential!"
    );
}

#[test]
fn an_auditor_reads_and_verifies_free_of_charge_and_changes_nothing() {
    let cluster = Cluster::start(3);
    let alpha = TenantData::create(&cluster);
    let (endpoint, token) =
        (cluster.get_node(0).endpoint, cluster.create_token("alpha", "auditor"));
    let get_total_price = || -> u64 {
        let records =
            cluster.run_with_token(&alpha.token, &["usage"]).expect_status(0).parse_records();
        records.iter().map(|record| get_count(record, "price")).sum()
    };
    let price = get_total_price();
    for command in ["lookup", "eval", "verify"] {
        let output =
            cluster.run_with_token(&token, &[command, &alpha.computation]).expect_status(0);
        assert_eq!(output.get_last_record()["result"], alpha.result);
    }
    assert_eq!(cluster.run_with_token(&token, &["get", &alpha.input]).stdout, b"confidential");
    assert_eq!(get_total_price(), price);

    for template in list_routes(&endpoint) {
        let is_read = template.starts_with("GET ")
            || template.starts_with("POST /v1/computations/")
            || ["POST /v1/lookups", "POST /v1/objects/download", "POST /v1/objects/missing"]
                .contains(&&*template);
        if !is_read {
            let (route, body) = alpha.create_request(&cluster, &template);
            assert_eq!(send_request(&endpoint, Some(&token), &route, &body).status, 403, "{route}");
        }
    }
    // A refusal must reach a client that is still sending a large body.
    let mut graph =
        GraphText { lines: vec![json!({"name": "toolbox", "text": "x".repeat(30 << 20)})] };
    graph.add_step("step", "echo", &[]).write_file(&cluster.workspace, "large.jsonl");
    for arguments in [["run", "large.jsonl"], ["put", "input"], ["token", "list"]] {
        cluster.run_with_token(&token, &arguments).expect_invalid_input(&["permission denied"]);
    }
}

#[test]
fn a_new_token_is_json_without_the_json_option() {
    let cluster = Cluster::start(1);
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_hashfold"));
    command.env_clear().env("HASHFOLD_CLUSTER", cluster.workspace.get_path("cluster"));
    let output = common::run_command(command.args(["token", "create", "--role", "auditor"]), b"");
    let record = output.expect_status(0).get_last_record();
    cluster.run_with_token(get_text(&record, "token"), &["usage"]).expect_status(0);
}

#[test]
fn a_revoked_token_is_refused_by_every_node() {
    let cluster = Cluster::start(3);
    let admin = cluster.create_token("alpha", "admin");
    let created = cluster.run_with_token(&admin, &["token", "create", "--role", "submitter"]);
    let created = created.expect_status(0).get_last_record();
    let token = get_text(&created, "token");
    let get_statuses = || {
        [0, 1, 2].map(|index| {
            send_request(&cluster.get_node(index).endpoint, Some(token), "GET /v1/jobs", b"").status
        })
    };
    assert_eq!(get_statuses(), [200; 3]);
    let escalation = cluster.run_with_token(token, &["token", "create", "--role", "admin"]);
    escalation.expect_invalid_input(&["permission denied"]);
    cluster.run_with_token(&admin, &["token", "revoke", token]).expect_status(0);
    assert_eq!(get_statuses(), [401; 3]);
    let records = cluster.run_with_token(&admin, &["token", "list"]).parse_records();
    let summaries: Vec<_> = records
        .iter()
        .map(|record| json!([record["tenant"], record["is_revoked"], record["token"]]))
        .collect();
    assert_eq!(summaries, [json!(["alpha", false, null]), json!(["alpha", true, null])]);

    let operator = cluster.get_client_options().token;
    let operator_id = hash_blob(&operator);
    cluster
        .run_command(&["token", "revoke", &operator_id])
        .expect_invalid_input(&["last operator token"]);
    let arguments = ["token", "create", "--tenant", "=cmd()", "--role", "admin"];
    cluster.run_command(&arguments).expect_invalid_input(&["invalid tenant name"]);
}

#[test]
fn the_first_operator_token_is_revoked_by_its_secret() {
    let cluster = Cluster::start(1);
    let first_token = cluster.get_client_options().token;
    let second_token = cluster.create_token("default", "admin");
    let list_nodes =
        || cluster.run_with_token(&second_token, &["cluster", "status"]).get_last_record();
    cluster.run_with_token(&second_token, &["token", "revoke", &first_token]).expect_status(0);
    send_request(&cluster.get_node(0).endpoint, Some(&first_token), "GET /v1/jobs", b"")
        .expect_status(401);
    common::wait_until("the status of the leader", || list_nodes()["is_leader"] == true);
}

fn write_chain(cluster: &Cluster, step_count: usize) {
    let mut graph = GraphText::new();
    graph.add_step("0", "spin 3000000 increment", &[]);
    for index in 1..step_count {
        graph.add_step(&index.to_string(), "spin 3000000 increment", &[&(index - 1).to_string()]);
    }
    graph.write_file(&cluster.workspace, "chain.jsonl");
}

#[test]
fn the_bill_is_itemized_and_independent_of_the_cluster() {
    let prices = [1, 5].map(|node_count| {
        let cluster = Cluster::start(node_count);
        write_chain(&cluster, 10);
        let summary = cluster.expect_success(&["run", "chain.jsonl"]).get_last_record();
        cluster.expect_success(&["run", "chain.jsonl"]);
        let usage = cluster.expect_success(&["usage"]).parse_records();
        let prices: Vec<_> = usage.iter().map(|record| &record["price"]).collect();
        assert_eq!(prices, [&json!(0), &summary["price"]]);
        let item: &Value = &usage[1]["procedures"][0];
        assert_eq!((&item["execution_count"], &item["price"]), (&json!(10), &summary["price"]));

        let csv = cluster.expect_success(&["usage", "--csv"]).stdout;
        let rows: Vec<_> =
            csv::Reader::from_reader(&csv[..]).into_records().map(Result::unwrap).collect();
        assert_eq!((rows.len(), &rows[1][0]), (2, get_text(&summary, "job")));
        assert_eq!(rows[1][8], summary["price"].to_string());
        get_count(&summary, "price")
    });
    assert!(prices[0] > 10 && prices[0] == prices[1], "{prices:?}");
}

#[test]
fn an_estimate_precedes_a_job_and_a_budget_stops_it() {
    let cluster = Cluster::start(3);
    write_chain(&cluster, 10);
    let estimate = cluster.expect_success(&["estimate", "chain.jsonl"]).get_last_record();
    assert_eq!(
        (get_count(&estimate, "step_count"), get_count(&estimate, "answered_step_count")),
        (10, 0)
    );
    let price =
        get_count(&cluster.expect_success(&["run", "chain.jsonl"]).get_last_record(), "price");
    write_chain(&cluster, 20);
    let output = cluster.expect_success(&["estimate", "chain.jsonl"]);
    assert_eq!(
        (&output.find_record("9")["is_answered"], &output.find_record("10")["is_answered"]),
        (&json!(true), &json!(false))
    );
    let estimated_price = get_count(&output.get_last_record(), "estimated_price");
    assert!((price / 2..price * 2).contains(&estimated_price), "{estimated_price} for {price}");

    write_chain(&cluster, 2000);
    let output = cluster
        .run_command(&["run", "chain.jsonl", "--budget", &price.to_string()])
        .expect_status(1);
    assert!(get_text(&output.find_record("1999"), "error").contains("budget"));
    assert!(get_count(&output.get_last_record(), "price") <= price * 2);
}

#[test]
fn a_monthly_limit_bounds_the_bill_and_the_operator_exports_every_tenants_usage() {
    let cluster = Cluster::start(3);
    let token = cluster.create_token("alpha", "submitter");
    let run = |options: &[&str]| {
        cluster.run_with_token(&token, &[&["run", "chain.jsonl"], options].concat())
    };
    let set_limit = |limit: u64| {
        let command = ["tenant", "set-quotas", "alpha", "--monthly-credits", &limit.to_string()];
        cluster.expect_success(&command).get_last_record()
    };
    write_chain(&cluster, 10);
    let first_run = run(&[]).expect_status(0);
    let first_price = get_count(&first_run.get_last_record(), "price");
    assert_eq!(get_count(&set_limit(2 * first_price), "current_month_price"), first_price);

    write_chain(&cluster, 40);
    run(&["--budget", &(first_price + 1).to_string()]).expect_invalid_input(&["monthly credits"]);
    let output = run(&[]).expect_status(1);
    assert!(get_text(&output.find_record("39"), "error").contains("monthly limit"));
    let price = first_price + get_count(&output.get_last_record(), "price");
    assert!((first_price + 1..=2 * first_price).contains(&price), "{price}");

    set_limit(price);
    // The job that the limit has stopped lets `eval` find steps for which the tenant has not paid.
    let unpaid_step = get_text(&output.find_record("39"), "computation").to_owned();
    let evaluate = |step: &str| cluster.run_with_token(&token, &["eval", step]);
    evaluate(&unpaid_step).expect_invalid_input(&["0 of the tenant's", "monthly credits"]);
    run(&[]).expect_invalid_input(&["0 of the tenant's", "monthly credits"]);
    write_chain(&cluster, 10);
    run(&["--budget", "0"]).expect_status(0);
    let computation = get_text(&first_run.find_record("9"), "computation").to_owned();
    cluster.run_with_token(&token, &["verify", &computation]).expect_status(0);
    let intermediate = cluster.workspace.run_command(&["hash", "chain.jsonl"]).find_record("5");
    cluster
        .run_with_token(&token, &["verify", get_text(&intermediate, "computation")])
        .expect_status(0);

    let records = cluster.expect_success(&["usage", "--all-tenants"]).parse_records();
    assert_eq!((records.len(), get_text(&records[1], "tenant")), (2, "alpha"));
    assert_eq!(
        records.iter().map(|record| get_count(record, "price")).collect::<Vec<_>>(),
        [0, price]
    );
    assert!(get_count(&records[1], "stored_bytes") > 0);
    let command = ["usage", "--all-tenants", "--until", "2000-01-01"];
    let records = cluster.run_with_token(&token, &command).parse_records();
    assert_eq!((records.len(), get_count(&records[0], "job_count")), (1, 0));

    set_limit(price + first_price);
    assert!(
        get_text(&evaluate(&unpaid_step).expect_status(1).get_last_record(), "error")
            .contains("monthly limit")
    );
    let evaluation_price = get_count(&set_limit(10 * price), "current_month_price") - price;
    assert!((1..=first_price).contains(&evaluation_price), "{evaluation_price}");
    evaluate(&unpaid_step).expect_status(0);
}

#[test]
fn operator_sets_a_weight_and_a_submitter_sets_a_priority() {
    let cluster = Cluster::start(1);
    let set_weight = |arguments: &[&str]| {
        cluster.run_command(&[&["tenant", "set-quotas", "alpha", "--json"], arguments].concat())
    };
    cluster.create_token("alpha", "submitter");
    for (arguments, expected_weight) in [(&["--weight", "20"][..], 20), (&[], 1)] {
        set_weight(arguments).expect_status(0);
        let record = cluster.run_command(&["tenant", "list", "--json"]).get_last_record();
        assert_eq!(get_count(&record, "weight"), expected_weight);
        // The clients of c489607 refuse any further key.
        assert_eq!(record["quotas"].as_object().unwrap().len(), 3);
    }
    for weight in ["0", "1001"] {
        set_weight(&["--weight", weight]).expect_invalid_input(&["weight", "1 to 1000"]);
    }
    write_chain(&cluster, 1);
    let submit = |priority| {
        cluster.run_command(&["submit", "chain.jsonl", "--json", "--priority", priority])
    };
    submit("urgent").expect_status(2);
    let job = submit("high").expect_status(0).get_last_record();
    let status = cluster.run_command(&["status", get_text(&job, "job"), "--json"]);
    assert_eq!(get_text(&status.get_last_record(), "priority"), "high");
}

#[test]
fn quotas_limit_storage_and_queued_work() {
    let cluster = Cluster::start(3);
    let token = cluster.create_token("alpha", "admin");
    let run_as_tenant = |arguments: &[&str]| {
        cluster.run_with_token(&token, &[arguments, &["--retry-timeout", "0"]].concat())
    };
    let quotas = [
        "tenant",
        "set-quotas",
        "alpha",
        "--storage-bytes",
        "1000000",
        "--unfinished-job-count",
        "1",
        "--queued-step-count",
        "5",
    ];
    run_as_tenant(&quotas).expect_invalid_input(&["permission denied"]);
    cluster.expect_success(&quotas);
    for size in [1_010_000, 20 << 20] {
        cluster.workspace.write_file("large", generate_bytes(size, 0));
        run_as_tenant(&["put", "large"]).expect_invalid_input(&["quota", "1000000"]);
    }
    write_chain(&cluster, 6);
    run_as_tenant(&["submit", "chain.jsonl"]).expect_invalid_input(&["6 steps", "quota"]);

    GraphText::new()
        .add_step("loop", "spin forever", &[])
        .write_file(&cluster.workspace, "loop.jsonl");
    let job = run_as_tenant(&["submit", "loop.jsonl"]).expect_status(0).get_last_record();
    write_chain(&cluster, 1);
    run_as_tenant(&["run", "chain.jsonl"]).expect_status(4);
    run_as_tenant(&["cancel", get_text(&job, "job")]).expect_status(0);
    wait_until("the quota to be free", || run_as_tenant(&["run", "chain.jsonl"]).status == Some(0));
}

#[test]
fn an_auditor_reruns_a_memoized_graph_and_can_cause_no_work() {
    let cluster = Cluster::start(1);
    let [submitter, auditor] =
        ["submitter", "auditor"].map(|role| cluster.create_token("alpha", role));
    cluster.workspace.write_file("input", "41");
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": "input", "file": "input"}));
    graph.add_step("inner", "increment", &["input"]).add_step("total", "increment", &["inner"]);
    graph.write_file(&cluster.workspace, "graph.jsonl");
    let expected = cluster.run_with_token(&submitter, &["run", "graph.jsonl"]).find_record("total");
    // Only another tenant has this output.
    graph.add_step("more", "increment", &["total"]).write_file(&cluster.workspace, "other.jsonl");
    cluster.expect_success(&["run", "other.jsonl"]);
    let read_counters = || {
        let records =
            ["jobs", "storage"].map(|command| cluster.run_with_token(&auditor, &[command]).stdout);
        (records, cluster.sum_metric("hashfold_cluster_jobs_total"))
    };
    let counters = read_counters();

    let output =
        cluster.run_with_token(&auditor, &["run", "graph.jsonl", "-o", "out"]).expect_status(0);
    assert_eq!(
        (output.find_record("total"), cluster.workspace.read_file("out/total")),
        (expected, b"43".into())
    );
    assert_eq!(output.get_last_record()["price"], 0);
    let refused_commands: [(&[_], _); 4] = [
        (&["run", "other.jsonl"], "\"more\""),
        (&["run", "graph.jsonl", "--retain", "all"], "\"inner\""),
        (&["run", "graph.jsonl", "--execute-twice"], "submitter"),
        (&["submit", "graph.jsonl"], "submitter"),
    ];
    for (arguments, cause) in refused_commands {
        cluster
            .run_with_token(&auditor, arguments)
            .expect_invalid_input(&["permission denied", cause]);
    }
    assert_eq!(read_counters(), counters);
}

#[test]
fn jobs_and_usage_select_by_label_state_and_date() {
    let cluster = Cluster::start(1);
    GraphText::new().add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "graph.jsonl");
    let run_job =
        |label| cluster.expect_success(&["run", "graph.jsonl", "--label", label]).get_last_record();
    let labels = ["Été 1 & 2", "Winter", "été 3"];
    let jobs = labels.map(run_job);
    let list_labels = |arguments: &[&str]| {
        let records = cluster.expect_success(arguments).parse_records();
        records.iter().map(|record| get_text(record, "label").to_owned()).collect::<Vec<_>>()
    };
    assert_eq!(list_labels(&["jobs", "--search", "ÉTÉ"]), [labels[2], labels[0]]);
    assert_eq!(list_labels(&["jobs", "--search", "été", "--skip", "1"]), [labels[0]]);
    assert_eq!(list_labels(&["usage", "--search", &get_text(&jobs[1], "job")[..12]]), [labels[1]]);
    assert!(list_labels(&["jobs", "--state", "failed"]).is_empty());

    let format_time = |job| {
        let since_epoch = std::time::Duration::from_millis(get_count(job, "submitted_at_ms"));
        humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + since_epoch).to_string()
    };
    let [first, second, third] = jobs.each_ref().map(format_time);
    assert_eq!(list_labels(&["usage", "--since", &second, "--until", &third]), [labels[1]]);
    assert_eq!(list_labels(&["usage", "--since", &first[..10], "--until", &third[..10]]).len(), 3);
    assert!(list_labels(&["usage", "--until", "2020-01-01"]).is_empty());
    cluster.run_command(&["usage", "--since", "01/02/2027"]).expect_invalid_input(&["YYYY-MM-DD"]);
    cluster
        .run_command(&["usage", "--since", &third, "--until", &first])
        .expect_invalid_input(&["--since"]);
    cluster
        .run_command(&["run", "graph.jsonl", "--label", "a\nb"])
        .expect_invalid_input(&["control"]);
}

#[test]
fn tenants_that_fill_the_job_table_block_no_other_and_the_operator_cancels_their_jobs() {
    let cluster = Cluster::start(1);
    let endpoint = cluster.get_node(0).endpoint;
    let tokens = ["first", "second", "third"].map(|name| cluster.create_token(name, "admin"));
    let mut graph = GraphText::new();
    graph.add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "memoized.jsonl");
    let modest_token = cluster.create_token("modest", "submitter");
    cluster.run_with_token(&modest_token, &["run", "memoized.jsonl"]).expect_status(0);
    let mut graph = GraphText::new();
    graph.add_step("loop", "spin forever", &[]).set_key("limits", json!({"fuel": 1u64 << 60}));
    graph.write_file(&cluster.workspace, "endless.jsonl");
    let fill_table = |token: &String| {
        cluster
            .run_with_token(token, &["upload", "endless.jsonl", "-o", "stored.jsonl"])
            .expect_status(0);
        let body = cluster.workspace.read_file("stored.jsonl");
        let route = "POST /v1/jobs?wait=finished&timeout_ms=0";
        (0..)
            .take_while(|_| send_request(&endpoint, Some(token), route, &body).status == 200)
            .count()
    };
    // Five tenants have a share of 204 jobs each.
    assert_eq!(tokens.each_ref().map(fill_table), [2048 - 4 * 204, 204, 204]);
    cluster.run_with_token(&modest_token, &["run", "memoized.jsonl"]).expect_status(0);

    let newest =
        cluster.expect_success(&["jobs", "--all-tenants", "--limit", "1"]).get_last_record();
    assert_eq!(newest["tenant"], "third");
    let job = get_text(&newest, "job");
    let own_jobs = cluster.run_with_token(&tokens[1], &["jobs", "--all-tenants"]).parse_records();
    assert!(!own_jobs.is_empty() && own_jobs.iter().all(|job| job["tenant"] == "second"));
    let operator_auditor =
        cluster.expect_success(&["token", "create", "--role", "auditor"]).get_last_record();
    for token in [&tokens[1], get_text(&operator_auditor, "token")] {
        for arguments in [&["status", job][..], &["jobs", "--tenant", "third"]] {
            cluster.run_with_token(token, arguments).expect_invalid_input(&["not found"]);
        }
    }
    cluster.run_with_token(&tokens[1], &["cancel", job]).expect_invalid_input(&["not found"]);
    assert_eq!(cluster.expect_success(&["cancel", job]).get_last_record()["state"], "cancelled");
    let cancelled = cluster.expect_success(&["jobs", "--tenant", "third", "--state", "cancelled"]);
    assert_eq!(cancelled.get_last_record()["job"], job);
    // The bill has more than one page.
    assert_eq!(cluster.expect_success(&["usage", "--tenant", "third"]).parse_records().len(), 204);
}

/// Sends the first 24,000 bytes of an upload of 32,000, under a storage quota of 48,000.
fn start_silent_upload(cluster: &Cluster, token: &str) -> TcpStream {
    cluster.expect_success(&["tenant", "set-quotas", "alpha", "--storage-bytes", "48000"]);
    let endpoint = cluster.get_node(0).endpoint;
    let mut connection = TcpStream::connect(endpoint.trim_start_matches("http://")).unwrap();
    let headers =
        format!("Authorization: Bearer {token}\r\nContent-Length: 32000\r\nExpect: 100-continue");
    write!(connection, "PUT /v1/objects HTTP/1.1\r\nHost: node\r\n{headers}\r\n\r\n").unwrap();
    // The node asks for the body once it has the reservation.
    let mut response = [0; 25];
    connection.read_exact(&mut response).unwrap();
    assert_eq!(&response, b"HTTP/1.1 100 Continue\r\n\r\n");
    connection.write_all(&[b'a'; 24_000]).unwrap();
    connection
}

/// Returns the status of the response.
fn finish_silent_upload(mut connection: TcpStream) -> u16 {
    connection.write_all(&[b'a'; 8_000]).unwrap();
    let mut status_line = [0; 12];
    connection.read_exact(&mut status_line).unwrap();
    str::from_utf8(&status_line[9..]).unwrap().parse().unwrap()
}

#[test]
fn retry_of_a_silent_upload_is_delayed_and_not_refused_for_its_first_attempt() {
    let cluster = Cluster::start(1);
    let (token, endpoint) =
        (cluster.create_token("alpha", "submitter"), cluster.get_node(0).endpoint);
    let send_upload =
        |body: &[u8]| common::send_request(&endpoint, Some(&token), "PUT /v1/objects", body);
    let connection = start_silent_upload(&cluster, &token);
    send_upload(&[b'a'; 32_000]).expect_status(429);
    send_upload(&[b'a'; 48_001]).expect_status(403);
    drop(connection);
    common::wait_until("the end of the reservation", || send_upload(&[b'a'; 32_000]).status == 200);
    send_upload(&[b'b'; 32_000]).expect_status(403);
}

#[test]
fn a_silent_upload_gives_up_its_reservation_and_continues_only_if_it_still_fits() {
    let cluster = Cluster::start(1);
    let token = cluster.create_token("alpha", "submitter");
    cluster.workspace.write_file("file", [b'b'; 32_000]);
    let put_file = || {
        let arguments = ["put", "file", "--retry-timeout", "30"];
        cluster.run_with_token(&token, &arguments).expect_status(0);
    };
    let delete_file = || {
        let hash = common::hash_blob([b'b'; 32_000]);
        cluster.run_with_token(&token, &["delete", &hash]).expect_status(0);
    };
    let connection = start_silent_upload(&cluster, &token);
    put_file();
    assert_eq!(finish_silent_upload(connection), 503);
    delete_file();

    let connection = start_silent_upload(&cluster, &token);
    put_file();
    delete_file();
    assert_eq!(finish_silent_upload(connection), 200);
}

#[test]
fn a_delayed_change_of_quotas_spares_later_ones() {
    let cluster = Cluster::start(1);
    cluster.create_token("alpha", "admin");
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let send_first_change = || {
        let route = "PUT /v1/tenants/alpha/quotas?version=0";
        common::send_request(&endpoint, Some(&token), route, br#"{"storage_bytes": 9000}"#)
    };
    for _ in 0..2 {
        assert_eq!(send_first_change().expect_status(200).parse_json()["quota_version"], 1);
    }
    cluster.expect_success(&["tenant", "set-quotas", "alpha", "--storage-bytes", "1000"]);
    send_first_change().expect_status(409);
    let record = cluster.expect_success(&["tenant", "list"]).get_last_record();
    assert_eq!(record["quotas"]["storage_bytes"], 1000);
}
