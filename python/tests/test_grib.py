"""GRIB2 files have exactly the values of cfgrib, or are refused."""

import itertools
import struct
from pathlib import Path
from typing import Any

import eccodes
import hashfold
import numpy as np
import pytest
import rasterio
import xarray as xr
from generated_files import (
    assert_same_values,
    assert_truncation_is_detected,
    choose_item,
    for_each_seed,
)

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

MISSING_VALUE = 1e37
RAMP = np.arange(12.0).reshape(3, 4)
PACKINGS = ["simple", "complex", "complex_spatial_differencing", "ccsds", "jpeg", "ieee"]


def encode_message(values: Any, **keys: Any) -> bytes:
    """Sets the ecCodes `keys` in order. NaN needs `bitmapPresent=1`."""
    row_count, column_count = values.shape
    grid = {"Ni": column_count, "Nj": row_count, "missingValue": MISSING_VALUE}
    grid |= {"iDirectionIncrementInDegrees": 1, "jDirectionIncrementInDegrees": 1}
    for axis, first, last in [("latitude", row_count - 1, 0), ("longitude", 0, column_count - 1)]:
        grid[f"{axis}OfFirstGridPointInDegrees"] = first
        grid[f"{axis}OfLastGridPointInDegrees"] = last
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    eccodes.codes_set_key_vals(handle, grid)
    # ecCodes keeps simple packing for a constant field.
    eccodes.codes_set_values(handle, np.arange(values.size, dtype=float))
    for key, value in keys.items():
        eccodes.codes_set(handle, key, value)
    eccodes.codes_set_values(handle, np.nan_to_num(values, nan=MISSING_VALUE).ravel())
    message: bytes = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


def split_sections(message: bytes) -> dict[int, bytes]:
    offset, sections = 16, {}
    while offset < len(message) - 4:
        size = int.from_bytes(message[offset : offset + 4])
        sections[message[offset + 4]] = message[offset : offset + size]
        offset += size
    return sections


def join_sections(sections: Any) -> bytes:
    body = b"".join(sections)
    return b"GRIB\xff\xff\0\2" + (len(body) + 20).to_bytes(8) + body + b"7777"


def merge_messages(messages: list[bytes]) -> bytes:
    """One message with all fields. A field reuses the last bitmap if its own is equal."""
    sections, last_bitmap = [], None
    for index, field in enumerate(map(split_sections, messages)):
        if field[6] == last_bitmap:
            field[6] = b"\0\0\0\6\6\xfe"
        elif field[6][5] == 0:
            last_bitmap = field[6]
        sections += [item for number, item in field.items() if index == 0 or number >= 3]
    return join_sections(sections)


def replace_data(message: bytes, data: bytes, representation: bytes | None = None) -> bytes:
    """`representation` is section 5 from its template's number on."""
    sections = split_sections(message)
    sections[7] = struct.pack(">IB", len(data) + 5, 7) + data
    if representation is not None:
        sections[5] = (len(representation) + 9).to_bytes(4) + sections[5][4:9] + representation
    return join_sections(sections.values())


def write_file(directory: Path, *messages: bytes) -> Path:
    (path := directory / "forecast.grib2").write_bytes(b"".join(messages))
    return path


def assert_agreement(path: Path) -> xr.Dataset:
    expected = xr.load_dataset(path, engine="cfgrib", indexpath="", errors="raise")
    assert_same_values(hashfold.open_dataset(path), expected)
    return expected


def generate_field(generator: np.random.Generator, is_missing: Any, **keys: Any) -> bytes:
    shape, packing = is_missing.shape, choose_item(generator, PACKINGS)
    keys |= {"packingType": f"grid_{packing}", "alternativeRowScanning": int(generator.integers(2))}
    patterns = [
        generator.normal(size=shape),
        generator.normal(size=shape).cumsum(1) + 280,
        generator.integers(8, size=shape) * (generator.random(shape) < 0.3),
        np.full(shape, generator.integers(-3, 4)),
    ]
    values = choose_item(generator, patterns) * 1.0
    if packing == "complex_spatial_differencing":
        keys["orderOfSpatialDifferencing"] = int(generator.integers(1, 3))
    if packing == "ieee":
        keys["precision"] = int(generator.integers(1, 3))
    elif generator.random() < 0.3:
        keys |= {"bitsPerValue": 0, "decimalScaleFactor": int(generator.integers(5))}
    else:
        max_width = 32 if packing in ("simple", "ccsds") else 24
        keys["bitsPerValue"] = int(generator.integers(1, max_width + 1))
        keys["decimalScaleFactor"] = int(generator.integers(-2, 4))
        values *= 10.0 ** choose_item(generator, [0, 0, -30, -12, 20])
    keys["bitmapPresent"] = int(is_missing.any())
    return encode_message(np.where(is_missing, np.nan, values), **keys)


