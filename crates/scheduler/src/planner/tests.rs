use super::*;
use hashfold_model::{Application, Edge, GraphBuilder, Handle, Kind, Limits, Map, Operation, Set};

const MEGABYTE: u64 = 1 << 20;

#[derive(Default)]
struct Scenario {
    builder: GraphBuilder,
    locations: Map<u32, Location>,
    steps: Vec<StepIndex>,
    fast_nodes: Vec<NodeIndex>,
}

impl PlanningState for Map<u32, Location> {
    fn find_location(&self, value: ValueId) -> Option<&Location> {
        if let ValueId::Object(index) = value { self.get(&index) } else { None }
    }
}

/// The node and the rank of each step.
struct Choices(Vec<(NodeIndex, u32)>);

impl Choices {
    fn get_node(&self, step: StepIndex) -> NodeIndex {
        self.0[step as usize].0
    }

    fn get_rank(&self, step: StepIndex) -> u32 {
        self.0[step as usize].1
    }

    fn count_by_node(&self, steps: &[StepIndex], node_count: usize) -> Vec<usize> {
        let mut counts = vec![0; node_count];
        steps.iter().for_each(|step| counts[self.get_node(*step) as usize] += 1);
        counts
    }
}

impl Scenario {
    fn add_object(&mut self, name: &str, size: u64, holders: &[NodeIndex]) -> u32 {
        let handle =
            Handle { kind: Kind::Blob, size, hash: Kind::Blob.hash_bytes(name.as_bytes()) };
        let index = self.builder.add_object(handle.hash);
        self.locations.insert(index, Location { handle, holders: holders.into() });
        index
    }

    fn add_input(&mut self, size: u64, holders: &[NodeIndex]) -> Edge {
        Edge::Object(self.add_object(&self.locations.len().to_string(), size, holders))
    }

    fn add_operation(&mut self, operation: &Operation, edges: &[Edge]) -> StepIndex {
        self.steps.push(self.builder.add_step(operation, edges, Limits::default()).unwrap());
        self.steps[self.steps.len() - 1]
    }

    fn add_step(&mut self, inputs: &[Edge]) -> StepIndex {
        let edges = [&[Edge::Object(self.add_object("module", MEGABYTE, &[0, 1, 2]))], inputs];
        let application = Application {
            args: vec![self.steps.len().to_string()],
            paths: (0..inputs.len()).map(|index| format!("/in/{index:04}")).collect(),
            ..Application::default()
        };
        self.add_operation(&Operation::Apply(application), &edges.concat())
    }

    fn add_consumer(&mut self, inputs: &[StepIndex]) -> StepIndex {
        self.add_step(&inputs.iter().copied().map(Edge::Strict).collect::<Vec<_>>())
    }

    fn plan(self, node_count: u32, slot_count: u32) -> Choices {
        let (graph, _) = self.builder.finish();
        let consumed = Set::from_iter(self.steps.iter().flat_map(|s| graph.iterate_demands(*s)));
        let outputs: Vec<StepIndex> =
            self.steps.iter().copied().filter(|s| !consumed.contains(s)).collect();
        let topology = Topology::new(&graph, &outputs);
        let workers: Vec<_> =
            (0..node_count).map(|node| WorkerCapacity { node, slot_count }).collect();
        let (graph, topology, state, workers) = (&graph, &topology, &self.locations, &workers[..]);
        let planner = Planner {
            graph,
            topology,
            state,
            workers,
            first_node: 0,
            policy: Default::default(),
            fast_nodes: &self.fast_nodes,
            max_gatherer_count: node_count as usize / 48,
        };
        let Plan { nodes, ranks, .. } = planner.plan_steps(topology.order());
        let mut choices = vec![(0, 0); graph.step_count()];
        for (step, choice) in topology.order().iter().zip(nodes.into_iter().zip(ranks)) {
            choices[*step as usize] = choice;
        }
        Choices(choices)
    }
}

