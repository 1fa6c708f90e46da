use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: hashfold::Allocator = hashfold::Allocator;

fn main() -> ExitCode {
    hashfold::run_cli(std::env::args_os()).into()
}
