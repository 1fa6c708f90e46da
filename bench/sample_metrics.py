#!/usr/bin/env python3
"""Runs a command, and prints the object bytes that the nodes sent and received meanwhile.

Reads HASHFOLD_TOKEN and HASHFOLD_CA_CERTIFICATE, like the `hashfold` command.
"""

import argparse
import json
import os
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

REQUEST_TIMEOUT_SECONDS = 5
# A node's transfers count as finished at this share of its final byte count.
FINISHED_SHARE = 0.999


@dataclass
class Sample:
    time: float
    sent_bytes: float
    received_bytes: float
    busy_slot_count: float


def read_sample(endpoint: str, context: ssl.SSLContext) -> Sample | None:
    """Returns None if `endpoint` does not answer, since a measurement may stop nodes."""
    headers = {"Authorization": f"Bearer {os.environ['HASHFOLD_TOKEN']}"}
    request = urllib.request.Request(f"{endpoint}/metrics", headers=headers)
    try:
        with urllib.request.urlopen(
            request, None, REQUEST_TIMEOUT_SECONDS, context=context
        ) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return None
    metrics = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    names = ["object_sent_bytes_total", "object_received_bytes_total", "slots_busy"]
    return Sample(time.monotonic(), *(float(metrics[f"hashfold_{name}"]) for name in names))


def summarize_node(samples: list[Sample]) -> dict[str, float]:
    first, last = samples[0], samples[-1]
    received_bytes = last.received_bytes - first.received_bytes
    finished_bytes = first.received_bytes + FINISHED_SHARE * received_bytes
    finish = next(sample for sample in samples if sample.received_bytes >= finished_bytes)
    return {
        "sent_bytes": last.sent_bytes - first.sent_bytes,
        "received_bytes": received_bytes,
        "received_after_seconds": round(finish.time - first.time, 1),
        "mean_busy_slots": round(sum(s.busy_slot_count for s in samples) / len(samples), 2),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", required=True, help="the URLs of all nodes, with commas")
    parser.add_argument("--interval-seconds", type=float, default=1.0)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    endpoints = options.endpoint.split(",")
    context = ssl.create_default_context(cafile=os.environ.get("HASHFOLD_CA_CERTIFICATE"))
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    is_finished = threading.Event()

    def sample_node(endpoint: str) -> list[Sample]:
        samples = [read_sample(endpoint, context)]
        while not is_finished.is_set():
            is_finished.wait(options.interval_seconds)
            samples.append(read_sample(endpoint, context))
        return [sample for sample in samples if sample]

    with ThreadPoolExecutor(len(endpoints)) as pool:
        series = pool.map(sample_node, endpoints)
        try:
            status = subprocess.run(options.command, check=False).returncode
        finally:
            is_finished.set()
        for endpoint, samples in zip(endpoints, series, strict=True):
            print(
                json.dumps({"endpoint": endpoint, **(summarize_node(samples) if samples else {})})
            )
    return status


if __name__ == "__main__":
    sys.exit(main())
