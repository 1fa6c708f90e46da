"""One unfinished job keeps every later pack of every tenant from expiring, also those of deleted objects.

The retention is not configurable, so a preloaded library advances the clocks of the node processes, as a SIGSTOP of that
length would. It needs cc. With --control, the long job is cancelled first.
"""

import os
import struct
import subprocess
import time

from cluster_library import IS_CONTROL, Cluster, print_log, run_main

BLOB_BYTES, HOUR_S, DAY_S = 128 << 20, 3600, 86400
CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static volatile long *offset_s;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static long (*real_syscall)(long, ...);

__attribute__((constructor)) static void initialize_library(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!offset_s) initialize_library();
    int result = real_clock_gettime(clock, time);
    if (result == 0 && clock == CLOCK_MONOTONIC) time->tv_sec += *offset_s;
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += *offset_s;
    return result;
}

/* Converts the absolute deadline of FUTEX_WAIT_BITSET back to the kernel's clock. */
long syscall(long number, ...) {
    if (!offset_s) initialize_library();
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; index++) arguments[index] = va_arg(list, long);
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && ((int)arguments[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && arguments[3]) {
        deadline = *(struct timespec *)arguments[3];
        deadline.tv_sec = deadline.tv_sec > *offset_s ? deadline.tv_sec - *offset_s : 0;
        arguments[3] = (long)&deadline;
    }
    return real_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
"""


def preload_clock_library(directory):
    """Returns a function that sets the offset of the clocks of later child processes."""
    offset_path, library_path = directory / "clock-offset", directory / "clock.so"
    offset_path.write_bytes(bytes(8))
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-O2",
            f'-DOFFSET_PATH="{offset_path}"',
            "-x",
            "c",
            "-",
            "-o",
            library_path,
            "-ldl",
        ],
        input=CLOCK_SOURCE,
        text=True,
        check=True,
    )
    os.environ["LD_PRELOAD"] = str(library_path)
    descriptor = os.open(offset_path, os.O_WRONLY)
    return lambda offset_s: os.pwrite(descriptor, struct.pack("l", offset_s), 0)


def sum_fragment_bytes(cluster):
    return sum(path.stat().st_size for path in cluster.directory.glob("node-*/store/fragments.*"))


def run_case():
    with Cluster(7, should_start=False) as cluster:
        set_clock_offset = preload_clock_library(cluster.directory)
        cluster.start_all_nodes()
        first_token, second_token = cluster.create_token("first"), cluster.create_token("second")
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox", first_token)},
            {"name": "long", "procedure": "toolbox", "args": ["spin", "forever"]},
        ]
        job = cluster.submit_graph(lines, first_token, wait="accepted")
        assert job["state"] == "running", job
        if IS_CONTROL:
            cluster.request_json("POST", f"/v1/jobs/{job['job']}/cancel", token=first_token)
        time.sleep(3)

        key = cluster.put_blob(os.urandom(BLOB_BYTES), second_token)
        cluster.request_json("POST", "/v1/objects/protect", bytes.fromhex(key), second_token)
        assert cluster.run_command("delete", key, token=second_token)[0] == 0, "the deletion failed"
        initial_bytes = sum_fragment_bytes(cluster)
        assert initial_bytes > BLOB_BYTES, f"the fragments have {initial_bytes} bytes"
        for step in range(5):
            set_clock_offset(20 * DAY_S + step * 2 * HOUR_S)
            time.sleep(4)
            assert cluster.wait_until_ready(cluster.members, 30), "the nodes are not ready"
        state = cluster.request_json("GET", f"/v1/jobs/{job['job']}", token=first_token)["state"]
        print_log(
            f"the long job is {state}; 20 days after the deletion, {sum_fragment_bytes(cluster)} of {initial_bytes} bytes of fragments remain"
        )
        return sum_fragment_bytes(cluster) < initial_bytes / 2


run_main(run_case)
