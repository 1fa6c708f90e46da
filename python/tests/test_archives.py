"""Each format's values are those of its reference reader."""

import json
import struct
import zlib
from pathlib import Path
from typing import Any
from unittest.mock import create_autospec

import hashfold
import numcodecs
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from hashfold.arrays.array import LazyArray
from hashfold.arrays.input.listing import Matcher
from support import create_dataset

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]


def assert_same_dataset(actual: xr.Dataset, expected: xr.Dataset, tolerance: float = 0) -> None:
    for name, variable in expected.items():
        assert isinstance(actual[name].data, LazyArray) and actual[name].dtype == variable.dtype
    xr.testing.assert_allclose(actual.compute(), expected, rtol=0, atol=tolerance)


def list_source_files(dataset: xr.Dataset) -> set[str]:
    return {Path(path).name for path in hashfold.build_graph(dataset)._file_versions}


FILTERS = [
    ("i4", [numcodecs.Delta("i4")]),
    ("i8", [numcodecs.Delta("i8", "i2"), numcodecs.Shuffle(2)]),
    ("f4", [numcodecs.Quantize(2, "f4"), numcodecs.Delta("f4")]),
    ("f8", [numcodecs.Quantize(1, "f8"), numcodecs.AsType("f4", "f8")]),
    ("f4", [numcodecs.FixedScaleOffset(250, 30, "f4", "u2"), numcodecs.Delta("u2")]),
    ("i2", [numcodecs.AsType("f8", "i2")]),
    ("?", [numcodecs.PackBits()]),
]


@pytest.mark.parametrize(("dtype", "filters"), FILTERS)
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_zarr_filters_agree_with_zarr(
    tmp_path: Path, dtype: str, filters: list[Any], zarr_format: int
) -> None:
    import zarr
    from zarr.codecs import numcodecs as wrappers

    values = create_dataset(20).tas.fillna(280).values
    values = values > 288 if dtype == "?" else values.astype(dtype)
    options: dict[str, Any] = {"attributes": {"_ARRAY_DIMENSIONS": ["t", "y", "x"]}}
    if zarr_format == 3:
        configurations = [(type(item).__name__, item.get_config()) for item in filters]
        filters = [getattr(wrappers, n)(**item) for n, item in configurations if n != "Shuffle"]
        options = {"dimension_names": ["t", "y", "x"]}
    group = zarr.open_group(tmp_path / "store", mode="w", zarr_format=zarr_format)  # type: ignore[arg-type]
    array = group.create_array(
        "field", shape=values.shape, dtype=dtype, chunks=(7, 5, 9), filters=filters, **options
    )
    array[...] = values
    actual = hashfold.open_dataset(tmp_path / "store", mask_and_scale=False).field
    np.testing.assert_array_equal(actual.values, array[...], strict=True)


