#!/usr/bin/env python3
"""The quota `storage_bytes` must not refuse a request that adds no distinct object.

The quota is 1,000,000 bytes, and each case sends bytes that the tenant already stores. With --control,
the quota is 2,000,000 bytes.
"""

import os
import shutil

from cluster_library import MODULE_DIRECTORY, encode_graph, print_log
from service_library import LimitedCluster, run_main


def main(is_control):
    with LimitedCluster(node_count=5) as cluster:

        def create_tenant(name):
            token = cluster.create_token(name)
            cluster.request_json(
                "PUT",
                f"/v1/tenants/{name}/quotas",
                {"storage_bytes": 2_000_000 if is_control else 1_000_000},
            )
            return token

        data = os.urandom(600_000)
        (cluster.directory / "data").write_bytes(data)
        shutil.copy(MODULE_DIRECTORY / "toolbox.wasm", cluster.directory)
        module_line = {"name": "module", "file": "toolbox.wasm"}
        step_line = {
            "name": "length",
            "procedure": "module",
            "args": ["length"],
            "inputs": ["data"],
        }
        (cluster.directory / "file.jsonl").write_bytes(
            encode_graph([module_line, {"name": "data", "file": "data"}, step_line])
        )
        (cluster.directory / "text.jsonl").write_bytes(
            encode_graph([module_line, {"name": "data", "text": "x" * 600_000}, step_line])
        )

        token = create_tenant("input")
        assert cluster.run_command("run", cluster.directory / "file.jsonl", token=token)[0] == 0, (
            "the first run failed"
        )
        put_status, _, error = cluster.run_command("put", cluster.directory / "data", token=token)
        print_log(f"put of a job's input, to keep it: exit status {put_status} {error.strip()}")

        token = create_tenant("rerun")
        assert cluster.run_command("run", cluster.directory / "text.jsonl", token=token)[0] == 0, (
            "the first run failed"
        )
        run_status, _, error = cluster.run_command(
            "run", cluster.directory / "text.jsonl", token=token
        )
        print_log(
            f"second run of an unchanged graph: exit status {run_status} {error.strip()[:200]}"
        )

        token = create_tenant("retry")
        digest = cluster.put_blob(data, token)
        http_status, body = cluster.send_request("PUT", f"/v1/objects?hash={digest}", data, token)
        print_log(f"repeated PUT of a stored blob: HTTP {http_status} {body.decode()}")
        return (put_status, run_status, http_status) == (0, 0, 200)


run_main(main)
