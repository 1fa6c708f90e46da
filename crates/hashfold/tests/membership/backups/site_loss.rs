//! Kills all nodes under load, and compares a restored cluster with what the clients were told.

use super::{Bucket, lookup_result, put_bytes, read_status};
use crate::common::graph::GraphText;
use crate::common::{Cluster, generate_bytes, get_count, get_text, hash_blob, wait_until};
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::{thread, time::Duration, time::UNIX_EPOCH};

const CLIENT_COUNT: u64 = 3;
/// Above the default threshold for stripes.
const LARGE_BLOB_BYTES: usize = 17 << 20;

enum Confirmation {
    Job { seed: u64, output: Value, status: Value },
    Upload(String),
    Deletion(String),
}

struct Load<'a> {
    cluster: &'a Cluster,
    is_stopped: AtomicBool,
    confirmations: Mutex<Vec<Confirmation>>,
    /// The number of `confirmations` before the last status with `is_current`.
    saved_count: AtomicUsize,
}

/// Ten steps over one new file. The output is a tree.
fn write_graph(cluster: &Cluster, seed: u64) -> String {
    let (file, path) = (format!("input-{seed}"), format!("graph-{seed}.jsonl"));
    cluster.workspace.write_file(&file, generate_bytes(300_000 * (1 + seed as usize % 5), seed));
    let mut graph = GraphText::new();
    graph.add_line(json!({"name": file, "file": file}));
    let steps = Vec::from_iter((0..8).map(|index| format!("step-{index}")));
    for (index, step) in steps.iter().enumerate() {
        graph.add_step(step, &format!("spin {} checksum", 3_000_000 + index), &[&file]);
    }
    graph.add_reduction("joined", "concatenate", &steps, 8);
    graph.add_step("parts", "split 3", &["joined", &file]).set_key("result", "directory");
    graph.write_file(&cluster.workspace, &path);
    path
}

impl Load<'_> {
    /// The records of a command that has succeeded, or `None`.
    fn run_command(&self, arguments: &[&str]) -> Option<Vec<Value>> {
        let mut command = self.cluster.create_command(arguments);
        let mut client = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        while client.try_wait().unwrap().is_none() {
            if self.is_stopped.load(SeqCst) {
                client.kill().unwrap();
            }
            thread::sleep(Duration::from_millis(2));
        }
        let output = client.wait_with_output().ok().filter(|output| output.status.success())?;
        let lines = String::from_utf8(output.stdout).unwrap();
        Some(lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
    }

    fn run_job(&self, seed: u64) -> Option<()> {
        let records = self.run_command(&["run", &write_graph(self.cluster, seed)])?;
        let [output, status] = records.try_into().unwrap();
        self.confirmations.lock().push(Confirmation::Job { seed, output, status });
        Some(())
    }

    fn upload_or_delete(&self, seed: u64) -> Option<()> {
        let bytes = generate_bytes(5000, !seed);
        self.cluster.workspace.write_file("churn", &bytes);
        self.run_command(&["put", "churn"])?;
        let confirmation = match (seed % 2, hash_blob(bytes)) {
            (0, hash) => Confirmation::Upload(hash),
            (_, hash) => {
                self.run_command(&["delete", &hash]).map(|_| Confirmation::Deletion(hash))?
            }
        };
        self.confirmations.lock().push(confirmation);
        Some(())
    }

    fn poll_status(&self) -> Option<()> {
        let count = self.confirmations.lock().len();
        if self.run_command(&["backup", "status"])?[0]["is_current"] == true {
            self.saved_count.store(count, SeqCst);
        }
        thread::sleep(Duration::from_millis(300));
        Some(())
    }

    fn repeat_operation(&self, operation: impl Fn(u64) -> Option<()>) {
        (0..).take_while(|_| !self.is_stopped.load(SeqCst)).for_each(|n| _ = operation(n));
    }
}

fn check_job(restored: &Cluster, seed: u64, output: &Value, status: &Value) {
    assert_eq!(lookup_result(restored, output), output["result"]);
    restored.expect_success(&["get", get_text(output, "result"), "-o", &format!("result-{seed}")]);
    let report = restored.expect_success(&["wait", get_text(status, "job")]);
    assert_eq!(report.find_record("parts"), *output);
    assert_eq!(report.get_last_record()["price"], status["price"]);
    // Needs every input, the step's record and the receipt key.
    let computation = get_text(output, "computation");
    restored.expect_success(&["export", computation, "--ancestry", "-o", "bundle"]);
    restored.workspace.run_command(&["replay", "bundle"]).expect_status(0);
    let repeated = restored.expect_success(&["run", &write_graph(restored, seed)]);
    assert_eq!(repeated.find_record("parts"), *output);
    assert_eq!(repeated.get_last_record()["price"], 0, "job {seed} was paid twice");
}

