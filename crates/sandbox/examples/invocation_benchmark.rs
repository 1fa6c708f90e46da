//! Measures the time of `Engine::execute` for a command whose inputs are in memory.
//!
//! Usage: `invocation_benchmark THREAD_COUNT INPUT_COUNT INPUT_BYTES MODULE[,MODULE...] [ARG...]`.
//! Each thread executes the modules in turn for two seconds. The inputs are `/in/0`, `/in/1`, ...
//! The environment variable `POOLED` selects `MemoryAllocator::Pooled`.

#[path = "../tests/common/mod.rs"]
mod common;

use common::{Step, create_sandbox, expect_value};
use hashfold_sandbox::{EXECUTION_STACK_BYTES, MemoryAllocator, Sandbox, SandboxOptions};
use std::error::Error;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

const DURATION: Duration = Duration::from_secs(2);

static SANDBOX: LazyLock<Sandbox> = LazyLock::new(|| {
    let is_pooled = std::env::var_os("POOLED").is_some();
    let memory_allocator =
        if is_pooled { MemoryAllocator::Pooled } else { MemoryAllocator::Aliased };
    create_sandbox(SandboxOptions { memory_allocator, ..SandboxOptions::default() })
});

/// Returns the mean time of an execution, in microseconds.
fn measure_steps(mut steps: Vec<Step>) -> f64 {
    let (start, mut execution_count) = (Instant::now(), 0);
    while start.elapsed() < DURATION {
        for index in (0..steps.len()).cycle().take(50) {
            expect_value(&steps[index].execute_on(&*SANDBOX));
            steps[index].host.read_hashes.clear();
            execution_count += 1;
        }
    }
    start.elapsed().as_secs_f64() * 1e6 / f64::from(execution_count)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [thread_count, input_count, input_bytes, modules, args @ ..] = &arguments[..] else {
        return Err(
            "usage: THREAD_COUNT INPUT_COUNT INPUT_BYTES MODULE[,MODULE...] [ARG...]".into()
        );
    };
    let mut steps = Vec::new();
    for path in modules.split(',') {
        let mut step = Step::from_module(wat::parse_file(path)?);
        step.application.args = args.to_vec();
        for index in 0..input_count.parse::<u32>()? {
            step = step.with_blob(&format!("/in/{index}"), vec![index as u8; input_bytes.parse()?]);
        }
        let execution = step.execute_on(&*SANDBOX);
        expect_value(&execution);
        eprintln!("{path}: {:?}", execution.usage);
        steps.push(step);
    }
    let spawn_thread = |_: u32| {
        let (builder, steps) = (std::thread::Builder::new(), steps.clone());
        builder.stack_size(EXECUTION_STACK_BYTES).spawn(|| measure_steps(steps))
    };
    let threads = (0..thread_count.parse()?).map(spawn_thread).collect::<Result<Vec<_>, _>>()?;
    let times_us: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
    let rate: f64 = times_us.iter().map(|time_us| 1e6 / time_us).sum();
    println!("{:.1} us an execution, {rate:.0} executions/s", 1e6 * times_us.len() as f64 / rate);
    Ok(())
}
