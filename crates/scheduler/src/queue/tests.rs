//! Drives queues by hand. A hold is a reference count, so a test can see whether a value is live.

use super::*;
use crate::{AssignedStep, StepResult, ValueId};
use hashfold_model::{Edge, Handle, JobId, Kind, Location, TenantId};
use std::rc::Rc;

struct Data;

impl QueueData for Data {
    type Run = ();
    type Continuation = ();
    type Hold = Rc<()>;
}

const RUN: RunId = RunId { origin: 0, serial: 0, partition: 0 };
const MODULE: Edge = Edge::Object(0);
const MEGABYTE: u64 = 1 << 20;

fn create_location(id: ValueId, size: u64, holders: &[NodeIndex]) -> Location {
    let hash = Kind::Blob.hash_bytes(format!("{id:?}").as_bytes());
    Location { handle: Handle { kind: Kind::Blob, size, hash }, holders: holders.into() }
}

fn create_value(id: ValueId, size: u64, holders: &[NodeIndex]) -> KnownValue {
    let location = create_location(id, size, holders);
    KnownValue {
        id,
        location,
        is_shared: false,
        is_exclusive: true,
        key_prefix: None,
        bytes: None,
        remote_pin: None,
    }
}

/// The steps are numbered in order, and each reads the module before its `inputs`.
fn create_assignment(inputs: &[&[Edge]], mut values: Vec<KnownValue>) -> Assignment {
    let mut assignment = Assignment::default();
    values.push(create_value(ValueId::Object(0), 100, &[0, 1]));
    (assignment.values, assignment.has_more_steps) = (values, Some(false));
    let operation = Arc::new(Operation::Apply(Default::default()));
    for (step, inputs) in (0..).zip(inputs) {
        let assigned = AssignedStep {
            step,
            binding: Binding::default().advance_by_assignment(),
            rank: step,
            operation: 0,
            limits: 0,
            edges: [&[MODULE], *inputs].concat().into(),
            computation: None,
            destinations: NodeList::new(),
            exports: Box::default(),
            pushes_bytes: true,
            is_shared: false,
            is_output: false,
            is_returned: false,
            is_transient: false,
            is_movable: true,
            is_copy: false,
            timeout_count: 0,
            requires_bytes: false,
            mode: ExecutionMode::First,
        };
        assignment.add_step(
            assigned,
            ShippedOperation::Owned(operation.clone()),
            Limits::default(),
        );
    }
    assignment
}

/// A worker with one slot, whose modules compile at once.
struct Worker {
    queue: Queue<Data>,
    free_slot_count: u32,
}

impl Worker {
    fn new(local_node: NodeIndex) -> Self {
        let (prefetch_budget_bytes, shared_input_limit_bytes) = (64 * MEGABYTE, 64 * MEGABYTE);
        let options = QueueOptions {
            local_node,
            slot_count: 1,
            prefetch_budget_bytes,
            gathering_budget_bytes: 256 * MEGABYTE,
            shared_input_limit_bytes,
        };
        let mut queue = Queue::new(options, 0);
        queue.set_peers(vec![1 - local_node], false);
        Self { queue, free_slot_count: 1 }
    }

    fn take_assignment(&mut self, assignment: Assignment) -> Effects<Data> {
        let local_node = self.queue.shared.options.local_node;
        let is_local = |value: &KnownValue| value.location.holders.contains(&local_node);
        let arrivals =
            assignment.values.iter().map(|v| Arrival { is_local: is_local(v), hold: None });
        let (context, arrivals) =
            (RunContext::new(JobId([0; 16]), TenantId(0), 0), arrivals.collect());
        self.queue.handle_assignment((RUN, &context), assignment, arrivals, || ());
        let mut effects = self.poll_effects();
        for fetch in effects.fetches.extract_if(.., |fetch| fetch.is_module) {
            self.queue.handle_fetch(&fetch, Ok(Rc::default()));
        }
        effects
    }

