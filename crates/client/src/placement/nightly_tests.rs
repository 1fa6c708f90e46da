//! A model of the benchmark's nightly graph over 300 GB, which is uploaded in batches.

use super::*;
use crate::Source;
use hashfold_model::{
    Application, Edge, GraphBuilder, Handle, Kind, Label, Member, Operation, REPLICA_COUNT, Set,
    TenantId,
};
use hashfold_scheduler::HomeLedger;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::time::Duration;

struct Night {
    node_count: usize,
    slot_count: u32,
    series_count: usize,
    snapshot_bytes: u64,
    max_size_factor: u64,
    reference_bytes: u64,
    batch_bytes: u64,
}

const SCALED: Night = Night {
    node_count: 499,
    slot_count: 1,
    series_count: 2000,
    snapshot_bytes: 4_150_000,
    max_size_factor: 8,
    reference_bytes: 2 << 20,
    batch_bytes: 256 << 20,
};
const REAL_SIZE: Night = Night {
    node_count: 96,
    slot_count: 4,
    series_count: 150,
    snapshot_bytes: 64_000_000,
    max_size_factor: 2,
    reference_bytes: 400_000_000,
    batch_bytes: 1_600_000_000,
};
const SNAPSHOT_COUNT: usize = 24;
const STEPS_PER_SERIES: u32 = 4 * SNAPSHOT_COUNT as u32 + 3;
/// The size factors of the series, with their cumulative shares.
const SIZE_CLASSES: [(u64, f64); 4] = [(1, 0.70), (2, 0.92), (4, 0.99), (8, 1.0)];
const MIN_STRIPED_BYTES: u64 = 12 << 20;

/// An input's `consumer` is its index in the workload.
fn create_input(seed: u64, index: usize, size: u64) -> LocalObject {
    let hash = Kind::Blob.hash_bytes(format!("{seed} {index}").as_bytes());
    let source = Source::File("unused".into(), Default::default());
    LocalObject {
        handle: Handle { kind: Kind::Blob, size, hash },
        source,
        consumer: Some(index as u32),
    }
}

fn create_snapshots(night: &Night, seed: u64) -> Vec<LocalObject> {
    let mut random = StdRng::seed_from_u64(seed);
    let create_series = |series: usize| {
        let sample: f64 = random.random();
        let (factor, _) = SIZE_CLASSES[SIZE_CLASSES.partition_point(|class| class.1 <= sample)];
        let size = factor.min(night.max_size_factor) * night.snapshot_bytes;
        (series * SNAPSHOT_COUNT..(series + 1) * SNAPSHOT_COUNT)
            .map(move |index| create_input(seed, index, size))
    };
    (0..night.series_count).flat_map(create_series).collect()
}

#[derive(Default)]
struct AuditBuilder(GraphBuilder);

impl AuditBuilder {
    /// As in the benchmark's batches, a step without operands is left out.
    fn add_step(&mut self, name: &str, operands: &[Option<Edge>]) -> Option<Edge> {
        let mut edges = vec![Edge::Object(self.0.add_literal("module".into()))];
        edges.extend(operands.iter().flatten());
        let paths = Vec::from_iter((1..edges.len()).map(|index| format!("/in/{index:04}")));
        paths.first()?;
        let application = Application { args: vec![name.into()], paths, ..Default::default() };
        let step = self.0.add_step(&Operation::Apply(application), &edges, Default::default());
        Some(Edge::Strict(step.unwrap()))
    }

    fn add_object(&mut self, object: &LocalObject) -> Option<Edge> {
        Some(Edge::Object(self.0.add_object(object.handle.hash)))
    }
}

/// The steps that depend on `snapshots`. `references` has the areas and the grids, or nothing.
fn create_graph(snapshots: &[LocalObject], references: &[LocalObject]) -> Graph {
    let (mut builder, mut maps) = (AuditBuilder::default(), Vec::new());
    let get_index = |snapshot: &LocalObject| snapshot.consumer.unwrap() as usize;
    let get_series = |snapshot: &LocalObject| get_index(snapshot) / SNAPSHOT_COUNT;
    for series in snapshots.chunk_by(|first, second| get_series(first) == get_series(second)) {
        let [areas, grid] = [0, 1 + get_series(&series[0]) % 4]
            .map(|index| builder.add_object(references.get(index)?));
        let (mut fields, mut baseline, mut means) = (Vec::new(), Vec::new(), Vec::new());
        for snapshot in series {
            let packed = builder.add_object(snapshot);
            let decoded = builder.add_step("decode", &[packed]);
            let field = builder.add_step("regrid", &[decoded, grid]);
            fields.push((packed, field));
            baseline.push(field.filter(|_| get_index(snapshot) % SNAPSHOT_COUNT < 8));
        }
        let climatology = builder.add_step("climatology", &baseline);
        for (packed, field) in fields {
            let anomaly = builder.add_step("anomaly", &[packed, climatology]);
            means.push(builder.add_step("regions", &[field, anomaly, areas]));
        }
        let trend = builder.add_step("trend", &means);
        maps.push(builder.add_step("project", &[climatology, trend]));
    }
    let step = builder.add_step("sum", &maps).unwrap().get_target();
    builder.0.add_label(Label { name: "sum".into(), step, is_output: true });
    builder.0.finish().0
}

