//! Runs each argument as a command on the Rust standard library, and prints one line for each.
//!
//! A command is words separated by spaces. An I/O error prints its kind, and is otherwise ignored.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, IsTerminal, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

#[link(wasm_import_module = "wasi_snapshot_preview1")]
unsafe extern "C" {
    fn random_get(buffer: *mut u8, length: usize) -> u32;
    fn path_filestat_get(
        fd: u32,
        flags: u32,
        path: *const u8,
        length: usize,
        result: *mut [u64; 8],
    ) -> u32;
}

const ROOT_FD: u32 = 3;
const ENOTEMPTY: i32 = 55;

fn main() {
    let mut files = Vec::new();
    for command in std::env::args().skip(1) {
        let words: Vec<_> = command.split(' ').collect();
        let result = run_process_command(&words).map(Ok).or_else(|| run_path_command(&words));
        match result.unwrap_or_else(|| run_file_command(&words, &mut files)) {
            Ok(line) => println!("{line}"),
            // The standard library does not map this errno to its kind on WASI.
            Err(error) if error.raw_os_error() == Some(ENOTEMPTY) => println!("DirectoryNotEmpty"),
            Err(error) => println!("{:?}", error.kind()),
        }
    }
}

fn parse_number(text: &str) -> usize {
    text.parse().expect("the operand is a number")
}

fn get_unix_time(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).expect("the time follows the epoch")
}

fn run_process_command(words: &[&str]) -> Option<String> {
    Some(match *words {
        ["program"] => std::env::args().next()?,
        ["env"] => format!("{:?}", std::env::vars().collect::<Vec<_>>()),
        ["stdin"] => format!("{:?}", io::read_to_string(io::stdin()).ok()?),
        ["terminal"] => (io::stdin().is_terminal() || io::stdout().is_terminal()).to_string(),
        ["time"] => format!("{:?}", get_unix_time(SystemTime::now())),
        ["sleep", seconds] => {
            let start = Instant::now();
            std::thread::sleep(Duration::from_secs(parse_number(seconds) as u64));
            format!("{:?}", start.elapsed())
        }
        ["random", length] => {
            let mut bytes = vec![0; parse_number(length)];
            // SAFETY: the host writes `bytes.len()` bytes.
            assert_eq!(unsafe { random_get(bytes.as_mut_ptr(), bytes.len()) }, 0);
            bytes.iter().map(|byte| format!("{byte:02x}")).collect()
        }
        ["hash-order"] => format!("{:?}", (0..10).collect::<HashSet<u32>>()),
        ["log", length] => {
            let text = "x".repeat(parse_number(length)) + "end";
            io::stderr().write(text.as_bytes()).ok()?.to_string()
        }
        ["exit", status] => std::process::exit(parse_number(status) as i32),
        ["allocate-all"] => {
            let allocate_block = |_: &u32| {
                let mut block = Vec::<u8>::new();
                let is_allocated = block.try_reserve(1 << 20).is_ok();
                std::hint::black_box(block.leak());
                is_allocated
            };
            (0..).take_while(allocate_block).count().to_string()
        }
        ["stat", path] => {
            let (path, mut record) = (path.trim_start_matches('/'), [0; 8]);
            // SAFETY: the host writes one 64-byte record.
            let errno =
                unsafe { path_filestat_get(ROOT_FD, 0, path.as_ptr(), path.len(), &mut record) };
            format!("{errno} {record:?}")
        }
        _ => return None,
    })
}

fn run_path_command(words: &[&str]) -> Option<io::Result<String>> {
    let result = match *words {
        ["read", path] => return Some(fs::read_to_string(path)),
        ["list", path] => return Some(list_names(path).map(|names| names.join(" "))),
        ["count", path] => return Some(list_names(path).map(|names| names.len().to_string())),
        ["readlink", path] => {
            return Some(fs::read_link(path).map(|path| path.display().to_string()));
        }
        ["write", path, text] => fs::write(path, text),
        ["fill", path, length] => fs::write(path, vec![b'x'; parse_number(length)]),
        ["append", path, text] => File::options()
            .append(true)
            .open(path)
            .and_then(|mut file| file.write_all(text.as_bytes())),
        ["mkdir", path] => fs::create_dir(path),
        ["mkdir-all", path] => fs::create_dir_all(path),
        ["remove", path] => fs::remove_file(path),
        ["rmdir", path] => fs::remove_dir(path),
        ["remove-all", path] => fs::remove_dir_all(path),
        ["rename", source, target] => fs::rename(source, target),
        ["link", source, target] => fs::hard_link(source, target),
        // The function that replaces it is unstable on WASI.
        #[allow(deprecated)]
        ["symlink", target, path] => fs::soft_link(target, path),
        _ => return None,
    };
    Some(result.map(|()| "ok".into()))
}

fn list_names(path: &str) -> io::Result<Vec<String>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().display().to_string())).collect()
}

/// Commands other than `open`, `edit` and `close-first` act on the file that was opened last.
fn run_file_command(words: &[&str], files: &mut Vec<File>) -> io::Result<String> {
    if let [mode @ ("open" | "edit"), path] = *words {
        let file = File::options().read(true).write(mode == "edit").open(path)?;
        return Ok(files.push_mut(file).as_raw_fd().to_string());
    }
    let mut file = files.last().expect("the command is known and a file is open");
    match *words {
        ["close-first"] => drop(files.remove(0)),
        ["seek", offset] => drop(file.seek(SeekFrom::Start(parse_number(offset) as u64))?),
        ["put", text] => file.write_all(text.as_bytes())?,
        ["truncate", size] => file.set_len(size.parse().expect("the size is a number"))?,
        ["get", length] => {
            let mut bytes = vec![0; parse_number(length)];
            let count = file.read(&mut bytes)?;
            return Ok(bytes[..count].escape_ascii().to_string());
        }
        _ => panic!("unknown command {words:?}"),
    }
    Ok("ok".into())
}
