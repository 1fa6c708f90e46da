"""One step reads 80 remote inputs in turn, which exceed its disk cache, and receives chunks twice.

With --control, the step reads the same inputs one after another.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

NODE_COUNT, INPUT_COUNT, INPUT_BYTES = 7, 80, 5 << 20
MAX_TRANSFER_RATIO = 1.3


def main(is_control):
    with Cluster(NODE_COUNT, 1, ["--disk-cache", "128MiB", "--check-rate", "0"]) as cluster:
        hashes = [cluster.put_blob(os.urandom(INPUT_BYTES)) for _ in range(INPUT_COUNT)]
        local_count = max(
            sum(any(cluster.get_data_directory(index).glob(f"store/*{item}*")) for item in hashes)
            for index in range(NODE_COUNT)
        )
        arguments = ["sum" if is_control else "climatology", str(INPUT_COUNT)]
        lines = [{"name": item, "hash": item} for item in hashes]
        lines.append({"name": "kernels", "hash": cluster.put_module("benchmark")})
        lines.append({"name": "mean", "procedure": "kernels", "args": arguments, "inputs": hashes})
        path = cluster.directory / "graph.jsonl"
        path.write_bytes(encode_graph(lines))
        exit_status, records, error = cluster.run_command("run", path)
        assert exit_status == 0, error
        ratio = records[-1]["transferred_bytes"] / ((INPUT_COUNT - local_count) * INPUT_BYTES)
        print_log(f"the step received {ratio:.2f} times the bytes of its remote inputs")
        return ratio > MAX_TRANSFER_RATIO


run_main(main)
