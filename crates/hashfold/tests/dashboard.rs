//! The dashboard in a real browser.

mod common;

use common::browser::Browser;
use common::graph::GraphText;
use common::{Cluster, get_count, get_text, send_request, wait_for};
use serde_json::{Value, json};

fn open_dashboard(browser: &Browser, cluster: &Cluster, node_index: usize) {
    browser.open_page(&cluster.get_node(node_index).endpoint);
    browser.sign_in(&cluster.get_client_options().token);
    browser.wait_for_text("#nodes", "nodes are up");
}

fn follow_link(browser: &Browser, link: &str) {
    browser.run_script(&format!("location.hash = {link:?}"));
}

fn submit_endless_job(cluster: &Cluster, label: &str) -> String {
    let mut graph = GraphText::new();
    graph
        .add_step("loop", "spin forever", &[])
        .set_key("limits", json!({"fuel": 1u64 << 60}))
        .set_key("salt", label);
    graph.write_file(&cluster.workspace, "endless.jsonl");
    let output = cluster.expect_success(&["submit", "endless.jsonl", "--label", label]);
    get_text(&output.get_last_record(), "job").into()
}

/// Waits until the value of `key` in the job's timeline reaches `minimum`, and returns the timeline.
fn wait_for_timeline(
    cluster: &Cluster,
    node_index: usize,
    job: &str,
    key: &str,
    minimum: u64,
) -> Value {
    let (endpoint, token) =
        (cluster.get_node(node_index).endpoint, cluster.get_client_options().token);
    wait_for("the timeline to grow", || {
        let route = format!("GET /v1/jobs/{job}/timeline");
        let timeline = send_request(&endpoint, Some(&token), &route, b"").parse_json();
        (timeline[key].as_u64()? >= minimum).then_some(timeline)
    })
}

#[test]
#[ignore = "needs chromedriver"]
fn the_operator_sees_nodes_live_jobs_a_timeline_and_the_bill() {
    let browser = Browser::start();
    let cluster = Cluster::start(5);
    let mut graph = GraphText::new();
    for index in 0..3 {
        graph.add_step(&index.to_string(), &format!("spin 50000000 echo {index}"), &[]);
    }
    graph.write_file(&cluster.workspace, "finished.jsonl");
    let summary = cluster.expect_success(&["run", "finished.jsonl"]).get_last_record();
    browser.open_page(&cluster.get_node(0).endpoint);
    browser.sign_in(&cluster.get_client_options().token);

    let nodes = browser.wait_for_text("#nodes", "5 of 5 nodes are up");
    assert!(
        nodes.contains("Replication:") && nodes.contains(&cluster.get_node(4).endpoint),
        "{nodes}"
    );
    let finished_job = get_text(&summary, "job");
    assert!(browser.wait_for_text("#jobs", finished_job).contains("succeeded"));
    browser.wait_for_text("#timeline", "waiting for data");
    let script = "return [...document.querySelectorAll('rect.executing')].some(bar => bar.getBBox().height > 0)";
    assert_eq!(browser.run_script(script), true);
    let bill = browser.wait_for_text("#bill", finished_job);
    assert!(bill.replace(',', "").contains(&get_count(&summary, "price").to_string()), "{bill}");
    browser.wait_for_text("#faults", "None");

    graph.add_step("loop", "spin forever", &[]).write_file(&cluster.workspace, "running.jsonl");
    let running_job = cluster.submit_job("running.jsonl");
    browser.wait_for_text("#jobs", "3 of 4");
    browser.wait_for_text("#timeline", &running_job);
    cluster.expect_success(&["cancel", &running_job]);
    browser.wait_for_text("#jobs", "cancelled");
    browser.click_element(&format!("a[href='#{finished_job}']"));
    browser.wait_for_text("#timeline", finished_job);

    cluster.kill_nodes(&[3]);
    browser.wait_for_text("#nodes tbody tr", "down");
    cluster.kill_nodes(&[0]);
    browser.wait_for_text("#error", "out of date");
}

