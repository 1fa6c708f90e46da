//! Spilling changes no outcome and no usage figure, and a failure of the disk is an abort.

mod common;

use bytes::Bytes;
use common::{SANDBOX, Step, TestHost, create_sandbox, expect_value};
use hashfold_model::{
    Abort, CHUNK_BYTES, Engine, Execution, Handle, Hash, Host, Limit, Object, Outcome, ResultMode,
    SpillFile, Tree,
};
use hashfold_sandbox::{Sandbox, SandboxOptions, SpillOptions};
use std::cell::RefCell;
use std::{io, rc::Rc, sync::Arc};

const SEED_COUNT: u64 = 40;
const COMMAND_COUNT: usize = 50;
const PATHS: [&str; 7] = ["/out/a", "/out/b", "/out/c", "/out/d", "/tmp/a", "/tmp/b", "/mounted"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Full,
    Io,
    /// A read returns a wrong byte.
    Corruption,
}

#[derive(Default)]
struct TestDisk {
    /// The operation with this ordinal has the fault.
    fault: Option<(u64, Fault)>,
    /// A write that ends beyond this offset finds the disk full.
    capacity_bytes: Option<u64>,
    /// The first write cancels group 0 of this sandbox.
    cancelled_sandbox: Option<Rc<Sandbox>>,
    has_failed: bool,
    operation_count: u64,
    file_count: u64,
    max_file_bytes: u64,
    written_bytes: u64,
    read_bytes: u64,
    stored_blobs: Vec<Object>,
}

impl TestDisk {
    fn begin_operation(&mut self) -> io::Result<()> {
        self.operation_count += 1;
        let kind = match self.fault.filter(|(ordinal, _)| *ordinal == self.operation_count) {
            Some((_, Fault::Full)) => io::ErrorKind::StorageFull,
            Some((_, Fault::Io)) => io::ErrorKind::Other,
            _ => return Ok(()),
        };
        self.has_failed = true;
        Err(kind.into())
    }
}

struct TestFile {
    disk: Rc<RefCell<TestDisk>>,
    bytes: RefCell<Vec<u8>>,
}

impl SpillFile for TestFile {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut disk, mut file) = (self.disk.borrow_mut(), self.bytes.borrow_mut());
        disk.begin_operation()?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        if disk.capacity_bytes.is_some_and(|capacity_bytes| end as u64 > capacity_bytes) {
            disk.has_failed = true;
            return Err(io::ErrorKind::StorageFull.into());
        }
        disk.cancelled_sandbox.take().inspect(|sandbox| sandbox.cancel(0));
        let gap = vec![0xff; end.saturating_sub(file.len())];
        file.extend_from_slice(&gap);
        file[start..end].copy_from_slice(bytes);
        disk.written_bytes += bytes.len() as u64;
        disk.max_file_bytes = disk.max_file_bytes.max(end as u64);
        Ok(())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut disk = self.disk.borrow_mut();
        disk.begin_operation()?;
        disk.read_bytes += length as u64;
        let mut bytes = self.bytes.borrow()[offset as usize..][..length].to_vec();
        if disk.fault == Some((disk.operation_count, Fault::Corruption)) {
            bytes[length / 2] ^= 1;
            disk.has_failed = true;
        }
        Ok(bytes)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.disk.borrow_mut().begin_operation()?;
        self.bytes.borrow_mut().truncate(length as usize);
        Ok(())
    }

    fn store_blob(self: Box<Self>, blob: Handle, chunk_hashes: Bytes) -> io::Result<()> {
        self.disk.borrow_mut().begin_operation()?;
        let object = Object::from_blob(self.bytes.take());
        assert_eq!(object.handle(), blob);
        assert_eq!(object.chunk_hashes().unwrap()[..], chunk_hashes);
        self.disk.borrow_mut().stored_blobs.push(object);
        Ok(())
    }
}

impl Drop for TestFile {
    fn drop(&mut self) {
        self.disk.borrow_mut().file_count -= 1;
    }
}