#[test]
fn as_many_steps_as_slots_get_one_each_wherever_their_module_is() {
    for (node_count, slot_count) in [(5, 1), (12, 2), (3, 8)] {
        let mut scenario = Scenario::default();
        let steps: Vec<_> = (0..node_count * slot_count).map(|_| scenario.add_step(&[])).collect();
        let counts =
            scenario.plan(node_count, slot_count).count_by_node(&steps, node_count as usize);
        assert_eq!(counts, vec![slot_count as usize; node_count as usize]);
    }
}

#[test]
fn every_level_of_a_deep_stencil_is_balanced_and_contiguous() {
    let mut scenario = Scenario::default();
    let mut levels = vec![(0..24).map(|_| scenario.add_step(&[])).collect::<Vec<_>>()];
    for level in 0..60 {
        let list_inputs =
            |column: usize| &levels[level][column.saturating_sub(1)..24.min(column + 2)];
        levels.push((0..24).map(|column| scenario.add_consumer(list_inputs(column))).collect());
    }
    let choices = scenario.plan(6, 2);
    for steps in &levels {
        assert_eq!(choices.count_by_node(steps, 6), [4; 6]);
        assert_eq!(steps.chunk_by(|a, b| choices.get_node(*a) == choices.get_node(*b)).count(), 6);
    }
}

#[test]
fn steps_run_on_a_holder_of_their_input_while_that_keeps_the_load_even() {
    let mut scenario = Scenario::default();
    let list_holders = |index: u32| [index % 3, 3, 4 + index % 2];
    let add_step = |index: u32| {
        let input = scenario.add_input(MEGABYTE, &list_holders(index));
        scenario.add_step(&[input])
    };
    let steps: Vec<_> = (0..600).map(add_step).collect();
    let choices = scenario.plan(6, 1);
    assert!(steps.iter().all(|step| list_holders(*step).contains(&choices.get_node(*step))));
    assert!(choices.count_by_node(&steps, 6).iter().all(|count| count.abs_diff(100) <= 8));
}

/// Four groups of maps. The first reducer of every group precedes the second ones in the graph.
fn create_reductions() -> (Scenario, [Vec<StepIndex>; 2]) {
    let mut scenario = Scenario::default();
    let add_group = |_| {
        let add_map = |node: u32| {
            let input = scenario.add_input(MEGABYTE, &[node % 8]);
            scenario.add_step(&[input])
        };
        (0..64).map(add_map).collect::<Vec<_>>()
    };
    let groups: Vec<_> = (0..4).map(add_group).collect();
    let reducers =
        [(); 2].map(|()| groups.iter().map(|maps| scenario.add_consumer(maps)).collect::<Vec<_>>());
    (scenario, reducers)
}

#[test]
fn reducers_of_the_same_values_share_a_node() {
    let (scenario, [first, second]) = create_reductions();
    let choices = scenario.plan(8, 2);
    for index in 0..4 {
        assert_eq!(choices.get_node(first[index]), choices.get_node(second[index]));
    }
}

#[test]
fn reducers_of_the_same_values_run_back_to_back() {
    let (scenario, [first, second]) = create_reductions();
    let choices = scenario.plan(1, 1);
    assert!(choices.get_rank(second[0]) < choices.get_rank(first[1]));
}

#[test]
fn a_long_path_and_a_large_step_start_before_their_turn() {
    let mut scenario = Scenario::default();
    let short_steps: Vec<_> = (0..100).map(|_| scenario.add_step(&[])).collect();
    let input = scenario.add_input(100 * MEGABYTE, &[0]);
    let (large_step, head) = (scenario.add_step(&[input]), scenario.add_step(&[]));
    (0..50).fold(head, |previous, _| scenario.add_consumer(&[previous]));
    let choices = scenario.plan(4, 1);
    let first_rank = short_steps.iter().map(|step| choices.get_rank(*step)).min().unwrap();
    assert!(choices.get_rank(large_step) < first_rank && choices.get_rank(head) < first_rank);
}

#[test]
fn a_selection_runs_at_its_source_directly_after_it() {
    let mut scenario = Scenario::default();
    let inputs = [1, 2].map(|node| scenario.add_input(MEGABYTE, &[node]));
    let source = scenario.add_step(&inputs[..1]);
    let range = Operation::SelectRange { offset: 0, length: 100 };
    let selection = scenario.add_operation(&range, &[Edge::Shallow(source)]);
    let consumer = scenario.add_step(&[Edge::Strict(selection), inputs[1]]);
    let choices = scenario.plan(4, 1);
    assert_eq!([source, selection, consumer].map(|step| choices.get_node(step)), [1, 1, 2]);
    assert_eq!(choices.get_rank(selection), choices.get_rank(source));
}

