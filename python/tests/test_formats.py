"""Every supported layout and codec decodes exactly. Anything else, or corruption, is an error."""

import contextlib
import ctypes
import itertools
import mmap
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import h5py
import hashfold
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from hashfold.arrays.input import netcdf
from hashfold.arrays.input.listing import find_local_entry
from hashfold.arrays.input.versions import is_version_final
from support import create_dataset, parse_lines
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec, GzipCodec, TransposeCodec, ZstdCodec

pytestmark = pytest.mark.usefixtures("cluster")

# 73 x 145 is no multiple of 8, which one Blosc decoder's bit shuffle gets wrong without an error.
CHUNK_SHAPES = [(1, 73, 145), (8, 73, 144)]
ZARR_V2_OPTIONS: dict[str, dict[str, Any]] = {
    **{
        f"blosc {name} shuffle {shuffle}": {"compressors": numcodecs.Blosc(name, 5, shuffle)}
        for name in ("blosclz", "lz4", "lz4hc", "zlib", "zstd")
        for shuffle in (0, 1, 2)
    },
    "blosc small blocks": {"compressors": numcodecs.Blosc("zstd", 5, 2, blocksize=1000)},
    "blosc stored": {"compressors": numcodecs.Blosc("lz4", 0)},
    "shuffle and zlib": {"filters": numcodecs.Shuffle(4), "compressors": numcodecs.Zlib()},
    "fletcher32 and gzip": {"filters": numcodecs.Fletcher32(), "compressors": numcodecs.GZip()},
    "zstd": {"compressors": numcodecs.Zstd(checksum=True)},
    "lz4": {"compressors": numcodecs.LZ4()},
    "Fortran order": {"order": "F", "compressors": None},
    "nested keys": {"chunk_key_encoding": {"name": "v2", "separator": "/"}},
}
ZARR_V3_OPTIONS: dict[str, dict[str, Any]] = {
    "zstd and crc32c": {"compressors": [ZstdCodec(), Crc32cCodec()]},
    "big-endian gzip": {"serializer": BytesCodec(endian="big"), "compressors": GzipCodec()},
    "bit shuffle": {"compressors": BloscCodec(cname="lz4", shuffle="bitshuffle")},
    "transposed": {"filters": TransposeCodec(order=(2, 0, 1))},
    "sharded": {"shards": (4, 40, 100), "chunks": (2, 20, 50)},
    "sharded and transposed": {
        "shards": (4, 40, 100),
        "chunks": (2, 20, 50),
        "filters": TransposeCodec(order=(1, 2, 0)),
    },
}


def create_field(dtype: str = "f4") -> Any:
    """Repetitive enough that every compressor emits both near and far matches."""
    rows = np.random.default_rng(0).integers(0, 100, (40, 145))
    return rows[np.random.default_rng(1).integers(0, 40, (9, 73))].astype(dtype)


def write_zarr(path: Path, version: Any, values: Any, **options: Any) -> Any:
    dims = ["time", "lat", "lon"]
    options |= (
        {"attributes": {"_ARRAY_DIMENSIONS": dims}} if version == 2 else {"dimension_names": dims}
    )
    options = {
        "chunks": CHUNK_SHAPES[0],
        "fill_value": np.nan if values.dtype.kind == "f" else -1,
    } | options
    array = zarr.open_group(path, zarr_format=version).create_array(
        "field", shape=values.shape, dtype=values.dtype, **options
    )
    array[...] = values
    return array


@pytest.mark.parametrize("chunk_shape", CHUNK_SHAPES)
@pytest.mark.parametrize("name", ZARR_V2_OPTIONS)
def test_zarr_v2_decodes_exactly(tmp_path: Path, name: str, chunk_shape: tuple[int, ...]) -> None:
    write_zarr(tmp_path, 2, create_field(), chunks=chunk_shape, **ZARR_V2_OPTIONS[name])
    np.testing.assert_array_equal(hashfold.open_dataset(tmp_path).field.values, create_field())


