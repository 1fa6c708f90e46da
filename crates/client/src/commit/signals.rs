//! Defers the signals that end a command, so that they cannot interrupt a series of renames.

use libc::{SIGHUP, SIGINT, SIGTERM, c_int};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// One bit for each signal number.
static RECEIVED_SIGNALS: AtomicU32 = AtomicU32::new(0);
/// Signal handlers belong to the whole process.
static HANDLER_LOCK: Mutex<()> = Mutex::new(());

extern "C" fn record_signal(signal: c_int) {
    RECEIVED_SIGNALS.fetch_or(1 << signal, SeqCst);
}

/// Runs `work`, restores the earlier handlers, and then raises the signals that arrived meanwhile.
/// A signal mask would not suffice, since any thread can receive a signal.
pub fn defer_signals<T>(work: impl FnOnce() -> T) -> T {
    let _guard = HANDLER_LOCK.lock();
    // SAFETY: All zeros are a valid `sigaction`, and the handler only updates an atomic integer.
    let previous_actions = [SIGHUP, SIGINT, SIGTERM].map(|signal| unsafe {
        let [mut action, mut previous]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = record_signal as extern "C" fn(c_int) as usize;
        action.sa_flags = libc::SA_RESTART;
        libc::sigaction(signal, &action, &mut previous);
        (signal, previous)
    });
    let value = work();
    for (signal, previous) in previous_actions {
        // SAFETY: `previous` is the action that the process had installed.
        unsafe {
            libc::sigaction(signal, &previous, std::ptr::null_mut());
            if RECEIVED_SIGNALS.fetch_and(!(1 << signal), SeqCst) & (1 << signal) != 0 {
                libc::raise(signal);
            }
        }
    }
    value
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signal_reaches_the_earlier_handler_after_the_work() {
        static DELIVERY_COUNT: AtomicU32 = AtomicU32::new(0);
        extern "C" fn count_delivery(_: c_int) {
            DELIVERY_COUNT.fetch_add(1, SeqCst);
        }
        let guard = HANDLER_LOCK.lock();
        // SAFETY: The handler only updates an atomic integer.
        unsafe { libc::signal(SIGHUP, count_delivery as extern "C" fn(c_int) as usize) };
        drop(guard);
        defer_signals(|| {
            // SAFETY: The signal has a handler.
            unsafe { libc::raise(SIGHUP) };
            assert_eq!(DELIVERY_COUNT.load(SeqCst), 0);
        });
        assert_eq!(DELIVERY_COUNT.load(SeqCst), 1);
    }
}
