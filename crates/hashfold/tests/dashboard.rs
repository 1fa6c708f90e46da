//! The dashboard in a real browser. The tests are skipped without `chromedriver`.

mod common;

use common::browser::Browser;
use common::graph::GraphText;
use common::{Cluster, get_count, get_text};

fn sign_in(browser: &Browser, token: &str) {
    browser.wait_for_text("body", "Sign in");
    browser.type_text("#token", token);
    browser.click_element("#sign-in button");
}

#[test]
fn the_operator_sees_nodes_live_jobs_a_timeline_and_the_bill() {
    let Some(browser) = Browser::start() else { return };
    let cluster = Cluster::start(5);
    let mut graph = GraphText::new();
    for index in 0..3 {
        graph.add_step(&index.to_string(), &format!("spin 50000000 echo {index}"), &[]);
    }
    graph.write_file(&cluster.workspace, "finished.jsonl");
    let summary = cluster.expect_success(&["run", "finished.jsonl"]).get_last_record();
    browser.open_page(&cluster.get_node(0).endpoint);
    sign_in(&browser, &cluster.get_client_options().token);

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
fn a_viewer_sees_only_its_tenant_and_only_while_its_token_is_valid() {
    let Some(browser) = Browser::start() else { return };
    let cluster = Cluster::start(1);
    GraphText::new().add_step("step", "echo 1", &[]).write_file(&cluster.workspace, "graph.jsonl");
    let other_token = cluster.create_token("alpha", "submitter");
    cluster.run_with_token(&other_token, &["run", "graph.jsonl"]).expect_status(0);
    let token = cluster.create_token("beta", "auditor");
    browser.open_page(&cluster.get_node(0).endpoint);
    sign_in(&browser, "wrong");
    browser.wait_for_text("#error", "unknown or revoked");

    sign_in(&browser, &token);
    browser.wait_for_text("#jobs", "no jobs");
    assert!(!browser.wait_for_text("#bill", "beta").contains("alpha"));
    assert!(!browser.wait_for_text("#nodes", "1 of 1").contains("Replication"));
    cluster.expect_success(&["token", "revoke", &token]);
    assert!(!browser.wait_for_text("body", "unknown or revoked").contains("beta"));
}

#[test]
fn a_thousand_nodes_make_a_small_page_and_markup_stays_text() {
    let Some(browser) = Browser::start() else { return };
    let cluster = Cluster::start(1);
    browser.open_page(&cluster.get_node(0).endpoint);
    let result = browser.run_script(
        r#"
        const views = await import(`${location.origin}/dashboard/views.js`);
        const markup = "<img src=x>";
        const members = Array.from({length: 1000}, (_, index) =>
            ({index, endpoint: markup, role: "voter", is_up: index !== 777, slot_count: 2}));
        const faults = Array(1000).fill({computation: markup, evidence: [{node: 1, outcome: "exit status 9"}]});
        const main = document.body;
        main.replaceChildren(...views.renderNodes({members, leader: 0}, null), ...views.renderFaults(faults));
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
