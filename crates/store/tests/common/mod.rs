//! A simulated process on a simulated disk, which tests crash and restart.

#![allow(dead_code, reason = "each test binary uses a part")]

use hashfold_store::{Disk, SimulatedDisk};
use hashfold_transport::Tasks;
use rand::{RngExt, rngs::StdRng};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub struct Process {
    pub disk: SimulatedDisk,
    pub tasks: Tasks,
}

impl Process {
    pub fn new(seed: u64) -> Self {
        Self { disk: SimulatedDisk::new(seed), tasks: Tasks::simulated() }
    }

    pub fn share_disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.disk.clone())
    }

    /// Ends the process, with or without a power loss, and clears injected faults.
    pub fn restart(&mut self, is_power_loss: bool) {
        self.tasks.shut_down();
        self.tasks = Tasks::simulated();
        if is_power_loss {
            self.disk.crash()
        } else {
            self.disk.kill()
        }
        self.disk.fail_next_syncs(0);
        self.disk.set_capacity(None);
    }

    /// Starts or ends a fault that loses no synced data.
    pub fn inject_random_fault(&self, random: &mut StdRng) {
        match random.random_range(0..5) {
            0 => self.disk.halt_after_operations(random.random_range(0..60)),
            1 => self.disk.fail_next_syncs(random.random_range(1..3)),
            2 => {
                let free_bytes = random.random_range(0..4000);
                self.disk.set_capacity(Some(self.disk.get_used_bytes() + free_bytes));
            }
            _ => self.disk.set_capacity(None),
        }
    }

    /// Calls `open`, sometimes after an attempt that a power loss interrupts.
    pub fn open_with_crash<T>(
        &mut self,
        random: &mut StdRng,
        open: impl Fn(&Self) -> hashfold_store::Result<T>,
    ) -> T {
        if random.random_bool(0.3) {
            self.disk.halt_after_operations(random.random_range(0..20));
            let interrupted = open(self);
            self.restart(true);
            drop(interrupted);
        }
        open(self).expect("the disk has no fault")
    }
}

/// Advances the paused clock past every background delay.
pub async fn run_background_work() {
    tokio::time::sleep(Duration::from_secs(5)).await;
}

/// `HASHFOLD_SEED_COUNT` overrides `default_count`.
pub fn list_seeds(default_count: u64) -> Range<u64> {
    0..std::env::var("HASHFOLD_SEED_COUNT").map_or(default_count, |text| text.parse().unwrap())
}

pub fn generate_bytes(random: &mut StdRng, length: Range<usize>) -> Vec<u8> {
    let mut bytes = vec![0; random.random_range(length)];
    random.fill(&mut bytes[..]);
    bytes
}