#[test]
#[ignore = "needs chromedriver"]
fn a_viewer_sees_only_its_tenant_and_only_while_its_token_is_valid() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    GraphText::new().add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "graph.jsonl");
    let other_token = cluster.create_token("alpha", "submitter");
    cluster.run_with_token(&other_token, &["run", "graph.jsonl"]).expect_status(0);
    let token = cluster.create_token("beta", "auditor");
    browser.open_page(&cluster.get_node(0).endpoint);
    browser.sign_in("wrong");
    browser.wait_for_text("#error", "unknown or revoked");

    browser.sign_in(&token);
    browser.wait_for_text("#jobs", "no jobs");
    assert!(!browser.wait_for_text("#bill", "beta").contains("alpha"));
    assert!(!browser.wait_for_text("#nodes", "1 of 1").contains("Replication"));
    cluster.expect_success(&["token", "revoke", &token]);
    assert!(!browser.wait_for_text("body", "unknown or revoked").contains("beta"));
}

#[test]
#[ignore = "needs chromedriver"]
fn a_thousand_nodes_make_a_small_page_and_markup_stays_text() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    browser.open_page(&cluster.get_node(0).endpoint);
    let result = browser.run_script(
        r#"
        const views = await import(`${location.origin}/dashboard/views.js`);
        const { renderNodes } = await import(`${location.origin}/dashboard/node_view.js`);
        const markup = "<img src=x>";
        const members = Array.from({length: 1000}, (_, index) =>
            ({index, endpoint: markup, role: "voter", is_up: index !== 777, slot_count: 2}));
        const faults = Array(1000).fill({computation: markup, evidence: [{node: 1, outcome: "exit status 9"}]});
        const main = document.body;
        main.replaceChildren(...renderNodes({members, leader: 0}, null), ...views.renderFaults(faults));
        return {
            element_count: main.querySelectorAll("*").length,
            image_count: document.images.length,
            first_row: main.querySelector("tbody tr").textContent,
            text: main.textContent,
        };
        "#,
    );
    assert!(get_count(&result, "element_count") < 1500, "{result}");
    assert_eq!(
        (get_count(&result, "image_count"), get_text(&result, "first_row")),
        (0, "777down<img src=x>2")
    );
    assert!(
        ["999 of 1,000", "and 980 more", "node 1: exit status 9"]
            .iter()
            .all(|text| get_text(&result, "text").contains(text))
    );
}

#[test]
#[ignore = "needs chromedriver"]
fn a_failed_job_shows_its_step_and_message_and_one_price() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    let mut graph = GraphText::new();
    graph.add_step("parse", "exit 7 <b>bad</b> row", &[]).add_step("total", "sum", &["parse"]);
    graph.write_file(&cluster.workspace, "failing.jsonl");
    cluster.run_command(&["run", "failing.jsonl"]).expect_status(1);
    open_dashboard(&browser, &cluster, 0);
    let text = browser.wait_for_text("#job", "<b>bad</b> row");
    assert!(text.contains("step \"parse\" failed") && text.contains("“total”"), "{text}");

    let mut graph = GraphText::new();
    for index in 0..4 {
        graph.add_step(&index.to_string(), &format!("spin 50000000 echo {index}"), &[]);
    }
    graph.write_file(&cluster.workspace, "costly.jsonl");
    let output = cluster.run_command(&["run", "costly.jsonl", "--budget", "7"]).expect_status(1);
    let status = output.get_last_record();
    let (job, price) = (get_text(&status, "job"), get_count(&status, "price"));
    let text = browser.wait_for_text("#job", "stopped at its budget of 7 credits");
    assert!(text.contains(&format!("Price\n{price} credit")), "{text}");
    let prices = browser.run_script(&format!(
        "const sum = (selector) => [...document.querySelectorAll(selector + ' td:last-child')]
            .reduce((sum, cell) => sum + Number(cell.textContent), 0);
        return [sum('#jobs [data-key=\"{job}\"]'), sum('#bill table:nth-of-type(2)')]"
    ));
    assert_eq!(prices, json!([price, price]));
}