@for_each_seed
def test_generated_file_agrees_with_cfgrib(tmp_path: Path, seed: int) -> None:
    generator = np.random.default_rng(seed)
    shape = generator.integers(3, 50, 2)
    masks = [generator.random(shape) < share for share in (0, 0, 0.05, 0.7)]
    messages = []
    for parameter in [130, 131][: generator.integers(1, 3)]:
        fields = [
            generate_field(generator, choose_item(generator, masks), paramId=parameter, step=step)
            for step in generator.permutation(5).tolist()
        ]
        count = generator.integers(1, 4)
        messages += [merge_messages(fields[i : i + count]) for i in range(0, len(fields), count)]
    separator = choose_item(generator, [b"", b"", bytes(5), b"\r\r\n\3\1\r\r\nYTQB85 KWBC\r\r\n"])
    path = write_file(tmp_path, *(message + separator for message in messages))
    expected = assert_agreement(path)
    ends = itertools.accumulate(len(message + separator) for message in messages)
    assert_truncation_is_detected(
        generator,
        path,
        lambda: assert_same_values(hashfold.open_dataset(path), expected),
        [end - index for end in ends for index in range(len(separator) + 1)],
    )


@for_each_seed
def test_generated_file_of_gdal_agrees_with_cfgrib(tmp_path: Path, seed: int) -> None:
    """Unlike ecCodes, GDAL marks missing values within the groups of complex packing."""
    generator = np.random.default_rng(seed)
    height, width = generator.integers(10, 60, 2).tolist()
    values = generator.normal(size=(1, height, width)).cumsum(2)
    values *= choose_item(generator, [0, 1, 99])
    is_missing = generator.random(values.shape).cumsum(2) % 5 < choose_item(generator, [0, 1, 4])
    # GDAL cannot pack a constant field with missing values.
    is_missing &= np.ptp(values[~is_missing]) > 2 if (~is_missing).any() else False
    profile = {"driver": "GRIB", "count": 1, "height": height, "width": width, "dtype": "float32"}
    profile |= {"crs": "EPSG:4326", "transform": rasterio.Affine(0.5, 0, 10, 0, -0.5, 50)}
    profile |= {"data_encoding": "COMPLEX_PACKING", "decimal_scale_factor": seed % 4}
    if is_missing.any():
        profile["nodata"] = 1e6
    else:
        profile["spatial_differencing_order"] = seed % 3
    with rasterio.open(path := tmp_path / "field.grib2", "w", **profile) as image:
        image.write(np.where(is_missing, 1e6, values))
    assert_agreement(path)


@pytest.mark.parametrize("options", [{}, {"errors": "ignore"}])
@pytest.mark.parametrize("size", [1, 3, 4, 10, 100, -1])
def test_truncated_message_is_refused(tmp_path: Path, size: int, options: dict[str, Any]) -> None:
    *messages, last = (encode_message(RAMP, step=step) for step in range(4))
    with pytest.raises(hashfold.InvalidInputError, match=r"forecast\.grib2 has a truncated"):
        hashfold.open_dataset(write_file(tmp_path, *messages, last[:size]), **options)


@pytest.mark.parametrize("damaged_slice", [slice(0, 1), slice(0, 16), slice(-4, None)])
def test_damaged_message_between_others_is_refused(tmp_path: Path, damaged_slice: slice) -> None:
    messages = [bytearray(encode_message(RAMP, step=step)) for step in range(3)]
    messages[1][damaged_slice] = bytes(len(messages[1][damaged_slice]))
    with pytest.raises(hashfold.InvalidInputError, match="corrupt GRIB message"):
        hashfold.open_dataset(write_file(tmp_path, *map(bytes, messages)))


@pytest.mark.parametrize("packing", PACKINGS)
def test_short_data_section_is_refused(tmp_path: Path, packing: str) -> None:
    values = np.random.default_rng(0).random((20, 30))
    message = encode_message(values, packingType=f"grid_{packing}")
    path = write_file(tmp_path, replace_data(message, split_sections(message)[7][5:-100]))
    with pytest.raises(hashfold.HashfoldError, match=r"forecast\.grib2"):
        hashfold.open_dataset(path).compute()


def test_variable_with_other_coordinates_is_not_omitted(tmp_path: Path) -> None:
    path = write_file(tmp_path, *(encode_message(RAMP, paramId=key) for key in (165, 167)))
    with pytest.raises(hashfold.InvalidInputError, match="filter_by_keys"):
        hashfold.open_dataset(path)
    assert list(hashfold.open_dataset(path, filter_by_keys={"paramId": 167})) == ["t2m"]


@pytest.mark.parametrize("flags", [(0, 1), (1, 0)])
def test_each_message_has_its_own_row_scanning(tmp_path: Path, flags: tuple[int, int]) -> None:
    messages = [encode_message(RAMP, step=flag, alternativeRowScanning=flag) for flag in flags]
    expected = assert_agreement(write_file(tmp_path, *messages))
    assert expected.t[:, 1].values.tolist() == [[4, 5, 6, 7], [7, 6, 5, 4]]


