"""After its coordinator fails, a job's timeline counts the earlier steps twice, so a slot executes for longer than the job.

The cluster has one slot, and the job is a chain. With --control, another node than the coordinator is killed.
"""

from cluster_library import Cluster, print_log, run_main, wait_until

DURATION_S = 25


def fetch_timeline(cluster, job, token=None):
    """The timeline can be empty directly after the job has finished."""
    request_timeline = lambda: cluster.request_json("GET", f"/v1/jobs/{job}/timeline", token=token)
    timeline = wait_until(lambda: (timeline := request_timeline())["duration_us"] and timeline, 15)
    assert timeline, f"job {job} has no timeline"
    return timeline


def create_chain(module_hash, step_count, salt):
    steps = [
        {
            "name": f"step{index}",
            "procedure": "toolbox",
            "args": ["spin", "500000000", "increment"],
            "salt": salt,
            "inputs": [f"step{index - 1}"] if index else [],
        }
        for index in range(step_count)
    ]
    return [{"name": "toolbox", "hash": module_hash}, *steps]


def has_bug(is_control):
    with Cluster(5, 0, ["--check-rate", "0"], should_start=False) as cluster:
        cluster.slot_counts = {0: 1}
        cluster.start_all_nodes()
        module_hash = cluster.put_module("toolbox")
        job = cluster.submit_graph(create_chain(module_hash, 5, "calibration"))["job"]
        step_time_us = fetch_timeline(cluster, job)["executing_us"] / 5
        step_count = max(10, round(DURATION_S * 1e6 / step_time_us))

        job = cluster.submit_graph(
            create_chain(module_hash, step_count, "measured"), wait="accepted", node=1
        )["job"]
        get_status = lambda: cluster.request_json("GET", f"/v1/jobs/{job}")
        assert wait_until(lambda: get_status()["finished_step_count"] >= 0.8 * step_count, 60), (
            get_status()
        )
        status = get_status()
        assert status["state"] == "running" and status["coordinator"] == 1, status
        cluster.kill_nodes([2 if is_control else 1])
        assert wait_until(lambda: get_status()["state"] == "succeeded", 60), get_status()
        timeline = fetch_timeline(cluster, job)
        executing_us = max(node["executing_us"] for node in timeline["nodes"])
        print_log(
            f"the job took {timeline['duration_us']} us, and its one slot executed for {executing_us} us"
        )
        return executing_us > 1.05 * timeline["duration_us"]


run_main(has_bug)
