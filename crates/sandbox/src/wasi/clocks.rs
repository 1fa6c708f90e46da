//! The virtual clocks and `poll_oneoff`.
//!
//! Time advances by a fixed step at each reading, and jumps to the deadline of a sleep. It does not
//! depend on fuel, so that a change of the fuel rule could not change a result.

use super::Errno;
use super::descriptors::Target;
use crate::guest_memory::{GuestMemory, read_u32, read_u64};
use crate::meter::OPERATION_FUEL;
use crate::process::{CallResult, Process};

/// 2000-01-01T00:00:00Z: the start of the real-time clock, and the time of every file.
pub const START_TIME_NS: u64 = 946_684_800_000_000_000;
/// The start of the other clocks. Go's runtime aborts if the monotonic clock reads 0.
const MONOTONIC_START_NS: u64 = 1_000_000_000;
const STEP_NS: u64 = 1_000;

const SUBSCRIPTION_BYTES: usize = 48;
const MAX_SUBSCRIPTION_COUNT: u32 = 1 << 16;
const EVENT_CLOCK: u8 = 0;
const EVENT_READ: u8 = 1;
const EVENT_WRITE: u8 = 2;

fn get_clock_start(clock: u32) -> Result<u64, Errno> {
    match clock {
        0 => Ok(START_TIME_NS),
        1..=3 => Ok(MONOTONIC_START_NS),
        _ => Err(Errno::Inval),
    }
}

struct Event {
    user_data: u64,
    event_type: u8,
    /// The value of `Process::elapsed_ns` at which the event occurs.
    deadline_ns: u64,
    /// The number of readable bytes, or the subscription's error.
    result: Result<u64, Errno>,
}

impl Event {
    fn encode(&self) -> [[u8; 8]; 4] {
        let errno = self.result.err().map_or(0, |errno| errno as u64);
        let header = errno | u64::from(self.event_type) << 16;
        [self.user_data, header, self.result.unwrap_or(0), 0].map(u64::to_le_bytes)
    }
}

impl Process<'_> {
    fn read_clock(&mut self, start_ns: u64) -> u64 {
        self.elapsed_ns = self.elapsed_ns.saturating_add(STEP_NS);
        start_ns.saturating_add(self.elapsed_ns)
    }

    /// Returns the access and modification times that the `fstflags` value `flags` selects.
    pub(super) fn select_times(
        &mut self,
        access_time_ns: u64,
        modification_time_ns: u64,
        flags: u32,
    ) -> Result<(Option<u64>, Option<u64>), Errno> {
        let mut select_time = |time_ns, bits| match bits {
            0 => Ok(None),
            1 => Ok(Some(time_ns)),
            2 => Ok(Some(self.read_clock(START_TIME_NS))),
            _ => Err(Errno::Inval),
        };
        Ok((
            select_time(access_time_ns, flags & 3)?,
            select_time(modification_time_ns, flags >> 2)?,
        ))
    }

    pub fn clock_res_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        clock: u32,
        result_address: u32,
    ) -> CallResult {
        get_clock_start(clock)?;
        Ok(memory.write_u64(result_address, STEP_NS)?)
    }

    pub fn clock_time_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        clock: u32,
        result_address: u32,
    ) -> CallResult {
        Ok(memory.write_u64(result_address, self.read_clock(get_clock_start(clock)?))?)
    }

    /// Descriptors are always ready. Events are in the order of their subscriptions.
    pub fn poll_oneoff(
        &mut self,
        memory: &mut GuestMemory<'_>,
        subscriptions_address: u32,
        events_address: u32,
        count: u32,
        result_address: u32,
    ) -> CallResult {
        if count > MAX_SUBSCRIPTION_COUNT {
            return Err(Errno::Inval.into());
        }
        self.resources.meter.charge_fuel(OPERATION_FUEL * u64::from(count))?;
        let events = memory
            .get_records(subscriptions_address, count)?
            .iter()
            .map(|subscription| self.predict_event(subscription))
            .collect::<Result<Vec<_>, _>>()?;
        let deadline_ns = events.iter().map(|event| event.deadline_ns).min().ok_or(Errno::Inval)?;
        self.elapsed_ns = self.elapsed_ns.max(deadline_ns);
        let records: Vec<_> = events
            .iter()
            .filter(|event| event.deadline_ns <= self.elapsed_ns)
            .map(Event::encode)
            .collect();
        memory.write_bytes(events_address, records.as_flattened().as_flattened())?;
        Ok(memory.write_u32(result_address, records.len() as u32)?)
    }

    fn predict_event(&mut self, subscription: &[u8; SUBSCRIPTION_BYTES]) -> Result<Event, Errno> {
        let (event_type, clock_or_fd) = (subscription[8], read_u32(subscription, 16));
        let mut deadline_ns = 0;
        let result = match event_type {
            EVENT_CLOCK => get_clock_start(clock_or_fd).map(|start_ns| {
                let (timeout_ns, is_absolute) = (read_u64(subscription, 24), subscription[40] & 1);
                deadline_ns = match is_absolute {
                    0 => self.elapsed_ns.saturating_add(timeout_ns),
                    _ => timeout_ns.saturating_sub(start_ns),
                };
                0
            }),
            EVENT_READ => {
                self.descriptors.get(clock_or_fd).map(|descriptor| match descriptor.target {
                    Target::File(inode) => {
                        self.file_system.get_size(inode).saturating_sub(descriptor.offset)
                    }
                    _ => 0,
                })
            }
            EVENT_WRITE => self.descriptors.get(clock_or_fd).map(|_| 0),
            _ => return Err(Errno::Inval),
        };
        Ok(Event { user_data: read_u64(subscription, 0), event_type, deadline_ns, result })
    }
}
