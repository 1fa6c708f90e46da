"""A submission with another tenant's job ID gets 409, which shows that the job exists.

With --control, the second tenant uses an unused ID.
"""

from cluster_library import create_job_id, encode_graph, print_log
from service_library import LimitedCluster, run_main


def main(is_control):
    with LimitedCluster(node_count=5) as cluster:
        first_job, statuses = create_job_id(), []
        for name, job in [
            ("first", first_job),
            ("second", create_job_id() if is_control else first_job),
        ]:
            token = cluster.create_token(name)
            lines = [
                {"name": "module", "hash": cluster.put_module("toolbox", token)},
                {"name": "step", "procedure": "module", "args": ["echo", name]},
            ]
            body = encode_graph(lines)
            statuses.append(cluster.retry_request("POST", f"/v1/jobs?job={job}", body, token)[0])
        assert statuses[0] == 200, statuses
        print_log(f"HTTP statuses of the two tenants' submissions: {statuses}")
        return statuses[1] == 200


run_main(main)
