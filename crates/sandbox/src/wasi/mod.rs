//! A deterministic `wasi_snapshot_preview1`.
//!
//! Each import is the method of `Process` that has the import's name. Its parameters are the
//! import's; one named `*_address` is an offset in linear memory.

// The specification fixes the parameter lists.
#![allow(clippy::too_many_arguments)]

mod clocks;
mod descriptor_calls;
mod descriptors;
mod path_calls;
mod process_calls;
mod types;

pub use clocks::START_TIME_NS;
pub use descriptors::DescriptorTable;
pub use types::{Errno, FileType};

use crate::execution::{State, enter_host_call};
use crate::process::{CallError, CallResult, Termination};
use wasmtime::{Caller, Error, Linker, Result};

pub const IMPORT_MODULE: &str = "wasi_snapshot_preview1";

fn convert_result(result: CallResult) -> Result<u32> {
    match result {
        Ok(()) => Ok(0),
        Err(CallError::Errno(errno)) => Ok(errno as u32),
        Err(CallError::Termination(termination)) => Err(Error::new(*termination)),
    }
}

/// Defines imports that return an errno. `as method(..)` names a method that several share.
macro_rules! define_imports {
    ($linker:ident; $($name:ident($($parameter:ident: $type:ty),*) $(as $method:ident($($argument:ident),*))?;)*) => {
        $(define_imports!(@import $linker $name($($parameter: $type),*) $($method($($argument),*))? $name($($parameter),*));)*
    };
    (@import $linker:ident $name:ident($($parameter:ident: $type:ty),*) $method:ident($($argument:ident),*) $($default:tt)*) => {
        $linker.func_wrap(
            IMPORT_MODULE,
            stringify!($name),
            |mut caller: Caller<'_, State>, $($parameter: $type),*| {
                let (mut memory, process) = enter_host_call(&mut caller)?;
                convert_result(process.$method(&mut memory, $($argument),*))
            },
        )?;
    };
}

pub fn define_imports(linker: &mut Linker<State>) -> Result<()> {
    define_imports! { linker;
        args_get(pointers: u32, strings: u32);
        args_sizes_get(count: u32, size: u32);
        environ_get(pointers: u32, strings: u32);
        environ_sizes_get(count: u32, size: u32);
        clock_res_get(clock: u32, result: u32);
        clock_time_get(clock: u32, _precision: u64, result: u32) as clock_time_get(clock, result);
        fd_advise(fd: u32, _offset: u64, _length: u64, advice: u32) as fd_advise(fd, advice);
        fd_allocate(fd: u32, offset: u64, length: u64);
        fd_close(fd: u32);
        fd_datasync(fd: u32) as fd_sync(fd);
        fd_fdstat_get(fd: u32, result: u32);
        fd_fdstat_set_flags(fd: u32, flags: u32);
        fd_fdstat_set_rights(fd: u32, _base: u64, _inheriting: u64) as fd_fdstat_set_rights(fd);
        fd_filestat_get(fd: u32, result: u32);
        fd_filestat_set_size(fd: u32, size: u64);
        fd_filestat_set_times(fd: u32, access: u64, modification: u64, flags: u32);
        fd_pread(fd: u32, vectors: u32, count: u32, offset: u64, result: u32);
        fd_prestat_get(fd: u32, result: u32);
        fd_prestat_dir_name(fd: u32, buffer: u32, length: u32);
        fd_pwrite(fd: u32, vectors: u32, count: u32, offset: u64, result: u32);
        fd_read(fd: u32, vectors: u32, count: u32, result: u32);
        fd_readdir(fd: u32, buffer: u32, length: u32, cookie: u64, result: u32);
        fd_renumber(fd: u32, target_fd: u32);
        fd_seek(fd: u32, offset: i64, whence: u32, result: u32);
        fd_sync(fd: u32);
        fd_tell(fd: u32, result: u32);
        fd_write(fd: u32, vectors: u32, count: u32, result: u32);
        path_create_directory(fd: u32, path: u32, length: u32);
        path_filestat_get(fd: u32, lookup: u32, path: u32, length: u32, result: u32);
        path_filestat_set_times(
            fd: u32, lookup: u32, path: u32, length: u32, access: u64, modification: u64, flags: u32
        );
        path_link(
            fd: u32, lookup: u32, path: u32, length: u32, new_fd: u32, new_path: u32, new_length: u32
        );
        path_open(
            fd: u32, lookup: u32, path: u32, length: u32, open_flags: u32,
            rights: u64, _inheriting: u64, flags: u32, result: u32
        ) as path_open(fd, lookup, path, length, open_flags, rights, flags, result);
        path_readlink(fd: u32, path: u32, length: u32, buffer: u32, capacity: u32, result: u32);
        path_remove_directory(fd: u32, path: u32, length: u32);
        path_rename(fd: u32, path: u32, length: u32, new_fd: u32, new_path: u32, new_length: u32);
        path_symlink(target: u32, target_length: u32, fd: u32, path: u32, length: u32);
        path_unlink_file(fd: u32, path: u32, length: u32);
        poll_oneoff(subscriptions: u32, events: u32, count: u32, result: u32);
        proc_raise(_signal: u32) as proc_raise();
        random_get(buffer: u32, length: u32);
        sched_yield();
        sock_accept(fd: u32, _flags: u32, _result: u32) as reject_socket_call(fd);
        sock_recv(
            fd: u32, _vectors: u32, _count: u32, _flags: u32, _result: u32, _result_flags: u32
        ) as reject_socket_call(fd);
        sock_send(
            fd: u32, _vectors: u32, _count: u32, _flags: u32, _result: u32
        ) as reject_socket_call(fd);
        sock_shutdown(fd: u32, _how: u32) as reject_socket_call(fd);
    }
    linker.func_wrap(IMPORT_MODULE, "proc_exit", |status: u32| -> Result<()> {
        Err(Error::new(Termination::Exit(status)))
    })?;
    Ok(())
}
