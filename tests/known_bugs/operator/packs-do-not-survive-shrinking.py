"""After `cluster remove` shrinks a cluster from ten to seven nodes, a minority's loss destroys an accepted job's inputs.

The job finishes on ten nodes. Three are removed, each after `ok-to-stop`. Then three of the remaining seven disks are lost
and replaced. With --control, the job runs after the removals.
"""

import time

from cluster_library import IS_CONTROL, Cluster, count_replies, print_log, run_main, wait_until

REMOVED_NODES, LOST_NODES, INPUT_COUNT = [9, 8, 7], [1, 3, 5], 400


def run_job(cluster, token):
    """Returns the job's inputs by hash, and the computation hash of its output."""
    blobs = cluster.put_random_blobs(INPUT_COUNT, 3000, token)
    lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}]
    lines += [{"name": f"input{index}", "hash": key} for index, key in enumerate(blobs)]
    lines += [
        {
            "name": "total",
            "procedure": "toolbox",
            "args": ["spin", "300000000", "checksum"],
            "inputs": [f"input{index}" for index in range(INPUT_COUNT)],
        }
    ]
    job = cluster.submit_graph(lines, token, wait="accepted")
    assert job["state"] == "running", job
    report = cluster.request_json(
        "GET", f"/v1/jobs/{job['job']}/report?wait=finished", token=token, timeout_s=90
    )
    assert report["state"] == "succeeded", report
    return blobs, report["outputs"][0]["computation"]


def remove_nodes(cluster):
    for index in REMOVED_NODES:
        cluster.wait_for_ok_to_stop(index)
        status, _, error = cluster.run_command("cluster", "remove", index)
        assert status == 0, error
        cluster.stop_nodes([index])
        cluster.members.remove(index)
        del cluster.seeds[index]


def run_case():
    with Cluster(10) as cluster:
        token = cluster.create_token("tenant")
        if IS_CONTROL:
            remove_nodes(cluster)
        blobs, computation = run_job(cluster, token)
        if not IS_CONTROL:
            remove_nodes(cluster)
        time.sleep(10)
        cluster.wait_for_ok_to_stop()
        print_log("seven nodes remain, and ok-to-stop says yes")

        # The restart of all nodes empties the memory caches.
        cluster.kill_nodes(cluster.members)
        for index in LOST_NODES:
            cluster.erase_disk(index)
        cluster.start_all_nodes()
        time.sleep(3)
        list_pending_counts = lambda: {
            record["health"].get("pending_repair_count")
            for record in cluster.run_command("cluster", "status")[1]
        }
        assert wait_until(lambda: list_pending_counts() == {0}, 120, 1), "the repair does not end"

        unreadable = cluster.list_unreadable_blobs(blobs, token, 15)
        status, records, error = cluster.run_command(
            "verify", computation, token=token, timeout_s=40
        )
        print_log(
            f"{len(unreadable)} of {len(blobs)} inputs are unreadable {count_replies(unreadable)}; verify exits with {status}: {records} {error}"
        )
        return not unreadable and status == 0


run_main(run_case)