#[test]
#[ignore = "needs chromedriver"]
fn every_job_is_found_by_paging_search_and_link() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    let running_job = submit_endless_job(&cluster, "endless");
    GraphText::new().add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "graph.jsonl");
    let run_job = |index| {
        let label = format!("Night {index:02} <i>");
        let output = cluster.expect_success(&["run", "graph.jsonl", "--label", &label]);
        get_text(&output.get_last_record(), "job").to_owned()
    };
    let jobs: Vec<_> = (0..40).map(run_job).collect();
    open_dashboard(&browser, &cluster, 0);
    let text = browser.wait_for_text("#jobs", "Night 39 <i>");
    assert!(text.contains(&running_job) && !text.contains("Night 24"), "{text}");
    for (button, label) in [("#older", "Night 24"), ("#older", "Night 00"), ("#newer", "Night 10")]
    {
        browser.click_element(button);
        assert!(browser.wait_for_text("#jobs", label).contains(&running_job));
    }
    browser.type_text("#search", "nIGHT 03");
    browser.wait_for_condition("document.querySelectorAll('#jobs tbody tr').length === 1");
    browser.wait_for_text("#jobs", &jobs[3]);

    let links = [jobs[0].clone(), jobs[1].to_uppercase(), jobs[2][..10].into()];
    for (index, link) in links.iter().enumerate() {
        follow_link(&browser, link);
        let text = browser.wait_for_text("#job", &jobs[index]);
        let fields = ["succeeded", "Submitted", " credit", &format!("Night {index:02}")];
        assert!(fields.iter().all(|field| text.contains(field)), "{text}");
    }
    let is_shared = |digit: &&str| jobs.iter().filter(|job| job.starts_with(digit)).count() > 1;
    let shared_prefix = jobs.iter().map(|job| &job[..1]).find(is_shared).unwrap();
    for (link, message) in [
        (shared_prefix, "Several job IDs start"),
        (&"0".repeat(31), "No job ID starts"),
        (&"0".repeat(32), "was not found"),
        ("night", "is not a job ID"),
    ] {
        follow_link(&browser, link);
        browser.wait_for_text("#job", message);
        browser.wait_for_text("#timeline", "No job is selected");
    }
}

#[test]
#[ignore = "needs chromedriver"]
fn data_is_marked_as_old_while_the_node_is_paused_or_lacks_a_majority() {
    let browser = Browser::start();
    let cluster = Cluster::start(5);
    open_dashboard(&browser, &cluster, 0);
    browser.run_script(
        "document.body.style.minHeight = '300vh'; scrollTo(0, document.body.scrollHeight)",
    );
    let expect_warning = |cause| {
        browser.wait_for_text("#error", cause);
        browser.wait_for_condition("document.querySelectorAll('section:not(.stale)').length === 0");
        assert!(!browser.wait_for_text("main", "old: as of").contains("nodes are up"));
        let script = "return [scrollY > 0, document.querySelector('#error').getBoundingClientRect().top >= 0]";
        assert_eq!(browser.run_script(script), json!([true, true]));
    };
    cluster.pause_node(0);
    expect_warning("does not answer");
    cluster.resume_node(0);
    browser.wait_for_text("#nodes", "5 of 5 nodes are up");
    browser.wait_for_condition("!document.querySelector('.stale, #error:not(:empty)')");
    cluster.kill_nodes(&[2, 3, 4]);
    expect_warning("cannot reach a majority");
    cluster.kill_nodes(&[0]);
    expect_warning("does not answer");
}

