//! Releases in a long history of jobs that share inputs.

use super::wait_until_indexed;
use crate::deletion::is_readable;
use crate::harness::{Cluster, TENANT, create_step};
use hashfold_model::{Hash, JobId, Object};

/// An indexed job, and the results that it keeps.
struct Night {
    job: JobId,
    results: Vec<Hash>,
}

/// Runs a job that returns one result for each of `values`. Equal values give equal results.
async fn run_night(cluster: &mut Cluster, values: &[u32]) -> Night {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend(values.iter().map(|value| {
        create_step(&format!("step-{value}"), "toolbox", &format!("echo {value}"), &[])
    }));
    let report = cluster.run_lines(&lines).await;
    wait_until_indexed(cluster).await;
    let results = report.outputs.iter().map(|answer| answer.get_result().unwrap().hash).collect();
    Night { job: report.status.job, results }
}

/// Releases `nights[index]`, and checks that exactly the results of the others remain. Returns the
/// number of roots that the release has read.
async fn release_night(cluster: &Cluster, nights: &mut Vec<Night>, index: usize) -> u64 {
    let (node, night) = (cluster.get_gateway(), nights.remove(index));
    let initial_count = node.retention.get_examined_root_count();
    node.retention.release_job(TENANT, night.job).await.unwrap();
    for hash in night.results {
        let is_needed = nights.iter().any(|other| other.results.contains(&hash));
        assert_eq!(is_readable(node, hash).await, is_needed, "night at index {index}");
    }
    node.retention.get_examined_root_count() - initial_count
}

#[tokio::test(start_paused = true)]
async fn a_release_reads_few_roots_of_a_long_history() {
    let (mut cluster, mut nights) = (Cluster::start(5).await, Vec::new());
    for night in 0..30 {
        nights.push(run_night(&mut cluster, &[0, 100 + night, 101 + night, 1000 + night]).await);
    }
    for index in [0, 0, 0, 12] {
        let root_count = release_night(&cluster, &mut nights, index).await;
        assert!(root_count <= 5, "the release at index {index} has read {root_count} roots");
    }
}

#[tokio::test(start_paused = true)]
async fn results_that_leave_and_return_stay_until_their_last_job_is_released() {
    for seed in 0..6u8 {
        let (mut cluster, mut nights) = (Cluster::start(5).await, Vec::new());
        for night in 0..16 {
            let random_bytes = Object::from_blob(vec![seed, night]).handle().hash.0;
            let is_used = |value: &u32| *value < 3 || random_bytes[*value as usize] < 100;
            nights.push(run_night(&mut cluster, &Vec::from_iter((0..9).filter(is_used))).await);
            if night % 3 == 2 {
                let index = usize::from(random_bytes[31]) % nights.len();
                release_night(&cluster, &mut nights, index).await;
            }
        }
        while !nights.is_empty() {
            let index = usize::from(seed) % nights.len();
            release_night(&cluster, &mut nights, index).await;
        }
    }
}
