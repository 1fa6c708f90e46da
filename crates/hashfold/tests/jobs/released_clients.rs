//! The binary replies, as the clients of commit c489607 decode them.

use crate::common::graph::GraphText;
use crate::common::{Cluster, get_text, hash_blob};
use hashfold_client::api::binary::{self, MEDIA_TYPE, REPLY_VERSION_HEADER};
use hashfold_client::api::{self, AnswerStatus};
use hashfold_model::{Graph, GraphTables, Handle, Hash, JobId, Kind, wire};
use serde_json::json;

/// The types of that commit. Never change them.
mod frozen {
    use serde::Deserialize;

    #[derive(Debug, PartialEq, Deserialize)]
    pub enum JobState {
        Pending,
        Running,
        Succeeded,
        Failed,
        Cancelled,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    pub struct JobStatus {
        pub job: Vec<u8>,
        pub state: JobState,
        pub step_count: u64,
        pub finished_step_count: u64,
        pub execution_count: u64,
        pub memo_hit_count: u64,
        pub transferred_bytes: u64,
        pub price: u64,
        pub is_price_provisional: bool,
        pub coordinator: u32,
        pub submitted_at_ms: u64,
        pub waiting_for: Option<String>,
        pub is_released: bool,
        pub finished_at_ms: Option<u64>,
        pub tenant: String,
        pub label: Option<String>,
    }

    /// The status, the outputs and the small results. The golden bytes below fix `Answer`.
    pub type JobReport = (JobStatus, Vec<super::api::Answer>, Vec<Vec<u8>>);
}

fn create_status_json() -> serde_json::Value {
    json!({
        "job": "ab".repeat(16), "state": "failed", "is_accepted": true, "step_count": 1,
        "finished_step_count": 2, "execution_count": 3, "memo_hit_count": 4, "transferred_bytes": 5,
        "price": 6, "is_price_provisional": false, "coordinator": 7, "submitted_at_ms": 8,
        "waiting_for": "w", "is_released": true, "finished_at_ms": 9, "tenant": "t", "label": "l",
        "priority": "high", "attachments": null,
    })
}

#[test]
fn positional_values_keep_their_golden_bytes() {
    fn check_bytes(value: impl serde::Serialize, expected: &[&[u8]]) {
        assert_eq!(binary::encode_value(&value), [&[1], &expected.concat()[..]].concat());
    }
    let (hash, hash_bytes) = (Hash([9; 32]), [&[32][..], &[9; 32]].concat());
    let status = AnswerStatus::Ok(Handle { kind: Kind::Tree, size: 7, hash });
    let answer = api::Answer { name: Some("a".into()), computation: hash, status };
    check_bytes(answer, &[b"\x01\x01a", &hash_bytes, &[0, 1, 7], &hash_bytes]);
    let errors = [AnswerStatus::Failed("f".into()), AnswerStatus::DeterminismFault("d".into())];
    check_bytes(errors, &[b"\x01\x01f\x02\x01d"]);
    check_bytes([AnswerStatus::NotFound, AnswerStatus::Unconfirmed], &[&[3, 4]]);
    check_bytes(api::JobState::ALL, &[&[0, 1, 2, 3, 4]]);
    let steps = vec![api::StepEstimate { name: "s".into(), is_answered: true }];
    let estimate = api::Estimate {
        steps,
        estimated_price: 5,
        unpriced_step_count: 6,
        estimated_duration_ms: 7,
        upload_bytes: 8,
        missing_objects: vec![hash],
    };
    assert_eq!(binary::encode_version_1_estimate(&estimate), b"\x01\x01\x01s\x01\x05\x06"[..]);
    check_bytes(estimate, &[b"\x01\x01s\x01\x05\x06\x07\x08\x01", &hash_bytes]);
    let downloads = [
        api::DownloadEntry::Inline { kind: Kind::Blob, length: 5 },
        api::DownloadEntry::Large { size: 6, endpoints: vec!["e".into()] },
        api::DownloadEntry::NotFound,
    ];
    check_bytes(downloads, &[b"\x00\x00\x05\x01\x06\x01\x01e\x02"]);
    let upload = api::UploadEntry { kind: Kind::Tree, hash, length: 5, position: 6 };
    check_bytes(upload, &[&[1], &hash_bytes, &[5, 6]]);

    let status = serde_json::from_value(create_status_json()).unwrap();
    let report = api::JobReport { status, outputs: Vec::new(), small_results: vec!["r".into()] };
    let counters = [3, 1, 2, 3, 4, 5, 6, 0, 7, 8];
    let remainder = b"\x01\x01w\x01\x01\x09\x01t\x01\x01l\x00\x01\x01r";
    let expected = [&[1, 16][..], &[0xab; 16], &counters, remainder].concat();
    assert_eq!(binary::encode_version_1_report(&report), expected);
}

#[test]
fn a_current_client_ignores_an_unknown_status_field() {
    let mut status = create_status_json();
    status["future_field"] = json!([1]);
    let bytes = binary::encode_value(&(status.to_string(), [0_u8, 0]));
    let report: api::JobReport = binary::decode_value(&bytes).unwrap();
    assert_eq!(serde_json::to_value(report.status).unwrap(), create_status_json());
}

#[test]
fn a_request_without_a_reply_version_gets_the_released_layouts() {
    let cluster = Cluster::start(1);
    GraphText::new().add_step("greeting", "echo hello", &[]).write_file(&cluster.workspace, "g");
    let summary = cluster.expect_success(&["run", "g"]).get_last_record();
    let job = get_text(&summary, "job");
    let config = ureq::config::Config::builder().http_status_as_error(false).proxy(None);
    let agent = config.build().new_agent();
    let fetch_body = |path: &str, version: Option<&str>, expected_status: u16| {
        let mut request = (agent.get(format!("{}/v1/{path}", cluster.get_node(0).endpoint)))
            .header("Authorization", format!("Bearer {}", cluster.get_client_options().token))
            .header("Accept", MEDIA_TYPE);
        if let Some(version) = version {
            request = request.header(REPLY_VERSION_HEADER, version);
        }
        let response = request.call().unwrap();
        assert_eq!(response.status(), expected_status);
        response.into_body().read_to_vec().unwrap()
    };

    let path = format!("jobs/{job}/report");
    let (status, outputs, _): frozen::JobReport =
        binary::decode_value(&fetch_body(&path, None, 200)).unwrap();
    assert_eq!(JobId(status.job.try_into().unwrap()).to_string(), job);
    assert_eq!((status.state, status.execution_count), (frozen::JobState::Succeeded, 1));
    assert_eq!(outputs[0].get_result().unwrap().hash.to_string(), hash_blob("hello"));
    for version in ["2", "3"] {
        let body = fetch_body(&path, Some(version), 200);
        assert_eq!(binary::decode_value::<api::JobReport>(&body).unwrap().outputs, outputs);
    }
    for version in ["0", "two"] {
        fetch_body(&path, Some(version), 400);
    }

    let path = format!("computations/{}/ancestry", outputs[0].computation);
    let (_semantics_version, tables): (u8, GraphTables) =
        wire::decode_versioned(2, &fetch_body(&path, None, 200)).unwrap();
    let expected = Graph::decode(&fetch_body(&path, Some("2"), 200)).unwrap();
    assert_eq!(Graph::from_tables(tables).unwrap(), expected);
}
