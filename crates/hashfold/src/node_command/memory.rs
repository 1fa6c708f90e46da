//! Finds how much memory a node may use, and divides it.

use crate::allocator;
use anyhow::{Result, ensure};
use std::{path::Path, time::Duration};

/// For connections, graphs, indexes, and the memory that executions use without a reservation.
const MIN_RUNTIME_BYTES: u64 = 256 << 20;
const MAX_CODE_CACHE_BYTES: u64 = 1 << 30;
const MIN_STEP_BYTES: u64 = 64 << 20;
const PURGE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    pub cache_bytes: u64,
    pub code_cache_bytes: u64,
    /// For the linear memories, results and temporary files of all running steps.
    pub step_bytes: u64,
    /// The limit for one graph. It includes `step_bytes`, which an idle node does not use.
    pub graph_bytes: u64,
    /// For the bodies of requests and responses.
    pub buffer_bytes: u64,
    /// The use from which freed memory returns to the kernel at once.
    pub purging_bytes: u64,
    /// The use from which awaits may be aborted. An abort needs the rest until it has propagated.
    pub pressure_bytes: u64,
}

impl MemoryBudget {
    pub fn new(total_bytes: u64, cache_bytes: Option<u64>) -> Result<Self> {
        // A small machine needs its memory for one step within the default limits.
        let default_bytes =
            total_bytes.saturating_sub(4 << 30).clamp(total_bytes / 8, total_bytes / 4);
        let cache_bytes = cache_bytes.unwrap_or(default_bytes);
        let code_cache_bytes = (total_bytes / 16).min(MAX_CODE_CACHE_BYTES);
        let reserved_bytes = code_cache_bytes + (total_bytes / 6).max(MIN_RUNTIME_BYTES);
        let step_bytes = total_bytes.saturating_sub(reserved_bytes).saturating_sub(cache_bytes);
        ensure!(
            step_bytes >= MIN_STEP_BYTES,
            "memory is {total_bytes} bytes and memory_cache is {cache_bytes}, which leaves \
             {step_bytes} for steps, expected at least {MIN_STEP_BYTES}"
        );
        let buffer_bytes = (reserved_bytes - code_cache_bytes) / 2;
        let graph_bytes = step_bytes + buffer_bytes;
        let pressure_bytes = total_bytes - total_bytes / 5;
        Ok(Self {
            cache_bytes,
            code_cache_bytes,
            step_bytes,
            graph_bytes,
            buffer_bytes,
            purging_bytes: total_bytes / 2,
            pressure_bytes,
        })
    }
}

/// Makes the allocator purge freed pages at once while the process uses more than `threshold_bytes`.
///
/// It otherwise reuses them, also for the sparse pages that each thread keeps, where they stay resident.
/// A few hundred threads would so take the node beyond its memory with little data.
pub fn start_purging(threshold_bytes: u64) -> std::io::Result<()> {
    let purge_periodically = move || {
        let mut normal_delay_ms = None;
        while let Some(used_bytes) = measure_anonymous_bytes() {
            match normal_delay_ms {
                None if used_bytes > threshold_bytes => {
                    normal_delay_ms = Some(allocator::replace_purge_delay(0));
                    allocator::release_freed_memory();
                }
                Some(delay_ms) if used_bytes < threshold_bytes / 8 * 7 => {
                    allocator::replace_purge_delay(delay_ms);
                    normal_delay_ms = None;
                }
                _ => {}
            }
            std::thread::sleep(PURGE_CHECK_INTERVAL);
        }
    };
    std::thread::Builder::new().name("purging".into()).spawn(purge_periodically).map(drop)
}

/// The process's resident memory without mapped files, or `None` if the system does not report it.
pub fn measure_anonymous_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(field.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// The machine's memory, or the limit of the process's cgroup if that is lower.
pub fn get_memory_bytes() -> u64 {
    // SAFETY: sysconf takes no pointers and has no preconditions.
    let (page_count, page_bytes) =
        unsafe { (libc::sysconf(libc::_SC_PHYS_PAGES), libc::sysconf(libc::_SC_PAGESIZE)) };
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit_bytes = find_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships);
    (page_count.max(0) as u64 * page_bytes as u64).min(limit_bytes.unwrap_or(u64::MAX))
}

/// The lowest limit of the process's cgroup and its ancestors, in either version of cgroups.
fn find_cgroup_limit(root: &Path, memberships: &str) -> Option<u64> {
    let find_limit = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (root, file_name) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        let read_limit = |cgroup: &Path| {
            let text = std::fs::read_to_string(root.join(cgroup).join(file_name)).ok()?;
            text.trim().parse::<u64>().ok()
        };
        Path::new(path.trim_start_matches('/')).ancestors().filter_map(read_limit).min()
    };
    memberships.lines().filter_map(find_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_among_the_ancestors_of_the_cgroup_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [
            ("system.slice/hashfold.service/memory.max", "max\n"),
            ("system.slice/memory.max", "3000\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, limit).unwrap();
        }
        let find_limit = |memberships| find_cgroup_limit(root.path(), memberships);
        assert_eq!(find_limit("0::/system.slice/hashfold.service\n"), Some(3000));
        assert_eq!(find_limit("4:memory:/docker/1\n3:cpu:/\n0::/\n"), Some(2000));
        assert_eq!(find_limit("0::/user.slice\n"), None);
    }

    #[test]
    fn four_gibibytes_suffice_for_the_default_linear_memory() {
        let budget = MemoryBudget::new(4 << 30, None).unwrap();
        assert!(budget.step_bytes > hashfold_model::Limits::default().memory_bytes + (256 << 20));
        let error = MemoryBudget::new(4 << 30, Some(4 << 30)).unwrap_err();
        assert!(error.to_string().contains("leaves 0 for steps"), "{error}");
    }
}
