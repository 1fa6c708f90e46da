//! Shapes of run-time graphs, for tests and benchmarks of tail calls and awaits.

use dynamic::{Result, apply_self, get_input, parse_number, read_number, run_command};
use hashfold_guest::{
    Handle, await_values, create_collection, find_argument, list_argument_paths, set_result,
};
use std::process::ExitCode;

const USAGE: &str = "usage:
  countdown N      N tail calls, then \"done\"
  square N         N * N
  collect N        the tree of the squares of 0 to N - 1
  await-all N      their sum, by one await
  await-each N     their sum, by N awaits in sequence
  await-nested N   N, by N procedures that each await the next
  await-waiters N  N, by N procedures that all await the thunk /in/gate
  await-read N     the sum of the first N bytes of each of the thunks /in/*, awaited in turn
  try              the value of the thunk /in/0, or \"failed\"
  diverge N        tail calls without end
  cycle            a tail call to itself
  await-cycle      an await of itself";

fn main() -> ExitCode {
    run_command(|arguments| match *arguments {
        [shape, number] => run_numbered_shape(shape, parse_number(number)?),
        ["try"] => {
            get_input("0")?.await_value().map_or_else(|_| print!("failed"), set_result);
            Ok(())
        }
        ["cycle"] => {
            set_result(apply_self(&[&"cycle"]).create_thunk());
            Ok(())
        }
        ["await-cycle"] => {
            set_result(apply_self(&[&"await-cycle"]).create_thunk().await_value()?);
            Ok(())
        }
        _ => Err(USAGE.into()),
    })
}

fn run_numbered_shape(shape: &str, number: u64) -> Result {
    let create_step = |shape: &str, number: u64| apply_self(&[&shape, &number]).create_thunk();
    let squares = (0..number).map(|index| create_step("square", index));
    match (shape, number) {
        ("countdown", 0) => print!("done"),
        ("countdown", _) => set_result(create_step(shape, number - 1)),
        ("diverge", _) => set_result(create_step(shape, number + 1)),
        ("square", _) => print!("{}", number * number),
        ("collect", _) => {
            let names = (0..number).map(|index| index.to_string());
            set_result(create_collection(&names.zip(squares).collect::<Vec<_>>()));
        }
        ("await-all", _) => print!("{}", await_sum(&squares.collect::<Vec<_>>())?),
        ("await-each", _) => {
            print!("{}", squares.map(|square| await_sum(&[square])).sum::<Result<u64>>()?);
        }
        ("await-nested", 0) => print!("0"),
        ("await-nested", _) => print!("{}", 1 + await_sum(&[create_step(shape, number - 1)])?),
        ("await-waiters", _) => {
            let gate = get_input("gate")?;
            let create_waiter =
                |index| apply_self(&[&"wait", &index]).with_thunk("gate", gate).create_thunk();
            print!("{}", await_sum(&(0..number).map(create_waiter).collect::<Vec<_>>())?);
        }
        ("await-read", _) => {
            let mut total = 0;
            for thunk in list_argument_paths().iter().filter_map(|path| find_argument(path)) {
                total += sum_bytes(thunk.await_value()?, number);
            }
            print!("{total}");
        }
        ("wait", _) => {
            get_input("gate")?.await_value()?;
            print!("1");
        }
        _ => return Err(USAGE.into()),
    }
    Ok(())
}

fn sum_bytes(blob: Handle, max_length: u64) -> u64 {
    let mut buffer = vec![0; 64 << 10];
    let sum_part = |offset: u64| {
        let length = (max_length - offset).min(buffer.len() as u64) as usize;
        let length = blob.read_at(offset, &mut buffer[..length]);
        u64::from(buffer[..length].iter().map(|byte| u32::from(*byte)).sum::<u32>())
    };
    (0..blob.size().min(max_length)).step_by(64 << 10).map(sum_part).sum()
}

fn await_sum(thunks: &[Handle]) -> Result<u64> {
    await_values(thunks).into_iter().map(|value| read_number::<u64>(value?)).sum()
}