#[test]
fn chains_of_uneven_inputs_are_balanced_without_being_split() {
    let mut scenario = Scenario::default();
    let add_chain = |index: u32| {
        // Nodes with large inputs get few chains, whose later steps are as short as any others.
        let size = if index % 4 < 2 { 8 * MEGABYTE } else { MEGABYTE / 8 };
        let input = scenario.add_input(size, &[index % 4]);
        let mut steps = vec![scenario.add_step(&[input])];
        for stage in 1..10 {
            let first_input = if stage == 5 { stage - 3 } else { stage - 1 };
            steps.push(scenario.add_consumer(&steps[first_input..]));
        }
        steps
    };
    let chains: Vec<Vec<StepIndex>> = (0..80).map(add_chain).collect();
    let choices = scenario.plan(4, 1);
    for steps in &chains {
        assert!(choices.count_by_node(steps, 4).contains(&10), "steps {steps:?} are split");
    }
    let is_large = |(index, _): &(usize, _)| index % 4 < 2;
    let large: Vec<_> = chains.iter().enumerate().filter(is_large).map(|(_, s)| s[0]).collect();
    assert!(choices.count_by_node(&large, 4).iter().all(|count| (4..=14).contains(count)));
}

#[test]
fn consumers_that_can_run_together_form_no_chain() {
    let mut scenario = Scenario::default();
    let source = scenario.add_step(&[]);
    let consumers: Vec<_> = (0..4).map(|_| scenario.add_consumer(&[source])).collect();
    assert_eq!(scenario.plan(4, 1).count_by_node(&consumers, 4), [1; 4]);
}

#[test]
fn a_wide_step_has_a_worker_to_itself_only_if_receiving_its_inputs_bounds_the_run() {
    for (node_count, step_count, read_count, input_bytes, is_reserved) in [
        (48, 960, 960, 8 << 10, true),
        (47, 960, 960, 8 << 10, false),
        (48, 480, 480, 8 << 10, false),
        (48, 960, 96, 8 << 10, false),
        (48, 960, 960, 900 * MEGABYTE, false),
    ] {
        let mut scenario = Scenario::default();
        let add_step = |index: u32| {
            let input = scenario.add_input(input_bytes, &[index % node_count]);
            scenario.add_step(&[input])
        };
        let steps: Vec<_> = (0..step_count).map(add_step).collect();
        let sum = scenario.add_consumer(&steps[..read_count]);
        let choices = scenario.plan(node_count, 1);
        let counts = choices.count_by_node(&steps, node_count as usize);
        assert_eq!(counts[choices.get_node(sum) as usize] == 0, is_reserved, "{counts:?}");
        assert!(counts.iter().all(|count| *count <= 22), "{counts:?}");
    }
}

#[test]
fn steps_with_several_holders_make_room_for_those_with_one() {
    let (mut scenario, mut steps) = (Scenario::default(), Vec::new());
    for holders in [&[0, 1][..], &[1, 2], &[2, 3], &[0]] {
        for _ in 0..40 {
            let input = scenario.add_input(8 * MEGABYTE, holders);
            steps.push((scenario.add_step(&[input]), holders));
        }
    }
    let choices = scenario.plan(4, 1);
    assert!(steps.iter().all(|(step, holders)| holders.contains(&choices.get_node(*step))));
    let counts = choices.count_by_node(&Vec::from_iter(steps.iter().map(|entry| entry.0)), 4);
    assert!(counts.iter().all(|count| (34..=46).contains(count)), "{counts:?}");
}

/// Node 0 is the only holder of `first_count` inputs, and each other node of 20.
fn create_sole_copies(node_count: u32, first_count: usize) -> (Scenario, Vec<StepIndex>) {
    let mut scenario = Scenario::default();
    let homes = (1..node_count).flat_map(|node| [node; 20]);
    let add_step = |home| {
        let input = scenario.add_input(16 * MEGABYTE, &[home]);
        scenario.add_step(&[input])
    };
    let steps = std::iter::repeat_n(0, first_count).chain(homes).map(add_step).collect();
    (scenario, steps)
}