@pytest.mark.parametrize("dtype", ["i2", "f8"])
@pytest.mark.parametrize("name", ZARR_V3_OPTIONS)
def test_zarr_v3_decodes_exactly(tmp_path: Path, name: str, dtype: str) -> None:
    write_zarr(tmp_path, 3, create_field(dtype), **ZARR_V3_OPTIONS[name])
    np.testing.assert_array_equal(hashfold.open_dataset(tmp_path).field.values, create_field(dtype))


def test_absent_zarr_chunks_are_reported(tmp_path: Path) -> None:
    values = create_field()
    values[3] = np.nan
    write_zarr(tmp_path, 3, values)
    with pytest.warns(UserWarning, match="1 of the 9 chunks"):
        dataset = hashfold.open_dataset(tmp_path)
    np.testing.assert_array_equal(dataset.field.values, values)


def test_linked_chunk_directory_is_followed(tmp_path: Path) -> None:
    write_zarr(tmp_path / "store", 3, create_field())
    (tmp_path / "store/field/c/3").rename(tmp_path / "moved")
    (tmp_path / "store/field/c/3").symlink_to(tmp_path / "moved")
    dataset = hashfold.open_dataset(tmp_path / "store")
    np.testing.assert_array_equal(dataset.field.values, create_field())


@contextlib.contextmanager
def enforce_file_modes() -> Iterator[None]:
    """Suspends this thread's capabilities, with which root ignores file modes."""
    library, version_3 = ctypes.CDLL(None), 0x20080522
    header, sets = (ctypes.c_uint32 * 2)(version_3, 0), (ctypes.c_uint32 * 6)()
    assert library.capget(header, sets) == 0
    effective_set, sets[0] = sets[0], 0
    assert library.capset(header, sets) == 0
    try:
        yield
    finally:
        sets[0] = effective_set
        assert library.capset(header, sets) == 0


def test_unreadable_chunk_directory_is_an_error(tmp_path: Path) -> None:
    write_zarr(tmp_path, 3, create_field())
    (tmp_path / "field/c/3").chmod(0o300)
    with enforce_file_modes(), pytest.raises(PermissionError, match="field/c/3"):
        hashfold.open_dataset(tmp_path)
    (tmp_path / "field/c/3").chmod(0o700)


def test_netcdf_group_has_its_own_values(tmp_path: Path) -> None:
    for day in range(2):
        for value, group in enumerate([None, "same", "same/different"]):
            variables = {
                "field": (("time", "x"), [[day, value]]),
                "mask": ("x", [0, day * (value == 2)]),
            }
            xr.Dataset(variables, {"time": [day]}).to_netcdf(
                tmp_path / f"{day}.nc", "a" if group else "w", group=group
            )
    assert hashfold.open_dataset(tmp_path / "*.nc", group="same").mask.dims == ("x",)
    dataset = hashfold.open_dataset(tmp_path / "*.nc", group="/same/different/")
    assert dataset.field.values.tolist() == [[0, 2], [1, 2]]
    assert dataset.mask.values.tolist() == [[0, 0], [0, 1]]
    with pytest.raises(hashfold.InvalidInputError, match="no group 'absent'"):
        hashfold.open_dataset(tmp_path / "0.nc", group="absent")


def test_zarr_group_has_its_own_values(tmp_path: Path) -> None:
    write_zarr(tmp_path, 3, create_field())
    write_zarr(tmp_path / "inner", 3, create_field() + 1)
    dataset = hashfold.open_dataset(tmp_path, group="inner")
    np.testing.assert_array_equal(dataset.field.values, create_field() + 1)