    fn poll_effects(&mut self) -> Effects<Data> {
        let effects = self.queue.poll_effects(self.free_slot_count);
        self.queue.check_invariants();
        effects
    }

    fn poll_at(&mut self, time_ms: u64) -> Effects<Data> {
        self.queue.set_time(Duration::from_millis(time_ms), self.free_slot_count);
        self.poll_effects()
    }

    fn start_step(&mut self) -> Option<StepIndex> {
        let task = self.queue.start_step()?;
        self.free_slot_count = 0;
        Some(task.step_id.step)
    }

    /// Returns the hold of the step's value.
    fn finish_step(&mut self, step: StepIndex) -> Rc<()> {
        let (hold, location) = (Rc::default(), create_location(ValueId::Step(step), 8, &[0]));
        let arrival = Arrival { is_local: true, hold: Some(Rc::clone(&hold)) };
        let value = ProducedValue { location, arrival, duration: Some(Duration::ZERO) };
        self.queue.finish_step(RunStepId { run: RUN, step }, 0, Some(value));
        self.free_slot_count = 1;
        hold
    }

    fn run_next_step(&mut self) -> Rc<()> {
        let step = self.start_step().expect("a step is runnable");
        let hold = self.finish_step(step);
        self.poll_effects();
        hold
    }

    /// Passes the messages of one handover from `self` to `receiver`. Returns the moved steps.
    fn offer_steps(&mut self, receiver: &mut Self, time_ms: u64) -> Vec<StepIndex> {
        let Some((_, signal)) = self.poll_at(time_ms).load_signals.pop() else { return Vec::new() };
        receiver.queue.handle_load_signal(0, signal);
        let (_, request) = receiver.poll_at(time_ms).step_request.expect("the receiver is idle");
        let (departure, wait) = self.queue.handle_step_request(1, &request, self.free_slot_count);
        receiver.queue.handle_request_reply(
            (0, &request),
            departure.iter().map(|d| d.assignment.steps.len() as u32).sum(),
            wait,
        );
        let Some(Departure { assignment, .. }) = departure else { return Vec::new() };
        let steps = assignment.steps.iter().map(|assigned| assigned.step).collect();
        receiver.take_assignment(assignment);
        steps
    }
}

fn is_live(hold: &Rc<()>) -> bool {
    Rc::strong_count(hold) > 1
}

#[test]
fn a_value_is_live_until_its_last_consumer_finishes() {
    let mut worker = Worker::new(0);
    worker
        .take_assignment(create_assignment(&[&[], &[Edge::Strict(0)], &[Edge::Strict(0)]], vec![]));
    let hold = worker.run_next_step();
    worker.run_next_step();
    assert!(is_live(&hold));
    worker.run_next_step();
    assert!(!is_live(&hold));
}

#[test]
fn a_value_is_live_while_its_consumer_may_still_be_assigned() {
    let (mut worker, mut assignment) = (Worker::new(0), create_assignment(&[&[]], vec![]));
    assignment.has_more_steps = Some(true);
    worker.take_assignment(assignment);
    let hold = worker.run_next_step();
    assert!(is_live(&hold));
    worker.take_assignment(create_assignment(&[], vec![]));
    assert!(!is_live(&hold));
}