#[test]
fn a_home_keeps_up_to_two_quotas_of_steps_that_cost_less_than_sending_their_inputs() {
    for (first_count, expected_counts) in [(45, 45..=45), (200, 58..=100)] {
        let (scenario, steps) = create_sole_copies(20, first_count);
        let counts = scenario.plan(20, 1).count_by_node(&steps, 20);
        assert!(expected_counts.contains(&counts[0]), "{first_count} inputs: {counts:?}");
    }
}

#[test]
fn a_gatherer_is_a_fast_node_with_few_sole_copies_and_sends_none() {
    let (mut scenario, steps) = create_sole_copies(48, 3);
    let sum = scenario.add_consumer(&steps);
    scenario.fast_nodes = vec![5, 0, 7, 9];
    let choices = scenario.plan(48, 1);
    assert_eq!([sum, steps[0], steps[1], steps[2]].map(|step| choices.get_node(step)), [0; 4]);
    assert_eq!(choices.count_by_node(&steps, 48)[0], 3);
}

#[test]
fn inputs_without_a_live_holder_are_spread_evenly_and_read_by_one_worker_each() {
    let mut scenario = Scenario::default();
    // Only the first four of the 16 workers have room.
    for home in (4..16).flat_map(|node| [node; 20]) {
        let input = scenario.add_input(4 * MEGABYTE, &[home]);
        scenario.add_step(&[input]);
    }
    let add_readers = |_| {
        let input = scenario.add_input(16 * MEGABYTE, &[99]);
        [(); 2].map(|()| scenario.add_step(&[input]))
    };
    let readers = Vec::from_iter((0..4).map(add_readers));
    let choices = scenario.plan(16, 1);
    let nodes = Vec::from_iter(readers.iter().map(|steps| steps.map(|s| choices.get_node(s))));
    assert_eq!(nodes, [[0; 2], [1; 2], [2; 2], [3; 2]]);
}

#[test]
fn a_large_reference_does_not_move_steps_from_homes_with_equal_bytes() {
    let (mut scenario, mut steps) = (Scenario::default(), Vec::new());
    let reference = scenario.add_input(400 * MEGABYTE, &[0]);
    for home in 0..8 {
        let size_factor = if home < 6 { 8 } else { 1 };
        for _ in 0..64 / size_factor {
            let input = scenario.add_input(size_factor * 16 * MEGABYTE, &[home]);
            steps.push((scenario.add_step(&[input, reference]), home));
        }
    }
    let choices = scenario.plan(8, 1);
    assert!(steps.iter().all(|(step, home)| choices.get_node(*step) == *home));
}

/// Like the sampled checks of a job, which all avoid the compiler of their module.
struct AvoidedNode([NodeIndex; 1]);

impl PlanningState for AvoidedNode {
    fn find_location(&self, _: ValueId) -> Option<&Location> {
        None
    }

    fn list_excluded_nodes(&self, _: StepIndex) -> &[NodeIndex] {
        &self.0
    }
}

#[test]
fn steps_that_all_avoid_one_node_are_spread_over_the_others() {
    let mut scenario = Scenario::default();
    let steps = Vec::from_iter((0..200).map(|_| scenario.add_step(&[])));
    let (graph, _) = scenario.builder.finish();
    let topology = Topology::new(&graph, &steps);
    let planner = Planner {
        graph: &graph,
        topology: &topology,
        state: &AvoidedNode([5]),
        workers: &Vec::from_iter((0..20).map(|node| WorkerCapacity { node, slot_count: 1 })),
        first_node: 0,
        policy: Default::default(),
        fast_nodes: &[],
        max_gatherer_count: 0,
    };
    let mut counts = [0; 20];
    planner.plan_steps(topology.order()).nodes.iter().for_each(|node| counts[*node as usize] += 1);
    assert!(counts[5] == 0 && counts.iter().all(|count| *count <= 11), "{counts:?}");
}
