"""Missing data is NaN or an error, as the CF conventions define it, and is never a number."""

import mmap
import tempfile
from pathlib import Path
from typing import Any

import h5netcdf
import hashfold
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from hashfold.arrays.input import versions
from numpy import float32, int8, int16, nan
from support import write_and_open

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.filterwarnings("ignore:.*multiple fill values"),
    pytest.mark.filterwarnings("ignore:Consolidated"),
]

# The stored dtype, the attributes, the stored values, and the decoded values.
ATTRIBUTE_CASES: list[tuple[str, dict[str, Any], list[Any], list[Any]]] = [
    ("f4", {"valid_range": np.array([0, 5], float32)}, [-1, 0, 5, 6], [nan, 0, 5, nan]),
    ("f4", {"valid_max": 0.1}, [0.1, 0.2], [0.1, nan]),
    ("i2", {"valid_min": int16(0)}, [-1, 0], [nan, 0]),
    ("i2", {"valid_range": np.array([0, 9], int16), "scale_factor": 10.0}, [9, 10], [90, nan]),
    (
        "i2",
        {"valid_range": np.array([150, 350], float32), "add_offset": 300.0},
        [50, 51],
        [350, nan],
    ),
    ("i2", {"valid_range": [0.0, 1e4], "scale_factor": 1e-4}, [10000, 10001], [1, nan]),
    ("i1", {"valid_range": np.array([0, -6], int8), "_Unsigned": "true"}, [-6, -5], [250, nan]),
    ("i1", {"valid_range": np.array([0, 250], int16)}, [-6, -5], [250, nan]),
    ("i1", {"missing_value": int8(-1), "_Unsigned": "true"}, [-2, -1], [254, nan]),
    ("f4", {"missing_value": 1e20}, [1, 1e20], [1, nan]),
    ("f8", {"missing_value": float32(1e20)}, [1, 1e20, float32(1e20)], [1, nan, nan]),
    ("f4", {"missing_value": "-1.e+34f"}, [1, -1e34], [1, nan]),
    ("i2", {"missing_value": "-99", "valid_range": "0s, 9s"}, [1, -99, 10], [1, nan, nan]),
    ("f4", {"missing_value": "N/A"}, [1, 0], [1, 0]),
    ("i4", {"_FillValue": -2147483647, "scale_factor": float32(2)}, [1, -2147483647], [2, nan]),
    ("i2", {"_FillValue": -1, "scale_factor": int16(1000)}, [100, -1], [100000, nan]),
    ("i8", {"_FillValue": 2 - 2**63, "missing_value": 2**62}, [1, 2 - 2**63, 2**62], [1, nan, nan]),
    ("u8", {"_FillValue": 2**64 - 2}, [1, 2**64 - 2], [1, nan]),
    ("i1", {}, [1, -127], [1, -127]),
]


def write_netcdf(
    path: Path,
    dtype: str,
    attributes: dict[str, Any],
    values: list[Any],
    length: int | None = None,
    is_filled: bool = True,
    file_format: Any = "NETCDF4",
    **layout: Any,
) -> Path:
    """Writes the start of the variable `field`."""
    attributes = dict(attributes)
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        if not is_filled:
            file.set_fill_off()
        file.createDimension("x", length or len(values))
        fill_value = attributes.pop("_FillValue", None)
        variable = file.createVariable("field", dtype, "x", fill_value=fill_value, **layout)
        variable.set_auto_maskandscale(False)
        variable.setncatts(attributes)
        if values:
            variable[: len(values)] = np.array(values, dtype)
    return path


def read_field(path: Path, **options: Any) -> Any:
    return hashfold.open_dataset(path, **options).field.values


@pytest.mark.parametrize("is_coordinate", [False, True])
@pytest.mark.parametrize(("dtype", "attributes", "stored", "expected"), ATTRIBUTE_CASES)
def test_attributes_mark_missing_values(
    tmp_path: Path, dtype: str, attributes: Any, stored: Any, expected: Any, is_coordinate: bool
) -> None:
    path = write_netcdf(tmp_path / "data.nc", dtype, attributes, stored)
    if is_coordinate:
        with netCDF4.Dataset(path, "a") as file:
            file.coordinates = "field"
    np.testing.assert_allclose(read_field(path), expected, rtol=1e-7)
    if dtype not in ("i8", "u8"):
        unmasked = read_field(path, mask_and_scale=False)
        np.testing.assert_array_equal(unmasked, np.array(stored, dtype))


def test_valid_range_does_not_mask_a_written_result(tmp_path: Path) -> None:
    path = write_netcdf(
        tmp_path / "data.nc", "f4", {"valid_range": np.array([150, 350], float32)}, [280]
    )
    (hashfold.open_dataset(path).field - 273).to_netcdf(tmp_path / "result.nc")
    assert read_field(tmp_path / "result.nc") == 7


