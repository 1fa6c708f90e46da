//! Damages and copies data directories, without knowing their format.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// A running node may remove any file. Every other error fails the test.
#[track_caller]
fn ignore_absence<T>(result: io::Result<T>) -> Option<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        result => Some(result.unwrap()),
    }
}

/// Sorted.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = ignore_absence(fs::read_dir(directory)).into_iter().flatten();
    let paths = entries.filter_map(ignore_absence).map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

fn open_file(path: &Path) -> Option<File> {
    ignore_absence(File::options().read(true).write(true).open(path))
}

fn flip_bit(file: &File, offset: u64) {
    let mut byte = [0];
    if file.read_at(&mut byte, offset).unwrap() == 1 {
        file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
    }
}

/// The file and offset of each copy of `bytes` under `directory`.
pub fn find_copies(directory: &Path, bytes: &[u8]) -> Vec<(PathBuf, u64)> {
    let finder = memchr::memmem::Finder::new(bytes);
    let mut copies = Vec::new();
    for path in list_files(directory) {
        let contents = ignore_absence(fs::read(&path)).unwrap_or_default();
        copies.extend(finder.find_iter(&contents).map(|offset| (path.clone(), offset as u64)));
    }
    copies
}

pub fn corrupt_copies(directory: &Path, bytes: &[u8]) {
    for (path, offset) in find_copies(directory, bytes) {
        open_file(&path).inspect(|file| flip_bit(file, offset + bytes.len() as u64 / 2));
    }
}

/// Flips `count` random bits in every file.
pub fn corrupt_files(directory: &Path, count: usize, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    for file in list_files(directory).iter().filter_map(|path| open_file(path)) {
        let length = file.metadata().unwrap().len();
        (0..count).for_each(|_| flip_bit(&file, random.random_range(0..=length)));
    }
}

/// Cuts every file at a random offset.
pub fn truncate_files(directory: &Path, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    for file in list_files(directory).iter().filter_map(|path| open_file(path)) {
        file.set_len(random.random_range(0..=file.metadata().unwrap().len())).unwrap();
    }
}

pub fn copy_directory(source: &Path, target: &Path) {
    for path in list_files(source) {
        let copy = target.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(path, copy).unwrap();
    }
}

/// Writes `source` over the files of `target`, which keep their inodes, as a disk snapshot does.
pub fn restore_directory(source: &Path, target: &Path) {
    for path in list_files(target) {
        if !source.join(path.strip_prefix(target).unwrap()).exists() {
            fs::remove_file(path).unwrap();
        }
    }
    copy_directory(source, target);
}
