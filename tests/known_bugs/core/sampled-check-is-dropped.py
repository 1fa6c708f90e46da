"""A sampled check that finds no idle slot for ten minutes is dropped, so a wrong result stays `ok`.

With `--check-rate 1`, a faulty node executes a step while the only other node with a slot is down. A preloaded library then
advances the monotonic clock of the job's coordinator by 11 minutes, and the other node returns. With --control, that clock
advances by 5 minutes. It needs cc.
"""

import os
import struct
import subprocess
import time

from cluster_library import Cluster, print_log, run_main, wait_until

FAULTY_NODE, CHECKING_NODE, COORDINATOR = 0, 1, 2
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


def build_clock_library(directory):
    """Returns the environment of a node that preloads the library, and a function that sets its monotonic clock's offset."""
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
    descriptor = os.open(offset_path, os.O_WRONLY)
    return {"LD_PRELOAD": str(library_path)}, lambda offset_s: os.pwrite(
        descriptor, struct.pack("l", offset_s), 0
    )


def has_bug(is_control):
    with Cluster(5, 0, ["--check-rate", "1"], should_start=False) as cluster:
        cluster.slot_counts, cluster.corruption_rates = (
            {FAULTY_NODE: 1, CHECKING_NODE: 1},
            {FAULTY_NODE: 1},
        )
        environment, set_clock_offset = build_clock_library(cluster.directory)
        cluster.start_node(COORDINATOR, environment=environment)
        cluster.start_all_nodes()
        cluster.kill_nodes([CHECKING_NODE])
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox")},
            {"name": "step", "procedure": "toolbox", "args": ["echo", "hello"]},
        ]
        report = cluster.submit_graph(lines, node=COORDINATOR)
        assert (report["state"], report["coordinator"]) == ("succeeded", COORDINATOR), report
        output = report["outputs"][0]
        assert cluster.retry_request("GET", f"/v1/objects/{output['result']}")[1] != b"hello", (
            "the result is not corrupt"
        )
        time.sleep(3)
        set_clock_offset(300 if is_control else 660)
        time.sleep(5)
        cluster.start_all_nodes()
        get_status = lambda: cluster.request_json(
            "GET", f"/v1/computations/{output['computation']}"
        )["status"]
        wait_until(lambda: get_status() != "ok", 30, 1)
        print_log("the status of the wrong result:", get_status())
        return get_status() == "ok"


run_main(has_bug)
