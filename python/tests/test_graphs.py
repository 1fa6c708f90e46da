"""The graph builder, jobs and results."""

import json
import multiprocessing
import subprocess
import sys
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.cluster import find_executable
from support import REPOSITORY

TOOLBOX = REPOSITORY / "procedures/modules/toolbox.wasm"


def create_graph() -> tuple[hashfold.Graph, hashfold.Node]:
    graph = hashfold.Graph()
    return graph, graph.add_file(TOOLBOX)


def build_sum(count: int) -> hashfold.Graph:
    graph, toolbox = create_graph()
    numbers = [graph.add_text(str(number)) for number in range(count)]
    successors = graph.map_nodes(toolbox, numbers, args=["increment"])
    graph.reduce_nodes(toolbox, successors, fan_in=4, name="total", args=["sum"])
    return graph


def test_appending_to_a_reduction_executes_one_step_on_each_level(cluster: hashfold.Client) -> None:
    assert cluster.run_graph(build_sum(100)).get_result().read_bytes() == b"5050"
    job = cluster.run_graph(build_sum(101))
    assert job.get_result("total").read_bytes() == b"5151"
    assert job.get_status().execution_count <= 1 + 4


def test_selections_trees_and_arrays(cluster: hashfold.Client, tmp_path: Path) -> None:
    graph, toolbox = create_graph()
    data = graph.add_bytes(np.arange(12, dtype="<f4").tobytes())
    parts = graph.add_step(
        toolbox, {"data": data}, args=["split", "3"], result="directory", name="parts"
    )
    graph.mark_output(
        parts,
        graph.select_path(parts, "1", name="middle"),
        graph.select_range(data, 4, 8, name="range"),
    )
    results = cluster.run_graph(graph).get_results()
    assert results["middle"].read_array("<f4", (2, 2)).tolist() == [[4, 5], [6, 7]]
    assert results["range"].read_array("<f4").tolist() == [1, 2]
    results["parts"].download_to(tmp_path / "parts")
    assert np.fromfile(tmp_path / "parts/2", "<f4").tolist() == [8, 9, 10, 11]
    with pytest.raises(hashfold.InvalidInputError, match="not a blob"):
        results["parts"].read_bytes()


@pytest.mark.filterwarnings("error:the cluster has one node")
def test_lookup_and_verification(cluster: hashfold.Client) -> None:
    result = cluster.run_graph(build_sum(3)).get_result()
    assert cluster.lookup_results([result.computation, "0" * 64]) == [result, None]
    assert cluster.verify_step(result.computation) == result
    assert cluster.estimate_price(build_sum(3)) == 0


def test_single_node_is_no_outlier(cluster: hashfold.Client) -> None:
    assert cluster.list_slow_nodes() == {}


def test_failure_names_the_step_and_shows_its_standard_error(cluster: hashfold.Client) -> None:
    graph, toolbox = create_graph()
    broken = graph.add_step(toolbox, args=["exit", "7", "no such variable"], name="broken")
    graph.add_step(toolbox, [broken], args=["length"], name="dependent")
    graph.add_step(toolbox, args=["echo", "fine"], name="independent")
    job = cluster.run_graph(graph)
    with pytest.raises(hashfold.StepFailedError, match=r"(?s)dependent.*broken.*no such variable"):
        job.get_results()
    assert job.get_result("independent").read_bytes() == b"fine"


def test_determinism_fault_has_its_own_type(cluster: hashfold.Client) -> None:
    """A released build cannot be made to disagree with itself, so the report is written here."""
    answer = {"name": "step", "computation": "0" * 64, "error": "results differ"}
    outputs = [answer | {"status": status} for status in ("failed", "determinism_fault")]
    job = hashfold.Job(cluster, "", {"state": "failed", "outputs": outputs})
    with pytest.raises(hashfold.DeterminismFaultError, match="results differ"):
        job.get_results()


def test_job_outlives_its_client(cluster: hashfold.LocalCluster) -> None:
    script = f"""
import hashfold
graph = hashfold.Graph()
graph.add_step(graph.add_file({str(TOOLBOX)!r}), args=["spin", "1000000000", "echo", "done"])
print(hashfold.Client({str(cluster.directory)!r}).submit_graph(graph).id)
"""
    job_id = subprocess.check_output([sys.executable, "-c", script], text=True).strip()
    assert cluster.get_job(job_id).get_result().read_bytes() == b"done"


def test_cancelled_job_raises(cluster: hashfold.Client) -> None:
    graph, toolbox = create_graph()
    graph.add_step(toolbox, args=["spin", "forever"])
    job = cluster.submit_graph(graph)
    assert job.cancel().state == "cancelled"
    with pytest.raises(hashfold.JobCancelledError):
        job.get_result()


