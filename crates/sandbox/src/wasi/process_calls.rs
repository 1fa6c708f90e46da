//! Arguments, environment variables, the random source, and calls that have nothing to act on.

use super::Errno;
use super::descriptors::Target;
use crate::guest_memory::GuestMemory;
use crate::process::{CallResult, Process};

const PROGRAM_NAME: &str = "procedure";
/// The random source is the BLAKE3 output stream of this input. A seed from the computation hash
/// would differ between descriptions that share a resolved key.
const RANDOM_SEED: &[u8] = b"hashfold/random/1";

/// A string of `argv` or `environ`, as the parts that are concatenated.
type Parts<'a> = [&'a str; 3];

impl<'a> Process<'a> {
    fn iterate_arguments(&self) -> impl Iterator<Item = Parts<'a>> + use<'a> {
        let arguments = self.application.args.iter().map(String::as_str);
        std::iter::once(PROGRAM_NAME).chain(arguments).map(|argument| [argument, "", ""])
    }

    fn iterate_variables(&self) -> impl Iterator<Item = Parts<'a>> + use<'a> {
        self.application.env.iter().map(|(name, value)| [name.as_str(), "=", value])
    }

    pub fn args_sizes_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        count_address: u32,
        size_address: u32,
    ) -> CallResult {
        self.write_sizes(memory, self.iterate_arguments(), count_address, size_address)
    }

    pub fn environ_sizes_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        count_address: u32,
        size_address: u32,
    ) -> CallResult {
        self.write_sizes(memory, self.iterate_variables(), count_address, size_address)
    }

    pub fn args_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        pointers_address: u32,
        strings_address: u32,
    ) -> CallResult {
        self.write_strings(memory, self.iterate_arguments(), pointers_address, strings_address)
    }

    pub fn environ_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        pointers_address: u32,
        strings_address: u32,
    ) -> CallResult {
        self.write_strings(memory, self.iterate_variables(), pointers_address, strings_address)
    }

    fn write_sizes(
        &mut self,
        memory: &mut GuestMemory<'_>,
        strings: impl Iterator<Item = Parts<'a>>,
        count_address: u32,
        size_address: u32,
    ) -> CallResult {
        let (count, size) = strings.fold((0u64, 0), |(count, size), parts| {
            (count + 1, size + parts.map(str::len).iter().sum::<usize>() + 1)
        });
        self.resources.meter.charge_fuel(count)?;
        memory.write_u32(size_address, u32::try_from(size).map_err(|_| Errno::Inval)?)?;
        Ok(memory.write_u32(count_address, count as u32)?)
    }

    fn write_strings(
        &mut self,
        memory: &mut GuestMemory<'_>,
        strings: impl Iterator<Item = Parts<'a>>,
        mut pointer_address: u32,
        mut string_address: u32,
    ) -> CallResult {
        for parts in strings {
            self.resources.meter.charge_fuel(1)?;
            memory.write_u32(pointer_address, string_address)?;
            pointer_address = pointer_address.wrapping_add(4);
            for part in parts.into_iter().chain(["\0"]) {
                self.resources.meter.charge_copy(part.len() as u64)?;
                memory.write_bytes(string_address, part.as_bytes())?;
                string_address = string_address.wrapping_add(part.len() as u32);
            }
        }
        Ok(())
    }

    pub fn random_get(
        &mut self,
        memory: &mut GuestMemory<'_>,
        buffer_address: u32,
        length: u32,
    ) -> CallResult {
        let buffer = memory.get_bytes_mut(buffer_address, length)?;
        self.resources.meter.charge_fuel(length.into())?;
        let mut stream = blake3::Hasher::new().update(RANDOM_SEED).finalize_xof();
        stream.set_position(self.random_offset);
        stream.fill(buffer);
        self.random_offset += u64::from(length);
        Ok(())
    }

    pub fn sched_yield(&mut self, _: &mut GuestMemory<'_>) -> CallResult {
        Ok(())
    }

    pub fn proc_raise(&mut self, _: &mut GuestMemory<'_>) -> CallResult {
        Err(Errno::Notsup.into())
    }

    pub fn reject_socket_call(&mut self, _: &mut GuestMemory<'_>, fd: u32) -> CallResult {
        match self.descriptors.get(fd)?.target {
            // As for every other transfer of data on a directory's descriptor.
            Target::Directory(_) => Err(Errno::Badf.into()),
            _ => Err(Errno::Notsock.into()),
        }
    }
}
