//! The thread's floating-point control register: rounding mode, flush-to-zero and exception masks.
//!
//! Wasmtime never sets the register, yet it changes the results of compiled code and of the
//! compiler's constant folding. A native library in the process may have changed it.

/// Sets the IEEE 754 default mode, and restores the previous mode when dropped.
pub struct FloatModeGuard {
    previous_mode: u64,
}

impl FloatModeGuard {
    pub fn new() -> Self {
        let previous_mode = register::read_mode();
        if previous_mode != register::DEFAULT_MODE {
            reset_float_mode();
        }
        Self { previous_mode }
    }
}

impl Drop for FloatModeGuard {
    fn drop(&mut self) {
        if self.previous_mode != register::DEFAULT_MODE {
            register::write_mode(self.previous_mode);
        }
    }
}

pub fn reset_float_mode() {
    register::write_mode(register::DEFAULT_MODE);
}

pub fn is_default_float_mode() -> bool {
    register::read_mode() == register::DEFAULT_MODE
}

#[cfg(target_arch = "x86_64")]
mod register {
    use std::arch::asm;

    pub const DEFAULT_MODE: u64 = 0x1f80;
    /// The sticky exception flags of MXCSR, which affect no result.
    const STATUS_BITS: u32 = 0x3f;

    pub fn read_mode() -> u64 {
        let mut value = 0u32;
        // SAFETY: `stmxcsr` writes the four bytes of `value`.
        unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut value, options(nostack, preserves_flags)) };
        u64::from(value & !STATUS_BITS)
    }

    pub fn write_mode(mode: u64) {
        let value = mode as u32;
        // SAFETY: `mode` is the default or a value of `read_mode`, so no reserved bit is set.
        unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const value, options(nostack, readonly)) };
    }
}

#[cfg(target_arch = "aarch64")]
mod register {
    use std::arch::asm;

    pub const DEFAULT_MODE: u64 = 0;

    pub fn read_mode() -> u64 {
        let value;
        // SAFETY: FPCR is readable at every exception level.
        unsafe { asm!("mrs {}, fpcr", out(reg) value, options(nomem, nostack, preserves_flags)) };
        value
    }

    pub fn write_mode(mode: u64) {
        // SAFETY: `mode` is the default or a value of `read_mode`, so no reserved bit is set.
        unsafe { asm!("msr fpcr, {}", in(reg) mode, options(nomem, nostack)) };
    }
}
