"""Nodes whose host names have only IPv6 addresses listen only on IPv4, so the cluster never forms.

It runs in its own network and mount namespaces, so it needs root. With --control, the names have IPv4 addresses.
"""

import os
import subprocess
import sys
import time

from cluster_library import API_PORT, BINARY, IS_CONTROL, PEER_PORT, Cluster, print_log, run_main


def run_case():
    with Cluster(5, should_start=False) as cluster:
        address, credentials = (
            "10.0.0.1" if IS_CONTROL else "fd00::1",
            cluster.directory / "credentials",
        )
        hosts_path = cluster.directory / "hosts"
        hosts_path.write_text(f"127.0.0.1 localhost\n{address} host-a\n")
        for command in (
            ["ip", "link", "set", "lo", "up"],
            ["ip", "address", "add", address, "dev", "lo"],
            ["mount", "--bind", hosts_path, "/etc/hosts"],
        ):
            subprocess.run(command, check=True)
        seeds = ",".join(f"host-a:{PEER_PORT + 2 * index}" for index in cluster.members)
        for index in cluster.members:
            command = [
                BINARY,
                "node",
                "--index",
                index,
                "--seeds",
                seeds,
                "--api-port",
                API_PORT + 2 * index,
                "--credentials",
                credentials,
                "--data-directory",
                cluster.get_data_directory(index),
                "--slots",
                1,
                "--memory-cache",
                "64MiB",
            ]
            cluster.processes[index] = subprocess.Popen(
                list(map(str, command)), stderr=subprocess.DEVNULL
            )
        time.sleep(15)
        assert all(process.poll() is None for process in cluster.processes.values()), (
            "a node has exited"
        )
        environment = {
            "HASHFOLD_ENDPOINT": f"https://host-a:{API_PORT}",
            "HASHFOLD_TOKEN": cluster.operator_token,
            "HASHFOLD_CA_CERTIFICATE": str(credentials / "ca.pem"),
        }
        result = subprocess.run(
            [BINARY, "cluster", "status"], env=environment, capture_output=True, text=True
        )
        print_log(f"cluster status exits with {result.returncode}: {result.stderr.strip()}")
        return result.returncode == 0


if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--in-namespace"]
    )
run_main(run_case)