@pytest.mark.parametrize(
    "packing", ["simple", "complex", "complex_spatial_differencing", "ccsds", "jpeg"]
)
def test_grib_agrees_with_cfgrib(tmp_path: Path, packing: str) -> None:
    import eccodes

    path, fields = tmp_path / "era5.grib2", create_dataset(6, (31, 16)).tas.values.astype("f8")
    fields[1], fields[2] = np.nan_to_num(fields[1], nan=280), 273.5
    with path.open("wb") as file:
        for index, field in enumerate(fields[:5]):
            message = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
            keys = {"dataDate": 20200101 + index // 2, "level": 500 + index % 2, "bitmapPresent": 1}
            keys |= {"bitsPerValue": 16, "decimalScaleFactor": index % 3}
            eccodes.codes_set_key_vals(
                message, keys | {"alternativeRowScanning": int(packing == "ccsds")}
            )
            eccodes.codes_set(message, "packingType", f"grid_{packing}")
            eccodes.codes_set_values(message, np.nan_to_num(field, nan=9999).ravel())
            eccodes.codes_write(message, file)
            eccodes.codes_release(message)
    expected = xr.open_dataset(path, engine="cfgrib", indexpath="")
    for _ in ("parsed", "cached"):
        assert_same_dataset(hashfold.open_dataset(path), expected, 1e-4)
    assert list_source_files(hashfold.open_dataset(path)) == {
        item.name for item in tmp_path.iterdir()
    }
    undecoded = xr.open_dataset(path, engine="cfgrib", indexpath="", decode_cf=False)
    actual = hashfold.open_dataset(path, decode_cf=False).compute()
    xr.testing.assert_allclose(actual, undecoded, rtol=0, atol=1e-4)
    options = {"filter_by_keys": {"level": 501}}
    assert hashfold.open_dataset(path, backend_kwargs=options).t.shape == (2, 31, 16)


@pytest.mark.parametrize("encoding", ["PNG", "COMPLEX_PACKING"])
def test_grib_of_another_writer_agrees_with_its_reader(tmp_path: Path, encoding: str) -> None:
    """The ecCodes on PyPI cannot write PNG, and GDAL marks missing values without a bitmap."""
    import rasterio

    values = np.nan_to_num(create_dataset(1, (31, 16)).tas.values, nan=9999)
    profile = {"driver": "GRIB", "count": 1, "height": 31, "width": 16, "crs": "EPSG:4326"}
    profile |= {"dtype": "float32", "transform": rasterio.Affine(0.5, 0, 10, 0, -0.5, 50)}
    profile |= {"data_encoding": encoding, "decimal_scale_factor": 2}
    nodata, path = None if encoding == "PNG" else 9999, tmp_path / "field.grib2"
    with rasterio.open(path, "w", nodata=nodata, **profile) as image:
        image.write(values)
    with rasterio.open(path) as image:
        expected = image.read(1, masked=True).filled(np.nan)
    [actual] = hashfold.open_dataset(path).values()
    np.testing.assert_allclose(actual.sortby("latitude", ascending=False).values, expected, 1e-6)


@pytest.mark.parametrize("value", [0, 273.5])
def test_constant_grib_field_of_another_writer_agrees_with_cfgrib(
    tmp_path: Path, value: float
) -> None:
    import rasterio

    profile = {"driver": "GRIB", "count": 1, "height": 31, "width": 16, "crs": "EPSG:4326"}
    profile |= {"dtype": "float32", "transform": rasterio.Affine(0.5, 0, 10, 0, -0.5, 50)}
    path = tmp_path / "rain.grib2"
    with rasterio.open(path, "w", data_encoding="COMPLEX_PACKING", **profile) as image:
        image.write(np.full((1, 31, 16), value, "f4"))
    expected = xr.open_dataset(path, engine="cfgrib", indexpath="")
    assert_same_dataset(hashfold.open_dataset(path), expected)


@pytest.mark.parametrize("packing", ["complex", "jpeg"])
def test_wholly_missing_grib_field_is_nan(tmp_path: Path, packing: str) -> None:
    import eccodes

    fields = np.stack([np.arange(496.0), np.full(496, 9999)])
    with (tmp_path / "era5.grib2").open("wb") as file:
        for index, field in enumerate(fields):
            message = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
            eccodes.codes_set_key_vals(message, {"level": 500 + index, "bitmapPresent": 1})
            eccodes.codes_set(message, "bitsPerValue", 16)
            eccodes.codes_set_values(message, fields[0])
            eccodes.codes_set(message, "packingType", f"grid_{packing}")
            eccodes.codes_set_values(message, field)
            eccodes.codes_write(message, file)
            eccodes.codes_release(message)
    actual = hashfold.open_dataset(tmp_path / "era5.grib2").t.sortby("isobaricInhPa").values
    np.testing.assert_array_equal(actual.reshape(2, -1), np.where(fields == 9999, np.nan, fields))


def create_grib_sections(
    parameter: int, packing: str, phase: int = 0, **keys: int
) -> dict[int, bytes]:
    """By number, the sections of a field that lacks every third point, from `phase` on."""
    import eccodes

    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    eccodes.codes_set_key_vals(handle, {"paramId": parameter, "bitmapPresent": 1})
    eccodes.codes_set(handle, "bitsPerValue", 12)
    eccodes.codes_set_values(handle, np.arange(496.0))
    eccodes.codes_set(handle, "packingType", f"grid_{packing}")
    values = np.arange(496.0) + parameter
    eccodes.codes_set_values(handle, np.where(np.arange(496) % 3 != phase, values, 9999))
    for key, value in keys.items():
        eccodes.codes_set(handle, key, value)
    message, offset, sections = eccodes.codes_get_message(handle), 16, {}
    eccodes.codes_release(handle)
    while message[offset:] != b"7777":
        size = int.from_bytes(message[offset : offset + 4])
        sections[message[offset + 4]] = message[offset : offset + size]
        offset += size
    return sections


def assert_message_agrees_with_cfgrib(path: Path, sections: list[bytes]) -> xr.Dataset:
    body = b"".join(sections)
    path.write_bytes(b"GRIB\xff\xff\0\2" + (len(body) + 20).to_bytes(8) + body + b"7777")
    expected = xr.load_dataset(path, engine="cfgrib", indexpath="")
    assert_same_dataset(hashfold.open_dataset(path), expected, 1e-4)
    return expected


@pytest.mark.parametrize(
    ("bit_count", "depth"), [(1, 1), (2, 2), (4, 4), (5, 8), (8, 8), (12, 16), (20, 24), (25, 32)]
)
def test_grib_png_packing_has_the_depth_of_its_image(
    tmp_path: Path, bit_count: int, depth: int
) -> None:
    """ecCodes rounds the depth up to bytes. GDAL writes smaller ones, whose rows are padded."""

    def create_png_chunk(kind: bytes, body: bytes) -> bytes:
        return len(body).to_bytes(4) + kind + body + zlib.crc32(kind + body).to_bytes(4)

    values = np.arange(496) * 7919 % (1 << min(bit_count, 24))
    bits = (values[:, None] >> np.arange(depth)[::-1] & 1).reshape(16, -1)
    rows = b"".join(b"\0" + row.tobytes() for row in np.packbits(bits, axis=1))
    color_type = {24: 2, 32: 6}.get(depth, 0)
    header = struct.pack(">IIBBxxx", 31, 16, 8 if color_type else depth, color_type)
    chunks = {b"IHDR": header, b"IDAT": zlib.compress(rows), b"IEND": b""}
    image = b"\x89PNG\r\n\x1a\n" + b"".join(map(create_png_chunk, chunks, chunks.values()))
    sections = create_grib_sections(130, "simple")
    sections[5] = struct.pack(">IBIHfhhBx", 21, 5, 496, 41, 0, 0, 0, bit_count)
    sections[6] = struct.pack(">IBB", 6, 6, 255)
    sections[7] = struct.pack(">IB", len(image) + 5, 7) + image
    body = b"".join(sections.values())
    path = tmp_path / "field.grib2"
    path.write_bytes(b"GRIB\xff\xff\0\2" + (len(body) + 20).to_bytes(8) + body + b"7777")
    np.testing.assert_array_equal(hashfold.open_dataset(path).t.values.ravel(), values)


@pytest.mark.parametrize(
    ("packing", "bit_count", "keys"),
    [
        ("ccsds", 16, {"ccsdsFlags": 10}),
        ("ccsds", 20, {"ccsdsFlags": 8}),
        ("jpeg", 16, {"typeOfCompressionUsed": 1, "targetCompressionRatio": 4}),
    ],
)
def test_grib_compression_options_agree_with_cfgrib(
    tmp_path: Path, packing: str, bit_count: int, keys: dict[str, int]
) -> None:
    import eccodes

    values = np.arange(496) // 37 % 5 * 1.7
    message = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    eccodes.codes_set_values(message, values)
    for key, value in {"packingType": f"grid_{packing}", "bitsPerValue": bit_count, **keys}.items():
        eccodes.codes_set(message, key, value)
    eccodes.codes_set_values(message, values)
    (path := tmp_path / "field.grib2").write_bytes(eccodes.codes_get_message(message))
    eccodes.codes_release(message)
    expected = xr.load_dataset(path, engine="cfgrib", indexpath="")
    assert_same_dataset(hashfold.open_dataset(path), expected, 1e-3)


@pytest.mark.parametrize(
    "packing", ["simple", "complex", "complex_spatial_differencing", "ccsds", "jpeg"]
)
def test_grib_field_of_integers_agrees_with_cfgrib(tmp_path: Path, packing: str) -> None:
    sections = create_grib_sections(165, packing, typeOfOriginalFieldValues=1)
    assert sections[5][20] == 1
    assert_message_agrees_with_cfgrib(tmp_path / "wind.grib2", list(sections.values()))


def test_grib_field_reuses_the_last_bitmap_of_its_message(tmp_path: Path) -> None:
    phases = {165: 0, 166: 1, 207: 1, 260260: 1}
    first, *others = (create_grib_sections(key, "simple", phase) for key, phase in phases.items())
    sections, bitmaps = list(first.values()), [others[0][6], *[b"\0\0\0\6\6\xfe"] * 2]
    for field, bitmap in zip(others, bitmaps, strict=True):
        sections += [field[4], field[5], bitmap, field[7]]
    assert len(assert_message_agrees_with_cfgrib(tmp_path / "wind.grib2", sections)) == 4


TILES = {"tiled": True, "blockxsize": 16, "blockysize": 32}
TIFF_LAYOUTS: list[tuple[str, dict[str, Any]]] = [
    ("uint16", {"compress": "deflate", "predictor": 2, "nodata": 288, **TILES}),
    ("int16", {"compress": "lzw", "blockysize": 7, "interleave": "band", "predictor": 2}),
    ("float32", {"compress": "zstd", "predictor": 3, "blockysize": 7, "nodata": np.nan}),
    ("float64", {"compress": "lzw", "predictor": 3, "nodata": -9999, "sparse_ok": True, **TILES}),
    ("float32", {"blockysize": 9, "endianness": "big", "bigtiff": "yes", "nodata": -9999}),
    ("uint8", {"photometric": "rgb", "alpha": "yes", "compress": "lzw"}),
    ("int32", {"driver": "COG", "nodata": 0}),
    ("float32", {"nbits": 16, "nodata": 0}),
]


@pytest.mark.parametrize(("dtype", "options"), TIFF_LAYOUTS)
def test_geotiff_agrees_with_rioxarray(tmp_path: Path, dtype: str, options: dict[str, Any]) -> None:
    import rasterio

    values = create_dataset(4, (45, 37)).tas.values.copy()
    values[:, :32, :16] = np.nan
    values = np.nan_to_num(values, nan=options.get("nodata", 0)).astype(
        "i4" if "int" in dtype else "f4"
    )
    profile = {"driver": "GTiff", "count": 4, "height": 45, "width": 37, "crs": "EPSG:4326"}
    transform, path = rasterio.Affine(0.5, 0, 10, 0, -0.5, 50), tmp_path / "scene.tif"
    with rasterio.open(path, "w", dtype=dtype, transform=transform, **profile | options) as image:
        image.write(values.astype(dtype))
        if "int16" in dtype:
            image.scales, image.offsets = (0.1, 1, 2, 3), (5, 0, 0, 1)
    for is_decoded in (True, False):
        expected = xr.open_dataset(path, engine="rasterio", mask_and_scale=is_decoded)
        actual = hashfold.open_dataset(path, mask_and_scale=is_decoded)
        assert_same_dataset(actual, expected)
        assert actual.band_data.rio.crs == expected.band_data.rio.crs


@pytest.mark.parametrize("band", [0, 1])
@pytest.mark.parametrize(("dtype", "unsigned"), [("int16", "true"), ("uint8", "false")])
def test_geotiff_follows_its_unsigned_tag(
    tmp_path: Path, dtype: str, unsigned: str, band: int
) -> None:
    import rasterio

    profile = {"driver": "GTiff", "count": 1, "height": 2, "width": 2, "nodata": 7}
    with rasterio.open(path := tmp_path / "scene.tif", "w", dtype=dtype, **profile) as image:
        image.write(np.array([[[-2, 7], [1, -100]]]).astype(dtype))
        image.update_tags(band, _Unsigned=unsigned)
    for is_decoded in (True, False):
        expected = xr.open_dataset(path, engine="rasterio", mask_and_scale=is_decoded)
        assert_same_dataset(hashfold.open_dataset(path, mask_and_scale=is_decoded), expected)


def test_lossy_geotiff_is_refused(tmp_path: Path) -> None:
    import rasterio

    profile = {"driver": "GTiff", "count": 1, "height": 16, "width": 16, "compress": "jpeg"}
    with rasterio.open(tmp_path / "scene.tif", "w", dtype="uint8", **profile) as image:
        image.write(np.ones((1, 16, 16), "u1"))
    with pytest.raises(hashfold.UnsupportedFormatError, match="JPEG"):
        hashfold.open_dataset(tmp_path / "scene.tif")


def test_references_read_the_original_files(tmp_path: Path) -> None:
    import kerchunk.combine
    import kerchunk.hdf

    dataset, parts = create_dataset(20), []
    # kerchunk includes these small chunks in the references.
    dataset.tas[:5] = 280
    encoding = {"tas": {"chunksizes": (5, 6, 20), "zlib": True, "shuffle": True}}
    for start in (0, 10):
        path = tmp_path / f"{start}.nc"
        dataset.isel(time=slice(start, start + 10)).to_netcdf(path, encoding=encoding)
        parts.append(kerchunk.hdf.SingleHdf5ToZarr(str(path)).translate())
    combiner = kerchunk.combine.MultiZarrToZarr(
        parts, concat_dims="time", coo_map={"time": "cf:time"}, identical_dims=["lat", "lon"]
    )
    (tmp_path / "references.json").write_text(json.dumps(combiner.translate()))
    actual = hashfold.open_dataset(tmp_path / "references.json")
    assert_same_dataset(
        actual, xr.open_dataset(str(tmp_path / "references.json"), engine="kerchunk")
    )
    np.testing.assert_array_equal(actual.tas.values, dataset.tas)
    assert list_source_files(actual) == {"0.nc", "10.nc"}


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"compression": "zstd", "data_page_version": "2.0", "data_page_size": 100},
        {"compression": "gzip", "use_dictionary": False},
        {"compression": None, "use_byte_stream_split": ["t"], "use_dictionary": ["station"]},
    ],
)
def test_parquet_agrees_with_pandas(tmp_path: Path, options: dict[str, Any]) -> None:
    values = create_dataset(9).tas.values.ravel()
    numbers = np.random.default_rng(0).integers(-20, 20, len(values)) * 3
    table = pd.DataFrame({"t": values, "station": numbers, "name": numbers.astype(str)})
    table = table.assign(flags=numbers.astype("u4"), is_land=numbers > 0, code=numbers.astype("i1"))
    table["count"] = table.station.astype("Int64").where(numbers > 0)
    table.to_parquet(tmp_path / "stations.parquet", row_group_size=400, **options)
    actual = hashfold.open_dataset(tmp_path / "stations.parquet")
    expected = table.astype({"count": "f8"}).to_xarray().drop_vars("index").set_coords("name")
    assert_same_dataset(actual.drop_vars("name"), expected.drop_vars("name"))
    assert actual.name.values.tolist() == table.name.tolist()
    means = actual.groupby("station").mean().t
    xr.testing.assert_allclose(means.compute(), table.groupby("station").t.mean().to_xarray())


