//! Maps a file so that a read error yields zeros, and not the `SIGBUS` that would end the process.
//!
//! Each reader of a mapped object verifies its copy, and treats a mismatch as a lost object (I9).

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// An entry of a list that only grows, so that the signal handler needs no lock.
#[derive(Default)]
struct MappedRange {
    /// 0 while the entry is unused.
    address: AtomicUsize,
    length: AtomicUsize,
    next: OnceLock<Box<MappedRange>>,
}

static FIRST_RANGE: OnceLock<Box<MappedRange>> = OnceLock::new();
static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

fn register_range(address: usize, length: usize) -> &'static MappedRange {
    PREVIOUS_ACTION.get_or_init(install_handler);
    let mut link = &FIRST_RANGE;
    loop {
        let range = link.get_or_init(Box::default);
        if range.address.compare_exchange(0, address, SeqCst, SeqCst).is_ok() {
            range.length.store(length, SeqCst);
            return range;
        }
        link = &range.next;
    }
}

/// Returns the previous action.
fn install_handler() -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the handler is async-signal-safe.
    unsafe {
        let [mut action, mut previous]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = handle_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut previous);
        previous
    }
}

/// The faulting instruction is repeated afterwards: on zeros, or else under the previous action.
extern "C" fn handle_bus_error(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes valid information to a handler with `SA_SIGINFO`.
    let fault_address = unsafe { (*info).si_addr() }.addr();
    for range in std::iter::successors(FIRST_RANGE.get(), |range| range.next.get()) {
        let (address, length) = (range.address.load(SeqCst), range.length.load(SeqCst));
        // The second load rejects the length of a mapping that has reused the entry meanwhile.
        if address != 0
            && (address..address + length).contains(&fault_address)
            && range.address.load(SeqCst) == address
        {
            let start = std::ptr::with_exposed_provenance_mut(address);
            let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            // SAFETY: the faulting thread borrows the mapping, so the range is still its own.
            if unsafe { libc::mmap(start, length, libc::PROT_READ, flags, -1, 0) } == start {
                return;
            }
        }
    }
    if let Some(previous) = PREVIOUS_ACTION.get() {
        // SAFETY: the kernel has returned this action.
        unsafe { libc::sigaction(signal, previous, std::ptr::null_mut()) };
    }
}

/// Its pages are in the page cache, so the kernel can reclaim them.
pub struct FileMapping {
    address: usize,
    length: usize,
    range: &'static MappedRange,
}

impl FileMapping {
    pub fn new(file: &File, length: usize) -> io::Result<Self> {
        let (hint, fd) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the kernel chooses an unused range.
        let address = unsafe { libc::mmap(hint, length, libc::PROT_READ, libc::MAP_SHARED, fd, 0) };
        if address == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let address = address.expose_provenance();
        Ok(Self { address, length, range: register_range(address, length) })
    }
}

impl AsRef<[u8]> for FileMapping {
    fn as_ref(&self) -> &[u8] {
        let start = std::ptr::with_exposed_provenance(self.address);
        // SAFETY: the range is mapped, and its file has no name and no descriptor to change it by.
        unsafe { std::slice::from_raw_parts(start, self.length) }
    }
}

impl Drop for FileMapping {
    fn drop(&mut self) {
        self.range.length.store(0, SeqCst);
        self.range.address.store(0, SeqCst);
        // SAFETY: the range is this mapping's, and no slice of it outlives `self`.
        unsafe { libc::munmap(std::ptr::with_exposed_provenance_mut(self.address), self.length) };
    }
}