/// `seed` selects the moment of the loss, and the node that fails before it.
fn check_site_loss(bucket: &Bucket, seed: u64, is_synchronous: bool, node_counts: [usize; 2]) {
    let (source, url) = (bucket.start_cluster(node_counts[0]), format!("s3://data/loss-{seed}"));
    let large_blob = generate_bytes(LARGE_BLOB_BYTES, seed);
    let large_hash = put_bytes(&source, &large_blob);
    let arguments = ["backup", "start", &url, "--synchronous"];
    bucket.run_command(&source, &arguments[..3 + usize::from(is_synchronous)]).expect_status(0);
    let load = &Load {
        cluster: &source,
        is_stopped: false.into(),
        confirmations: Mutex::default(),
        saved_count: 0.into(),
    };
    let random_bytes = generate_bytes(3, seed);
    thread::scope(|scope| {
        for client in 0..CLIENT_COUNT {
            scope.spawn(move || load.repeat_operation(|n| load.run_job(n * CLIENT_COUNT + client)));
        }
        scope.spawn(|| load.repeat_operation(|seed| load.upload_or_delete(seed)));
        scope.spawn(|| load.repeat_operation(|_| load.poll_status()));
        let control = scope.spawn(|| {
            wait_until("a saved confirmation", || load.saved_count.load(SeqCst) > 2);
            source.kill_nodes(&[usize::from(random_bytes[0]) % node_counts[0]]);
            thread::sleep(Duration::from_millis(10) * random_bytes[1].into());
            source.kill_all_nodes();
        });
        let result = control.join();
        load.is_stopped.store(true, SeqCst);
        result.unwrap();
    });

    let loss_time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let restored = bucket.restore_cluster(&source, node_counts[1], &[&url]);
    assert_eq!(read_status(&restored)["restore"]["lost_object_count"], 0);
    assert!(restored.expect_success(&["get", &large_hash]).stdout == large_blob);
    let jobs = restored.expect_success(&["jobs", "--limit", "1000"]).parse_records();
    let (confirmations, saved_count) = (load.confirmations.lock(), load.saved_count.load(SeqCst));
    let mut checked_job_count = 0;
    for (index, confirmation) in confirmations.iter().enumerate() {
        match confirmation {
            Confirmation::Job { seed, output, status } if is_synchronous || index < saved_count => {
                check_job(&restored, *seed, output, status);
                checked_job_count += 1;
            }
            _ if index >= saved_count => {}
            Confirmation::Upload(hash) => _ = restored.expect_success(&["get", hash]),
            Confirmation::Deletion(hash) => {
                _ = restored.run_command(&["get", hash]).expect_status(2)
            }
            Confirmation::Job { .. } => unreachable!("the earlier arms cover every index"),
        }
    }
    // Each job in the backup ends with readable outputs, whether or not a client was told of it.
    let mut unfinished_count = 0;
    for job in jobs.iter().map(|record| get_text(record, "job")) {
        let report = restored.expect_success(&["wait", job, "-o", job]).get_last_record();
        assert!(get_count(&report, "execution_count") <= 10, "{report}");
        unfinished_count += usize::from(get_count(&report, "finished_at_ms") > loss_time_ms);
    }
    restored.expect_success(&["cluster", "ok-to-stop", "--wait", "60"]);
    eprintln!(
        "seed {seed}: nodes {node_counts:?}, is_synchronous {is_synchronous}, {saved_count} of {} \
         confirmations saved, {checked_job_count} jobs checked, {unfinished_count} resumed",
        confirmations.len()
    );
}

#[test]
fn a_synchronous_backup_has_every_returned_result_after_the_loss_of_a_loaded_site() {
    check_site_loss(&Bucket::start(), 0, true, [9, 5]);
}

#[test]
#[ignore = "takes about 15 s for each seed; HASHFOLD_SEEDS=FIRST..END selects them"]
fn backups_are_complete_after_site_losses_at_many_moments() {
    let seeds = std::env::var("HASHFOLD_SEEDS").unwrap_or("1..13".into());
    let (first, end) = seeds.split_once("..").expect("HASHFOLD_SEEDS is FIRST..END");
    let bucket = Bucket::start();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        let node_counts = [[9, 5], [9, 20], [17, 5]][seed as usize % 3];
        check_site_loss(&bucket, seed, seed % 2 == 0, node_counts);
    }
}