@pytest.mark.parametrize("write_statistics", [True, False])
def test_parquet_nulls_stay_missing(tmp_path: Path, write_statistics: bool) -> None:
    path = tmp_path / "stations.parquet"
    table = pd.DataFrame({"source": [{"code": 7}] * 4, "source.code": [0.5, 1.5, 2.5, 3.5]})
    table["region"] = pd.Categorical(["north", None, "south", "north"])
    table["is_land"] = pd.array([False, True, None, False], "boolean")
    table["depth"], table["code"] = pd.array([1, 2, 3, None], "Int16"), np.arange(4, dtype="i2")
    table.to_parquet(path, row_group_size=2, write_statistics=write_statistics)
    actual = hashfold.open_dataset(path)
    assert actual.region.fillna("none").values.tolist() == ["north", "none", "south", "north"]
    expected = table.astype({"is_land": "f8", "depth": "f8"})
    for name in ("source.code", "is_land", "depth", "code"):
        np.testing.assert_array_equal(actual[name].values, expected[name].to_numpy(), strict=True)


@pytest.mark.parametrize(
    ("dtype", "value"), [("Int64", 2**53 + 1), ("Int64", -(2**53) - 1), ("UInt64", 2**64 - 1)]
)
@pytest.mark.parametrize("name", ["code", "index"])
def test_large_parquet_integer_beside_a_null_is_not_rounded(
    tmp_path: Path, dtype: str, value: int, name: str
) -> None:
    """The column `index` is loaded on the client."""
    for path, item in [("exact.parquet", 2**53 - 1), ("large.parquet", value)]:
        pd.DataFrame({name: pd.array([item, None], dtype)}).to_parquet(tmp_path / path)
    actual = hashfold.open_dataset(tmp_path / "exact.parquet")[name].values
    np.testing.assert_array_equal(actual, [2**53 - 1, np.nan])
    with pytest.raises(hashfold.HashfoldError, match=r"must be below 2\^53"):
        hashfold.open_dataset(tmp_path / "large.parquet").compute()