def test_raw_chunk_of_another_size_is_an_error(tmp_path: Path) -> None:
    write_zarr(tmp_path, 2, create_field(), compressors=None)
    chunk = tmp_path / "field/3.0.0"
    chunk.write_bytes(b"head" + chunk.read_bytes())
    with pytest.raises(hashfold.InvalidInputError, match="42344 bytes, expected 42340"):
        hashfold.open_dataset(tmp_path).field.compute()


def test_chunk_deleted_after_opening_is_an_error(tmp_path: Path) -> None:
    """https://github.com/pangeo-data/pangeo/issues/691"""
    write_zarr(tmp_path, 2, create_field())
    dataset = hashfold.open_dataset(tmp_path)
    (tmp_path / "field/3.0.0").unlink()
    with pytest.raises(hashfold.InvalidInputError, match=r"3\.0\.0"):
        dataset.field.sum().compute()


@pytest.mark.parametrize(
    "options", [{"compressors": numcodecs.BZ2()}, {"filters": numcodecs.Delta("f4", "f8")}]
)
def test_unsupported_zarr_codec_is_an_error(tmp_path: Path, options: dict[str, Any]) -> None:
    write_zarr(tmp_path, 2, create_field(), **options)
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"'field'.*'(bz2|delta)'"):
        hashfold.open_dataset(tmp_path)


@pytest.mark.parametrize(
    "options",
    [
        {"compression": "zlib", "fletcher32": True},
        {"compression": "zlib", "shuffle": False, "endian": "big", "datatype": ">f4"},
        {"fletcher32": True},
        {},
    ],
)
def test_netcdf4_with_unwritten_chunks_decodes_exactly(
    tmp_path: Path, options: dict[str, Any]
) -> None:
    with netCDF4.Dataset(tmp_path / "data.nc", "w") as file:
        dims = [file.createDimension(*item).name for item in [("t", None), ("y", 73), ("x", 145)]]
        defaults: dict[str, Any] = {"datatype": "f4", "chunksizes": (2, 50, 50), "fill_value": -9}
        file.createVariable("field", dimensions=dims, **defaults | options)[[0, 1, 6]] = (
            create_field()[:3]
        )
        # This one makes the unlimited dimension longer than `field`.
        file.createVariable("counter", "i4", "t")[:] = np.arange(11)
        file.createVariable("scalar", "f8")[...] = 2.5
        file.createVariable("unwritten", "i2", "y", fill_value=3)
    expected = xr.load_dataset(tmp_path / "data.nc", engine="netcdf4")
    xr.testing.assert_identical(hashfold.open_dataset(tmp_path / "data.nc").compute(), expected)


@pytest.mark.parametrize("compression", ["zstd", "blosc_lz", "blosc_lz4", "blosc_zstd"])
def test_netcdf4_filter_plugin_decodes_exactly(tmp_path: Path, compression: str) -> None:
    dataset = xr.Dataset({"field": (("time", "lat", "lon"), create_field())})
    encoding = {"field": {"compression": compression}}
    dataset.to_netcdf(tmp_path / "a.nc", engine="netcdf4", encoding=encoding)
    xr.testing.assert_equal(hashfold.open_dataset(tmp_path / "a.nc").compute(), dataset)


@pytest.mark.parametrize("libver", ["earliest", "latest"])
def test_every_hdf5_chunk_index_decodes_exactly(tmp_path: Path, libver: str) -> None:
    """The version and the unlimited axes select the index, and the maximum shape its layout."""
    values, expected = np.arange(1, 211, dtype="f4").reshape(5, 6, 7), {}
    maximum_shapes = itertools.product((5, 9, None), (6, None), (20, None))
    regions: Any = (np.s_[:], np.s_[:2], np.s_[:2, :4], np.s_[2:, 2:4, 3:])
    with h5py.File(tmp_path / "a.h5", "w", libver=libver) as file:
        for index, (maxshape, region) in enumerate(itertools.product(maximum_shapes, regions)):
            name = f"field{index}"
            field = file.create_dataset(
                name, values.shape, "f4", chunks=(2, 2, 3), maxshape=maxshape
            )
            field[region] = values[region]
            expected[name] = field[...]
    dataset = hashfold.open_dataset(tmp_path / "a.h5").compute()
    assert [name for name in expected if not np.array_equal(dataset[name], expected[name])] == []


