"""A lookup shows which dependants of a faulted step another tenant has computed.

With --control, the other tenant computes a dependant that is not among the candidates.
"""

from cluster_library import Cluster, print_log, run_main

CANDIDATES = ["ssp126", "ssp245", "ssp370"]


def run_graph(cluster, token, dependant_names):
    """Returns the computation hashes of the outputs."""
    steps = [{"name": "source", "args": ["echo", "a shared value"]}]
    steps += [
        {"name": name, "args": ["concatenate", name], "inputs": ["source"]}
        for name in dependant_names
    ]
    lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}]
    lines += [{"procedure": "toolbox", **step} for step in steps]
    return [output["computation"] for output in cluster.submit_graph(lines, token)["outputs"]]


def list_statuses(cluster, token, hashes):
    answers = cluster.request_json("POST", "/v1/lookups", hashes, token)
    return [answer["status"] for answer in answers]


def has_bug(is_control):
    with Cluster(1) as cluster:
        candidate_hashes = run_graph(cluster, None, CANDIDATES)
    with Cluster(5, 1, ["--check-rate", "0"]) as cluster:
        first_token, second_token = (cluster.create_token(name) for name in ("first", "second"))
        hashes = run_graph(cluster, first_token, ["unrelated" if is_control else CANDIDATES[1]])
        cluster.kill_nodes(cluster.members)
        cluster.corruption_rates = dict.fromkeys(cluster.members, 1)
        cluster.start_all_nodes()
        run_graph(cluster, second_token, [])
        statuses = list_statuses(cluster, first_token, hashes)
        assert statuses == ["determinism_fault"], statuses
        statuses = list_statuses(cluster, second_token, candidate_hashes)
        print_log(f"expected not_found for each of {CANDIDATES}, got {statuses}")
        return set(statuses) != {"not_found"}


run_main(has_bug)