struct SpillingHost {
    inner: TestHost,
    disk: Rc<RefCell<TestDisk>>,
    retained_blobs: Vec<Handle>,
    reserved_bytes: u64,
}

impl Host for SpillingHost {
    fn read_blob(&mut self, blob: &Handle, offset: u64, length_hint: u64) -> Result<Bytes, Abort> {
        self.inner.read_blob(blob, offset, length_hint)
    }

    fn read_tree(&mut self, tree: &Handle) -> Result<Arc<Tree>, Abort> {
        self.inner.read_tree(tree)
    }

    fn store_object(&mut self, object: Object) -> Result<(), Abort> {
        assert_eq!(Object::new(object.handle().kind, object.bytes().clone()).unwrap(), object);
        self.inner.store_object(object)
    }

    fn create_spill_file(&mut self) -> io::Result<Box<dyn SpillFile>> {
        self.disk.borrow_mut().begin_operation()?;
        self.disk.borrow_mut().file_count += 1;
        Ok(Box::new(TestFile { disk: self.disk.clone(), bytes: RefCell::default() }))
    }

    fn retain_spilled_blob(&mut self, blob: &Handle) {
        self.retained_blobs.push(*blob);
    }

    fn reserve_memory(&mut self, size_bytes: u64) -> Result<u64, Abort> {
        self.reserved_bytes = self.reserved_bytes.max(size_bytes);
        Ok(size_bytes)
    }

    fn await_thunks(&mut self, thunks: &[Hash], named: &[Handle]) -> Result<Vec<Outcome>, Abort> {
        self.inner.await_thunks(thunks, named)
    }
}

fn create_spilling_sandbox(threshold_bytes: u64, max_memory_bytes: u64) -> Sandbox {
    let spill = Some(SpillOptions { threshold_bytes, max_memory_bytes });
    create_sandbox(SandboxOptions { spill, ..Default::default() })
}

fn execute_with_disk(
    step: &mut Step,
    sandbox: &Sandbox,
    fault: Option<(u64, Fault)>,
) -> (Execution, TestDisk, SpillingHost) {
    execute_on_disk(step, sandbox, TestDisk { fault, ..Default::default() })
}

/// Also checks that no spill file remains, and that the host retains each blob that one stores.
fn execute_on_disk(
    step: &mut Step,
    sandbox: &Sandbox,
    disk: TestDisk,
) -> (Execution, TestDisk, SpillingHost) {
    let disk = Rc::new(RefCell::new(disk));
    let (inner, retained_blobs) = (step.host.clone(), Vec::new());
    let mut host = SpillingHost { inner, disk: disk.clone(), retained_blobs, reserved_bytes: 0 };
    let execution = step.execute_with_host(sandbox, &mut host);
    let disk = disk.take();
    assert_eq!(disk.file_count, 0);
    for blob in &disk.stored_blobs {
        assert!(host.retained_blobs.contains(&blob.handle()));
        host.inner.add_object(blob.clone());
    }
    (execution, disk, host)
}

/// Its sequence never changes, unlike that of a library's generator.
struct Random(blake3::OutputReader);

impl Random {
    fn choose_below(&mut self, bound: u64) -> u64 {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        u64::from_le_bytes(bytes) % bound
    }

    fn choose_path(&mut self) -> &'static str {
        PATHS[self.choose_below(PATHS.len() as u64) as usize]
    }

    /// Small, at a boundary of chunks, or arbitrary.
    fn choose_size(&mut self) -> u64 {
        match self.choose_below(3) {
            0 => self.choose_below(3) * self.choose_below(3000),
            1 => (1 + self.choose_below(3)) * CHUNK_BYTES + self.choose_below(3) - 1,
            _ => self.choose_below(3 * CHUNK_BYTES),
        }
    }

    /// Its period is prime, so that no two chunks are equal.
    fn generate_text(&mut self, length: u64) -> String {
        let period =
            String::from_iter((0..101).map(|_| (b'a' + self.choose_below(26) as u8) as char));
        period.repeat(length as usize / period.len() + 1)[..length as usize].into()
    }
}