def test_released_job_gives_up_its_input(cluster: hashfold.Client, tmp_path: Path) -> None:
    path = tmp_path / "input"
    path.write_text(str(path))
    (input_hash,) = cluster.put_paths(path)
    graph, toolbox = create_graph()
    graph.add_step(toolbox, args=["checksum"], inputs=[graph.add_file(path)])
    job = cluster.run_graph(graph, expire_after=timedelta(days=90))
    assert cluster.delete_objects([input_hash]) == {input_hash: "kept"}
    assert job.release() >= job.get_result().size
    assert cluster.delete_objects([input_hash]) == {input_hash: "deleted"}


def test_job_has_its_priority_or_the_default_of_its_client(
    cluster: hashfold.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    graph, toolbox = create_graph()
    graph.add_step(toolbox, args=["echo", "priority"])
    monkeypatch.setattr(cluster, "default_priority", "low")
    assert cluster.run_graph(graph).get_status().priority == "low"
    assert cluster.run_graph(graph, priority="high").get_status().priority == "high"
    with pytest.raises(ValueError, match="expected low, normal or high"):
        cluster.run_graph(graph, priority="urgent")  # type: ignore[arg-type]


def test_input_that_a_release_removes_before_the_submission_is_sent_again(
    cluster: hashfold.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = tmp_path / "input"
    path.write_text(str(path))
    graph, toolbox = create_graph()
    graph.add_step(toolbox, args=["checksum"], inputs=[graph.add_file(path)])
    earlier_jobs = [cluster.run_graph(graph)]
    input_hash = graph._file_hashes[str(path)]
    upload_graph = cluster._upload_graph

    def upload_and_release(graph: hashfold.Graph) -> object:
        uploaded = upload_graph(graph)
        if earlier_jobs:
            earlier_jobs.pop().release()
            assert cluster.find_missing_objects([input_hash], counts_inputs=True)
        return uploaded

    monkeypatch.setattr(cluster, "_upload_graph", upload_and_release)
    cluster.run_graph(graph).get_result()
    assert not cluster.find_missing_objects([input_hash], counts_inputs=True)


def test_progress_is_shown(
    cluster: hashfold.LocalCluster, capsys: pytest.CaptureFixture[str]
) -> None:
    graph, toolbox = create_graph()
    graph.add_step(toolbox, args=["spin", "5000000000"])
    with hashfold.Client(cluster.directory, shows_progress=True) as client:
        client.run_graph(graph)
    assert "running" in capsys.readouterr().err


def test_written_graph_runs_on_the_command_line(
    cluster: hashfold.LocalCluster, tmp_path: Path
) -> None:
    graph, toolbox = create_graph()
    inputs = [graph.add_bytes(b"\xff"), graph.add_text('é"\n')]
    graph.add_step(toolbox, inputs, args=["concatenate", '"},{'], name='a "name"')
    graph.write_file(tmp_path / "graph.jsonl")
    command = [find_executable(), "run", tmp_path / "graph.jsonl", "--cluster", cluster.directory]
    answer = json.loads(subprocess.check_output([*map(str, command), "--json"]).splitlines()[0])
    result = cluster.run_graph(graph).get_result(answer["name"])
    assert (result.computation, result.hash) == (answer["computation"], answer["result"])
    assert result.read_bytes() == b"\xff" + 'é"\n"},{'.encode()


def test_invalid_graphs_are_refused(cluster: hashfold.Client) -> None:
    graph, toolbox = create_graph()
    with pytest.raises(hashfold.InvalidInputError, match="not a node of this graph"):
        graph.add_step(toolbox, [create_graph()[1]])
    with pytest.raises(TypeError, match="'arguments'"):
        graph.add_step(toolbox, arguments=[])  # type: ignore[call-arg]
    graph.add_step(toolbox, [graph.add_file("/nonexistent/day1", name="day")])
    with pytest.raises(hashfold.InvalidInputError, match="already has a node named 'day'"):
        graph.add_text("", name="day")
    with pytest.raises(hashfold.InvalidInputError, match="/nonexistent/day1"):
        cluster.run_graph(graph)


def test_client_without_a_cluster_says_how_to_select_one() -> None:
    with pytest.raises(hashfold.InvalidInputError, match="LocalCluster"):
        hashfold.Client()


def test_cluster_directory_keeps_results(tmp_path: Path) -> None:
    for expected_count in (3, 0):
        with hashfold.LocalCluster(tmp_path / "cluster", node_count=1, slot_count=1) as client:
            assert client.run_graph(build_sum(2)).get_status().execution_count == expected_count


def test_cluster_of_one_node_warns_about_its_checks() -> None:
    with hashfold.LocalCluster(node_count=1, slot_count=1) as client:
        with pytest.warns(UserWarning, match="has one node"):
            result = client.run_graph(build_sum(2), execute_twice=True).get_result()
        with pytest.warns(UserWarning, match="has one node"):
            assert client.verify_step(result.computation) == result


def test_local_cluster_ignores_the_token_of_another(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HASHFOLD_TOKEN", "token-of-the-production-cluster")
    with hashfold.LocalCluster(node_count=1, slot_count=1) as client:
        assert client.lookup_results(["0" * 64]) == [None]


def test_single_path_is_not_a_list_of_characters(
    cluster: hashfold.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("data").write_text("contents")
    assert cluster.put_paths("data") == cluster.put_paths(["data"])


def test_only_stored_objects_can_be_protected(cluster: hashfold.Client, tmp_path: Path) -> None:
    (path := tmp_path / "data").write_text(str(tmp_path))
    cluster.protect_objects(cluster.put_paths(path))
    with pytest.raises(hashfold.InvalidInputError, match="unknown hash"):
        cluster.protect_objects(["1" * 64])


@pytest.mark.filterwarnings("ignore:.*fork")
def test_forked_process_gets_an_error_instead_of_a_deadlock(cluster: hashfold.Client) -> None:
    def expect_error() -> None:
        with pytest.raises(hashfold.HashfoldError, match="spawn"):
            cluster.run_graph(build_sum(4))

    cluster.run_graph(build_sum(4))
    process = multiprocessing.get_context("fork").Process(target=expect_error)
    process.start()
    process.join(60)
    process.kill()
    assert process.exitcode == 0


def test_results_that_are_read_in_order_are_downloaded_in_batches(cluster: hashfold.Client) -> None:
    graph, toolbox = create_graph()
    for number in range(500):
        graph.add_step(toolbox, args=["sum", str(number // 2)], name=str(number))
    results = cluster.run_graph(graph).get_results()
    with patch.object(cluster, "read_blobs", wraps=cluster.read_blobs) as read_blobs:
        assert results["300"].read_bytes() == b"150"
        assert len(read_blobs.call_args.args[0]) == 1
        assert all(int(item.read_bytes()) == int(name) // 2 for name, item in results.items())
        assert read_blobs.call_count < 15


def test_job_has_its_label_or_the_default_label(cluster: hashfold.Client) -> None:
    graph, toolbox = create_graph()
    graph.add_step(toolbox, args=["echo", "labelled"])
    cluster.default_label = "default"
    try:
        jobs = [cluster.run_graph(graph, label="night 1 & 2"), cluster.submit_graph(graph)]
    finally:
        cluster.default_label = None
    labels = [cluster.get_job(job.id).get_status().label for job in jobs]
    assert labels == ["night 1 & 2", "default"]
    with pytest.raises(hashfold.InvalidInputError, match="label"):
        cluster.run_graph(graph, label="x" * 201)


def test_auditor_repeats_only_a_memoized_array_computation(
    cluster: hashfold.LocalCluster, tmp_path: Path
) -> None:
    path = tmp_path / "data.nc"
    xr.Dataset({"t": ("x", np.arange(10.0) * 1.25)}).to_netcdf(path, engine="h5netcdf")
    expected = float(hashfold.open_dataset(path)["t"].sum().compute())
    command = [str(find_executable()), "token", "create", "--role", "auditor"]
    output = subprocess.check_output([*command, "--cluster", str(cluster.directory)])
    with hashfold.Client(cluster.directory, token=json.loads(output)["token"]):
        variable = hashfold.open_dataset(path)["t"]
        assert float(variable.sum().compute()) == expected
        with pytest.raises(hashfold.HashfoldError, match="permission denied"):
            variable.max().compute()


def test_finished_job_shows_a_later_fault_and_refund(
    cluster: hashfold.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A released build cannot be made to disagree with itself, so the answers are replaced here."""
    graph, toolbox = create_graph()
    graph.add_step(toolbox, args=["echo", "later fault"], name="step")
    job = cluster.run_graph(graph)
    result, status = job.get_result(), json.loads(cluster._connection.get_job_status(job.id))
    assert job.get_results() == {"step": result}
    fault = {"computation": result.computation, "status": "determinism_fault", "error": "differs"}
    connection = SimpleNamespace(
        lookup_results=lambda _: json.dumps([fault]),
        get_job_status=lambda _: json.dumps(status | {"price": 12345}),
    )
    monkeypatch.setattr(cluster, "_native_connection", connection)
    assert job.get_status().price == 12345
    for get_outputs in (job.get_result, job.get_results):
        with pytest.raises(hashfold.DeterminismFaultError, match="differs"):
            get_outputs()


def test_every_mapped_step_gets_shared_inputs_from_a_generator(cluster: hashfold.Client) -> None:
    graph, toolbox = create_graph()
    nodes: Any = (graph.add_text(text) for text in ("10", "20"))
    shared_inputs: Any = (graph.add_text(text) for text in "x")
    graph.map_nodes(toolbox, nodes, shared_inputs, args=["concatenate"])
    results = cluster.run_graph(graph).get_results().values()
    assert sorted(result.read_bytes() for result in results) == [b"10x", b"20x"]
