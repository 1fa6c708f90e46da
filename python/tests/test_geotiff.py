"""GeoTIFF files have exactly the values of rioxarray, or are refused."""

import struct
import zlib
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import rasterio
import rasterio.shutil
import tifffile
import xarray as xr
from generated_files import (
    INTEGER_DTYPES,
    assert_same_values,
    assert_truncation_is_detected,
    choose_item,
    for_each_seed,
    generate_values,
)
from hashfold.arrays.input.file_systems import TreeFileSystem
from support import create_dataset

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

RAMP = np.arange(1, 36, dtype="int16").reshape(1, 5, 7)


def write_image(
    directory: Path, values: Any, mask: Any = None, is_internal: bool = True, **options: Any
) -> Path:
    profile = dict(zip(("count", "height", "width"), values.shape, strict=True))
    profile |= {"driver": "GTiff", "dtype": values.dtype, "crs": "EPSG:4326"}
    profile["transform"] = rasterio.Affine(0.5, 0, 10, 0, -0.5, 50)
    path = directory / "scene.tif"
    with (
        rasterio.Env(GDAL_TIFF_INTERNAL_MASK=is_internal),
        rasterio.open(path, "w", **profile | options) as image,
    ):
        image.write(values)
        if mask is not None:
            image.write_mask(mask)
    return path


def assert_agreement(path: Path, source: Any = None) -> xr.Dataset:
    for is_decoded in (False, True):
        expected = xr.load_dataset(path, engine="rasterio", mask_and_scale=is_decoded)
        actual = hashfold.open_dataset(source or path, mask_and_scale=is_decoded)
        assert_same_values(actual, expected)
    return expected


@for_each_seed
def test_generated_file_agrees_with_rioxarray(tmp_path: Path, seed: int) -> None:
    generator = np.random.default_rng(seed)
    dtype = np.dtype(choose_item(generator, [*INTEGER_DTYPES, "u1", "u2", "f4", "f4", "f8"]))
    shape = generator.integers(1, [6, 70, 70]).tolist()
    values = generate_values(generator, shape, dtype)
    choices: dict[str, list[Any]] = {
        "compress": ["none", "lzw", "deflate", "zstd", "packbits"],
        "predictor": [1, 2, 3] if dtype.kind == "f" else [1, 2],
        "endianness": ["little", "big"],
        "bigtiff": ["no", "yes"],
        "interleave": ["pixel", "band"],
        "photometric": ["minisblack", "miniswhite"],
        "alpha": ["no", "no", "yes"],
        "sparse_ok": [False, True],
        "tiled": [False, True],
        "nodata": [None, None, 0, 3, 2.5, 6.7, *([np.nan, -3.4e38] if dtype.kind == "f" else [])],
    }
    options = {name: choose_item(generator, items) for name, items in choices.items()}
    block_lengths = generator.integers(1, 4, 2) * 16 if options["tiled"] else (0, seed % 23 + 1)
    options["blockxsize"], options["blockysize"] = map(int, block_lengths)
    if dtype.kind == "u" and dtype.itemsize <= 4 and generator.random() < 0.3:
        options["nbits"] = 8 * dtype.itemsize - int(generator.integers(1, 8))
        options |= {"predictor": 1, "nodata": choose_item(generator, [None, 0, 1])}
        values &= dtype.type(2 ** options["nbits"] - 1)
    elif dtype == "f4" and generator.random() < 0.2:
        options["nbits"] = 16
    if generator.random() < 0.5:
        values[:, :48, :] = np.round(options["nodata"] or 0)
    mask = generator.random(shape[1:]) < 0.8 if generator.random() < 0.4 else None
    path = write_image(tmp_path, values, mask, bool(generator.integers(2)), **options)
    with rasterio.open(path, "r+") as image:
        if generator.random() < 0.3:
            image.scales, image.offsets = generator.normal(size=(2, shape[0])).tolist()
        if generator.random() < 0.2:
            image.build_overviews([2])
    expected = assert_agreement(path, hashfold.store_dataset(path) if seed % 3 == 0 else None)
    for damaged_path in sorted(tmp_path.glob("scene.tif*"))[-1:] if seed % 2 else [path]:
        assert_truncation_is_detected(
            generator,
            damaged_path,
            lambda: assert_same_values(hashfold.open_dataset(path), expected),
        )


@pytest.mark.parametrize("compression", ["none", "deflate"])
@pytest.mark.parametrize(("index", "kept_row_count"), [(0, 2), (1, 1)])
def test_strip_that_lacks_a_row_is_refused(
    tmp_path: Path, compression: str, index: int, kept_row_count: int
) -> None:
    path = write_image(tmp_path, RAMP, compress=compression, blockysize=3)
    strip = RAMP[0, 3 * index :][:kept_row_count].tobytes()
    strip = strip if compression == "none" else zlib.compress(strip)
    with tifffile.TiffFile(path, mode="r+") as tiff:
        page = tiff.pages.first
        sizes = [len(strip) if item == index else x for item, x in enumerate(page.databytecounts)]
        page.tags["StripByteCounts"].overwrite(sizes)
        tiff.filehandle.seek(page.dataoffsets[index])
        tiff.filehandle.write(strip)
    with pytest.raises(hashfold.HashfoldError, match=r"scene\.tif"):
        hashfold.open_dataset(path).compute()