def test_hdf5_link_to_another_file_is_an_error(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file, h5py.File(tmp_path / "b.h5", "w") as target:
        target["field"] = create_field()
        file["field"] = h5py.ExternalLink("b.h5", "field")
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"link to .*b\.h5"):
        hashfold.open_dataset(tmp_path / "a.h5")


def test_unwritten_records_are_missing_or_an_error(tmp_path: Path) -> None:
    for name in ("filled.nc", "unfilled.nc"):
        with netCDF4.Dataset(tmp_path / name, "w") as file:
            if name == "unfilled.nc":
                file.set_fill_off()
            file.createDimension("time", None)
            file.createVariable("time", "f8", "time")[:] = range(9)
            file.createVariable("field", "f4", "time", chunksizes=[4], fill_value=-9)[:2] = [1, 3]
    assert float(hashfold.open_dataset(tmp_path / "filled.nc").field.mean()) == 2
    with pytest.raises(hashfold.UnsupportedFormatError, match="undefined"):
        hashfold.open_dataset(tmp_path / "unfilled.nc")


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF4"])
@pytest.mark.parametrize("end", [90, -100])
def test_incomplete_file_is_named(tmp_path: Path, file_format: Any, end: int) -> None:
    path = tmp_path / "partial.nc"
    create_dataset(5).to_netcdf(path, format=file_format, unlimited_dims=["time"])
    path.write_bytes(path.read_bytes()[:end])
    with pytest.raises((hashfold.InvalidInputError, OSError), match=r"(?s)truncated.*partial\.nc"):
        hashfold.open_dataset(tmp_path / "*.nc")


@pytest.mark.filterwarnings("ignore:Numcodecs codecs are not in")
@pytest.mark.parametrize("version", [2, 3])
def test_bit_rounded_zarr_array_decodes_exactly(tmp_path: Path, version: int) -> None:
    codec = {"name": "numcodecs.bitround", "configuration": {"keepbits": 3}}
    filters = [numcodecs.BitRound(3) if version == 2 else codec]
    array = write_zarr(tmp_path, version, create_field(), filters=filters)
    np.testing.assert_array_equal(hashfold.open_dataset(tmp_path).field.values, array[...])


def test_hdf5_chunk_that_skipped_a_filter_decodes_exactly(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "data.h5", "w") as file:
        dataset = file.create_dataset("field", data=np.arange(8.0), chunks=(4,), compression="gzip")
        dataset.id.write_direct_chunk((4,), np.full(4, 9.0).tobytes(), filter_mask=1)
    assert hashfold.open_dataset(tmp_path / "data.h5").field.values.tolist() == [
        0,
        1,
        2,
        3,
        9,
        9,
        9,
        9,
    ]


@pytest.mark.parametrize("options", [{"compression": "lzf"}, {"scaleoffset": 2}])
def test_unsupported_hdf5_filter_is_an_error(tmp_path: Path, options: dict[str, Any]) -> None:
    with h5py.File(tmp_path / "data.h5", "w") as file:
        file.create_dataset("field", data=create_field(), **options)
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"lzf|scaleoffset"):
        hashfold.open_dataset(tmp_path / "data.h5")
    assert not hashfold.open_dataset(tmp_path / "data.h5", drop_variables=["field"])


