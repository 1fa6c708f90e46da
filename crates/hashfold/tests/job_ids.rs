//! Tenants that choose the same job ID get separate jobs, and see no trace of each other's.

mod common;

use common::graph::{GraphText, get_module_path};
use common::{Cluster, HttpResponse, get_text, hash_blob, send_request, wait_until};
use hashfold_client::api::binary::MEDIA_TYPE;
use hashfold_client::graph_file::{GraphFile, Retention};
use hashfold_model::{GraphDelta, MIN_BASE_STEP_COUNT};
use serde_json::{Value, json};
use std::sync::Barrier;

struct Tenant<'a> {
    cluster: &'a Cluster,
    token: String,
    module: String,
}

impl<'a> Tenant<'a> {
    fn create(cluster: &'a Cluster, name: &str) -> Self {
        let module = std::fs::read(get_module_path("toolbox")).unwrap();
        let token = cluster.create_token(name, "submitter");
        let tenant = Self { cluster, token, module: hash_blob(&module) };
        tenant.send_request(0, "PUT /v1/objects", &module).expect_status(200);
        tenant
    }

    fn send_request(&self, node: usize, route: &str, body: &[u8]) -> HttpResponse {
        send_request(&self.cluster.get_node(node).endpoint, Some(&self.token), route, body)
    }

    fn fetch_json(&self, route: &str, expected_status: u16) -> Value {
        self.send_request(2, route, b"").expect_status(expected_status).parse_json()
    }

    /// A graph with one output for each of `commands`.
    fn format_graph(&self, commands: &[impl AsRef<str>]) -> String {
        let mut graph = GraphText { lines: vec![json!({"name": "toolbox", "hash": self.module})] };
        for (index, command) in commands.iter().enumerate() {
            graph.add_step(&format!("step-{index}"), command.as_ref(), &[]);
        }
        graph.format_text()
    }

    fn submit_job(&self, node: usize, (job, wait): (&str, &str), command: &str) -> HttpResponse {
        let route = format!("POST /v1/jobs?job={job}&wait={wait}");
        self.send_request(node, &route, self.format_graph(&[command]).as_bytes())
    }

    fn run_job(&self, node: usize, job: &str, command: &str) -> Value {
        self.submit_job(node, (job, "finished"), command).expect_status(200).parse_json()
    }
}

fn list_job_ids(records: &Value) -> Vec<&str> {
    records.as_array().unwrap().iter().map(|record| get_text(record, "job")).collect()
}

#[test]
fn every_route_shows_the_requested_id_of_a_job_whose_id_was_taken() {
    let cluster = Cluster::start(3);
    let [first, second] = ["first", "second"].map(|name| Tenant::create(&cluster, name));
    let (job, endless_job) = (&*"ab".repeat(16), &*"cd".repeat(16));
    let first_report = first.run_job(0, job, "echo first");
    first.submit_job(0, (endless_job, "accepted"), "spin forever").expect_status(200);
    second.fetch_json(&format!("GET /v1/jobs/{job}"), 404);

    let report = second.run_job(1, job, "echo second");
    assert_eq!(report["outputs"][0]["result"], hash_blob("second"));
    assert_eq!(second.run_job(2, job, "echo second"), report);
    second.submit_job(0, (job, "finished"), "echo first").expect_status(409);
    for suffix in ["", "/report", "/summary"] {
        let record = second.fetch_json(&format!("GET /v1/jobs/{job}{suffix}"), 200);
        assert_eq!((get_text(&record, "job"), get_text(&record, "tenant")), (job, "second"));
    }
    second.fetch_json(&format!("GET /v1/jobs/{job}/timeline"), 200);
    for route in ["jobs", "jobs?search=ABAB", "jobs?id_prefix=abab", "usage"] {
        assert_eq!(list_job_ids(&second.fetch_json(&format!("GET /v1/{route}"), 200)), [job]);
    }
    let uses_route = format!("GET /v1/objects/{}/uses", second.module);
    assert_eq!(list_job_ids(&second.fetch_json(&uses_route, 200)["uses"]), [job]);
    let error = second.fetch_json(&format!("DELETE /v1/objects/{}", second.module), 409);
    assert!(get_text(&error, "error").contains(job), "{error}");

    // The operator sees a unique ID, which is an unused one for the tenant.
    let (endpoint, token) = (cluster.get_node(0).endpoint, cluster.get_client_options().token);
    let fetch_as_operator = |route: &str| {
        send_request(&endpoint, Some(&token), route, b"").expect_status(200).parse_json()
    };
    let jobs = fetch_as_operator(&format!("GET /v1/jobs?tenant=second&search={job}"));
    let stored_id = list_job_ids(&jobs)[0];
    assert_eq!(fetch_as_operator(&format!("GET /v1/jobs/{stored_id}"))["tenant"], "second");
    assert_eq!(fetch_as_operator(&format!("GET /v1/jobs/{job}"))["tenant"], "first");
    second.fetch_json(&format!("GET /v1/jobs/{stored_id}"), 404);
    assert_eq!(second.fetch_json(&format!("GET /v1/jobs?search={stored_id}"), 200), json!([]));
    assert_eq!(second.run_job(0, stored_id, "echo third")["job"], stored_id);
    let route = format!("GET /v1/jobs/{job}/differences/{stored_id}");
    assert_eq!(
        second.fetch_json(&route, 200)[0]["first_computation"],
        report["outputs"][0]["computation"]
    );

    second.submit_job(1, (endless_job, "accepted"), "spin forever").expect_status(200);
    let error = second.fetch_json(&format!("POST /v1/jobs/{endless_job}/release"), 409);
    assert!(get_text(&error, "error").contains(endless_job), "{error}");
    let status = second.fetch_json(&format!("POST /v1/jobs/{endless_job}/cancel"), 200);
    assert_eq!((get_text(&status, "job"), get_text(&status, "state")), (endless_job, "cancelled"));
    assert_eq!(second.fetch_json(&format!("POST /v1/jobs/{job}/release"), 200)["job"], job);
    assert_eq!(second.fetch_json(&uses_route, 200)["released_jobs"], json!([job]));

    assert_eq!(first.fetch_json(&format!("GET /v1/jobs/{endless_job}"), 200)["state"], "running");
    assert_eq!(first.fetch_json(&format!("GET /v1/jobs/{job}/report"), 200), first_report);
    cluster.kill_all_nodes();
    cluster.restart();
    assert_eq!(second.fetch_json(&format!("GET /v1/jobs/{job}"), 200)["is_released"], true);
}

