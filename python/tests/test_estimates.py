"""An estimate is within a factor of 2 of the price, and stores nothing."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import fsspec
import hashfold
import numpy as np
import pytest
from hashfold import _native
from support import REPOSITORY, create_dataset

MODULE_DIRECTORY = REPOSITORY / "procedures/modules"
OPERATIONS: list[Callable[[Any], Any]] = [
    lambda x: x.mean("time"),
    lambda x: np.exp(x / 300).resample(time="MS").std(),
    lambda x: x.rolling(time=15).median().max("time"),
    lambda x: x.isel(lat=3, lon=4).max(),
]


def assert_close_price(client: hashfold.Client, graph: hashfold.Graph) -> None:
    estimate = hashfold.estimate_job(graph)
    price = client.run_graph(graph).get_status().price
    assert price / 2 <= estimate.price <= price * 2
    assert estimate.unpriced_step_count == 0


def create_graph(name: str, tag: int) -> tuple[hashfold.Graph, hashfold.Node]:
    """A custom section with `tag` makes the module new to the tenant."""
    graph, code = hashfold.Graph(), (MODULE_DIRECTORY / f"{name}.wasm").read_bytes()
    return graph, graph.add_bytes(code + bytes([0, 2, 0, tag]))


@pytest.mark.parametrize("index", range(len(OPERATIONS)))
def test_array_job_is_priced_from_its_programs(
    cluster: hashfold.Client, tmp_path: Path, index: int
) -> None:
    path = tmp_path / "tas.nc"
    (create_dataset(365, (30, 60)) + index + 0.25).to_netcdf(path, encoding={"tas": {"zlib": True}})
    result = OPERATIONS[index](hashfold.open_dataset(path).tas)
    assert hashfold.estimate_job(result).upload_bytes >= path.stat().st_size
    assert cluster.find_missing_objects([_native.hash_file(str(path))], counts_inputs=True)
    assert_close_price(cluster, hashfold.build_graph(result))
    estimate = hashfold.estimate_job(result)
    assert (estimate.price, estimate.upload_bytes) == (0, 0)


def test_remote_file_is_not_stored(cluster: hashfold.Client) -> None:
    contents = bytes((create_dataset(50) + 0.125).to_netcdf(engine="scipy"))
    fsspec.filesystem("memory").pipe("/estimates/tas.nc", contents)
    estimate = hashfold.estimate_job(hashfold.open_dataset("memory://estimates/tas.nc").tas.max())
    assert estimate.upload_bytes >= len(contents)
    assert cluster.find_missing_objects([_native.hash_blob(contents)], counts_inputs=True)


def test_price_follows_the_arguments_and_sizes_of_earlier_steps(cluster: hashfold.Client) -> None:
    def build_graph(size: int, loop_count: int) -> hashfold.Graph:
        graph, toolbox = create_graph("toolbox", 1)
        for index in range(4):
            copy = graph.add_step(
                toolbox, [graph.add_bytes(bytes(size + index))], args=["concatenate"]
            )
            graph.add_step(toolbox, [copy], args=["checksum"])
        seeds = [graph.add_text(f"{size} {index}") for index in range(loop_count)]
        graph.map_nodes(toolbox, seeds, args=["spin", "3000000", "length"])
        return graph

    assert hashfold.estimate_job(build_graph(50_000, 1)).unpriced_step_count == 9
    cluster.run_graph(build_graph(50_000, 1))
    assert_close_price(cluster, build_graph(2_000_000, 0))
    assert_close_price(cluster, build_graph(100, 20))


def test_price_includes_tail_calls(cluster: hashfold.Client) -> None:
    graphs = []
    for start in (100_000, 120_000):
        graph, module = create_graph("map_reduce", 1)
        graph.add_step(module, args=["count", str(start), str(start + 10_000), "100"])
        graphs.append(graph)
    cluster.run_graph(graphs[0])
    assert_close_price(cluster, graphs[1])


def test_upload_of_a_directory_omits_its_stored_files(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    graph, toolbox = create_graph("toolbox", 2)
    (tmp_path / "old").write_text("stored" * 1000)
    graph.add_step(toolbox, [graph.add_file(tmp_path)], args=["length"])
    cluster.run_graph(graph)
    (tmp_path / "new").write_text("added" * 1000)
    assert hashfold.estimate_job(graph).upload_bytes == 5000
