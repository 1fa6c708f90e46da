//! Times float kernels under each way of metering and canonicalizing, relative to native code.
//!
//! Usage: `cargo run --release -p hashfold-instrument --example float_kernels`.
//! Requires `rustup target add wasm32-wasip1`.

mod kernels;

use hashfold_instrument::{CONTROL_MEMORY, CONTROL_MODULE, Options, instrument_module};
use kernels::{CELL_COUNT, KERNELS};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use std::hint::black_box;
use std::process::Command;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Instant;
use wasmtime::{Config, Engine, Linker, MemoryType, Module, Result, SharedMemory, Store, ensure};

const ROUND_COUNT: usize = 300;

#[derive(Clone, Copy, PartialEq)]
enum Mechanism {
    Absent,
    BuiltIn,
    Rewrite,
}

/// The name, the NaN canonicalization, and the fuel and cancellation.
const CONFIGURATIONS: [(&str, Mechanism, Mechanism); 6] = [
    ("neither", Mechanism::Absent, Mechanism::Absent),
    ("built-in NaN", Mechanism::BuiltIn, Mechanism::Absent),
    ("built-in NaN, fuel and epochs", Mechanism::BuiltIn, Mechanism::BuiltIn),
    ("fuel rewrite", Mechanism::Absent, Mechanism::Rewrite),
    ("built-in NaN, fuel rewrite", Mechanism::BuiltIn, Mechanism::Rewrite),
    ("both rewrites", Mechanism::Rewrite, Mechanism::Rewrite),
];

/// Runs the kernel with the given index, and returns its checksum.
type Runner = Box<dyn FnMut(usize) -> Result<f64>>;

fn main() -> Result<()> {
    let wasm = compile_kernels()?;
    let mut buffer = generate_buffer();
    let mut runners = Vec::new();
    for (_, nan, fuel) in CONFIGURATIONS {
        runners.push(create_runner(&wasm, &buffer, nan, fuel)?);
    }
    runners.push(Box::new(move |index| {
        // SAFETY: the closure owns `buffer`, which has the required length.
        Ok(unsafe { kernels::run_kernel(black_box(index), buffer.as_mut_ptr()) })
    }));

    // Configurations alternate, so that a change of load affects all of them.
    let mut best_seconds = vec![[f64::INFINITY; KERNELS.len()]; runners.len()];
    for _ in 0..ROUND_COUNT {
        for (index, (name, _)) in KERNELS.iter().enumerate() {
            let mut checksums = Vec::new();
            for (runner, best_seconds) in runners.iter_mut().zip(&mut best_seconds) {
                // The first call loads this runner's buffer into the cache.
                checksums.push(runner(index)?);
                let start = Instant::now();
                runner(index)?;
                best_seconds[index] = best_seconds[index].min(start.elapsed().as_secs_f64());
            }
            ensure!(checksums.iter().all(|&sum| sum == checksums[0]), "{name}: {checksums:?}");
        }
    }

    let native_seconds = best_seconds[CONFIGURATIONS.len()];
    println!("| configuration | {} | geometric mean |", KERNELS.map(|kernel| kernel.0).join(" | "));
    println!("|{}", " --- |".repeat(KERNELS.len() + 2));
    let native_cells = native_seconds.map(|seconds| format!("{:.0}", seconds * 1e6));
    println!("| native, microseconds | {} | |", native_cells.join(" | "));
    for ((name, ..), seconds) in CONFIGURATIONS.iter().zip(best_seconds) {
        let ratios: [f64; KERNELS.len()] = std::array::from_fn(|i| seconds[i] / native_seconds[i]);
        let mean = ratios.iter().product::<f64>().powf(1.0 / ratios.len() as f64);
        let cells = ratios.map(|ratio| format!("{ratio:.2}"));
        println!("| {name} | {} | {mean:.2} |", cells.join(" | "));
    }
    Ok(())
}

fn compile_kernels() -> Result<Vec<u8>> {
    let directory = tempfile::tempdir()?;
    let module_path = directory.path().join("kernels.wasm");
    let status = Command::new("rustc")
        .args(["--edition=2024", "--crate-type=cdylib", "--target=wasm32-wasip1"])
        .args(["-Copt-level=3", "-Ctarget-feature=+simd128", "-Cstrip=symbols", "-o"])
        .arg(&module_path)
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/examples/float_kernels/kernels.rs"))
        .status()?;
    ensure!(status.success(), "rustc failed with {status}");
    Ok(std::fs::read(module_path)?)
}

/// Returns temperatures of which about 30% are missing in runs, then weights, then the output.
fn generate_buffer() -> Vec<f32> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut buffer = Vec::new();
    while buffer.len() < CELL_COUNT {
        let (run_length, is_missing) = (random.random_range(20..400), random.random_ratio(3, 10));
        for _ in 0..run_length {
            buffer.push(if is_missing { f32::NAN } else { random.random_range(250.0..310.0) });
        }
    }
    buffer.truncate(CELL_COUNT);
    buffer.resize_with(3 * CELL_COUNT, || random.random_range(0.1..1.0));
    buffer
}

fn create_runner(wasm: &[u8], buffer: &[f32], nan: Mechanism, fuel: Mechanism) -> Result<Runner> {
    let mut config = Config::new();
    config.shared_memory(true).cranelift_nan_canonicalization(nan == Mechanism::BuiltIn);
    config.consume_fuel(fuel == Mechanism::BuiltIn).epoch_interruption(fuel == Mechanism::BuiltIn);
    let engine = Engine::new(&config)?;
    let mut store = Store::new(&engine, ());
    let options = Options { canonicalizes_nans: nan == Mechanism::Rewrite, ..Options::default() };
    let module = match fuel {
        Mechanism::Rewrite => Module::new(&engine, instrument_module(wasm, &options)?)?,
        _ => Module::new(&engine, wasm)?,
    };
    if fuel == Mechanism::BuiltIn {
        store.set_fuel(u64::MAX)?;
        store.set_epoch_deadline(1);
    }
    let control = SharedMemory::new(&engine, MemoryType::shared(1, 1))?;
    // SAFETY: the memory is page-aligned, and nothing else uses it yet.
    unsafe { AtomicI64::from_ptr(control.data().as_ptr().cast_mut().cast()) }
        .store(i64::MAX, Ordering::SeqCst);
    let mut linker = Linker::new(&engine);
    linker.define(&store, CONTROL_MODULE, CONTROL_MEMORY, control)?;
    linker.define_unknown_imports_as_traps(&module)?;
    let instance = linker.instantiate(&mut store, &module)?;

    let bytes: Vec<u8> = buffer.iter().flat_map(|value| value.to_le_bytes()).collect();
    let memory = instance.get_memory(&mut store, "memory").expect("a cdylib exports its memory");
    let address = memory.grow(&mut store, bytes.len().div_ceil(1 << 16) as u64)? << 16;
    memory.write(&mut store, address as usize, &bytes)?;
    let function = instance.get_typed_func::<(u32, u32), f64>(&mut store, "run_kernel")?;
    Ok(Box::new(move |index| function.call(&mut store, (index as u32, address as u32))))
}
