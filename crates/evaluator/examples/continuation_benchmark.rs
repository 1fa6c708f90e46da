//! Times tail calls and awaits in the evaluator, with instances that are kept and that are replayed.

#[path = "../tests/common/mod.rs"]
mod common;

use common::Fixture;
use hashfold_evaluator::{EvaluatorOptions, Objects};
use std::time::{Duration, Instant};

const COMMANDS: [&str; 6] = [
    "countdown 500",
    "await-all 1000",
    "await-each 10",
    "await-each 100",
    "await-each 1000",
    "await-nested 8",
];
const REPEAT_COUNT: usize = 5;

/// Starts with an empty memo table.
fn measure_command(command: &str, kept_instance_count: u32) -> Duration {
    let options = EvaluatorOptions { kept_instance_count, ..EvaluatorOptions::default() };
    let mut fixture = Fixture::with_options(Objects::default(), options);
    let step = fixture.add_step("recursion", command, &[]);
    let start = Instant::now();
    fixture.evaluator.evaluate_thunk(step).result.expect("the command succeeds");
    start.elapsed()
}

fn print_table() {
    println!("| command | kept | replayed |\n| --- | --- | --- |");
    for command in COMMANDS {
        let [kept, replayed] = [8, 0].map(|kept_instance_count| {
            let times = (0..REPEAT_COUNT).map(|_| measure_command(command, kept_instance_count));
            times.min().unwrap_or_default()
        });
        println!("| `{command}` | {kept:.2?} | {replayed:.2?} |");
    }
}

fn main() -> std::io::Result<()> {
    // A nested execution needs a whole guest stack below the frames of the awaiting one.
    let builder =
        std::thread::Builder::new().stack_size(2 * hashfold_sandbox::EXECUTION_STACK_BYTES);
    builder.spawn(print_table)?.join().expect("the benchmark does not panic");
    Ok(())
}