def test_truncated_tag_is_refused(tmp_path: Path) -> None:
    """GDAL would ignore the tag, and read `nodata` as data."""
    path = write_image(tmp_path, RAMP, nodata=-9999)
    with tifffile.TiffFile(path) as tiff:
        offset = tiff.pages.first.tags["GDAL_NODATA"].offset + 8
    contents = bytearray(path.read_bytes())
    struct.pack_into("<I", contents, offset, len(contents))
    path.write_bytes(contents)
    with pytest.raises(hashfold.InvalidInputError, match="truncated or corrupt TIFF directory"):
        hashfold.open_dataset(path)


@pytest.mark.parametrize("nodata", [2.5, 6.7, -1.5])
def test_sparse_integers_with_a_fractional_nodata(tmp_path: Path, nodata: float) -> None:
    profile = {"count": 1, "height": 4, "width": 4, "dtype": "int16", "blockysize": 2}
    path = tmp_path / "scene.tif"
    with rasterio.open(path, "w", nodata=nodata, sparse_ok=True, **profile) as image:
        image.write(RAMP[:, :2, :4], window=((0, 2), (0, 4)))
    assert_agreement(path)


@pytest.mark.parametrize(("dtype", "predictor"), [("int16", 2), ("float32", 2), ("float64", 3)])
def test_big_endian_image_has_a_predictor(tmp_path: Path, dtype: str, predictor: int) -> None:
    options: dict[str, Any] = {"compress": "lzw", "predictor": predictor, "endianness": "big"}
    assert_agreement(write_image(tmp_path, (RAMP * -301).astype(dtype), **options))


@pytest.mark.parametrize("is_internal", [True, False])
def test_mask_marks_missing_values(tmp_path: Path, is_internal: bool) -> None:
    path = write_image(tmp_path, RAMP, RAMP[0] % 5 > 0, is_internal)
    assert assert_agreement(path).band_data.isnull().sum() == 7
    assert_agreement(path, hashfold.store_dataset(path))


def test_each_band_has_its_own_mask(tmp_path: Path) -> None:
    values = np.concatenate([RAMP, RAMP + 1])
    masks = (values % 2 * 255).astype("uint8")
    with rasterio.open(write_image(tmp_path, masks), "r+") as image:
        image.update_tags(INTERNAL_MASK_FLAGS_1=0, INTERNAL_MASK_FLAGS_2=0)
    (tmp_path / "scene.tif").rename(tmp_path / "mask")
    path = write_image(tmp_path, values)
    (tmp_path / "mask").rename(tmp_path / "scene.tif.msk")
    assert assert_agreement(path).band_data.isnull().sum() == 35


def test_color_marks_missing_values(tmp_path: Path) -> None:
    with rasterio.open(path := write_image(tmp_path, np.r_[RAMP % 2, RAMP % 3]), "r+") as image:
        image.update_tags(NODATA_VALUES="1 2")
    assert assert_agreement(path).band_data.isnull().sum() == 12


def test_opening_a_remote_image_reads_only_its_metadata(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    values = np.random.default_rng(0).random((1, 1024, 1024), "float32")
    source, sizes = hashfold.store_dataset(write_image(tmp_path, values, tiled=True)), []
    read_range = TreeFileSystem.read_range

    def record_read(file_system: Any, file: Any, start: int, end: int) -> bytes:
        sizes.append(end - start)
        return read_range(file_system, file, start, end)

    monkeypatch.setattr(TreeFileSystem, "read_range", record_read)
    dataset = hashfold.open_dataset(source)
    assert 0 < sum(sizes) < values.nbytes / 8
    np.testing.assert_array_equal(dataset.band_data.values, values)


def test_truncated_sidecar_is_refused(tmp_path: Path) -> None:
    path = write_image(tmp_path, RAMP, profile="BASELINE", nodata=1)
    sidecar = tmp_path / "scene.tif.aux.xml"
    sidecar.write_bytes(sidecar.read_bytes()[:-5])
    with pytest.raises(hashfold.InvalidInputError, match=r"aux\.xml is truncated"):
        hashfold.open_dataset(path)


@pytest.mark.parametrize("name", ["tas", "mask"])
@pytest.mark.parametrize("time_index", [0, slice(None)])
def test_image_converted_from_netcdf_keeps_its_name_and_times(
    tmp_path: Path, name: str, time_index: Any
) -> None:
    """The tags are those that `gdal_translate` writes."""
    dataset = create_dataset(3).rename(tas=name).isel(time=time_index)
    encoding = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 280, "_FillValue": -9999}
    dataset.to_netcdf(tmp_path / "a.nc", engine="scipy", encoding={name: encoding})
    rasterio.shutil.copy(tmp_path / "a.nc", path := tmp_path / "scene.tif", driver="GTiff")
    assert list(assert_agreement(path)) == [name]
    options: dict[str, Any] = {"decode_times": False}
    expected = xr.load_dataset(path, engine="rasterio", mask_and_scale=False, **options)
    actual = hashfold.open_dataset(path, mask_and_scale={name: False}, **options)
    assert_same_values(actual, expected)


def test_several_images_are_refused(tmp_path: Path) -> None:
    tifffile.imwrite(path := tmp_path / "scene.tif", np.r_[RAMP, RAMP], photometric="minisblack")
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"scene\.tif has several images"):
        hashfold.open_dataset(path)