#[test]
#[ignore = "needs chromedriver"]
fn a_refresh_keeps_the_focus_the_selection_and_a_click_in_progress() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    let [first_job, second_job] =
        ["first", "second"].map(|label| submit_endless_job(&cluster, label));
    browser.open_page(&cluster.get_node(0).endpoint);
    let token_output = cluster.expect_success(&["token", "create", "--role", "auditor"]).stdout;
    browser.sign_in(str::from_utf8(&token_output).unwrap().trim_end());
    browser.wait_for_text("#jobs", &first_job);

    let link = format!("a[href='#{first_job}']");
    browser.run_script(&format!(
        "const link = document.querySelector({link:?}); link.focus(); getSelection().selectAllChildren(link)"
    ));
    // This changes the row, and moves it below a new one.
    cluster.expect_success(&["cancel", &first_job]);
    let third_job = submit_endless_job(&cluster, "third");
    browser.wait_for_text("#jobs", &third_job);
    browser.wait_for_text("#jobs", "cancelled");
    let state =
        browser.run_script("return [document.activeElement.textContent, String(getSelection())]");
    assert_eq!(state, json!([first_job, first_job]));

    browser.press_mouse(&format!("a[href='#{second_job}']"));
    cluster.expect_success(&["cancel", &second_job]);
    browser.wait_for_text(&format!("[data-key='{second_job}']"), "cancelled");
    browser.release_mouse();
    browser.wait_for_text("#job", &second_job);
}

#[test]
#[ignore = "needs chromedriver"]
fn a_running_step_occupies_one_slot_throughout_and_under_every_coordinator() {
    let browser = Browser::start();
    let cluster = Cluster::start_with(5, &["--slots", "1"], &[]);
    let job = submit_endless_job(&cluster, "long step");
    let coordinator = get_count(&cluster.get_job_status(&job), "coordinator") as usize;
    let survivor = (coordinator + 1) % 5;
    let wait_for_execution =
        |executing_us| wait_for_timeline(&cluster, survivor, &job, "executing_us", executing_us);
    let first_timeline = wait_for_execution(5_000_000);
    open_dashboard(&browser, &cluster, survivor);
    browser.wait_for_text("#timeline", "5 slots");
    // The chart is 1,000 wide, and one of five slots is 20 high.
    let busy_width = browser.run_script(
        "const bars = [...document.querySelectorAll('rect.executing')].map(bar => bar.getBBox());
        return bars.filter(bar => Math.abs(bar.height - 20) < 10).reduce((sum, bar) => sum + bar.width, 0)",
    );
    let executing_share = get_count(&first_timeline, "executing_us") as f64
        / get_count(&first_timeline, "duration_us") as f64;
    assert!(
        busy_width.as_f64().unwrap() > 700.0 * executing_share,
        "{busy_width} {first_timeline}"
    );

    cluster.kill_nodes(&[coordinator]);
    let timeline = wait_for_execution(7_000_000);
    let first_duration_us = get_count(&first_timeline, "duration_us");
    let intervals = timeline["intervals"].as_array().unwrap().iter();
    let early_intervals =
        intervals.filter(|interval| get_count(interval, "end_us") <= first_duration_us);
    let early_executing_us: u64 =
        early_intervals.map(|interval| get_count(interval, "executing_us")).sum();
    assert!(early_executing_us > 2_000_000, "{timeline}");
    let status = cluster.expect_success(&["cancel", &job]).get_last_record();
    let lifetime_ms = get_count(&status, "finished_at_ms") - get_count(&status, "submitted_at_ms");
    let duration_us = get_count(&wait_for_execution(6_000_000), "duration_us");
    // The coordinator that failed had at least 5 s of the job's life.
    assert!(duration_us / 1000 + 4000 > lifetime_ms, "{duration_us} {status}");
    browser.wait_for_text("#job", "cancelled");
    let axis = browser.wait_for_text("#timeline .axis", " s");
    let shown_seconds: f64 = axis.lines().last().unwrap().trim_end_matches(" s").parse().unwrap();
    assert!((shown_seconds - duration_us as f64 / 1e6).abs() < 0.01, "{axis}");
}