@pytest.mark.parametrize("encoding", [{"zlib": True}, {"fletcher32": True}])
def test_corrupt_chunk_fails_a_step_that_names_the_file(
    tmp_path: Path, encoding: dict[str, Any]
) -> None:
    path = tmp_path / "corrupt.nc"
    create_dataset(10).to_netcdf(path, encoding={"tas": encoding})
    with h5py.File(path) as file:
        chunk = file["tas"].id.get_chunk_info(0)
    contents = bytearray(path.read_bytes())
    contents[chunk.byte_offset + chunk.size // 2] ^= 1
    path.write_bytes(contents)
    with pytest.raises(hashfold.StepFailedError, match=r"(?s)corrupt\.nc.*cannot decode"):
        hashfold.open_dataset(path).tas.mean().compute()


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT"])
@pytest.mark.parametrize("names", [["odd"], ["odd", "unsigned", "fixed"]])
def test_classic_records_decode_exactly(tmp_path: Path, file_format: Any, names: list[str]) -> None:
    values = np.arange(-7, 8, dtype=np.int8).reshape(5, 3)
    variables = {
        "odd": (("t", "x"), values.astype(np.int16)),
        "unsigned": (("t", "x"), values, {"_Unsigned": "true", "_FillValue": np.int8(-2)}),
        "fixed": ("x", [0.5, 1.5, 2.5]),
    }
    path = tmp_path / "data.nc"
    xr.Dataset(variables)[names].to_netcdf(
        path, format=file_format, engine="netcdf4", unlimited_dims="t"
    )
    xr.testing.assert_identical(hashfold.open_dataset(path).compute(), xr.load_dataset(path))


def test_each_file_has_its_own_packing_and_time_units(tmp_path: Path) -> None:
    """https://github.com/pydata/xarray/issues/4282"""
    dataset = create_dataset(2, (4, 4), calendar="360_day")
    for day, (scale, offset, fill) in enumerate([(0.002, 280, -32767), (0.05, -100, 32767)]):
        packing = {
            "dtype": "int16",
            "scale_factor": scale,
            "add_offset": offset,
            "_FillValue": fill,
        }
        dataset.isel(time=[day]).to_netcdf(tmp_path / f"in-{1 - day}.nc", encoding={"tas": packing})
    expected = xr.concat([xr.load_dataset(tmp_path / f"in-{index}.nc") for index in (1, 0)], "time")

    combined = hashfold.open_dataset(tmp_path / "in-*.nc")
    xr.testing.assert_equal(combined.tas.mean("time").compute(), expected.tas.mean("time"))
    combined.to_netcdf(tmp_path / "out.nc")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "out.nc"), expected)


def test_files_stack_into_an_ensemble(tmp_path: Path) -> None:
    members = [create_dataset(3) + index for index in range(3)]
    for index, member in enumerate(members):
        member.to_netcdf(tmp_path / f"{index}.nc")
    ensemble = hashfold.open_dataset(tmp_path / "*.nc", concat_dim="member")
    xr.testing.assert_equal(ensemble.compute(), xr.concat(members, "member"))


def test_file_that_changed_after_opening_is_an_error(tmp_path: Path) -> None:
    create_dataset(3).to_netcdf(tmp_path / "data.nc")
    dataset = hashfold.open_dataset(tmp_path / "data.nc")
    create_dataset(40).to_netcdf(tmp_path / "data.nc")
    with pytest.raises(hashfold.InvalidInputError, match="changed after it was opened"):
        dataset.compute()


