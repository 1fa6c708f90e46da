//! One node of eight has a slow CPU, disk, link or host. Times are virtual, and so repeatable.

use crate::harness::*;
use hashfold_model::{Location, NodeIndex, Object, SlowResource};
use hashfold_node::{CpuTimes, Processor, SimulatedProcessor};
use serde_json::Value;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const NODE_COUNT: u32 = 8;
const SLOW_NODE: NodeIndex = 4;

thread_local! {
    /// That of `SLOW_NODE`. Each test has its own thread.
    static PROCESSOR: Arc<SimulatedProcessor> = Arc::default();
}

async fn start_cluster() -> Cluster {
    Cluster::start_with_options(NODE_COUNT, |options| {
        options.check_rate = 0.0;
        options.control.tuning.scale.min_starvation_check_node_count = NODE_COUNT as usize;
        if options.control.descriptor.address == format!("node-{SLOW_NODE}:1") {
            options.processor = PROCESSOR.with(Arc::clone);
        }
    })
    .await
}

fn list_outliers(cluster: &Cluster) -> Vec<(NodeIndex, SlowResource)> {
    let nodes = cluster.get_gateway().control().get_slow_nodes().0.into_iter();
    nodes.flat_map(|(node, resources)| resources.into_iter().map(move |r| (node, r))).collect()
}

async fn wait_for_outliers(cluster: &Cluster, expected: &[(NodeIndex, SlowResource)]) {
    let waiting = async {
        while list_outliers(cluster) != expected {
            sleep(Duration::from_millis(100)).await;
        }
    };
    _ = timeout(Duration::from_secs(60), waiting).await;
    assert_eq!(list_outliers(cluster), expected);
}

fn count_slow_executions(cluster: &Cluster) -> u64 {
    cluster.nodes[&SLOW_NODE].worker.get_worker_load().execution_count
}

/// Asserts that the answers and the price are the evaluator's, and returns the job's time.
async fn run_job(cluster: &mut Cluster, lines: &[Value]) -> Duration {
    let start_time = Instant::now();
    let report = cluster.run_checked(lines).await;
    assert_eq!(report.status.totals.price, cluster.compute_price(lines));
    start_time.elapsed()
}

async fn create_spinning_job(cluster: &mut Cluster, salt: usize) -> Vec<Value> {
    let mut lines = vec![cluster.upload_module("toolbox").await];
    lines.extend((0..16).map(|index| {
        let command = format!("spin 2000000 echo {salt}-{index}");
        create_step(&format!("spin-{index}"), "toolbox", &command, &[])
    }));
    lines
}

#[tokio::test(start_paused = true)]
async fn slow_cpu_has_its_steps_copied_and_gets_none_until_it_recovers() {
    let mut cluster = start_cluster().await;
    let lines = create_spinning_job(&mut cluster, 0).await;
    run_job(&mut cluster, &lines).await;
    let load = cluster.nodes[&SLOW_NODE].worker.get_worker_load();
    let slow_step_time = 10_000 * load.executing_time / load.execution_count as u32;

    PROCESSOR.with(|processor| processor.set_slowdown_factor(10_000));
    let lines = create_spinning_job(&mut cluster, 1).await;
    let job_time = run_job(&mut cluster, &lines).await;
    assert!(job_time < slow_step_time / 4, "{job_time:?} with steps of {slow_step_time:?}");
    assert_eq!(list_outliers(&cluster), [(SLOW_NODE, SlowResource::Cpu)]);

    let execution_count = {
        sleep(Duration::from_secs(1)).await;
        count_slow_executions(&cluster)
    };
    let lines = create_spinning_job(&mut cluster, 2).await;
    run_job(&mut cluster, &lines).await;
    PROCESSOR.with(|processor| processor.set_slowdown_factor(1));
    wait_for_outliers(&cluster, &[]).await;
    assert_eq!(count_slow_executions(&cluster), execution_count);

    let lines = create_spinning_job(&mut cluster, 3).await;
    run_job(&mut cluster, &lines).await;
    assert!(count_slow_executions(&cluster) > execution_count);
}