/// The uploaders take turns, a batch at a time.
fn list_batches<'a>(
    night: &Night,
    snapshots: &'a [LocalObject],
    uploader_count: usize,
) -> Vec<&'a [LocalObject]> {
    let mut batches = Vec::new();
    for uploader in 0..uploader_count {
        let [start, end] = [uploader, uploader + 1]
            .map(|index| night.series_count * index / uploader_count * SNAPSHOT_COUNT);
        let (mut shard, mut turn) = (&snapshots[start..end], 0);
        while let Some(first) = shard.first() {
            let mut free_bytes = night.batch_bytes - first.handle.size;
            let is_fitting = |snapshot: &&LocalObject| {
                free_bytes.checked_sub(snapshot.handle.size).map(|rest| free_bytes = rest).is_some()
            };
            let count = 1 + shard[1..].iter().take_while(is_fitting).count();
            batches.push((turn, shard.split_off(..count).unwrap()));
            turn += 1;
        }
    }
    batches.sort_by_key(|(turn, _)| *turn);
    batches.into_iter().map(|(_, batch)| batch).collect()
}

fn create_view(night: &Night) -> ClusterView {
    let create_member = |index| Member { slot_count: night.slot_count, ..Member::new_voter(index) };
    ClusterView::new(1, (0..night.node_count as u32).map(create_member).collect())
}

/// Returns the position of each snapshot.
fn upload_snapshots(
    night: &Night,
    snapshots: &[LocalObject],
    uploader_count: usize,
) -> Vec<Position> {
    let (view, mut ledger) = (create_view(night), HomeLedger::default());
    let (nodes, mut positions) = (list_home_nodes(&view), vec![0; snapshots.len()]);
    for batch in list_batches(night, snapshots, uploader_count) {
        let graph = create_graph(batch, &[]);
        let placement = UploadPlacement::new(batch, Some(&graph), &view);
        let HomeRequest { seed, loads } = placement.create_home_request(|_| true).unwrap();
        let first_node = ledger.reserve_homes((TenantId(0), seed), &loads, &nodes, Duration::ZERO);
        positions[batch[0].consumer.unwrap() as usize..][..batch.len()]
            .copy_from_slice(&placement.into_positions(first_node));
    }
    positions
}

fn compute_peak_ratio(loads: &[u64]) -> f64 {
    *loads.iter().max().unwrap() as f64 * loads.len() as f64 / loads.iter().sum::<u64>() as f64
}

#[test]
fn separate_uploads_balance_the_bytes_and_the_inputs_of_the_homes() {
    let (view, snapshots) = (create_view(&SCALED), create_snapshots(&SCALED, 1));
    for uploader_count in [1, 4, SCALED.node_count] {
        let (mut sizes, mut counts) = ([0; SCALED.node_count], [0; SCALED.node_count]);
        for (snapshot, at) in
            snapshots.iter().zip(upload_snapshots(&SCALED, &snapshots, uploader_count))
        {
            let home = view.select_holders(at)[0] as usize;
            sizes[home] += snapshot.handle.size;
            counts[home] += 1;
        }
        let ratios = [sizes, counts].map(|loads| compute_peak_ratio(&loads));
        assert!(ratios.iter().all(|ratio| *ratio < 1.25), "{uploader_count} uploaders: {ratios:?}");
    }
}

struct StoredObjects(Vec<Option<Location>>);

impl PlanningState for StoredObjects {
    fn find_location(&self, value: ValueId) -> Option<&Location> {
        let ValueId::Object(index) = value else { return None };
        self.0[index as usize].as_ref()
    }
}

/// The bytes that a plan alone moves.
#[derive(Default)]
struct Transfers {
    snapshot_bytes: u64,
    result_bytes: u64,
    /// The ranges that the steps read.
    reference_bytes: u64,
    /// By worker: the bytes that its steps read.
    read_bytes: Map<NodeIndex, u64>,
    /// By reader: the stripes whose home is no worker.
    decoded_bytes: Map<NodeIndex, u64>,
}

/// The real size of a step's result, which the planner does not know.
fn compute_result_size(operation: &Operation, first_input_bytes: u64) -> u64 {
    let Operation::Apply(Application { args, .. }) = operation else { unreachable!() };
    match &*args[0] {
        "decode" | "regrid" => first_input_bytes / 4,
        "climatology" => first_input_bytes,
        "anomaly" => first_input_bytes / 16,
        "regions" | "trend" => 256,
        _ => 64 << 10,
    }
}