def test_partitioned_parquet_is_refused_with_a_pattern_that_opens(tmp_path: Path) -> None:
    pd.DataFrame({"year": [1, 1, 2], "t": [1.0, 2, 3]}).to_parquet(tmp_path, partition_cols="year")
    with pytest.raises(hashfold.InvalidInputError, match="Hive-partitioned Parquet"):
        hashfold.open_dataset(tmp_path)
    table = hashfold.open_dataset(tmp_path / "**/*.parquet", concat_dim="index")
    assert table.t.values.tolist() == [1, 2, 3]


def test_parquet_page_with_a_wrong_checksum_is_refused(tmp_path: Path) -> None:
    table = pd.DataFrame({"t": np.arange(0.5, 100), "name": [f"station {i}" for i in range(100)]})
    contents = table.to_parquet(compression=None, row_group_size=30, write_page_checksum=True)
    (tmp_path / "intact.parquet").write_bytes(contents)
    assert float(hashfold.open_dataset(tmp_path / "intact.parquet").t.mean()) == 50
    for name, value in [("t", np.float64(70.5).tobytes()), ("name", b"station 70")]:
        path = tmp_path / f"{name}.parquet"
        path.write_bytes(contents.replace(value, bytes([value[0] ^ 1]) + value[1:]))
        with pytest.raises(hashfold.HashfoldError, match="checksum"):
            hashfold.open_dataset(path).compute()


@pytest.mark.parametrize("name", ["year", "index", None])
def test_parquet_range_index_is_a_column_like_any_index(tmp_path: Path, name: str | None) -> None:
    years = pd.RangeIndex(1990, 2000, 2, name=name)
    for path, index in [("range.parquet", years), ("column.parquet", pd.Index(years.to_numpy()))]:
        pd.DataFrame({"t": 280.0}, index.rename(name)).to_parquet(tmp_path / path)
    expected = hashfold.open_dataset(tmp_path / "column.parquet").compute()
    for _ in ("parsed", "cached"):
        actual = hashfold.open_dataset(tmp_path / "range.parquet")
        xr.testing.assert_identical(actual.compute(), expected)


@pytest.mark.parametrize("starts", [(0, 3), (3, 0), (0, 0, 3), (0, 0)])
def test_index_of_parquet_files_is_complete_or_absent(tmp_path: Path, starts: Any) -> None:
    for index, start in enumerate(starts):
        frame = pd.DataFrame({"t": 280.0}, pd.RangeIndex(start, start + 3))
        frame.to_parquet(tmp_path / f"{index}.parquet")
    for preprocess, offsets in [(None, [0, 1, 2]), (lambda x: x.isel(index=[1, 2]), [1, 2])]:
        actual = hashfold.open_dataset(
            tmp_path / "*.parquet", concat_dim="index", preprocess=preprocess
        )
        expected = xr.Dataset({"t": ("index", [280.0] * len(starts) * len(offsets))})
        if any(starts):
            expected["__index_level_0__"] = "index", np.add.outer(starts, offsets).ravel()
        xr.testing.assert_identical(actual.compute(), expected)
        assert actual.dtypes == expected.dtypes


