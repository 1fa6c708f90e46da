//! Counts the primes in a range. The graph grows from one step by recursive tail calls.

use dynamic::{Result, apply_self, parse_number, read_number, run_command};
use hashfold_guest::{find_argument, list_argument_paths, set_result};
use std::{ops::Range, process::ExitCode};

const USAGE: &str = "usage: count START END LEAF_LENGTH | sum";
const FANOUT: u64 = 10;

fn main() -> ExitCode {
    run_command(|arguments| match *arguments {
        ["count", start, end, leaf_length] => {
            count_primes(parse_number(start)?..parse_number(end)?, parse_number(leaf_length)?);
            Ok(())
        }
        ["sum"] => sum_inputs(),
        _ => Err(USAGE.into()),
    })
}

fn count_primes(range: Range<u64>, leaf_length: u64) {
    let length = range.end.saturating_sub(range.start);
    if length <= leaf_length.max(1) {
        print!("{}", range.filter(|number| is_prime(*number)).count());
        return;
    }
    let part_length = length.div_ceil(FANOUT);
    let mut sum = apply_self(&[&"sum"]);
    for index in 0..length.div_ceil(part_length) {
        let start = range.start + index * part_length;
        let end = range.end.min(start + part_length);
        let part = apply_self(&[&"count", &start, &end, &leaf_length]).create_thunk();
        sum = sum.with_input(&index.to_string(), part);
    }
    set_result(sum.create_thunk());
}

fn is_prime(number: u64) -> bool {
    number >= 2 && (2..=number.isqrt()).all(|divisor| !number.is_multiple_of(divisor))
}

fn sum_inputs() -> Result {
    let paths = list_argument_paths();
    let inputs = paths.iter().filter_map(|path| find_argument(path));
    print!("{}", inputs.map(read_number::<u64>).sum::<Result<u64>>()?);
    Ok(())
}
