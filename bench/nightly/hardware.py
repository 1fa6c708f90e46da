"""Measures what one host's link and disk can carry."""

import mmap
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLOCK_BYTES = 8 << 20
DISK_BLOCK_COUNT = 128
LINK_SECONDS = 5
# One connection may not fill a link.
MAX_PEER_COUNT = 8


def drop_page_cache() -> None:
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("3")


def measure_disk(path: Path) -> dict[str, float]:
    """Writes and reads a file with direct I/O."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    path.unlink()
    rates = {}
    # A mapping is aligned, as direct I/O requires.
    with mmap.mmap(-1, BLOCK_BYTES) as block:
        block.write(os.urandom(BLOCK_BYTES))
        for name, transfer in ("write", os.pwritev), ("read", os.preadv):
            start_time = time.monotonic()
            offsets = range(0, DISK_BLOCK_COUNT * BLOCK_BYTES, BLOCK_BYTES)
            byte_count = sum(transfer(descriptor, [block], offset) for offset in offsets)
            os.fsync(descriptor)
            rates[f"{name}_bytes_per_second"] = byte_count / (time.monotonic() - start_time)
    os.close(descriptor)
    return rates


def send_blocks(address: tuple[str, int]) -> None:
    block, end_time = bytes(BLOCK_BYTES), time.monotonic() + LINK_SECONDS
    with socket.create_connection(address) as connection:
        while time.monotonic() < end_time:
            connection.sendall(block)


def receive_blocks(listener: socket.socket, end_time: float) -> int:
    """Returns the bytes that one connection delivered before `end_time`."""
    block, byte_count = bytearray(BLOCK_BYTES), 0
    with listener.accept()[0] as connection:
        while received_count := connection.recv_into(block):
            byte_count += received_count if time.monotonic() < end_time else 0
    return byte_count


def measure_link(
    hosts: list[str], index: int, port: int, wait_for_hosts: Callable[[], object]
) -> dict[str, float]:
    """The rate at which host `index` receives while all hosts send and receive."""
    peer_count = min(MAX_PEER_COUNT, len(hosts) - 1)
    stride = (len(hosts) - 1) // peer_count
    peers = [hosts[(index + stride * rank) % len(hosts)] for rank in range(1, peer_count + 1)]
    with (
        socket.create_server((hosts[index], port)) as listener,
        ThreadPoolExecutor(2 * peer_count) as pool,
    ):
        wait_for_hosts()
        end_time = time.monotonic() + LINK_SECONDS
        receivers = [pool.submit(receive_blocks, listener, end_time) for _ in peers]
        list(pool.map(send_blocks, [(peer, port) for peer in peers]))
        return {"link_bytes_per_second": sum(item.result() for item in receivers) / LINK_SECONDS}