@pytest.mark.parametrize(
    ("dtype", "chunk_sizes"), [("f4", None), ("i4", None), ("f4", [400]), ("i4", [400])]
)
def test_unwritten_values_are_missing_through_references(
    tmp_path: Path, dtype: str, chunk_sizes: list[int] | None
) -> None:
    import kerchunk.hdf
    import netCDF4

    with netCDF4.Dataset(tmp_path / "tas.nc", "w") as file:
        file.createDimension("time", 1000)
        file.createVariable("tas", dtype, ("time",), chunksizes=chunk_sizes)[:500] = 280
    references = kerchunk.hdf.SingleHdf5ToZarr(str(tmp_path / "tas.nc")).translate()
    (tmp_path / "tas.json").write_text(json.dumps(references))
    actual = hashfold.open_dataset(tmp_path / "tas.json").tas.values
    np.testing.assert_array_equal(actual, [280] * 500 + [np.nan] * 500)


def test_references_are_neither_stored_nor_opened_from_a_tree(tmp_path: Path) -> None:
    import kerchunk.hdf

    create_dataset(5).to_netcdf(tmp_path / "tas.nc")
    references = kerchunk.hdf.SingleHdf5ToZarr(str(tmp_path / "tas.nc")).translate()
    (tmp_path / "tas.json").write_text(json.dumps(references))
    with pytest.raises(hashfold.InvalidInputError, match="kerchunk references"):
        hashfold.store_dataset(tmp_path / "tas.json")
    url = f"hashfold://{hashfold.store_dataset(tmp_path)}/{tmp_path.name}/tas.json"
    with pytest.raises(hashfold.InvalidInputError, match="kerchunk references"):
        hashfold.open_dataset(url)


def test_stored_geotiff_keeps_the_metadata_of_its_sidecars(tmp_path: Path) -> None:
    import rasterio

    path = tmp_path / "scene.tif"
    profile = {"driver": "GTiff", "count": 1, "height": 2, "width": 2, "dtype": "int16"}
    profile |= {"transform": rasterio.Affine(1, 0, 10, 0, -1, 50), "nodata": -9999}
    with rasterio.open(path, "w", profile="BASELINE", tfw="YES", **profile) as image:
        image.write(np.array([[[-9999, 2800], [2800, 2800]]], "int16"))
        image.scales = (0.1,)
    expected = xr.open_dataset(path, engine="rasterio")
    assert expected.x[0] == 10.5 and expected.band_data.mean() == 280
    directory_url = f"hashfold://{hashfold.store_dataset(tmp_path)}/{tmp_path.name}/*.tif"
    for source in (directory_url, hashfold.store_dataset(path)):
        assert_same_dataset(hashfold.open_dataset(source), expected)


def write_image(path: Path, values: Any, **tags: str) -> None:
    import rasterio

    profile = dict(zip(("count", "height", "width"), np.shape(values), strict=True))
    with rasterio.open(path, "w", driver="GTiff", dtype="int16", **profile) as image:
        image.write(np.array(values, "int16"))
        image.update_tags(1, **tags)


def test_each_band_of_a_geotiff_has_its_own_nodata(tmp_path: Path) -> None:
    write_image(path := tmp_path / "scene.tif", [[[0, 1, -9999]]] * 3)
    band = '<PAMRasterBand band="{}"><NoDataValue>{}</NoDataValue></PAMRasterBand>'
    sidecar = f"<PAMDataset>{band.format(1, 0)}{band.format(2, -9999)}</PAMDataset>"
    (tmp_path / "scene.tif.aux.xml").write_text(sidecar)
    assert_same_dataset(hashfold.open_dataset(path), xr.open_dataset(path, engine="rasterio"))
    assert hashfold.open_dataset(path, mask_and_scale={"band_data": False}).band_data.dtype == "i2"


def test_valid_range_of_a_geotiff_masks_no_derived_result(tmp_path: Path) -> None:
    write_image(tmp_path / "scene.tif", [[[15000, 14000]]], valid_range="7500, 30000")
    (hashfold.open_dataset(tmp_path / "scene.tif").band_data - 14000).to_netcdf(tmp_path / "a.nc")
    assert hashfold.open_dataset(tmp_path / "a.nc").band_data.values.tolist() == [[[1000, 0]]]


