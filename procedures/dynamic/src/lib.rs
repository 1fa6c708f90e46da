//! What the examples share: argument parsing, and numbers as decimal text.

use hashfold_guest::{Application, Handle, find_input, get_procedure};
use std::{error::Error, fmt::Display, process::ExitCode, str::FromStr};

pub type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// Calls `command` with `argv[1..]`. An error is exit status 1, with its message in the log.
pub fn run_command(command: fn(&[&str]) -> Result) -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match command(&arguments.iter().map(String::as_str).collect::<Vec<_>>()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error}");
            ExitCode::FAILURE
        }
    }
}

pub fn parse_number<T: FromStr>(text: &str) -> Result<T> {
    text.trim().parse().map_err(|_| format!("expected a number, found {text:?}").into())
}

/// Parses a readable blob.
pub fn read_number<T: FromStr>(blob: Handle) -> Result<T> {
    parse_number(str::from_utf8(&blob.read_to_vec())?)
}

pub fn get_input(key: &str) -> Result<Handle> {
    find_input(key).ok_or_else(|| format!("no argument is bound at /in/{key}").into())
}

/// An application of the running module.
pub fn apply_self(arguments: &[&dyn Display]) -> Application {
    arguments.iter().fold(Application::new(get_procedure()), Application::with_arg)
}