#[test]
fn only_the_first_waiting_step_starts_before_its_input_has_arrived() {
    let mut worker = Worker::new(0);
    let values = (1..=3).map(|index| create_value(ValueId::Object(index), 8 * MEGABYTE, &[1]));
    let inputs: [&[Edge]; 3] = [&[Edge::Object(1)], &[Edge::Object(2)], &[Edge::Object(3)]];
    let mut fetches = worker.take_assignment(create_assignment(&inputs, values.collect())).fetches;
    fetches.extend(worker.poll_effects().fetches);
    fetches[..2].iter().for_each(|fetch| worker.queue.allow_streaming(fetch));
    assert_eq!(worker.queue.count_runnable_steps(), 0);
    worker.queue.stream_until_runnable();
    assert_eq!((worker.start_step(), worker.start_step()), (Some(0), None));

    let (whole_hold, partial_hold) = (Rc::default(), Rc::default());
    worker.queue.handle_fetch(&fetches[0], Ok(Rc::clone(&whole_hold)));
    worker.queue.skip_fetch(&fetches[2], Rc::clone(&partial_hold));
    assert_eq!((worker.start_step(), worker.start_step()), (Some(2), None));
    worker.poll_effects();
    assert!(is_live(&whole_hold) && is_live(&partial_hold));
    [0, 2].into_iter().for_each(|step| drop(worker.finish_step(step)));
    worker.poll_effects();
    assert!(!is_live(&whole_hold) && !is_live(&partial_hold));
}

#[test]
fn a_repeated_assignment_executes_nothing_again() {
    let mut worker = Worker::new(0);
    worker.take_assignment(create_assignment(&[&[]], vec![]));
    worker.run_next_step();
    worker.take_assignment(create_assignment(&[&[]], vec![]));
    assert_eq!(worker.start_step(), None);
}

#[test]
fn a_step_reports_all_its_missing_inputs_and_keeps_the_others() {
    let (mut worker, inputs) = (Worker::new(0), [7, 8, 9]);
    let values = inputs.map(|step| create_value(ValueId::Step(step), 100, &[1]));
    let assignment = create_assignment(&[&inputs.map(Edge::Strict)], values.to_vec());
    let fetches = worker.take_assignment(assignment).fetches;
    let (hold, [first, second, _]) =
        (Rc::default(), values.map(|value| value.location.handle.hash));
    for (fetch, result) in fetches.iter().zip([Err(first), Err(second), Ok(Rc::clone(&hold))]) {
        worker.queue.handle_fetch(fetch, result);
    }
    let (task, object) = worker.poll_effects().losses.pop().unwrap();
    worker.queue.report_missing_objects(task.step_id, object, [second].into_iter().collect());
    let (_, report) = worker.poll_effects().reports.pop().unwrap();
    assert!(matches!(report.result, StepResult::Missing(missing) if missing.inputs.len() == 2));
    assert!(is_live(&hold));
}

#[test]
fn a_resumed_step_that_misses_an_input_starts_again_with_its_next_assignment() {
    let (mut worker, step_id) = (Worker::new(0), RunStepId { run: RUN, step: 0 });
    let input = create_value(ValueId::Step(7), 100, &[0]);
    let mut assignment = create_assignment(&[&[Edge::Strict(7)]], vec![input.clone()]);
    worker.take_assignment(assignment.clone());
    assert_eq!(worker.start_step(), Some(0));
    worker.queue.suspend_step(step_id);
    worker.queue.resume_step(step_id, Box::new(()));
    worker.queue.block_step(step_id, input.location.handle.hash);
    let (_, object) = worker.poll_effects().losses.pop().unwrap();
    worker.queue.report_missing_objects(step_id, object, Default::default());
    assert_eq!(worker.start_step(), None);

    assignment.steps[0].binding = assignment.steps[0].binding.advance_by_assignment();
    worker.take_assignment(assignment);
    assert_eq!(worker.start_step(), Some(0));
}

#[test]
fn a_step_that_waits_for_a_recomputation_holds_no_budget() {
    let mut worker = Worker::new(0);
    let [lost, large] =
        [(7, 100), (8, 60 * MEGABYTE)].map(|(s, size)| create_value(ValueId::Step(s), size, &[1]));
    let inputs: [&[Edge]; 2] = [&[Edge::Strict(7)], &[Edge::Strict(7), Edge::Strict(8)]];
    let fetches = worker.take_assignment(create_assignment(&inputs, vec![lost, large])).fetches;
    worker.queue.handle_fetch(&fetches[0], Err(fetches[0].location.handle.hash));
    let (task, object) = worker.poll_effects().losses.pop().unwrap();
    worker.queue.report_missing_objects(task.step_id, object, Default::default());
    worker.queue.handle_fetch(&fetches[1], Ok(Rc::default()));
    assert_eq!(worker.queue.shared.fetcher.count_reserved_bytes(), 0);
}