/// Random file operations of `procedures/probe`. Some steps exceed `output_bytes` or `fuel`.
fn generate_step(seed: u64, result: ResultMode) -> Step {
    let mut random = Random(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof());
    let mut commands = Vec::from_iter(PATHS[..6].iter().map(|path| format!("write {path} x")));
    commands.push("edit /mounted".into());
    while commands.len() < COMMAND_COUNT {
        let (path, other_path) = (random.choose_path(), random.choose_path());
        let size = random.choose_size();
        commands.extend(match random.choose_below(14) {
            0 => vec![format!("write {path} {}", random.generate_text(size))],
            1 => vec![format!("append {path} {}", random.generate_text(size / 2))],
            2 | 3 => vec![format!("edit {path}")],
            4..=6 => {
                let length = random.choose_size() >> (8 * random.choose_below(2));
                vec![format!("seek {size}"), format!("put {}", random.generate_text(length))]
            }
            7 | 8 => vec![format!("seek {}", size.saturating_sub(99)), "get 3000".into()],
            9 => vec![format!("truncate {size}")],
            10 => vec![format!("rename {path} {other_path}"), format!("stat {other_path}")],
            11 => vec![format!("remove {other_path}"), format!("link {path} {other_path}")],
            12 => vec![format!("remove {path}"), format!("write {path} y")],
            _ => vec![format!("read {path}")],
        });
    }
    commands.extend(PATHS.map(|path| format!("read {path}")));
    let mounted = random.generate_text(5 * CHUNK_BYTES / 2);
    let mut step = Step::from_procedure("probe", &[]).with_blob("/mounted", mounted);
    (step.application.args, step.application.result) = (commands, result);
    match seed % 8 {
        0 => step.limits.output_bytes = 3 * CHUNK_BYTES + random.choose_size(),
        1 => step.limits.fuel = step.clone().execute().usage.fuel - random.choose_size(),
        _ => {}
    }
    step
}

fn generate_steps() -> impl Iterator<Item = (u64, Step)> {
    let results = [ResultMode::Stdout, ResultMode::Directory];
    (0..SEED_COUNT).flat_map(move |seed| results.map(|result| (seed, generate_step(seed, result))))
}

/// The digest is from the release that kept each file in one buffer.
#[test]
fn random_file_operations_keep_their_outcomes_and_usage() {
    let mut hasher = blake3::Hasher::new();
    for (_, mut step) in generate_steps() {
        let Execution { result, usage, .. } = step.execute();
        let outcome = result.map(|_| expect_value(&step.execute()).hash.to_string());
        let figures = [usage.fuel, usage.input_bytes, usage.output_bytes, usage.memory_bytes];
        let outcome = outcome.unwrap_or_else(|abort| abort.to_string());
        hasher.update(format!("{outcome} {figures:?}").as_bytes());
    }
    assert_eq!(
        hasher.finalize().to_hex().as_str(),
        "e89b2c2dff90a8db2e42de8cc9f9f93eb09699a3c40fe95173b20d1e786c303a"
    );
}

#[test]
fn no_threshold_changes_an_outcome_or_the_usage() {
    let thresholds = [(0, 0), (2000, 2000), (CHUNK_BYTES, 16 * CHUNK_BYTES), (5 << 20, 5 << 20)];
    let sandboxes = thresholds.map(|(initial, max)| create_spilling_sandbox(initial, max));
    let (mut stored_counts, mut limit_count) = ([0; 4], 0);
    for (seed, mut step) in generate_steps() {
        let (expected, _, expected_host) = execute_with_disk(&mut step, &SANDBOX, None);
        limit_count +=
            u32::from(matches!(expected.result, Err(Abort::Limit(Limit::OutputBytes(_)))));
        for (index, sandbox) in sandboxes.iter().enumerate() {
            let (execution, disk, host) = execute_with_disk(&mut step, sandbox, None);
            let context = format!("seed {seed}, thresholds {:?}", thresholds[index]);
            assert_eq!(execution.result, expected.result, "{context}");
            assert_eq!(execution.usage, expected.usage, "{context}");
            assert_eq!(execution.diagnostic, expected.diagnostic, "{context}");
            assert!(host.inner.objects == expected_host.inner.objects, "{context}");
            stored_counts[index] += disk.stored_blobs.len() as u64;
        }
    }
    assert!(limit_count > 0 && stored_counts.iter().all(|count| *count > SEED_COUNT));
}