fn plan_transfers(
    night: &Night,
    graph: &Graph,
    state: &StoredObjects,
    nodes: &[NodeIndex],
) -> Transfers {
    let topology = Topology::new(graph, &[graph.step_count() as u32 - 1]);
    let workers = nodes.iter().map(|&node| WorkerCapacity { node, slot_count: night.slot_count });
    let planner = Planner {
        graph,
        topology: &topology,
        state,
        workers: &Vec::from_iter(workers),
        first_node: 0,
        policy: Default::default(),
        max_gatherer_count: 1,
        fast_nodes: &[],
    };
    let (mut transfers, mut copies) = (Transfers::default(), Set::default());
    let (mut results, mut ranges) = (vec![(0, 0); graph.step_count()], Set::default());
    for (&step, node) in topology.order().iter().zip(planner.plan_steps(topology.order()).nodes) {
        let mut first_input_bytes = None;
        for value in graph.get_edges(step).iter().filter_map(|edge| ValueId::from_edge(*edge)) {
            let (size, holders, total) = match (value, state.find_location(value)) {
                (ValueId::Step(input), _) => {
                    let (size, producer) = &results[input as usize];
                    (*size, std::slice::from_ref(producer), &mut transfers.result_bytes)
                }
                (_, Some(Location { handle, holders })) if !topology.is_shared(value) => {
                    let total = match holders.iter().any(|holder| nodes.contains(holder)) {
                        true => &mut transfers.snapshot_bytes,
                        false => transfers.decoded_bytes.entry(node).or_default(),
                    };
                    (handle.size, &holders[..], total)
                }
                (_, Some(_)) => {
                    let (size, series) = (first_input_bytes.unwrap(), step / STEPS_PER_SERIES);
                    transfers.reference_bytes +=
                        size * u64::from(ranges.insert((value, series, node)));
                    continue;
                }
                _ => continue,
            };
            *transfers.read_bytes.entry(node).or_default() += size;
            first_input_bytes.get_or_insert(size);
            *total += size * u64::from(!holders.contains(&node) && copies.insert((value, node)));
        }
        let size = compute_result_size(graph.get_operation(step), first_input_bytes.unwrap());
        results[step as usize] = (size, node);
    }
    transfers
}

fn upload_night(night: &Night, seed: u64) -> (Graph, StoredObjects) {
    let (view, snapshots) = (create_view(night), create_snapshots(night, seed));
    let references =
        Vec::from_iter((0..5).map(|index| create_input(0, index, night.reference_bytes)));
    let graph = create_graph(&snapshots, &references);
    let mut positions = upload_snapshots(night, &snapshots, night.node_count);
    positions.extend(references.iter().map(|reference| reference.handle.hash.get_prefix()));
    let locate_object = |(&LocalObject { handle, .. }, position)| {
        let mut holders = view.select_holders(position);
        holders.truncate(if handle.size >= MIN_STRIPED_BYTES { 1 } else { REPLICA_COUNT });
        (handle.hash, Location { handle, holders })
    };
    let mut locations =
        Map::from_iter(snapshots.iter().chain(&references).zip(positions).map(locate_object));
    let state = StoredObjects(graph.objects().iter().map(|h| locations.remove(h)).collect());
    (graph, state)
}

#[test]
fn a_night_of_real_size_keeps_its_series_together_and_its_workers_even() {
    for seed in 1..=3 {
        let (graph, state) = upload_night(&REAL_SIZE, seed);
        let nodes = Vec::from_iter(0..REAL_SIZE.node_count as u32);
        let Transfers { snapshot_bytes, result_bytes, reference_bytes, read_bytes, .. } =
            plan_transfers(&REAL_SIZE, &graph, &state, &nodes);
        let peak_ratio = compute_peak_ratio(&Vec::from_iter(read_bytes.into_values()));
        assert_eq!(snapshot_bytes, 0, "seed {seed}");
        assert!(
            result_bytes + reference_bytes < 20_000_000_000,
            "seed {seed}: {result_bytes} and {reference_bytes}"
        );
        assert!(peak_ratio < 1.35, "seed {seed}: {peak_ratio}");
    }
}

#[test]
fn the_plan_moves_no_snapshot_and_spreads_the_stripes_of_absent_homes() {
    let (graph, state) = upload_night(&SCALED, 1);
    for absent_count in [0, 20] {
        let is_present = |node: &NodeIndex| !node.is_multiple_of(25) || node / 25 >= absent_count;
        let nodes = Vec::from_iter((0..SCALED.node_count as u32).filter(is_present));
        let Transfers { snapshot_bytes, result_bytes, decoded_bytes, .. } =
            plan_transfers(&SCALED, &graph, &state, &nodes);
        assert_eq!(snapshot_bytes, 0, "{absent_count} absent");
        assert!(result_bytes < 9_000_000_000, "{absent_count} absent: {result_bytes}");
        assert_eq!(decoded_bytes.is_empty(), absent_count == 0);
        assert!(
            decoded_bytes.values().all(|size| *size <= 12 * SCALED.snapshot_bytes),
            "{decoded_bytes:?}"
        );
    }
}