#[test]
fn concurrent_submissions_of_one_id_start_one_job_for_each_tenant() {
    let cluster = Cluster::start(3);
    let tenants = ["first", "second", "third"].map(|name| Tenant::create(&cluster, name));
    let jobs = Vec::from_iter((1..=8).rev().map(|round| format!("{round:032}")));
    for job in jobs.iter().rev() {
        let barrier = &Barrier::new(2 * tenants.len());
        std::thread::scope(|scope| {
            for (index, tenant) in tenants.iter().enumerate() {
                for node in [0, index] {
                    scope.spawn(move || {
                        barrier.wait();
                        let text = format!("{job}-{index}");
                        let report = tenant.run_job(node, job, &format!("echo {text}"));
                        assert_eq!(get_text(&report, "job"), job);
                        assert_eq!(report["outputs"][0]["result"], hash_blob(text));
                    });
                }
            }
        });
    }
    for tenant in &tenants {
        assert_eq!(list_job_ids(&tenant.fetch_json("GET /v1/jobs", 200)), jobs);
    }
}

#[test]
fn changes_are_accepted_if_another_tenant_has_the_ids_of_the_job_and_its_base() {
    let cluster = Cluster::start(1);
    let [first, second] = ["first", "second"].map(|name| Tenant::create(&cluster, name));
    let (base, job) = (&*"ab".repeat(16), &*"cd".repeat(16));
    for id in [base, job] {
        first.run_job(0, id, "echo first");
    }
    let commands = Vec::from_iter((0..=MIN_BASE_STEP_COUNT).map(|index| format!("sum {index}")));
    let texts = [&commands[1..], &commands].map(|commands| second.format_graph(commands));
    let route = format!("POST /v1/jobs?job={base}&wait=finished");
    wait_until("the base has succeeded", || {
        second.send_request(0, &route, texts[0].as_bytes()).expect_status(200).parse_json()["state"]
            == "succeeded"
    });
    let [base_graph, graph] = texts.map(|text| {
        GraphFile::parse(text.as_bytes()).unwrap().into_graph(Retention::default()).unwrap()
    });
    let url = format!("{}/v1/jobs?job={job}&base={base}", cluster.get_node(0).endpoint);
    let agent = ureq::config::Config::builder().proxy(None).build().new_agent();
    (agent.post(url).header("Authorization", format!("Bearer {}", second.token)))
        .content_type(MEDIA_TYPE)
        .send(GraphDelta::compare_graphs(&base_graph, &graph).encode())
        .unwrap();
    let status = second.send_request(0, &format!("GET /v1/jobs/{job}"), b"").parse_json();
    assert_eq!(status["step_count"], commands.len());
}