@pytest.mark.parametrize("dtype", ["i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"])
@pytest.mark.parametrize("layout", [{"contiguous": True}, {"chunksizes": [2]}])
@pytest.mark.parametrize("written_count", [0, 3])
def test_default_fill_value_is_missing(
    tmp_path: Path, dtype: str, layout: Any, written_count: int
) -> None:
    path = write_netcdf(tmp_path / "data.nc", dtype, {}, [7] * written_count, 6, **layout)
    np.testing.assert_array_equal(read_field(path), np.where(np.arange(6) < written_count, 7, nan))


def test_default_fill_value_in_large_integers_is_an_error(tmp_path: Path) -> None:
    path = write_netcdf(tmp_path / "data.nc", "i2", {}, [7], 2 << 20, True, "NETCDF3_CLASSIC")
    field = hashfold.open_dataset(path).field
    assert (field.dtype, int(field[0])) == (np.int16, 7)
    with pytest.raises(hashfold.StepFailedError, match=r"(?s)field in data\.nc.*fill value -32767"):
        field.mean().compute()


@pytest.mark.parametrize("dtype", ["i1", "i4", "f4"])
@pytest.mark.parametrize("attributes", [{}, {"_FillValue": -9}, {"missing_value": -9}])
def test_unwritten_chunk_without_filling_is_missing(
    tmp_path: Path, dtype: str, attributes: Any
) -> None:
    path = write_netcdf(tmp_path / "a.nc", dtype, attributes, [0, 3], 4, False, chunksizes=[2])
    np.testing.assert_array_equal(read_field(path), [0, 3, nan, nan])
    path = write_netcdf(tmp_path / "b.nc", dtype, attributes, [], 2, False, contiguous=True)
    np.testing.assert_array_equal(read_field(path), [nan, nan])


def test_unwritten_chunk_with_a_fill_value_of_zero_is_missing(tmp_path: Path) -> None:
    with h5netcdf.File(tmp_path / "data.nc", "w") as file:
        file.dimensions = {"x": 4}
        for name in ("field", "label"):
            file.create_variable(name, ("x",), "f4", chunks=(2,))[:2] = [0, 3]
        file.attrs["coordinates"] = "label"
    field = hashfold.open_dataset(tmp_path / "data.nc").field
    np.testing.assert_array_equal([field.values, field.label.values], [[0, 3, nan, nan]] * 2)


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_unwritten_time_is_missing_or_an_error(tmp_path: Path, calendar: str) -> None:
    attributes = {"units": "days since 2000-01-01", "calendar": calendar}
    path = write_netcdf(tmp_path / "data.nc", "f8", attributes, [4], 2)
    field = hashfold.open_dataset(path).field
    assert (field[:1].dt.day.item(), field.isnull().values.tolist()) == (5, [False, True])
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("x", "i4", "x")[0] = 1
        file["x"].setncatts(attributes)
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"data\.nc, variable 'x'.*unwritten"):
        hashfold.open_dataset(path)


def test_unwritten_duration_is_missing(tmp_path: Path) -> None:
    path = write_netcdf(tmp_path / "data.nc", "f8", {"units": "days"}, [4], 2)
    expected = np.array([4, "NaT"], "m8[D]")
    np.testing.assert_array_equal(read_field(path, decode_timedelta=True), expected)


def write_zarr(path: Path, dtype: str, name: str = "field") -> Path:
    """zarr-python omits the first chunk, which holds only zeros."""
    options: dict[str, Any] = {"fill_value": None, "attributes": {"_ARRAY_DIMENSIONS": ["x"]}}
    group = zarr.open_group(path, zarr_format=2)
    group.create_array(name, shape=(4,), chunks=(2,), dtype=dtype, **options)[:] = [0, 0, 1, 2]
    return path


def test_absent_zarr_chunk_without_a_fill_value(tmp_path: Path) -> None:
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"floats, variable 'field'.*null"):
        hashfold.open_dataset(write_zarr(tmp_path / "floats", "f4"))
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"labels, variable 'x'.*absent"):
        hashfold.open_dataset(write_zarr(tmp_path / "labels", "i4", "x"))
    path = write_zarr(tmp_path / "integers", "i4")
    (path / "field/.DS_Store").touch()
    with pytest.warns(UserWarning, match="1 of the 2 chunks.*fill value"):
        assert read_field(path).tolist() == [0, 0, 1, 2]
    (path / "field/0.0a1b.partial").touch()
    with pytest.warns(UserWarning, match="1 of the 2 chunks.*interrupted"):
        np.testing.assert_array_equal(read_field(path), [nan, nan, 1, 2])