#[test]
#[ignore = "needs chromedriver"]
fn a_failed_step_is_shown_while_its_job_runs_and_a_restart_leaves_an_unknown_period() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    let mut graph = GraphText::new();
    graph.add_step("parse", "exit 7 bad row", &[]).add_step("loop", "spin forever", &[]);
    graph.set_key("limits", json!({"fuel": 1u64 << 60})).write_file(&cluster.workspace, "graph");
    let job = cluster.submit_job("graph");
    let timeline = wait_for_timeline(&cluster, 0, &job, "executing_us", 100_000);
    assert_eq!(get_count(&timeline, "unknown_us"), 0);

    cluster.kill_nodes(&[0]);
    cluster.restart();
    let timeline = wait_for_timeline(&cluster, 0, &job, "unknown_us", 1);
    let unknown_us = get_count(&timeline, "unknown_us");
    let mut intervals = timeline["intervals"].as_array().unwrap().iter();
    assert!(intervals.all(|interval| get_count(interval, "start_us") >= unknown_us), "{timeline}");
    open_dashboard(&browser, &cluster, 0);
    browser.wait_for_text("#timeline", "unknown: the first");
    let text = browser.wait_for_text("#job", "bad row");
    assert!(text.contains("step \"parse\" failed") && text.contains("not yet"), "{text}");
    cluster.expect_success(&["cancel", &job]);
    let text = browser.wait_for_text("#job", "cancelled");
    assert!(text.contains("bad row"), "{text}");
}

#[test]
#[ignore = "needs chromedriver"]
fn the_panel_follows_another_tenants_job_through_its_cancellation_and_release() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    let token = cluster.create_token("alpha", "submitter");
    let mut graph = GraphText::new();
    graph.add_step("first", "echo 1", &[]).add_step("loop", "spin forever", &["first"]);
    graph
        .set_key("limits", json!({"fuel": 1u64 << 60}))
        .write_file(&cluster.workspace, "graph.jsonl");
    let status = cluster.run_with_token(&token, &["submit", "graph.jsonl"]).get_last_record();
    let job = get_text(&status, "job");
    wait_for("the first step", || {
        (cluster.get_job_status(job)["finished_step_count"] == 1).then_some(())
    });
    cluster.expect_success(&["cancel", job]);
    open_dashboard(&browser, &cluster, 0);
    follow_link(&browser, &job[..8]);
    let text = browser.wait_for_text("#job", "cancelled");
    assert!(text.contains("1 of 2") && !text.contains("released"), "{text}");
    cluster.run_with_token(&token, &["release", job]).expect_status(0);
    browser.wait_for_text("#job", "cancelled, released");
}

#[test]
#[ignore = "needs chromedriver"]
fn the_panel_shows_a_refund() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    browser.open_page(&cluster.get_node(0).endpoint);
    // No sequence of node failures makes a price provisional every time, so the API is a mock.
    let prices = browser.run_script(
        r#"
        const { loadDetails } = await import(`${location.origin}/dashboard/job_details.js`);
        const job = {job: "0".repeat(32), state: "succeeded", price: 9, is_price_provisional: true, failures: []};
        window.fetch = async () => Response.json(job);
        const first = await loadDetails(job.job, 0, {});
        Object.assign(job, {price: 4, is_price_provisional: false});
        return [first, await loadDetails(job.job, 0, first)].map(details => details.job.price);
        "#,
    );
    assert_eq!(prices, json!([9, 4]));
}

#[test]
#[ignore = "needs chromedriver"]
fn without_a_majority_no_node_counts_as_up_and_no_token_opens_the_page() {
    let browser = Browser::start();
    let cluster = Cluster::start(3);
    let members = cluster.expect_success(&["cluster", "status"]).parse_records();
    let survivor = members.iter().position(|member| member["is_leader"] == false).unwrap();
    open_dashboard(&browser, &cluster, survivor);
    browser.run_script(
        "window.texts = new Set();
        setInterval(() => texts.add(document.querySelector('#nodes p').innerText), 20)",
    );
    cluster.kill_nodes(&[(survivor + 1) % 3, (survivor + 2) % 3]);
    browser.wait_for_text("#error", "cannot reach a majority");
    let texts = browser.run_script("return [...texts]").to_string();
    assert!(!texts.contains("no leader") && !texts.contains("null"), "{texts}");

    browser.click_element("#sign-out");
    browser.sign_in("wrong");
    browser.wait_for_text("#error", "cannot reach a majority");
    assert_eq!(browser.run_script("return document.querySelector('main').hidden"), true);
    cluster.restart();
    browser.wait_for_text("#error", "unknown or revoked");
}