@pytest.mark.parametrize("file_format", ["NETCDF4", "NETCDF3_64BIT"])
def test_metadata_is_cached_until_the_file_changes(
    tmp_path: Path, file_format: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    for expected in (create_dataset(3), create_dataset(4, calendar="noleap")):
        expected.to_netcdf(tmp_path / "data.nc", format=file_format)
        xr.testing.assert_equal(hashfold.open_dataset(tmp_path / "data.nc").compute(), expected)
    assert hashfold.open_dataset(tmp_path / "data.nc", decode_times=False).time.dtype.kind == "i"
    monkeypatch.delattr("hashfold.arrays.input.dataset.open_netcdf")
    xr.testing.assert_equal(hashfold.open_dataset(tmp_path / "data.nc").compute(), expected)


@pytest.mark.parametrize("min_age_seconds", [0, 3600])
def test_hash_is_cached_only_for_an_old_unchanged_file(
    tmp_path: Path, min_age_seconds: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("hashfold.arrays.input.versions.MIN_FILE_AGE_SECONDS", min_age_seconds)
    hashed_counts = []
    check_versions = hashfold.Graph._check_file_versions

    def count_file_lines(graph: hashfold.Graph) -> None:
        hashed_counts.append(sum("file" in line for line in parse_lines(graph).values()))
        check_versions(graph)

    monkeypatch.setattr(hashfold.Graph, "_check_file_versions", count_file_lines)
    for expected in (create_dataset(3), create_dataset(4)):
        expected.to_netcdf(tmp_path / "data.nc")
        for _ in range(2):
            xr.testing.assert_equal(hashfold.open_dataset(tmp_path / "data.nc").compute(), expected)
    assert hashed_counts == ([1, 1, 1, 1] if min_age_seconds else [1, 0, 1, 0])

    dataset = hashfold.open_dataset(tmp_path / "data.nc")
    with hashfold.LocalCluster(node_count=1, slot_count=1):
        xr.testing.assert_equal(dataset.compute(), expected)
    create_dataset(5).to_netcdf(tmp_path / "data.nc")
    with pytest.raises(hashfold.InvalidInputError, match="changed after it was opened"):
        dataset.compute()


def test_write_through_an_earlier_mapping_changes_a_final_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("hashfold.arrays.input.versions.MIN_FILE_AGE_SECONDS", 0.05)
    path = tmp_path / "data"
    path.write_bytes(b"0")
    with path.open("r+b") as stream, mmap.mmap(stream.fileno(), 0) as mapping:

        def is_second_write_noticed(syncs: bool) -> bool:
            mapping[0] = 1
            file = find_local_entry(str(path))
            assert file is not None
            while not is_version_final(file):
                time.sleep(0.01)
            if syncs:
                mapping.flush()
            mapping[0] = 2
            return find_local_entry(str(path)) != file

        if not is_second_write_noticed(syncs=True):
            pytest.skip("the file system does not track writes through mappings")
        assert is_second_write_noticed(syncs=False)


def test_many_files_are_indexed_by_other_processes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    expected = create_dataset(8)
    for day in range(8):
        expected.isel(time=[day]).to_netcdf(tmp_path / f"{day}.nc")
    monkeypatch.setattr("hashfold.arrays.input.dataset.MIN_PARALLEL_FILE_COUNT", 4)
    monkeypatch.setattr("hashfold.arrays.input.indexing.MIN_FILES_PER_PROCESS", 1)
    monkeypatch.setattr("hashfold.arrays.input.indexing.count_cores", lambda: 2)
    open_netcdf = Mock(wraps=netcdf.open_netcdf)
    monkeypatch.setattr("hashfold.arrays.input.dataset.open_netcdf", open_netcdf)
    xr.testing.assert_equal(hashfold.open_dataset(tmp_path / "*.nc").compute(), expected)
    assert open_netcdf.call_count == 1

    (tmp_path / "4.nc").write_text("a,b")
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"4\.nc starts with"):
        hashfold.open_dataset(tmp_path / "*.nc", decode_times=False)


def test_unusable_cache_is_skipped(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    create_dataset(3).to_netcdf(tmp_path / "data.nc")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "data.nc"))
    assert hashfold.open_dataset(tmp_path / "data.nc").tas.shape == (3, 6, 20)


def test_wrong_paths_are_errors(tmp_path: Path) -> None:
    (tmp_path / "table.csv").write_text("a,b")
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"table\.csv starts with"):
        hashfold.open_dataset(tmp_path / "table.csv")
    with pytest.raises(FileNotFoundError, match="no file matches"):
        hashfold.open_dataset(tmp_path / "*.nc")
