//! Returns the thunk `/in/then` unless the input `/in/condition` is empty or `0`, else `/in/else`.
//!
//! The branch that is not taken is never evaluated, and its inputs are never transferred.

use dynamic::{get_input, run_command};
use hashfold_guest::set_result;
use std::process::ExitCode;

fn main() -> ExitCode {
    run_command(|_| {
        let is_false = matches!(std::fs::read("/in/condition")?.trim_ascii(), b"" | b"0");
        set_result(get_input(if is_false { "else" } else { "then" })?);
        Ok(())
    })
}