def assert_references_are_ambiguous(path: Path, references: Any, inlines_later: bool) -> None:
    """A NetCDF-3 file with the same references as `path` has other missing values in `tas`."""
    import kerchunk.netCDF3
    import kerchunk.utils
    import netCDF4

    raw = xr.load_dataset(path, decode_cf=False).tas
    other_path = path.with_name("other.nc")
    with netCDF4.Dataset(other_path, "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("year", raw.size)
        variable = file.createVariable("tas", raw.dtype, ("year",), fill_value=raw.values[0])
        variable[:] = raw.values
        variable.missing_value = raw.attrs.get("missing_value", raw.attrs.get("_FillValue"))
    if inlines_later:
        other = kerchunk.netCDF3.NetCDF3ToZarr(str(other_path), inline_threshold=0).translate()
        other = kerchunk.utils.consolidate(kerchunk.utils.do_inline(other["refs"], 100))
    else:
        other = kerchunk.netCDF3.NetCDF3ToZarr(str(other_path)).translate()
    assert other == references
    assert hashfold.open_dataset(path).tas.notnull().values[0]
    assert hashfold.open_dataset(other_path).tas.isnull().values[0]


# kerchunk includes a short variable in the references.
@pytest.mark.parametrize("has_other_variable", [False, True])
@pytest.mark.parametrize(("fill_value", "length"), [(None, 3), (None, 1000), (-1, 1000)])
def test_references_to_netcdf_3_keep_all_missing_values(
    tmp_path: Path, fill_value: Any, length: int, has_other_variable: bool
) -> None:
    import kerchunk.netCDF3
    import netCDF4

    with netCDF4.Dataset(tmp_path / "tas.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createDimension("year", length)
        variable = file.createVariable("tas", "f4", ("year",), fill_value=fill_value)
        variable.missing_value = np.float32(1e20)
        variable[:2] = [280, 1e20]
        if has_other_variable:
            file.createDimension("x", 1000)
            file.createVariable("area", "f4", ("x",))[:] = 1
    references = kerchunk.netCDF3.NetCDF3ToZarr(str(tmp_path / "tas.nc")).translate()
    (tmp_path / "tas.json").write_text(json.dumps(references))
    if length == 3 and not has_other_variable:
        assert_references_are_ambiguous(tmp_path / "tas.nc", references, inlines_later=False)
        with pytest.raises(hashfold.UnsupportedFormatError, match="inline_threshold=0"):
            hashfold.open_dataset(tmp_path / "tas.json")
        return
    actual = hashfold.open_dataset(tmp_path / "tas.json").tas.values
    np.testing.assert_array_equal(actual, [280] + [np.nan] * (length - 1))


def assert_inlined_values_match_file(
    path: Path, dtype: str, fill_value: Any, missing_value: Any, has_referenced_variable: bool
) -> None:
    """`path` becomes a NetCDF-3 file if its suffix is `.nc3`, and a NetCDF-4 file otherwise."""
    import kerchunk.hdf
    import kerchunk.netCDF3
    import netCDF4

    is_classic = path.suffix == ".nc3"
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC" if is_classic else "NETCDF4") as file:
        file.createDimension("year", 5)
        variable = file.createVariable("tas", dtype, ("year",), fill_value=fill_value)
        if missing_value is not None:
            variable.missing_value = np.array(missing_value, dtype)
        variable[:4] = [280, -1, -2, netCDF4.default_fillvals[dtype]]
        if has_referenced_variable:
            file.createDimension("x", 1000)
            file.createVariable("area", "f4", ("x",))[:] = 1
    translator = kerchunk.netCDF3.NetCDF3ToZarr if is_classic else kerchunk.hdf.SingleHdf5ToZarr
    references = translator(str(path)).translate()
    assert isinstance(references["refs"]["tas/0"], str)
    path.with_suffix(".json").write_text(json.dumps(references))
    actual = hashfold.open_dataset(path.with_suffix(".json")).tas.values
    np.testing.assert_array_equal(actual, hashfold.open_dataset(path).tas.values)


MARKER_CASES = [
    *(("f4", fill, missing) for fill in (None, -1, np.nan) for missing in (None, -2, np.nan)),
    *(("i2", fill, missing) for fill in (None, -1) for missing in (None, -2)),
]


@pytest.mark.parametrize("name", ["tas.nc3", "tas.nc4"])
@pytest.mark.parametrize(("dtype", "fill_value", "missing_value"), MARKER_CASES)
def test_inlined_values_have_the_markers_of_the_referenced_file(
    tmp_path: Path, name: str, dtype: str, fill_value: Any, missing_value: Any
) -> None:
    assert_inlined_values_match_file(tmp_path / name, dtype, fill_value, missing_value, True)


@pytest.mark.parametrize("name", ["tas.nc3", "tas.nc4"])
@pytest.mark.parametrize(("dtype", "fill_value", "missing_value"), MARKER_CASES)
def test_references_that_name_no_file_keep_their_markers_or_are_refused(
    tmp_path: Path, name: str, dtype: str, fill_value: Any, missing_value: Any
) -> None:
    """kerchunk omits NetCDF-3's `_FillValue` beside `missing_value`, so any value may be one."""
    path = tmp_path / name
    if name == "tas.nc4" or (fill_value, missing_value) == (None, None):
        assert_inlined_values_match_file(path, dtype, fill_value, missing_value, False)
        return
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"'tas'.*inline_threshold=0"):
        assert_inlined_values_match_file(path, dtype, fill_value, missing_value, False)
    references = path.with_suffix(".json")
    assert_references_are_ambiguous(path, json.loads(references.read_text()), inlines_later=False)
    assert not hashfold.open_dataset(references, drop_variables="tas")
    unmasked = hashfold.open_dataset(references, mask_and_scale=False).tas
    assert unmasked.values[:3].tolist() == [280, -1, -2]


@pytest.mark.parametrize("is_coordinate", [False, True])
def test_inlined_variable_is_refused_unless_all_its_values_are_missing(
    tmp_path: Path, is_coordinate: bool
) -> None:
    import kerchunk.netCDF3

    def open_references(values: list[float]) -> xr.Dataset:
        dataset = xr.Dataset({"tas": ("year", values)}, {"year": [0.5, 1.5]})
        dataset = dataset.set_coords("tas") if is_coordinate else dataset
        dataset.to_netcdf(path := tmp_path / "tas.nc", format="NETCDF3_CLASSIC")
        references = kerchunk.netCDF3.NetCDF3ToZarr(str(path)).translate()
        (tmp_path / "tas.json").write_text(json.dumps(references))
        return hashfold.open_dataset(tmp_path / "tas.json").compute()

    assert open_references([np.nan, np.nan]).tas.isnull().all()
    with pytest.raises(hashfold.UnsupportedFormatError, match="inline_threshold=0"):
        open_references([np.nan, 1])


@pytest.mark.parametrize("inline_threshold", [0, 100])
@pytest.mark.parametrize(
    "limits",
    [
        {"valid_range": np.array([0, 100], "i2")},
        {"valid_min": np.int16(10)},
        {"valid_range": np.array([0, 1], "f4")},
    ],
)
def test_references_to_netcdf_3_keep_the_type_of_a_valid_range(
    tmp_path: Path, inline_threshold: int, limits: dict[str, Any]
) -> None:
    import kerchunk.netCDF3

    ice = ("x", np.array([0, 50, 100, 254], "i2"), limits | {"scale_factor": 0.01})
    xr.Dataset({"ice": ice}).to_netcdf(path := tmp_path / "ice.nc", format="NETCDF3_CLASSIC")
    translator = kerchunk.netCDF3.NetCDF3ToZarr(str(path), inline_threshold=inline_threshold)
    path.with_suffix(".json").write_text(json.dumps(translator.translate()))
    expected = hashfold.open_dataset(path).ice.values
    assert np.isnan(expected).sum() == 1
    actual = hashfold.open_dataset(path.with_suffix(".json")).ice.values
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("inline_threshold", [0, 100])
@pytest.mark.parametrize("attributes", [{}, {"_FillValue": np.int32(0)}])
def test_references_to_hdf5_mask_zeros_only_as_the_file_does(
    tmp_path: Path, inline_threshold: int, attributes: dict[str, Any]
) -> None:
    import h5py
    import kerchunk.hdf

    with h5py.File(path := tmp_path / "count.h5", "w") as file:
        file.create_dataset("count", data=np.array([0, 3, 0], "i4")).attrs.update(attributes)
    translator = kerchunk.hdf.SingleHdf5ToZarr(str(path), inline_threshold=inline_threshold)
    (references := path.with_suffix(".json")).write_text(json.dumps(translator.translate()))
    if inline_threshold:
        with pytest.raises(hashfold.UnsupportedFormatError, match="inline_threshold=0"):
            hashfold.open_dataset(references)
    else:
        expected = [np.nan, 3, np.nan] if attributes else [0, 3, 0]
        np.testing.assert_array_equal(hashfold.open_dataset(references)["count"].values, expected)


def open_references(directory: Path, references: Any) -> xr.Dataset:
    (path := directory / "references.json").write_text(json.dumps(references))
    return hashfold.open_dataset(path)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_references_keep_the_marker_0_of_their_author(tmp_path: Path, engine: Any) -> None:
    import kerchunk.hdf

    dataset = xr.Dataset({"flag": ("x", np.arange(1000, dtype="i2") % 3)})
    dataset.to_netcdf(path := tmp_path / "flag.nc", engine=engine)
    references = kerchunk.hdf.SingleHdf5ToZarr(str(path)).translate()
    metadata = json.loads(references["refs"]["flag/.zarray"])
    references["refs"]["flag/.zarray"] = json.dumps(metadata | {"fill_value": 0})
    actual = open_references(tmp_path, references).flag.values
    np.testing.assert_array_equal(actual[:3], [np.nan, 1, 2])


@pytest.mark.parametrize("fill_value", [0, 3])
@pytest.mark.parametrize("length", [3, 3000])
def test_merged_references_do_not_mask_the_fill_value_of_hdf5(
    tmp_path: Path, fill_value: int, length: int
) -> None:
    import h5py
    import kerchunk.combine
    import kerchunk.hdf

    parts, expected = [], np.resize(np.array([0, 3, 0], "i4"), length)
    for name in ("first", "second"):
        with h5py.File(path := tmp_path / f"{name}.h5", "w") as file:
            file[name] = np.ones((length, 100))
            if name == "second":
                file.create_dataset("flag", data=expected, fillvalue=fill_value)
        parts.append(kerchunk.hdf.SingleHdf5ToZarr(str(path)).translate())
    actual = open_references(tmp_path, kerchunk.combine.merge_vars(parts)).flag.values
    np.testing.assert_array_equal(actual, expected)


@pytest.mark.parametrize("fill_value", [0, -1])
def test_merged_references_have_the_markers_of_each_classic_file(
    tmp_path: Path, fill_value: int
) -> None:
    import kerchunk.combine
    import kerchunk.netCDF3

    parts = []
    for name in ("tas", "uas"):
        flag = ("y", np.array([1, fill_value], "i2"), {"_FillValue": fill_value})
        dataset = xr.Dataset({name: ("x", np.arange(100.0)), f"{name}_flag": flag})
        dataset.to_netcdf(path := tmp_path / f"{name}.nc", format="NETCDF3_64BIT")
        parts.append(kerchunk.netCDF3.NetCDF3ToZarr(str(path)).translate())
    actual = open_references(tmp_path, kerchunk.combine.merge_vars(parts)).uas_flag.values
    np.testing.assert_array_equal(actual, [1, np.nan])


@pytest.mark.parametrize("evidence", ["filter", "numeric attribute", None])
def test_inlined_bytes_are_refused_only_if_they_may_be_netcdf_3(
    tmp_path: Path, evidence: str | None
) -> None:
    import kerchunk.hdf

    attributes = {"flag_values": [1, 2]} if evidence == "numeric attribute" else {}
    dataset = xr.Dataset({"tas": ("year", np.array([1, 2, -1], "i1"), attributes)})
    encoding = {"tas": {"_FillValue": -1, "zlib": evidence == "filter"}}
    dataset.to_netcdf(path := tmp_path / "tas.nc", encoding=encoding)
    references = kerchunk.hdf.SingleHdf5ToZarr(str(path)).translate()
    if evidence:
        actual = open_references(tmp_path, references).tas.values
        np.testing.assert_array_equal(actual, [1, 2, np.nan])
    else:
        assert_references_are_ambiguous(path, references, inlines_later=True)
        with pytest.raises(hashfold.UnsupportedFormatError, match="inline_threshold=0"):
            open_references(tmp_path, references)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="opening records every version")
