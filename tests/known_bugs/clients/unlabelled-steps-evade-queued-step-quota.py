"""The unlabelled steps of a started job do not count toward the quota `queued_step_count`.

The quota is 100. Five binary graphs are submitted in sequence, each a chain of 80 endless steps of which only the last has a
label. With --control, every step has a label.
"""

from cluster_library import create_job_id, print_log
from service_library import (
    OBJECT,
    STRICT,
    LimitedCluster,
    encode_application,
    encode_binary_graph,
    run_main,
)

STEP_QUOTA, STEP_COUNT, JOB_COUNT = 100, 80, 5


def main(is_control):
    with LimitedCluster(node_count=5, slot_count=1) as cluster:
        token = cluster.create_token("tenant")
        module = cluster.put_module("toolbox", token)
        cluster.request_json("PUT", "/v1/tenants/tenant/quotas", {"queued_step_count": STEP_QUOTA})
        steps = [
            (0, 0, [(OBJECT, 0)]),
            *((1, 0, [(OBJECT, 0), (STRICT, index)]) for index in range(STEP_COUNT - 1)),
        ]
        labels = [
            (f"step{index}", index, index == STEP_COUNT - 1)
            for index in range(0 if is_control else STEP_COUNT - 1, STEP_COUNT)
        ]
        statuses = []
        for _ in range(JOB_COUNT):
            operations = [
                encode_application(["spin", "forever"], paths, create_job_id())
                for paths in ([], ["/in/0"])
            ]
            status, report = cluster.post_graph(
                encode_binary_graph([module], operations, steps, labels), token, "wait=accepted"
            )
            assert status in (200, 429), report
            statuses.append(status)
        assert statuses[0] == 200, statuses
        step_count = statuses.count(200) * STEP_COUNT
        print_log(f"HTTP statuses {statuses}; {step_count} queued steps; the quota is {STEP_QUOTA}")
        return step_count <= STEP_QUOTA


run_main(main)