#[test]
fn a_fault_at_any_disk_operation_is_an_abort() {
    let sandbox = create_spilling_sandbox(CHUNK_BYTES / 2, CHUNK_BYTES / 2);
    let commands = [
        "write /out/small abc",
        "fill /tmp/medium 600000",
        "fill /out/large 2500000",
        "read /out/small",
        "edit /out/large",
        "put abc",
        "truncate 1500000",
    ];
    let mut step = Step::from_procedure("probe", &commands).with_directory_result();
    let (expected, disk, _) = execute_with_disk(&mut step, &sandbox, None);
    for fault in [Fault::Full, Fault::Io, Fault::Corruption] {
        let mut abort_count = 0;
        for ordinal in 1..=disk.operation_count {
            let (execution, disk, _) =
                execute_with_disk(&mut step, &sandbox, Some((ordinal, fault)));
            match (disk.has_failed, fault, execution.result) {
                (false, _, result) => assert_eq!(result, expected.result),
                (true, Fault::Full, Err(Abort::DiskFull { .. }))
                | (true, Fault::Io | Fault::Corruption, Err(Abort::Transient(_))) => {
                    abort_count += 1
                }
                (true, _, result) => panic!("{fault:?} at operation {ordinal} yields {result:?}"),
            }
        }
        assert!(abort_count >= 3, "{fault:?}");
    }
}

fn create_directory_step(file_count: u64, file_bytes: u64) -> Step {
    let mut step = Step::from_procedure("probe", &[]).with_directory_result();
    let format_command = |index| format!("fill /out/{index} {}", file_bytes + index);
    step.application.args = (0..file_count).map(format_command).collect();
    step
}

#[test]
fn a_directory_needs_no_memory_for_its_files_and_is_written_at_most_once() {
    let sandbox = create_spilling_sandbox(4 << 20, 64 << 20);
    for (file_count, file_bytes) in [(20, 5 << 20), (500, 200_000)] {
        let mut step = create_directory_step(file_count, file_bytes);
        let (execution, disk, host) = execute_with_disk(&mut step, &sandbox, None);
        let result_bytes = expect_value(&execution).size;
        assert!(host.reserved_bytes < result_bytes / 4, "{} bytes", host.reserved_bytes);
        // A chunk that is spilled before it is full is read and written again.
        assert!(disk.written_bytes < result_bytes / 10 * 11, "{} bytes", disk.written_bytes);
        if file_bytes > CHUNK_BYTES {
            assert!(disk.read_bytes < result_bytes / 10, "{} bytes", disk.read_bytes);
            assert_eq!(disk.stored_blobs.len() as u64, file_count);
        }
    }
}

#[test]
fn the_space_of_a_deleted_small_file_is_reused() {
    let commands = ["fill /tmp/a 100000", "remove /tmp/a"].repeat(100);
    let mut step = Step::from_procedure("probe", &commands);
    let (_, disk, _) = execute_with_disk(&mut step, &create_spilling_sandbox(50_000, 50_000), None);
    assert!((100_000..200_000).contains(&disk.max_file_bytes), "{} bytes", disk.max_file_bytes);
}