def test_message_with_another_grid_is_refused(tmp_path: Path) -> None:
    first = encode_message(RAMP)
    assert_agreement(write_file(tmp_path, first, encode_message(RAMP, step=1, shapeOfTheEarth=0)))
    keys = {"latitudeOfFirstGridPoint": 0, "latitudeOfLastGridPoint": 2_000_000}
    for other in (
        encode_message(RAMP, step=1, jScansPositively=1, **keys),
        encode_message(RAMP.T, step=1),
    ):
        with pytest.raises(hashfold.UnsupportedFormatError, match="different grids"):
            hashfold.open_dataset(write_file(tmp_path, first, other))
    with pytest.raises(hashfold.UnsupportedFormatError, match="jPointsAreConsecutive"):
        hashfold.open_dataset(write_file(tmp_path, encode_message(RAMP, jPointsAreConsecutive=1)))


def test_reduced_grids_may_differ_in_other_keys_than_their_points(tmp_path: Path) -> None:
    handle, messages = eccodes.codes_grib_new_from_samples("reduced_gg_pl_32_grib2"), []
    for step in range(2):
        eccodes.codes_set_key_vals(handle, {"step": step, "shapeOfTheEarth": 6 * step})
        eccodes.codes_set_values(handle, np.arange(6114.0) + step)
        messages.append(eccodes.codes_get_message(handle))
    eccodes.codes_release(handle)
    assert assert_agreement(write_file(tmp_path, *messages)).t.shape == (2, 6114)


def test_integer_codes_are_exact(tmp_path: Path) -> None:
    path = write_file(tmp_path, encode_message(RAMP, bitsPerValue=0, decimalScaleFactor=3))
    np.testing.assert_array_equal(hashfold.open_dataset(path).t.values, RAMP)


def test_small_values_are_not_zero(tmp_path: Path) -> None:
    message = encode_message(RAMP * 1e-33, packingType="grid_complex", bitsPerValue=24)
    assert np.count_nonzero(assert_agreement(write_file(tmp_path, message)).t) == 11


def test_jpeg_samples_of_24_bits_are_exact(tmp_path: Path) -> None:
    generator = np.random.default_rng(0)
    values = generator.integers(2, size=(200, 300)) + generator.random((200, 300)) / 100
    message = encode_message(values, packingType="grid_jpeg", bitsPerValue=24)
    assert_agreement(write_file(tmp_path, message))


def test_message_holds_several_steps(tmp_path: Path) -> None:
    message = merge_messages([encode_message(RAMP + step, step=step) for step in range(3)])
    assert assert_agreement(write_file(tmp_path, message)).t.shape == (3, 3, 4)


def test_unsupported_packing_is_refused_on_opening(tmp_path: Path) -> None:
    other = encode_message(RAMP + 1, step=1, packingType="grid_simple_log_preprocessing")
    with pytest.raises(hashfold.UnsupportedFormatError, match=r"template 5\.61"):
        hashfold.open_dataset(write_file(tmp_path, encode_message(RAMP), other))


def test_run_lengths_are_expanded(tmp_path: Path) -> None:
    """Level 0 is missing. A code above 3 is a digit, in base 4, of the further repetitions."""
    representation = struct.pack(">HBHHB3H", 200, 3, 3, 3, 1, 3, 7, 65535)
    codes = np.array([1, 5, 5, 0, 2, 3, 7, 0], np.uint8)
    data = np.packbits(np.unpackbits(codes[:-1, None], axis=1)[:, 5:]).tobytes()
    message = replace_data(encode_message(RAMP), data, representation)
    expected = np.array([0.3] * 6 + [np.nan, 0.7] + [6553.5] * 4, np.float32)
    actual = hashfold.open_dataset(write_file(tmp_path, message)).t.values
    np.testing.assert_array_equal(actual.ravel(), expected)


@pytest.mark.parametrize(("packing", "threshold"), [("ieee", 8), ("simple", 0)])
def test_greatest_float32_is_missing(tmp_path: Path, packing: str, threshold: int) -> None:
    values = np.where(threshold > RAMP, RAMP, np.finfo(np.float32).max)
    path = write_file(tmp_path, encode_message(values, packingType=f"grid_{packing}"))
    assert assert_agreement(path).t.count() == threshold


@pytest.mark.parametrize("flags", [15, 46])
def test_signed_or_padded_ccsds_samples_are_refused(tmp_path: Path, flags: int) -> None:
    message = encode_message(RAMP, packingType="grid_ccsds", ccsdsFlags=flags)
    with pytest.raises(hashfold.UnsupportedFormatError, match=f"ccsdsFlags={flags}"):
        hashfold.open_dataset(write_file(tmp_path, message))
