use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: hashfold::Allocator = hashfold::Allocator;

/// The standard library allocates before `main`.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = hashfold::defer_arenas;

fn main() -> ExitCode {
    hashfold::run_cli(std::env::args_os()).into()
}