#[test]
#[ignore = "needs chromedriver"]
fn a_name_cannot_reverse_the_text_after_it() {
    let browser = Browser::start();
    let cluster = Cluster::start(1);
    let mut graph = GraphText::new();
    graph.add_step("re\u{2069}\u{202e}port", "exit 1 \u{202e}", &[]);
    graph.write_file(&cluster.workspace, "graph.jsonl");
    cluster.run_command(&["run", "graph.jsonl"]).expect_status(1);
    open_dashboard(&browser, &cluster, 0);
    let text = browser.wait_for_text("#job", "Output");
    assert!(
        text.contains(r"“re\u{2069}\u{202e}port” failed") && !text.contains('\u{202e}'),
        "{text}"
    );
}

#[test]
#[ignore = "needs chromedriver"]
fn refs_shares_and_a_comparison_are_shown() {
    let (cluster, browser) = (Cluster::start(1), Browser::start());
    let run_job = |text: &str| {
        GraphText::new()
            .add_step("total", &format!("echo {text}"), &[])
            .write_file(&cluster.workspace, "graph.jsonl");
        let output = cluster.expect_success(&["run", "graph.jsonl"]);
        cluster.expect_success(&[
            "ref",
            "set",
            "audit/tas",
            get_text(&output.find_record("total"), "result"),
        ]);
        get_text(&output.get_last_record(), "job").to_owned()
    };
    let jobs = ["first", "second"].map(run_job);
    cluster.create_token("regulator", "auditor");
    cluster.expect_success(&["share", &jobs[0], "--with", "regulator"]);
    open_dashboard(&browser, &cluster, 0);
    assert!(browser.wait_for_text("#shares", "regulator").contains(&jobs[0]));
    browser.wait_for_text("#refs", "audit/tas");
    browser.type_text("#ref-name", "audit/tas");
    browser.wait_for_condition("document.querySelectorAll('#refs tbody tr').length === 2");
    browser.wait_for_text("#job", &jobs[1]);
    browser.type_text("#earlier-job", &jobs[0]);
    browser.click_element("#compare");
    assert!(browser.wait_for_text("#comparison", "changed").contains("total: args"));

    let link = format!("history.replaceState(null, '', '#{}')", jobs[0]);
    browser.run_script(&format!(
        "history.scrollRestoration = 'manual'; scrollTo(0, 0); {link}; location.reload()"
    ));
    browser.wait_for_text("#job", &jobs[0]);
    browser.wait_for_condition("scrollY > 0");
}

#[test]
#[ignore = "needs chromedriver"]
fn a_later_fault_names_its_job_and_marks_it_in_the_list() {
    let (cluster, browser) = (Cluster::start(1), Browser::start());
    GraphText::new().add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "graph.jsonl");
    let label = "long-label-".repeat(10);
    let status =
        cluster.expect_success(&["run", "graph.jsonl", "--label", &label]).get_last_record();
    let job = get_text(&status, "job");
    open_dashboard(&browser, &cluster, 0);
    browser.wait_for_text("#faults", "None");
    assert!(!browser.wait_for_text("#jobs", "succeeded").contains("fault"));
    let script = "const label = document.querySelector('.label'); return label.scrollWidth <= label.clientWidth";
    assert_eq!(browser.run_script(script), true, "the label is truncated");
    // One node cannot disagree with another, so this route is a mock.
    browser.run_script(&format!(
        "const fetchFromNode = window.fetch;
        window.fetch = async (url, options) => {{
            if (!url.startsWith('v1/faults')) return fetchFromNode(url, options);
            const affected_outputs = url.endsWith('limit=0') ? [] : [{{job: {job:?}}}];
            return Response.json([{{computation: 'faulted', evidence: [], affected_outputs}}]);
        }}"
    ));
    browser.wait_for_text("#faults a", job);
    browser.wait_for_text("#jobs .bad", "succeeded, determinism fault");
}

