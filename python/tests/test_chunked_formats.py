"""Zarr stores and NetCDF files have exactly the values of their libraries, or are refused."""

from pathlib import Path
from typing import Any

import hashfold
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from generated_files import (
    INTEGER_DTYPES,
    assert_truncation_is_detected,
    choose_item,
    for_each_seed,
    generate_values,
)
from support import write_and_open
from zarr import codecs

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

BLOSC_NAMES: list[Any] = ["blosclz", "lz4", "lz4hc", "zlib", "zstd"]


def assert_stored_values(path: Path, expected: dict[str, Any]) -> None:
    actual = hashfold.open_dataset(path, mask_and_scale=False).compute()
    assert set(actual) == set(expected)
    for name, values in expected.items():
        np.testing.assert_array_equal(actual[name].values, values)
        assert actual[name].dtype.name == values.dtype.name


def generate_format_2_options(generator: np.random.Generator, dtype: Any) -> dict[str, Any]:
    blosc = numcodecs.Blosc(
        choose_item(generator, BLOSC_NAMES),
        shuffle=int(generator.integers(3)),
        blocksize=choose_item(generator, [0, 256]),
    )
    others = [numcodecs.Zlib(), numcodecs.GZip(), numcodecs.Zstd(), numcodecs.LZ4()]
    filters = [numcodecs.Shuffle(dtype.itemsize), numcodecs.Fletcher32()]
    if dtype.kind in "iu" and dtype.str[0] != ">":
        filters.append(numcodecs.Delta(dtype))
    return {
        "compressors": choose_item(generator, [None, blosc, blosc, *others]),
        "filters": choose_item(generator, [None, None, *([item] for item in filters)]),
        "order": choose_item(generator, "CF"),
        "chunk_key_encoding": {"name": "v2", "separator": choose_item(generator, "./")},
    }