#[test]
fn a_step_behind_one_of_unknown_length_moves_with_the_successors_that_need_nothing_else() {
    let (mut busy, mut idle) = (Worker::new(0), Worker::new(1));
    let inputs: [&[Edge]; 4] = [&[], &[], &[Edge::Strict(1)], &[Edge::Strict(0), Edge::Strict(2)]];
    busy.take_assignment(create_assignment(&inputs, vec![]));
    busy.start_step();
    assert_eq!(busy.offer_steps(&mut idle, 0), [] as [StepIndex; 0]);
    assert_eq!(busy.offer_steps(&mut idle, 2), [1, 2]);
    assert_eq!(busy.poll_effects().reports.len(), 2);
    idle.run_next_step();
    let step = idle.start_step().unwrap();
    idle.finish_step(step);
    assert_eq!(idle.poll_effects().deliveries[0].route.destinations[..], [0]);
    busy.finish_step(0);
    assert_eq!(busy.start_step(), None);
}

#[test]
fn a_step_moves_only_once_it_has_waited_as_long_as_its_transfer_would_take() {
    for (holders, expected_ms) in [(&[0][..], 180..400), (&[0, 1], 0..10)] {
        let (mut busy, mut idle) = (Worker::new(0), Worker::new(1));
        let input = create_value(ValueId::Object(1), 40 * MEGABYTE, holders);
        busy.take_assignment(create_assignment(&[&[], &[Edge::Object(1)]], vec![input]));
        busy.start_step();
        let moved_ms = (0..1000).find(|time_ms| !busy.offer_steps(&mut idle, *time_ms).is_empty());
        assert!(expected_ms.contains(&moved_ms.unwrap()), "holders = {holders:?}: {moved_ms:?}");
    }
}

#[test]
fn idle_peer_is_not_offered_steps_that_it_would_be_refused() {
    let (mut busy, mut idle) = (Worker::new(0), Worker::new(1));
    let input = create_value(ValueId::Object(1), 40 * MEGABYTE, &[0]);
    busy.take_assignment(create_assignment(&[&[], &[Edge::Object(1)]], vec![input]));
    busy.start_step();
    assert!(busy.offer_steps(&mut idle, 2).is_empty());
    assert!((3..170).all(|time_ms| busy.poll_at(time_ms).load_signals.is_empty()));
}

#[test]
fn queue_that_empties_repeatedly_signals_a_peer_again_only_after_its_subscription() {
    // Steps 2n and 2n + 1 become ready together.
    let edges = Vec::from_iter((2..40).map(|step| [Edge::Strict(step / 2 * 2 - 1)]));
    let inputs = Vec::from_iter([&[][..]; 2].into_iter().chain(edges.iter().map(|e| &e[..])));
    let (mut worker, mut peer) = (Worker::new(0), Worker::new(1));
    worker.take_assignment(create_assignment(&inputs, vec![]));
    let run_steps = |worker: &mut Worker, steps: std::ops::Range<u64>| {
        let mut signals = Vec::new();
        for index in steps {
            let step = worker.start_step().unwrap();
            signals.extend(worker.poll_at(5 * (index + 1)).load_signals);
            worker.finish_step(step);
        }
        signals
    };
    let signals = run_steps(&mut worker, 0..20);
    assert!(matches!(signals[..], [_, (_, LoadSignal::Retraction { .. })]), "{signals:?}");
    signals.into_iter().for_each(|(_, signal)| peer.queue.handle_load_signal(0, signal));
    peer.free_slot_count = 0;
    assert!(peer.poll_effects().is_empty());

    peer.free_slot_count = 1;
    let (_, subscription) = peer.poll_effects().load_signals.pop().unwrap();
    worker.queue.handle_load_signal(1, subscription);
    assert_eq!(run_steps(&mut worker, 20..40).len(), 2);
}