#[test]
#[ignore = "needs chromedriver"]
fn unreachable_and_then_lost_data_is_reported_until_its_nodes_return() {
    let (cluster, browser) = (Cluster::start(7), Browser::start());
    (0..200).for_each(|index| {
        cluster.workspace.write_file(&format!("files/{index}"), index.to_string())
    });
    cluster.expect_success(&["put", "files"]);
    open_dashboard(&browser, &cluster, 0);
    cluster.kill_nodes(&[4, 5, 6]);
    // One of the 35 sets of three holders is down.
    let alert = browser.wait_for_text("#nodes .alert", "Data is unreachable: about ");
    let percent: f64 = alert.split([' ', '%']).nth(4).unwrap().parse().unwrap();
    assert!((1.0..6.0).contains(&percent), "{alert}");
    assert!(!browser.wait_for_text("#nodes", "Down: 4, 5, 6.").contains("no under-replication"));
    cluster.start_node(4, &[]);
    browser.wait_for_condition("!document.querySelector('.alert')");

    cluster.restart();
    cluster.expect_success(&["cluster", "ok-to-stop", "--wait", "300"]);
    cluster.kill_nodes(&[4, 5, 6]);
    (4..7).for_each(|index| cluster.wipe_node(index));
    cluster.restart();
    browser.wait_for_text("#nodes", "7 of 7 nodes are up");
    assert!(!browser.wait_for_text("#nodes", "Data is lost").contains("no under-replication"));
}

#[test]
#[ignore = "needs chromedriver"]
fn every_down_node_comes_first_with_its_rack() {
    let (cluster, browser) = (Cluster::start(1), Browser::start());
    browser.open_page(&cluster.get_node(0).endpoint);
    let result = browser.run_script(
        r#"
        const { renderNodes } = await import(`${location.origin}/dashboard/node_view.js`);
        const members = Array.from({length: 100}, (_, index) =>
            ({index, endpoint: "", role: "voter", is_up: index < 70, failure_domain: `rack-${index % 4}`}));
        const reports = members.slice(0, 70).map(({index}) =>
            ({node: index, is_ready: true, missing_object_count: 1, shard_count: 1}));
        const availability = {unavailable_replica_share: 0, lost_replica_share: 0, unavailable_stripe_share: 0.25};
        const cluster = {members, leader: 0, health: {open_divergence_count: 1}};
        document.body.replaceChildren(...renderNodes(cluster, {reports, availability}));
        const rows = [...document.querySelectorAll("tbody tr")].map(row => row.textContent);
        return {rows: rows.slice(0, 30), text: document.body.textContent};
        "#,
    );
    let expected_rows = (70..100).map(|index| format!("{index}downrack-{}", index % 4));
    assert_eq!(result["rows"], json!(Vec::from_iter(expected_rows)));
    for text in [
        "94, 98 in rack-2; 71, ",
        "25% of the striped blobs",
        "at least 14 objects",
        "acknowledge-divergence",
    ] {
        assert!(get_text(&result, "text").contains(text), "{result}");
    }
}

#[test]
#[ignore = "needs chromedriver"]
fn a_clicked_share_is_visible_and_billed_to_its_owner() {
    let (cluster, browser) = (Cluster::start(1), Browser::start());
    let [owner, recipient] = ["owner", "regulator"].map(|name| cluster.create_token(name, "admin"));
    GraphText::new().add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "graph.jsonl");
    let status = cluster.run_with_token(&owner, &["run", "graph.jsonl"]).get_last_record();
    let job = get_text(&status, "job");
    cluster.run_with_token(&owner, &["share", job, "--with", "regulator"]).expect_status(0);
    for _ in 0..15 {
        cluster.run_with_token(&recipient, &["run", "graph.jsonl"]).expect_status(0);
    }
    browser.open_page(&cluster.get_node(0).endpoint);
    browser.sign_in(&recipient);
    browser.wait_for_text("#shares", job);
    // The second click changes no hash.
    for _ in 0..2 {
        browser.run_script("scrollTo(0, document.body.scrollHeight)");
        browser.click_element("#shares a");
        browser.wait_for_text("#job", "billed to owner");
        browser.wait_until_visible("#job dl");
    }
    let bill = browser.wait_for_text("#bill", "Its owner, owner, pays");
    assert!(!bill.contains("Paid executions"), "{bill}");
}