#[test]
fn random_access_brings_a_spilled_file_back_into_memory() {
    let mut step = Step::from_procedure("probe", &["fill /tmp/a 8388608", "edit /tmp/a"]);
    for index in 0..1000 {
        let offset = index * 3 % 8 * CHUNK_BYTES + index;
        step.application.args.extend([format!("seek {offset}"), "put abc".into()]);
    }
    let sandbox = create_spilling_sandbox(2 << 20, 32 << 20);
    let (execution, disk, _) = execute_with_disk(&mut step, &sandbox, None);
    expect_value(&execution);
    assert!((8 << 20..=32 << 20).contains(&disk.read_bytes), "{} bytes", disk.read_bytes);
}

#[test]
fn a_cancellation_stops_a_large_truncation() {
    let sandbox = Rc::new(create_spilling_sandbox(2 << 20, 2 << 20));
    let commands = ["write /tmp/a x", "edit /tmp/a", "truncate 100000000"];
    let mut step = Step::from_procedure("probe", &commands);
    step.cancellation_group = 0;
    let disk = TestDisk { cancelled_sandbox: Some(sandbox.clone()), ..Default::default() };
    let (execution, disk, _) = execute_on_disk(&mut step, &sandbox, disk);
    assert_eq!(execution.result, Err(Abort::Cancelled));
    assert!(disk.written_bytes < 4 << 20, "written_bytes = {}", disk.written_bytes);
}

#[test]
fn files_that_fit_in_memory_need_no_disk_space() {
    let (max_memory_bytes, mut failure_count) = (256 << 20, 0);
    let sandbox = create_spilling_sandbox(CHUNK_BYTES, max_memory_bytes);
    for (seed, mut step) in generate_steps().step_by(3) {
        let (expected, _, expected_host) = execute_with_disk(&mut step, &SANDBOX, None);
        let disk = TestDisk { capacity_bytes: Some(0), ..Default::default() };
        let (execution, disk, host) = execute_on_disk(&mut step, &sandbox, disk);
        assert_eq!(execution.result, expected.result, "seed = {seed}");
        assert_eq!(execution.usage, expected.usage, "seed = {seed}");
        assert!(host.inner.objects == expected_host.inner.objects, "seed = {seed}");
        assert!(host.reserved_bytes >= expected.usage.output_bytes, "seed = {seed}");
        failure_count += u32::from(disk.has_failed);
    }
    assert!(failure_count > 10, "failure_count = {failure_count}");
}

#[test]
fn a_result_continues_in_memory_when_the_disk_fills() {
    let mut step = create_directory_step(1, 20_000_000);
    let expected = step.execute();
    for (max_memory_bytes, fits_memory) in [(256 << 20, true), (16 << 20, false)] {
        let disk = TestDisk { capacity_bytes: Some(3 << 20), ..Default::default() };
        let sandbox = create_spilling_sandbox(CHUNK_BYTES, max_memory_bytes);
        let (execution, disk, _) = execute_on_disk(&mut step, &sandbox, disk);
        assert!(disk.has_failed && disk.written_bytes > 0);
        match fits_memory {
            true => assert_eq!(
                (execution.result, execution.usage),
                (expected.result.clone(), expected.usage)
            ),
            false => assert!(matches!(execution.result, Err(Abort::DiskFull { .. }))),
        }
    }
}

#[test]
fn a_raised_threshold_yields_to_the_linear_memory() {
    let max_memory_bytes = 64 << 20;
    let mut step =
        Step::from_procedure("probe", &["write /tmp/a x", "edit /tmp/a", "truncate 25165824"]);
    for index in 0..200 {
        let offset = index % 24 * CHUNK_BYTES;
        step.application.args.extend([format!("seek {offset}"), "put abc".into()]);
    }
    step.application.args.push("fill /tmp/b 48000000".into());
    let sandbox = create_spilling_sandbox(2 << 20, max_memory_bytes);
    let (execution, _, host) = execute_with_disk(&mut step, &sandbox, None);
    expect_value(&execution);
    assert!(execution.usage.memory_bytes > 40 << 20, "{:?}", execution.usage);
    assert!(host.reserved_bytes <= max_memory_bytes / 15 * 16, "{} bytes", host.reserved_bytes);
}