def test_opening_references_looks_up_no_unread_file(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    metadata = {"zarr_format": 2, "shape": [100], "chunks": [1], "dtype": "<f8", "order": "C"}
    metadata |= dict.fromkeys(["compressor", "filters", "fill_value"])
    references: dict[str, Any] = {".zgroup": {"zarr_format": 2}, "tas/.zarray": metadata}
    references["tas/.zattrs"] = {"_ARRAY_DIMENSIONS": ["time"]}
    for index in range(100):
        (path := tmp_path / f"{index}.bin").write_bytes(bytes(8))
        references[f"tas/{index}"] = [str(path), 0, 8]
    find_matches = create_autospec(Matcher.find_matches, side_effect=Matcher.find_matches)
    monkeypatch.setattr(Matcher, "find_matches", find_matches)
    open_references(tmp_path, references)
    assert find_matches.call_count < 100


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_references_keep_a_float_marker_of_doubles(tmp_path: Path, file_format: Any) -> None:
    import kerchunk.hdf
    import kerchunk.netCDF3

    dataset = xr.Dataset({"tas": ("x", [1, 1e20, 2], {"missing_value": np.float32(1e20)})})
    encoding = {"tas": {"_FillValue": None}}
    dataset.to_netcdf(path := tmp_path / "tas.nc", format=file_format, encoding=encoding)
    is_hdf5 = file_format == "NETCDF4"
    translator = kerchunk.hdf.SingleHdf5ToZarr if is_hdf5 else kerchunk.netCDF3.NetCDF3ToZarr
    references = translator(str(path), inline_threshold=0).translate()
    (tmp_path / "tas.json").write_text(json.dumps(references))
    actual = hashfold.open_dataset(tmp_path / "tas.json").tas.values
    np.testing.assert_array_equal(actual, [1, np.nan, 2])


def test_referenced_file_that_changes_after_opening_is_an_error(tmp_path: Path) -> None:
    import kerchunk.combine
    import kerchunk.netCDF3

    def write_part(index: int, **attributes: str) -> Any:
        tas = (("time", "x"), np.full((1, 100), 280.0), attributes)
        path = tmp_path / f"{index}.nc"
        xr.Dataset({"tas": tas}, {"time": [index]}).to_netcdf(path, format="NETCDF3_64BIT")
        return kerchunk.netCDF3.NetCDF3ToZarr(str(path), inline_threshold=0).translate()

    combiner = kerchunk.combine.MultiZarrToZarr([*map(write_part, range(3))], concat_dims=["time"])
    (tmp_path / "tas.json").write_text(json.dumps(combiner.translate()))
    (tmp_path / "2.nc").unlink()
    tas = hashfold.open_dataset(tmp_path / "tas.json").tas
    write_part(1, history="corrected")
    assert (tas[0].values == 280).all()
    with pytest.raises(hashfold.InvalidInputError, match=r"1\.nc.* changed"):
        tas[1].compute()
    with pytest.raises(FileNotFoundError, match=r"2\.nc"):
        tas[2].compute()


def test_time_beyond_the_range_of_another_files_resolution_is_refused(tmp_path: Path) -> None:
    def open_dates(*dates: Any) -> Any:
        for index, date in enumerate(dates):
            pd.DataFrame({"end": np.array([date]), "tas": 1.0}).to_parquet(tmp_path / f"{index}")
        return hashfold.open_dataset(tmp_path / "*", concat_dim="index").end.values

    first = np.datetime64("2020-01-01", "ns")
    assert (open_dates(first, first.astype("M8[us]")) == first).all()
    with pytest.raises(hashfold.InvalidInputError, match="9999-12-31"):
        open_dates(first, np.datetime64("9999-12-31", "us"))


@pytest.mark.parametrize("method", ["open_dataset", "to_netcdf", "to_zarr"])
@pytest.mark.parametrize(
    ("first", "second"),
    [("EPSG:32632", "EPSG:3857"), ("EPSG:28992", "EPSG:32632"), ("ESRI:54009", "ESRI:54030")],
)
def test_projection_without_a_cf_name_is_compared(
    tmp_path: Path, method: str, first: str, second: str
) -> None:
    import pyproj

    def add_tile(index: int, attributes: dict[str, Any]) -> None:
        coordinates = {"x": [index if method == "open_dataset" else 0], "crs": ((), 0, attributes)}
        name = "tas" if method == "open_dataset" else f"tas_{index}"
        xr.Dataset({name: ("x", [1.0])}, coordinates).to_netcdf(path := tmp_path / f"{index}.nc")
        if method == "open_dataset":
            hashfold.open_dataset(tmp_path / "*.nc")
        else:
            getattr(hashfold.open_dataset(path), method)(tmp_path / "output", mode="a")

    add_tile(0, pyproj.CRS(first).to_cf())
    add_tile(1, {"spatial_ref": pyproj.CRS(first).to_wkt("WKT1_GDAL")})
    with pytest.raises(hashfold.InvalidInputError, match=r"grid mapping .* other parameters"):
        add_tile(2, pyproj.CRS(second).to_cf())


def combine_grid_mappings(directory: Path, *mappings: dict[str, Any]) -> xr.Dataset:
    for index, attributes in enumerate(mappings):
        variables = {"tas": ("x", [1.0], {"grid_mapping": "crs"}), "crs": ((), 0, attributes)}
        xr.Dataset(variables, {"x": [index]}).to_netcdf(directory / f"{index}.nc")
    return hashfold.open_dataset(directory / "*.nc")


@pytest.mark.parametrize("unit", ["m", "ft"])
def test_projections_with_different_axis_units_are_refused(tmp_path: Path, unit: str) -> None:
    import pyproj

    definition = "+proj=aea +lat_1=29.5 +lat_2=45.5 +datum=NAD83 +type=crs +units="
    first, second = (pyproj.CRS(definition + item) for item in ("us-ft", unit))
    combine_grid_mappings(tmp_path, first.to_cf(), {"spatial_ref": first.to_wkt("WKT1_GDAL")})
    with pytest.raises(hashfold.InvalidInputError, match=r"grid mapping .* other parameters"):
        combine_grid_mappings(tmp_path, first.to_cf(), {"spatial_ref": second.to_wkt()})


def test_projection_may_be_an_authority_code(tmp_path: Path) -> None:
    import pyproj

    mappings = pyproj.CRS(4326).to_cf(), {"spatial_ref": "EPSG:4326"}
    assert combine_grid_mappings(tmp_path, *mappings).tas.size == 2
    with pytest.raises(hashfold.InvalidInputError, match=r"grid mapping .* other parameters"):
        combine_grid_mappings(tmp_path, mappings[0], {"spatial_ref": "EPSG:32632"})
