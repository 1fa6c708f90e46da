"""After a system suspend, a node accepts a token that was revoked during the suspend.

A suspend stops CLOCK_MONOTONIC. So the node gets SIGSTOP, and a preloaded library subtracts the pause from that clock in this
one process. Its links return only after the request. With --control, the clock includes the pause. It needs cc and nft.
"""

import os
import struct
import subprocess
import time

from cluster_library import Cluster, enter_network_namespace, print_log, run_main, wait_until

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
    enter_network_namespace()
    with Cluster(5, 1) as cluster:
        token, environment, set_clock_offset = (
            cluster.create_token("tenant"),
            *build_clock_library(cluster.directory),
        )
        node = next(index for index in cluster.members if index != cluster.get_leader())
        cluster.kill_nodes([node])
        cluster.start_node(node, environment=environment)
        request_key = lambda: cluster.send_request(
            "GET", "/v1/receipt-key", token=token, node=node, timeout_s=10
        )[0]
        assert wait_until(lambda: request_key() == 200, 30), "the node refuses the valid token"

        pause_time = time.monotonic()
        cluster.pause_nodes([node])
        cluster.cut_links(
            [pair for index in cluster.list_live_nodes() for pair in ((node, index), (index, node))]
        )
        status, _, error = cluster.run_command("token", "revoke", token)
        assert status == 0, error
        # The offset has whole seconds, and must not exceed the pause.
        pause_duration_s = int(time.monotonic() - pause_time) + 1
        time.sleep(max(0, pause_time + pause_duration_s + 0.1 - time.monotonic()))
        set_clock_offset(0 if is_control else -pause_duration_s)
        cluster.resume_nodes([node])
        status = request_key()
        print_log(f"the resumed node answers the revoked token with HTTP status {status}")
        assert not cluster.list_exited_nodes(), cluster.list_exited_nodes()
        return status == 200


run_main(has_bug)
