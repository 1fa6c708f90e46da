"""A job that another tenant's results answer shows that tenant's execution time in its timeline.

No slot can execute for longer than its job. With --control, the second tenant's steps have another salt.
"""

from cluster_library import Cluster, print_log, run_main, wait_until


def fetch_timeline(cluster, job, token=None):
    """The timeline can be empty directly after the job has finished."""
    request_timeline = lambda: cluster.request_json("GET", f"/v1/jobs/{job}/timeline", token=token)
    timeline = wait_until(lambda: (timeline := request_timeline())["duration_us"] and timeline, 15)
    assert timeline, f"job {job} has no timeline"
    return timeline


def run_graph(cluster, tenant, salt):
    token = cluster.create_token(tenant)
    steps = [
        {
            "name": f"step{index}",
            "procedure": "toolbox",
            "args": ["spin", "1000000000", "echo", str(index)],
            "salt": salt,
        }
        for index in range(4)
    ]
    report = cluster.submit_graph(
        [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}, *steps], token
    )
    assert report["state"] == "succeeded", report
    return fetch_timeline(cluster, report["job"], token)


def has_bug(is_control):
    with Cluster(5, 0, ["--check-rate", "0"], should_start=False) as cluster:
        cluster.slot_counts = {0: 1}
        cluster.start_all_nodes()
        run_graph(cluster, "first", "shared")
        timeline = run_graph(cluster, "second", "private" if is_control else "shared")
        executing_us = max((node["executing_us"] for node in timeline["nodes"]), default=0)
        print_log(
            f"the job took {timeline['duration_us']} us, and its one slot executed for {executing_us} us"
        )
        return executing_us > 1.05 * timeline["duration_us"]


run_main(has_bug)