#[tokio::test(start_paused = true)]
async fn values_behind_a_slow_link_are_recomputed_at_no_charge() {
    const VALUE_BYTES: u32 = 1_200_000;
    let mut cluster = start_cluster().await;
    let mut lines = vec![cluster.upload_module("toolbox").await];
    for index in 0..32 {
        let (name, bytes) = (format!("input-{index}"), vec![index as u8; VALUE_BYTES as usize]);
        lines.push(cluster.upload_blob(&name, bytes, index % NODE_COUNT).await);
        lines.push(create_step(&format!("map-{index}"), "toolbox", "concatenate x", &[&name]));
    }
    for group in 0..4 {
        let names = Vec::from_iter((0..8).map(|offset| format!("map-{}", 8 * group + offset)));
        let inputs = Vec::from_iter(names.iter().map(String::as_str));
        lines.push(create_step(&format!("reduce-{group}"), "toolbox", "checksum", &inputs));
    }
    // Every node then has the module.
    let first_lines = create_spinning_job(&mut cluster, 0).await;
    run_job(&mut cluster, &first_lines).await;

    let value_time = Duration::from_secs(4);
    cluster.network.limit_link(SLOW_NODE, VALUE_BYTES / value_time.as_secs() as u32);
    let job_time = run_job(&mut cluster, &lines).await;
    assert!(job_time < value_time / 4, "{job_time:?}");
    assert_eq!(list_outliers(&cluster), [(SLOW_NODE, SlowResource::Link)]);
    sleep(Duration::from_secs(40)).await;
    assert_eq!(list_outliers(&cluster), [(SLOW_NODE, SlowResource::Link)]);
    cluster.network.heal();
    wait_for_outliers(&cluster, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn reader_finds_its_own_link_slow_although_no_node_reads_from_it() {
    let cluster = start_cluster().await;
    cluster.network.limit_link(SLOW_NODE, 1 << 20);
    for reader in (1..NODE_COUNT).filter(|node| *node != SLOW_NODE).chain([SLOW_NODE]) {
        let blob = Object::from_blob(vec![reader as u8; 3 << 20]);
        let location = Location { handle: blob.handle(), holders: [0][..].into() };
        cluster.nodes[&0].store().insert_cached(blob);
        let replication = cluster.nodes[&reader].replication();
        assert_eq!(replication.fetch_objects(vec![location], &Default::default()).await, [Ok(())]);
    }
    wait_for_outliers(&cluster, &[(SLOW_NODE, SlowResource::Link)]).await;
}

#[tokio::test(start_paused = true)]
async fn uploads_pass_over_a_slow_disk_and_keep_three_replicas() {
    let (mut cluster, latency) = (start_cluster().await, Duration::from_millis(200));
    // A short delay of all disks must not hide a later one.
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(latency));
    cluster.nodes[&SLOW_NODE].replication().probe_local_disk().await;
    sleep(2 * latency).await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::ZERO));
    for index in 0..20_u8 {
        cluster.upload_scattered_blob("blob", vec![index]).await;
    }
    cluster.get_disk(SLOW_NODE).set_sync_latency(latency);
    let mut delayed_count = 0;
    for index in 0..200_u32 {
        let start_time = Instant::now();
        let line = cluster.upload_scattered_blob("blob", index.to_le_bytes().into()).await;
        delayed_count += u32::from(start_time.elapsed() >= latency);
        let hash = line["hash"].as_str().unwrap().parse().unwrap();
        let holders = cluster.nodes.values().filter(|node| node.store().is_durable(&hash));
        assert!(holders.count() >= 3);
    }
    assert!((1..=4).contains(&delayed_count), "{delayed_count} uploads waited for the slow disk");
    assert_eq!(list_outliers(&cluster), [(SLOW_NODE, SlowResource::Disk)]);
    cluster.get_disk(SLOW_NODE).set_sync_latency(Duration::ZERO);
    wait_for_outliers(&cluster, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn equally_slow_disks_make_no_outlier() {
    let mut cluster = start_cluster().await;
    cluster.disks.iter().for_each(|disk| disk.set_sync_latency(Duration::from_millis(100)));
    for index in 0..20_u32 {
        cluster.upload_blob("blob", index.to_le_bytes().into(), SLOW_NODE).await;
        let control = cluster.get_gateway().control();
        assert!((0..NODE_COUNT).all(|node| control.get_slow_resources(node).is_empty()));
    }
}

#[tokio::test(start_paused = true)]
async fn starved_node_gets_no_steps_until_its_verdict_expires() {
    let mut cluster = start_cluster().await;
    PROCESSOR.with(|processor| processor.set_starved(true));
    let lines = create_spinning_job(&mut cluster, 0).await;
    run_job(&mut cluster, &lines).await;
    wait_for_outliers(&cluster, &[(SLOW_NODE, SlowResource::Host)]).await;

    // A relieved node shows no symptom.
    PROCESSOR.with(|processor| processor.set_starved(false));
    sleep(Duration::from_secs(5)).await;
    let execution_count = count_slow_executions(&cluster);
    let lines = create_spinning_job(&mut cluster, 1).await;
    run_job(&mut cluster, &lines).await;
    assert_eq!(count_slow_executions(&cluster), execution_count);

    wait_for_outliers(&cluster, &[]).await;
    let lines = create_spinning_job(&mut cluster, 2).await;
    run_job(&mut cluster, &lines).await;
    assert!(count_slow_executions(&cluster) > execution_count);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(list_outliers(&cluster), []);
}

/// Has had `core_count` cores since `start_time`, on a host whose idle time stays at `idle_time`.
#[derive(Debug)]
struct SaturatedProcessor {
    start_time: Instant,
    core_count: u32,
    idle_time: Duration,
}

impl Processor for SaturatedProcessor {
    fn measure_fuel_per_second(&self) -> u64 {
        SimulatedProcessor::default().measure_fuel_per_second()
    }

    fn read_cpu_times(&self) -> Option<CpuTimes> {
        let process = self.core_count * self.start_time.elapsed();
        Some(CpuTimes { process, idle: self.idle_time })
    }
}

/// Whether `SLOW_NODE`, which gets no core on a host with 1 s of idle time, becomes an outlier.
async fn is_outlier_among<const PEER_CORE_COUNT: u32, const PEER_IDLE_S: u64>() -> bool {
    let mut cluster = Cluster::start_with_options(NODE_COUNT, |options| {
        options.control.tuning.scale.min_starvation_check_node_count = NODE_COUNT as usize;
        let is_slow = options.control.descriptor.address == format!("node-{SLOW_NODE}:1");
        let (core_count, idle_s) = if is_slow { (0, 1) } else { (PEER_CORE_COUNT, PEER_IDLE_S) };
        let (start_time, idle_time) = (Instant::now(), Duration::from_secs(idle_s));
        options.processor = Arc::new(SaturatedProcessor { start_time, core_count, idle_time });
    })
    .await;
    let lines = create_spinning_job(&mut cluster, 0).await;
    run_job(&mut cluster, &lines).await;
    sleep(Duration::from_secs(1)).await;
    cluster.get_gateway().control().get_slow_resources(SLOW_NODE).contains(&SlowResource::Host)
}

#[tokio::test(start_paused = true)]
async fn starved_node_is_an_outlier_only_among_healthy_peers_on_other_hosts() {
    assert!(is_outlier_among::<1, 9>().await);
    assert!(!is_outlier_among::<0, 9>().await, "the peers are starved too");
    assert!(!is_outlier_among::<1, 1>().await, "the peers share its host");
}

#[tokio::test(start_paused = true)]
async fn node_whose_own_traffic_takes_its_core_is_not_starved() {
    let mut cluster = start_cluster().await;
    PROCESSOR.with(|processor| processor.set_starved(true));
    let lines = create_spinning_job(&mut cluster, 0).await;
    let source = cluster.nodes[&0].store().clone();
    let reader = cluster.nodes[&SLOW_NODE].replication().clone();
    let fetch_blobs = async {
        for index in 0_u32.. {
            let blob = Object::from_blob(index.to_le_bytes().repeat(100_000));
            let location = Location { handle: blob.handle(), holders: [0][..].into() };
            source.insert_cached(blob);
            assert_eq!(reader.fetch_objects(vec![location], &Default::default()).await, [Ok(())]);
            sleep(Duration::from_millis(20)).await;
        }
    };
    let run_and_wait = async {
        run_job(&mut cluster, &lines).await;
        sleep(Duration::from_secs(1)).await;
    };
    tokio::select! {
        biased;
        () = fetch_blobs => unreachable!("the job ends first"),
        () = run_and_wait => {}
    }
    assert!(count_slow_executions(&cluster) > 0);
    assert_eq!(list_outliers(&cluster), []);
}

#[tokio::test(start_paused = true)]
async fn disk_is_not_blamed_while_its_host_has_no_idle_time() {
    let mut cluster = start_cluster().await;
    cluster.get_disk(SLOW_NODE).set_sync_latency(Duration::from_millis(200));
    for (is_saturated, expected) in [(true, &[][..]), (false, &[(SLOW_NODE, SlowResource::Disk)])] {
        PROCESSOR.with(|processor| processor.set_starved(is_saturated));
        for index in 0..50_u8 {
            cluster.upload_scattered_blob("blob", vec![index, is_saturated.into()]).await;
        }
        assert_eq!(list_outliers(&cluster), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn disk_that_stays_slow_is_named_although_its_host_has_no_idle_time() {
    let mut cluster = start_cluster().await;
    PROCESSOR.with(|processor| processor.set_starved(true));
    cluster.get_disk(SLOW_NODE).set_sync_latency(Duration::from_millis(200));
    for index in 0..10_u8 {
        cluster.upload_blob("blob", vec![index], SLOW_NODE).await;
    }
    wait_for_outliers(&cluster, &[(SLOW_NODE, SlowResource::Disk)]).await;
}

#[tokio::test(start_paused = true)]
async fn link_that_stays_slow_is_named_although_its_host_has_no_idle_time() {
    let cluster = start_cluster().await;
    PROCESSOR.with(|processor| processor.set_starved(true));
    cluster.network.limit_link(SLOW_NODE, 1 << 20);
    cluster.nodes[&SLOW_NODE].replication().start_link_examination(100 << 20);
    wait_for_outliers(&cluster, &[(SLOW_NODE, SlowResource::Link)]).await;
}

/// No job of the nightly graph saturates a host for longer.
#[tokio::test(start_paused = true)]
async fn delays_that_end_with_each_saturation_of_12_s_make_no_outlier() {
    let cluster = start_cluster().await;
    let set_saturation = |is_saturated: bool| {
        PROCESSOR.with(|processor| processor.set_starved(is_saturated));
        let latency = Duration::from_millis(200) * u32::from(is_saturated);
        cluster.get_disk(SLOW_NODE).set_sync_latency(latency);
    };
    for is_saturated in [true, false, true, false] {
        set_saturation(is_saturated);
        let end_time = Instant::now() + Duration::from_secs(if is_saturated { 12 } else { 5 });
        while Instant::now() < end_time {
            if is_saturated {
                cluster.nodes[&SLOW_NODE].replication().probe_local_disk().await;
            }
            sleep(Duration::from_millis(100)).await;
            assert_eq!(list_outliers(&cluster), []);
        }
        // The measurement of the last delay ends while the host is still saturated.
        sleep(Duration::from_millis(500)).await;
    }
}