#[test]
fn lookups_become_rare_while_they_miss_and_precede_execution_after_a_hit() {
    let (mut worker, mut assignment) =
        (Worker::new(0), create_assignment(&[&[][..]; 1002], vec![]));
    assignment.steps.iter_mut().for_each(|step| step.computation = Some(Hash::default()));
    let last = assignment.steps.split_off(1001);
    worker.take_assignment(assignment.clone());
    let mut lookup_count = 0;
    for time_ms in 0..1000 {
        let step = worker.start_step().unwrap();
        for task in worker.poll_at(time_ms).lookups {
            assert!(!worker.queue.handle_lookup(task.step_id, false));
            lookup_count += 1;
        }
        worker.finish_step(step);
    }
    assert!((5..15).contains(&lookup_count), "lookup_count = {lookup_count}");
    worker.queue.handle_lookup(RunStepId { run: RUN, step: 0 }, true);
    assignment.steps = last;
    assert_eq!(worker.take_assignment(assignment).lookups.len(), 1);
}

#[test]
fn steps_that_wait_for_a_slot_do_not_keep_another_tenant_from_fetching() {
    let create_remote_steps = || {
        let values = (1..4).map(|index| create_value(ValueId::Object(index), 60 * MEGABYTE, &[1]));
        let inputs = [1, 2, 3].map(|index| [Edge::Object(index)]);
        create_assignment(&inputs.each_ref().map(|edges| &edges[..]), values.collect())
    };
    let mut worker = Worker::new(0);
    let fetches = worker.take_assignment(create_remote_steps()).fetches;
    fetches.iter().for_each(|fetch| worker.queue.handle_fetch(fetch, Ok(Rc::default())));
    assert_eq!((fetches.len(), worker.poll_effects().fetches.len()), (2, 0));

    let (run, assignment) = (RunId { serial: 1, ..RUN }, create_remote_steps());
    let arrivals = assignment.values.iter().map(|_| Arrival { is_local: false, hold: None });
    let (context, arrivals) = (RunContext::new(JobId([1; 16]), TenantId(1), 0), arrivals.collect());
    worker.queue.handle_assignment((run, &context), assignment, arrivals, || ());
    assert_eq!(worker.poll_effects().fetches.len(), 2);
}

#[test]
fn later_consumer_of_a_dead_value_waits_for_its_new_location() {
    let mut worker = Worker::new(0);
    worker.take_assignment(create_assignment(&[&[]], Vec::new()));
    worker.run_next_step();
    let effects = worker.take_assignment(create_assignment(&[&[], &[Edge::Strict(0)]], Vec::new()));
    assert!(effects.fetches.is_empty());
    assert_eq!(worker.start_step(), None);
}

#[test]
fn value_that_precedes_its_consumer_is_live_until_that_finishes() {
    let mut worker = Worker::new(0);
    worker.take_assignment(create_assignment(&[], Vec::new()));
    let hold = Rc::default();
    let arrival = Arrival { is_local: true, hold: Some(Rc::clone(&hold)) };
    let value = create_value(ValueId::Step(7), 8, &[1]);
    worker.queue.handle_deliveries(RUN, [(value, arrival)].into_iter());
    worker.take_assignment(create_assignment(&[&[Edge::Strict(7)]], Vec::new()));
    assert!(is_live(&hold));
    worker.run_next_step();
    assert!(!is_live(&hold));
}