def generate_format_3_options(generator: np.random.Generator, chunks: Any) -> dict[str, Any]:
    def generate_transpositions() -> list[Any]:
        orders = [generator.permutation(len(chunks)) for _ in range(generator.integers(3))]
        return [codecs.TransposeCodec(order=order.tolist()) for order in orders]

    shuffle: Any = choose_item(generator, ["noshuffle", "shuffle", "bitshuffle"])
    blosc = codecs.BloscCodec(cname=choose_item(generator, BLOSC_NAMES), shuffle=shuffle)
    compressors: list[Any] = [blosc, codecs.GzipCodec(), codecs.ZstdCodec(), codecs.Crc32cCodec()]
    compressors = [choose_item(generator, compressors) for _ in range(generator.integers(3))]
    serializer: Any = codecs.BytesCodec(endian=choose_item(generator, ["little", "big"]))
    outer_filters = generate_transpositions()
    if chunks and generator.random() < 0.5:
        shard_shape = list(chunks)
        for item in outer_filters:
            shard_shape = [shard_shape[axis] for axis in item.order]
        # Zarr requires the inner chunks to divide the shard before its transposition too.
        divisors = np.gcd(shard_shape, chunks).tolist()
        index_codecs: list[Any] = [codecs.BytesCodec(), codecs.Crc32cCodec()]
        serializer = codecs.ShardingCodec(
            chunk_shape=[choose_item(generator, [item, item // 2]) for item in divisors],
            codecs=[*generate_transpositions(), serializer, *compressors],
            index_codecs=index_codecs[: choose_item(generator, [1, 2, 2])],
            index_location=choose_item(generator, ["start", "end"]),
        )
        compressors = []
    key_encoding = {"name": choose_item(generator, ["default", "v2"])}
    return {
        "filters": outer_filters,
        "serializer": serializer,
        "compressors": compressors,
        "chunk_key_encoding": key_encoding | {"separator": choose_item(generator, "./")},
    }


@for_each_seed
def test_generated_store_agrees_with_zarr(tmp_path: Path, seed: int) -> None:
    generator = np.random.default_rng(seed)
    zarr_format: Any = choose_item(generator, [2, 3, 3])
    group = zarr.open_group(path := tmp_path / "store", mode="w", zarr_format=zarr_format)
    for name in "ab":
        dtype = np.dtype(choose_item(generator, [*INTEGER_DTYPES, "f2", "f4", "f8", "?"]))
        shape = generator.integers(1, 14, choose_item(generator, [0, 1, 2, 2, 3, 3])).tolist()
        chunks = (2 * generator.integers(2, 7, len(shape))).tolist()
        dims = [f"{name}{axis}" for axis in range(len(shape))]
        if zarr_format == 2:
            dtype = dtype.newbyteorder(choose_item(generator, ["<", ">"]))
            options = generate_format_2_options(generator, dtype)
            options["attributes"] = {"_ARRAY_DIMENSIONS": dims}
        else:
            options = generate_format_3_options(generator, chunks) | {"dimension_names": dims}
        options["fill_value"] = dtype.type(generator.integers(3))
        array = group.create_array(name, shape=shape, chunks=chunks, dtype=dtype, **options)
        values = generate_values(generator, shape, dtype)
        if shape and generator.random() < 0.4:
            values[: shape[0] // 2] = options["fill_value"]
        array[...] = values
    expected = {name: np.asarray(item[...]) for name, item in zarr.open_group(path).arrays()}
    assert_stored_values(path, expected)
    damaged_path = choose_item(generator, sorted(filter(Path.is_file, path.rglob("*"))))
    assert_truncation_is_detected(
        generator, damaged_path, lambda: assert_stored_values(path, expected)
    )


def test_transposition_precedes_sharding(tmp_path: Path) -> None:
    values = np.arange(8.0 * 12 * 5).reshape(8, 12, 5)
    zarr.open_group(tmp_path, mode="w").create_array(
        "tas",
        data=values,
        chunks=(4, 8, 2),
        dimension_names=("z", "y", "x"),
        filters=[codecs.TransposeCodec(order=(1, 2, 0))],
        serializer=codecs.ShardingCodec(chunk_shape=(4, 2, 1)),
        compressors=None,
    )
    assert_stored_values(tmp_path, {"tas": values})


@pytest.mark.parametrize("name", ["u\\v", "u/v", "\\u"])
def test_name_that_zarr_would_change_is_not_written(tmp_path: Path, name: str) -> None:
    dataset = write_and_open(tmp_path / "data.nc", np.arange(3.0)).to_dataset(name=name)
    for item in (dataset, dataset.compute()):
        with pytest.raises(hashfold.InvalidInputError, match="backslash"):
            item.to_zarr(tmp_path / "store")
        assert not (tmp_path / "store").exists()


def test_stored_name_with_a_backslash_is_refused(tmp_path: Path) -> None:
    xr.Dataset({"u": ("x", [1.0]), "v": ("x", [2.0])}).to_zarr(tmp_path)
    (tmp_path / "u").rename(tmp_path / "u\\v")
    with pytest.raises(hashfold.UnsupportedFormatError, match="backslash"):
        hashfold.open_dataset(tmp_path)


@for_each_seed
def test_generated_netcdf_file_agrees_with_its_library(tmp_path: Path, seed: int) -> None:
    generator = np.random.default_rng(seed)
    formats: list[Any] = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF4", "NETCDF4"]
    file_format, expected = choose_item(generator, formats), {}
    dtypes = ["f4", "f8", *(INTEGER_DTYPES if file_format == "NETCDF4" else ["i1", "i2", "i4"])]
    sizes = dict(zip("tyx", generator.integers(1, 20, 3).tolist(), strict=True))
    with netCDF4.Dataset(path := tmp_path / "data.nc", "w", format=file_format) as file:
        for dim, size in sizes.items():
            file.createDimension(dim, None if dim == "t" and generator.integers(2) else size)
        for name in "abc"[: generator.integers(1, 4)]:
            dims = [dim for dim in sizes if generator.random() < 0.7]
            dtype = np.dtype(choose_item(generator, dtypes))
            options: dict[str, Any] = {}
            if file_format == "NETCDF4":
                options["endian"] = choose_item(generator, ["little", "big"])
                dtype = dtype.newbyteorder(options["endian"])
            if file_format == "NETCDF4" and dims and generator.random() < 0.8:
                options["chunksizes"] = [generator.integers(1, sizes[dim] + 1) for dim in dims]
                options["compression"] = choose_item(generator, [None, "zlib", "zstd"])
                options["shuffle"], options["fletcher32"] = (generator.random(2) < 0.5).tolist()
            variable = file.createVariable(name, dtype, dims, **options)
            variable.set_auto_maskandscale(False)
            variable[...] = generate_values(generator, [sizes[dim] for dim in dims], dtype)
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        expected = {name: np.asarray(item[...]) for name, item in file.variables.items()}
    assert_stored_values(path, expected)
    assert_truncation_is_detected(generator, path, lambda: assert_stored_values(path, expected))


def test_padding_follows_the_only_record_variable(tmp_path: Path) -> None:
    values = np.arange(15, dtype="i1").reshape(5, 3)
    with netCDF4.Dataset(path := tmp_path / "data.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("t", None)
        file.createDimension("x", 3)
        file.createVariable("a", "i1", ("t", "x"))[:] = values
        file.createVariable("b", "f8", ("x",))[:] = 1
    path.write_bytes(path.read_bytes() + b"\0")
    assert_stored_values(path, {"a": values, "b": np.ones(3)})
