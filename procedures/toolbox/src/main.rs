//! A general-purpose procedure for tests and examples. `argv[1]` selects the operation.
//!
//! "The inputs" are all files under `/in`, recursively. Names are ordered by length and then by
//! bytes, so the entries of an input list are read in index order.

use std::error::Error;
use std::fs::{self, File};
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::exit;

const USAGE: &str = "operations:
  echo [TEXT...]          writes the arguments, separated by spaces, without a newline
  concatenate [TEXT...]   writes the inputs, then the arguments
  increment               writes 1 + the sum of the inputs, which are decimal integers
  sum [INTEGER...]        writes the sum of the inputs and the arguments
  length                  writes the total byte count of the inputs
  checksum                writes the FNV-1a-64 hash of the inputs as 16 hexadecimal digits
  generate SIZE SEED      writes SIZE bytes of little-endian SplitMix64 output
  split COUNT             splits the inputs into /out/0 .. /out/COUNT-1
  copy                    copies the files under /in to /out
  exit STATUS [TEXT...]   writes TEXT to standard error and exits with STATUS
  trap                    executes `unreachable`
  spin COUNT [OPERATION]  loops COUNT times (or `forever`), then runs OPERATION
  allocate SIZE [OPERATION]  allocates and fills SIZE bytes, then runs OPERATION";

const BUFFER_SIZE: usize = 64 * 1024;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut output = io::stdout().lock();
    if let Err(error) = run_operation(&arguments, &mut output).and_then(|()| Ok(output.flush()?)) {
        eprintln!("toolbox: {error}");
        exit(2);
    }
}

fn run_operation(arguments: &[String], output: &mut impl Write) -> Result<()> {
    let (operation, operands) = arguments.split_first().ok_or(USAGE)?;
    match (operation.as_str(), operands) {
        ("echo", words) => write!(output, "{}", words.join(" "))?,
        ("concatenate", words) => {
            visit_input_bytes(|bytes| output.write_all(bytes))?;
            write!(output, "{}", words.join(" "))?;
        }
        ("increment", []) => write!(output, "{}", sum_inputs()?.wrapping_add(1))?,
        ("sum", terms) => {
            let mut total = sum_inputs()?;
            for term in terms {
                total = total.wrapping_add(parse_integer(term)?);
            }
            write!(output, "{total}")?;
        }
        ("length", []) => {
            let mut byte_count = 0;
            for path in list_files(Path::new("/in"))? {
                byte_count += fs::metadata(path)?.len();
            }
            write!(output, "{byte_count}")?;
        }
        ("checksum", []) => write!(output, "{:016x}", checksum_inputs()?)?,
        ("generate", [size, seed]) => {
            generate_bytes(parse_integer(size)?, parse_integer(seed)?, output)?;
        }
        ("split", [count]) => split_inputs(parse_integer(count)?)?,
        ("copy", []) => copy_inputs()?,
        ("exit", [status, words @ ..]) => {
            eprint!("{}", words.join(" "));
            exit(parse_integer(status)?);
        }
        ("trap", []) => std::process::abort(),
        ("spin", [count, rest @ ..]) => {
            let count = if count == "forever" { u64::MAX } else { parse_integer(count)? };
            for iteration in 0..count {
                black_box(iteration);
            }
            run_optional_operation(rest, output)?;
        }
        ("allocate", [size, rest @ ..]) => {
            black_box(vec![1u8; parse_integer(size)?]);
            run_optional_operation(rest, output)?;
        }
        _ => return Err(format!("invalid arguments {arguments:?}\n{USAGE}").into()),
    }
    Ok(())
}

fn run_optional_operation(arguments: &[String], output: &mut impl Write) -> Result<()> {
    if arguments.is_empty() { Ok(()) } else { run_operation(arguments, output) }
}

fn parse_integer<T: std::str::FromStr>(text: &str) -> Result<T> {
    text.trim().parse().map_err(|_| format!("{text:?} is not a valid integer").into())
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_cached_key(|entry| (entry.file_name().len(), entry.file_name()));
    let mut paths = Vec::new();
    for entry in entries {
        if entry.file_type()?.is_dir() {
            paths.extend(list_files(&entry.path())?);
        } else {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

fn visit_input_bytes(mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_SIZE];
    for path in list_files(Path::new("/in"))? {
        let mut file = File::open(path)?;
        while let length @ 1.. = file.read(&mut buffer)? {
            visit(&buffer[..length])?;
        }
    }
    Ok(())
}

fn sum_inputs() -> Result<i64> {
    let mut total = 0i64;
    for path in list_files(Path::new("/in"))? {
        total = total.wrapping_add(parse_integer(&fs::read_to_string(path)?)?);
    }
    Ok(total)
}

fn checksum_inputs() -> io::Result<u64> {
    let mut state = 0xcbf2_9ce4_8422_2325_u64;
    visit_input_bytes(|bytes| {
        for &byte in bytes {
            state = (state ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
        }
        Ok(())
    })?;
    Ok(state)
}

fn generate_bytes(mut size: u64, mut state: u64, output: &mut impl Write) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_SIZE];
    while size > 0 {
        let length = size.min(BUFFER_SIZE as u64) as usize;
        for word in buffer[..length.next_multiple_of(8)].chunks_exact_mut(8) {
            state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let mixed = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
            word.copy_from_slice(&(mixed ^ (mixed >> 31)).to_le_bytes());
        }
        output.write_all(&buffer[..length])?;
        size -= length as u64;
    }
    Ok(())
}

/// Part `i` is the byte range `size * i / part_count .. size * (i + 1) / part_count`.
fn split_inputs(part_count: u64) -> io::Result<()> {
    let mut contents = Vec::new();
    visit_input_bytes(|bytes| contents.write_all(bytes))?;
    let compute_offset = |index: u64| (contents.len() as u64 * index / part_count) as usize;
    for index in 0..part_count {
        let part = &contents[compute_offset(index)..compute_offset(index + 1)];
        fs::write(format!("/out/{index}"), part)?;
    }
    Ok(())
}

fn copy_inputs() -> Result<()> {
    for source in list_files(Path::new("/in"))? {
        let destination = Path::new("/out").join(source.strip_prefix("/in")?);
        if let Some(parent) = destination.parent() {
            fs::create_dir_all(parent)?;
        }
        io::copy(&mut File::open(source)?, &mut File::create(destination)?)?;
    }
    Ok(())
}