#[test]
fn straggler_is_copied_once_and_keeps_running() {
    let (mut slow, mut idle) = (Worker::new(0), Worker::new(1));
    slow.take_assignment(create_assignment(&[&[]], Vec::new()));
    let step_id = RunStepId { run: RUN, step: slow.start_step().unwrap() };
    assert_eq!(slow.offer_steps(&mut idle, 1000), []);
    for (time_ms, expected_steps) in [(2000, &[0][..]), (4000, &[])] {
        slow.queue.offer_copy(step_id, Duration::from_secs(1));
        assert_eq!(slow.offer_steps(&mut idle, time_ms), expected_steps);
    }
    assert_eq!(idle.start_step(), Some(0));
    assert_eq!(slow.queue.get_status(RUN).unwrap().0.active_count, 2, "the step and its handover");
    idle.queue.offer_copy(step_id, Duration::from_secs(1));
    assert_eq!(idle.offer_steps(&mut Worker::new(0), 6000), [], "a copy is not copied");
}

#[test]
fn executing_step_is_not_copied_after_it_returns_with_its_last_handover() {
    for is_offered_earlier in [false, true] {
        let (mut slow, mut idle) = (Worker::new(0), Worker::new(1));
        slow.take_assignment(create_assignment(&[&[]], Vec::new()));
        let step_id = RunStepId { run: RUN, step: slow.start_step().unwrap() };
        if is_offered_earlier {
            slow.queue.offer_copy(step_id, Duration::from_secs(1));
        }
        let mut assignment = create_assignment(&[&[]], Vec::new());
        let assigned = &mut assignment.steps[0];
        while assigned.binding.allows_handover() {
            assigned.binding = assigned.binding.advance_by_handover();
        }
        assigned.is_movable = false;
        slow.take_assignment(assignment);
        slow.queue.offer_copy(step_id, Duration::from_secs(1));
        assert_eq!(slow.offer_steps(&mut idle, 2000), []);
    }
}

#[test]
fn advertisement_is_retracted_when_the_last_waiting_step_starts() {
    let (mut busy, mut idle) = (Worker::new(0), Worker::new(1));
    busy.take_assignment(create_assignment(&[&[], &[]], Vec::new()));
    let first = busy.start_step().unwrap();
    idle.queue.handle_load_signal(0, busy.poll_at(10).load_signals.remove(0).1);
    busy.finish_step(first);
    busy.start_step();
    idle.queue.handle_load_signal(0, busy.poll_at(11).load_signals.remove(0).1);
    assert!(idle.poll_at(12).step_request.is_none());
}

#[test]
fn worker_asks_for_no_steps_while_its_assignments_arrive() {
    let (mut worker, mut first) = (Worker::new(1), create_assignment(&[], Vec::new()));
    first.has_more_steps = Some(true);
    worker.take_assignment(first);
    worker.queue.handle_load_signal(0, LoadSignal::Advertisement(Duration::from_secs(1)));
    assert!(worker.poll_at(100).step_request.is_none());
    assert!(worker.take_assignment(create_assignment(&[], Vec::new())).step_request.is_some());
}

#[test]
fn a_waiting_step_gathers_more_intermediates_than_stored_inputs() {
    let create_intermediate = |index| (Edge::Strict(index), ValueId::Step(index));
    let create_object = |index| (Edge::Object(index), ValueId::Object(index));
    for (create_input, expected_megabytes) in
        [(create_intermediate as fn(_) -> _, 256), (create_object, 32)]
    {
        let (mut edges, ids): (Vec<_>, Vec<_>) = (2..400).map(create_input).unzip();
        edges.push(Edge::Strict(1));
        let values = ids.into_iter().map(|id| create_value(id, MEGABYTE, &[1])).collect();
        let mut worker = Worker::new(0);
        let mut fetches = worker.take_assignment(create_assignment(&[&edges], values)).fetches;
        let mut fetch_count = 0;
        while let Some(fetch) = fetches.pop() {
            fetch_count += 1;
            worker.queue.handle_fetch(&fetch, Ok(Rc::default()));
            fetches.extend(worker.poll_effects().fetches);
        }
        assert_eq!(fetch_count, expected_megabytes);
    }
}