@pytest.mark.parametrize("is_in_memory", [False, True])
def test_write_through_a_mapping_is_noticed(
    tmp_path: Path, is_in_memory: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if is_in_memory:
        if not Path("/dev/shm").is_dir():
            pytest.skip("there is no tmpfs at /dev/shm")
        monkeypatch.setattr("hashfold.arrays.input.versions.MIN_FILE_AGE_SECONDS", 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm" if is_in_memory else tmp_path) as directory:
        attributes = {"scale_factor": 0.25}
        path = write_netcdf(
            Path(directory, "a.nc"), "i2", attributes, [8], 1, True, "NETCDF3_64BIT_OFFSET"
        )
        with path.open("r+b") as stream, mmap.mmap(stream.fileno(), 0) as mapping:
            offset = mapping.find(np.array(0.25, ">f8").tobytes())
            for scale in (0.5, 2, 3):
                mapping[offset : offset + 8] = np.array(scale, ">f8").tobytes()
                assert read_field(path) == 8 * scale
            dataset = hashfold.open_dataset(path)
            mapping[offset : offset + 8] = np.array(4, ">f8").tobytes()
            with pytest.raises(hashfold.InvalidInputError, match=r"a\.nc changed after"):
                dataset.compute()


def test_classic_name_may_include_its_terminator(tmp_path: Path) -> None:
    path = write_netcdf(tmp_path / "data.nc", "f8", {}, [1, 2], file_format="NETCDF3_CLASSIC")
    path.write_bytes(path.read_bytes().replace(b"\x05field\x00", b"\x06field\x00"))
    xr.testing.assert_equal(
        hashfold.open_dataset(path).compute(), xr.load_dataset(path, engine="scipy")
    )


def test_lost_zarr_chunk_is_an_error_where_the_store_shows_the_loss(tmp_path: Path) -> None:
    values = write_and_open(tmp_path / "data.nc", np.array([0, 0, 1, 2]), chunks=2).rename("field")
    values.to_zarr(tmp_path / "result")
    assert read_field(tmp_path / "result").tolist() == [0, 0, 1, 2]
    # Another writer may omit the chunks that it appends.
    xr.Dataset({"field": ("x0", [0, 0])}).to_zarr(tmp_path / "result", append_dim="x0")
    with pytest.warns(UserWarning, match="1 of the 3 chunks"):
        assert read_field(tmp_path / "result").tolist() == [0, 0, 1, 2, 0, 0]
    (tmp_path / "result/field/c/1").unlink()
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"'field'.*chunk c/1 as written"):
        hashfold.open_dataset(tmp_path / "result")

    dataset = xr.Dataset({"field": ("x", [7, 8, 9], {"actual_range": [7, 9]})}, {"x": [1, 2, 3]})
    for name, message in (("field", "actual_range"), ("x", "not monotonic")):
        dataset.to_zarr(tmp_path / name, encoding={name: {"chunks": (2,)}})
        (tmp_path / name / name / "c/1").unlink()
        with pytest.raises(hashfold.UnsupportedFormatError, match=f"'{name}'.*{message}"):
            hashfold.open_dataset(tmp_path / name)


def test_unknown_file_system_is_trusted_only_if_it_tracks_mapped_writes(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """An overlay on tmpfs, for example, has a type of its own."""
    if not Path("/dev/shm").is_dir():
        pytest.skip("there is no tmpfs at /dev/shm")
    monkeypatch.setattr(versions, "MIN_FILE_AGE_SECONDS", 0)
    monkeypatch.setattr(versions, "_verdicts_by_device", {})
    monkeypatch.setattr(versions, "find_file_system_type", lambda _: "overlay")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        attributes = {"scale_factor": 0.25}
        path = write_netcdf(
            Path(directory, "a.nc"), "i2", attributes, [8], 1, True, "NETCDF3_CLASSIC"
        )
        with path.open("r+b") as stream, mmap.mmap(stream.fileno(), 0) as mapping:
            offset = mapping.find(np.array(0.25, ">f8").tobytes())
            for scale in (0.5, 2):
                mapping[offset : offset + 8] = np.array(scale, ">f8").tobytes()
                assert read_field(path) == 8 * scale


def read_directory(path: Path) -> dict[Path, bytes]:
    return {item.relative_to(path): item.read_bytes() for item in path.rglob("*") if item.is_file()}


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_foreign_store_with_a_lost_chunk_has_the_bytes_of_an_intact_one(
    tmp_path: Path, zarr_format: int
) -> None:
    """So no reader can refuse the first, and accept the second."""
    for name, values in {"damaged": [1, 2, 3, 4], "intact": [1, 2, 0, 0]}.items():
        xr.Dataset({"field": ("x", values)}).to_zarr(
            tmp_path / name, zarr_format=zarr_format, encoding={"field": {"chunks": [2]}}
        )
    (tmp_path / "damaged/field" / ("1" if zarr_format == 2 else "c/1")).unlink()
    assert read_directory(tmp_path / "damaged") == read_directory(tmp_path / "intact")


@pytest.mark.parametrize(
    ("file_format", "layout"), [("NETCDF3_CLASSIC", {}), ("NETCDF4", {"chunksizes": [4]})]
)
def test_file_with_skipped_values_has_the_bytes_of_a_complete_one(
    tmp_path: Path, file_format: str, layout: Any
) -> None:
    """So no reader can refuse the first, and accept the second."""
    path = write_netcdf(tmp_path / "a.nc", "f4", {}, [280, 281], 4, False, file_format, **layout)
    values = read_field(path, mask_and_scale=False).tolist()
    other = write_netcdf(tmp_path / "b.nc", "f4", {}, values, 4, False, file_format, **layout)
    assert path.read_bytes() == other.read_bytes()
