"""Live intermediates that do not fit on their worker's disk stay in its memory, beyond `--memory`.

The only worker has 512 MiB of memory and a file system of 128 MiB. One step reads 100 intermediates of 10 MB. The job must
succeed or fail within that memory. With --control, the file system has 1.5 GiB.
"""

from cluster_library import print_log
from service_library import LimitedCluster, run_main

PART_COUNT = 100


def main(is_control):
    with LimitedCluster(
        node_count=5,
        memory_bytes=512 << 20,
        slot_count=0,
        node_arguments=["--check-rate", "0"],
        should_start=False,
    ) as cluster:
        cluster.mount_tmpfs(0, "1536m" if is_control else "128m")
        cluster.slot_count = 1
        cluster.start_node(0)
        cluster.slot_count = 0
        cluster.start_all_nodes()
        names = [f"part{index}" for index in range(PART_COUNT)]
        lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox")}]
        lines += [
            {"name": name, "procedure": "toolbox", "args": ["generate", "10000000", str(index)]}
            for index, name in enumerate(names)
        ]
        lines.append(
            {"name": "checksum", "procedure": "toolbox", "args": ["checksum"], "inputs": names}
        )
        status, report = cluster.post_graph(
            lines, cluster.operator_token, "wait=finished&timeout_ms=45000", node=1
        )
        assert status == 200, report
        print_log(
            f"the job is {report['state']}; the worker's peak was {cluster.peak_bytes[0] >> 20} MiB"
        )
        return not cluster.memory_kills and report["state"] in ("succeeded", "failed")


run_main(main)