#[test]
fn a_handover_ends_at_its_size_limit() {
    let mut assignment = create_assignment(&[&[][..]; 100], vec![]);
    let args = vec!["x".repeat(4 << 20)];
    let operation = Operation::Apply(hashfold_model::Application { args, ..Default::default() });
    assignment.operations = vec![ShippedOperation::Owned(operation.into())];
    let mut worker = Worker::new(0);
    worker.take_assignment(assignment);
    worker.queue.set_time(Duration::from_secs(10), 0);
    let request = StepRequest {
        idle_slot_count: 50,
        max_step_count: 50,
        bytes_per_second: 1 << 30,
        accepts_any_transfer: true,
        is_slow: false,
        shared_inputs: Vec::new(),
    };
    let (departure, _) = worker.queue.handle_step_request(1, &request, 0);
    assert_eq!(departure.unwrap().assignment.steps.len(), 4);
}

#[test]
fn a_step_leaves_its_input_only_if_the_transfer_is_short_against_its_time_or_its_wait() {
    // The transfer takes about 80 ms.
    for (step_ms, step_count, expected_count) in [(5, 100, 0), (5, 600, 1), (100, 5, 1)] {
        let inputs = Vec::from_iter((1..=step_count).map(|index| [Edge::Object(index)]));
        let values = (1..=step_count).map(|i| create_value(ValueId::Object(i), 4 * MEGABYTE, &[0]));
        let inputs = Vec::from_iter(inputs.iter().map(|edges| &edges[..]));
        let mut worker = Worker::new(0);
        worker.take_assignment(create_assignment(&inputs, values.collect()));
        let task = worker.queue.start_step().unwrap();
        worker.queue.add_execution_time(&task, Duration::from_millis(step_ms), Duration::ZERO);
        let request = StepRequest {
            idle_slot_count: 1,
            max_step_count: 1,
            bytes_per_second: 100 * MEGABYTE,
            accepts_any_transfer: true,
            is_slow: false,
            shared_inputs: Vec::new(),
        };
        let (departure, _) = worker.queue.handle_step_request(1, &request, 0);
        assert_eq!(departure.map_or(0, |found| found.assignment.steps.len()), expected_count);
    }
}

#[test]
fn a_busy_worker_gives_away_a_chain_on_stored_inputs_before_a_step_whose_input_it_must_send() {
    let inputs: [&[Edge]; 4] =
        [&[], &[Edge::Strict(9)], &[Edge::Object(1)], &[Edge::Strict(2), Edge::Object(2)]];
    let values = vec![
        create_value(ValueId::Step(9), MEGABYTE, &[0]),
        create_value(ValueId::Object(1), 4 * MEGABYTE, &[0]),
        KnownValue { is_shared: true, ..create_value(ValueId::Object(2), 400 * MEGABYTE, &[0]) },
    ];
    let (mut busy, mut idle) = (Worker::new(0), Worker::new(1));
    busy.take_assignment(create_assignment(&inputs, values));
    busy.start_step();
    assert_eq!(busy.offer_steps(&mut idle, 5000), [2, 3]);
}

#[test]
fn short_steps_are_offered_through_a_grid_only_behind_a_long_queue() {
    for (has_grid, step_ms, step_count, is_offered) in
        [(true, 5, 200, false), (true, 5, 300, true), (true, 50, 3, true), (false, 5, 3, true)]
    {
        let (mut busy, mut idle) = (Worker::new(0), Worker::new(1));
        busy.free_slot_count = 0;
        busy.queue.set_peers(vec![1], has_grid);
        busy.queue.record_round_trip(Duration::from_millis(3));
        busy.take_assignment(create_assignment(&vec![&[][..]; step_count], vec![]));
        let task = busy.queue.start_step().unwrap();
        busy.queue.add_execution_time(&task, Duration::from_millis(step_ms), Duration::ZERO);
        assert_eq!(!busy.offer_steps(&mut idle, 0).is_empty(), is_offered, "{step_count} steps");
    }
}
