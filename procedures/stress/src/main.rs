//! Prints values that differ between machines unless the sandbox is deterministic.
//!
//! Usage: `stress (nan | allocation | hash-order | system) SEED ITERATION_COUNT`.

use std::collections::{HashMap, HashSet};
use std::hint::black_box;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs, path::Path, process::ExitCode};

/// SplitMix64.
struct Random(u64);

impl Random {
    fn generate_word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        word ^ word >> 31
    }

    fn generate_index(&mut self, length: usize) -> usize {
        (self.generate_word() % length as u64) as usize
    }

    /// Returns a NaN with a payload, an infinity, a zero, a subnormal or an ordinary value.
    fn generate_float(&mut self) -> f32 {
        let bits = self.generate_word() as u32;
        match self.generate_index(8) {
            0 | 1 => f32::from_bits(bits | 0x7f80_0001),
            2 => f32::from_bits(bits & 0x8000_0000 | 0x7f80_0000),
            3 => f32::from_bits(bits & 0x8000_0000),
            4 => f32::from_bits(bits & 0x807f_ffff),
            _ => bits as i32 as f32 / 1e8,
        }
    }
}

/// An order-dependent checksum in which every bit of every word counts.
#[derive(Default)]
struct Checksum(u64);

impl Checksum {
    fn add_word(&mut self, word: u64) {
        self.0 = Random(self.0 ^ word).generate_word();
    }
}

/// Hashes the bits of scalar, vectorized and library arithmetic.
fn hash_floats(random: &mut Random, checksum: &mut Checksum) {
    let left: [f32; 16] = std::array::from_fn(|_| random.generate_float());
    let right: [f32; 16] = std::array::from_fn(|_| random.generate_float());
    let lanes: [f32; 16] = std::array::from_fn(|i| -(left[i] * right[i] + left[i]).sqrt());
    let (first, second) = (f64::from(left[0]), f64::from(right[0]));
    let dot_product: f64 = left.iter().zip(&right).take(3).map(|(a, b)| f64::from(a / b)).sum();
    let scalars = [
        dot_product,
        1f64.copysign(first - second),
        first.min(second).round_ties_even(),
        first.mul_add(second, first),
        first.sin() + second.exp(),
        first.powf(second).ln(),
        f64::from((first / second) as f32),
    ];
    black_box(lanes).iter().for_each(|lane| checksum.add_word(lane.to_bits().into()));
    scalars.iter().for_each(|scalar| checksum.add_word(scalar.to_bits()));
}

/// Hashes the addresses of allocations, and the bytes that earlier allocations left in them.
fn hash_allocations(random: &mut Random, iteration_count: u64, checksum: &mut Checksum) {
    let mut buffers: Vec<Vec<u8>> = vec![Vec::new(); 32];
    for _ in 0..iteration_count {
        let index = random.generate_index(buffers.len());
        let size_class = random.generate_index(16);
        let length = 1 + random.generate_index(1 << size_class);
        let mut buffer = Vec::<u8>::with_capacity(length);
        checksum.add_word(buffer.as_ptr() as u64);
        // SAFETY: the byte is allocated, and a volatile read of linear memory always has a value.
        checksum.add_word(unsafe { buffer.as_ptr().add(length - 1).read_volatile() }.into());
        buffer.resize(length, random.generate_word() as u8);
        buffers[index] = buffer;
    }
}

/// Hashes the iteration order of randomly keyed tables, and a float sum in that order.
fn hash_iteration_order(random: &mut Random, iteration_count: u64, checksum: &mut Checksum) {
    let mut totals = HashMap::<String, f32>::new();
    let mut words = HashSet::new();
    for _ in 0..iteration_count {
        let word = random.generate_word();
        *totals.entry(format!("station-{}", word % 1000)).or_default() += word as f32;
        words.insert(word);
    }
    words.into_iter().for_each(|word| checksum.add_word(word));
    checksum.add_word(totals.values().sum::<f32>().to_bits().into());
}

fn describe_directory(path: &Path, report: &mut impl Write) -> io::Result<()> {
    for entry in fs::read_dir(path)? {
        let path = entry?.path();
        let metadata = fs::metadata(&path)?;
        writeln!(report, "{path:?} {} {:?}", metadata.len(), metadata.modified()?)?;
        if metadata.is_dir() {
            describe_directory(&path, report)?;
        } else {
            let mut buffer = [0; 100];
            let length = fs::File::open(&path)?.read(&mut buffer)?;
            writeln!(report, "{:?}", &buffer[..length])?;
        }
    }
    Ok(())
}

/// Writes what the clocks and the file system return to standard output and to `/out/report`.
fn describe_system(random: &mut Random, file_count: u64) -> io::Result<()> {
    let mut report = Vec::new();
    let start = Instant::now();
    std::thread::sleep(Duration::from_secs(3600));
    writeln!(report, "{:?} {:?}", SystemTime::now(), start.elapsed())?;
    writeln!(report, "{:?} {:?}", env::args(), env::vars().collect::<Vec<_>>())?;
    fs::create_dir("/out/files")?;
    for _ in 0..file_count {
        let mut file = fs::File::create("/tmp/file")?;
        file.seek(SeekFrom::Start(random.generate_word() % 50))?;
        file.write_all(&random.generate_word().to_le_bytes())?;
        fs::rename("/tmp/file", format!("/out/files/{:x}", random.generate_word()))?;
    }
    let errors = [fs::read("/missing").err(), fs::remove_dir("/out/files").err()];
    writeln!(report, "{:?}", errors.map(|error| error?.raw_os_error()))?;
    for path in ["/in", "/out", "/tmp"] {
        describe_directory(Path::new(path), &mut report)?;
    }
    fs::write("/out/report", &report)?;
    io::stdout().write_all(&report)
}

fn run_command(arguments: &[String]) -> Result<(), Box<dyn std::error::Error>> {
    let [mode, seed, iteration_count] = arguments else {
        return Err(format!("expected MODE SEED ITERATION_COUNT, found {arguments:?}").into());
    };
    let (random, iteration_count) = (&mut Random(seed.parse()?), iteration_count.parse()?);
    let mut checksum = Checksum::default();
    match mode.as_str() {
        "nan" => (0..iteration_count).for_each(|_| hash_floats(random, &mut checksum)),
        "allocation" => hash_allocations(random, iteration_count, &mut checksum),
        "hash-order" => hash_iteration_order(random, iteration_count, &mut checksum),
        "system" => return Ok(describe_system(random, iteration_count)?),
        _ => return Err(format!("unknown MODE {mode:?}").into()),
    }
    println!("{:016x}", checksum.0);
    Ok(())
}

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match run_command(&arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("stress: {error}");
            ExitCode::from(2)
        }
    }
}
