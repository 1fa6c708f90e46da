"""A result that a pack restores after the loss of its record becomes an upload, so it outlives the release of its jobs.

A second job names the first job's results as inputs, which packs them. Then three of seven disks are replaced, the results
are downloaded, and both jobs are released. With --control, two disks are replaced.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster_library import Cluster, print_log, run_main, wait_until

RESULT_COUNT, REMOVAL_TIMEOUT_S = 300, 10


def has_bug(is_control):
    with Cluster(7, 1, ["--check-rate", "0"]) as cluster, ThreadPoolExecutor(16) as executor:
        assert cluster.wait_until_repaired(60), "ok-to-stop refuses"
        module_line, names = (
            {"name": "toolbox", "hash": cluster.put_module("toolbox")},
            [f"part{index}" for index in range(RESULT_COUNT)],
        )
        producer = cluster.submit_graph(
            [
                module_line,
                *({"name": name, "procedure": "toolbox", "args": ["echo", name]} for name in names),
            ]
        )
        hashes = [output["result"] for output in producer["outputs"]]
        lines = [
            module_line,
            *({"name": name, "hash": result} for name, result in zip(names, hashes)),
            {"name": "checksum", "procedure": "toolbox", "args": ["checksum"], "inputs": names},
        ]
        consumer = cluster.submit_graph(lines, wait="accepted")
        assert (
            cluster.request_json("GET", f"/v1/jobs/{consumer['job']}/report?wait=finished")["state"]
            == "succeeded"
        )

        nodes = [5, 6] if is_control else [4, 5, 6]
        cluster.kill_nodes(nodes)
        for index in nodes:
            cluster.erase_disk(index)
        cluster.start_all_nodes()
        assert wait_until(cluster.is_repaired, 60), "repair has not ended after 60 s"
        count_readable_results = lambda: sum(
            executor.map(
                lambda result: cluster.send_request("GET", f"/v1/objects/{result}")[0] == 200,
                hashes,
            )
        )
        assert wait_until(lambda: count_readable_results() == RESULT_COUNT, 30), (
            "the results are not restored"
        )

        for report in (consumer, producer):
            cluster.request_json(
                "POST", f"/v1/jobs/{report['job']}/release", b"", retry_timeout_s=20
            )
        wait_until(lambda: count_readable_results() == 0, REMOVAL_TIMEOUT_S, 1)
        readable_count = count_readable_results()
        print_log(
            f"{readable_count} of {RESULT_COUNT} results are readable after the release;",
            cluster.request_json("GET", "/v1/storage"),
        )
        return readable_count > 0


run_main(has_bug)
