"""Opens GeoTIFF files. rioxarray describes the image, and tifffile finds its tiles or strips."""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr

from hashfold.arrays.expressions.storage import Chunk, Codec, Encoding, StoredArray, StoredFile
from hashfold.arrays.input.conventions import RANGE_ATTRIBUTES
from hashfold.arrays.input.decoding import read_stored_array
from hashfold.arrays.input.foreign import import_reader, open_local_copy, read_variable
from hashfold.arrays.input.sidecars import TIFF_SIGNATURES as TIFF_SIGNATURES
from hashfold.arrays.input.sidecars import find_sidecars
from hashfold.errors import UnsupportedFormatError

# By the value of the tag `Compression`.
COMPRESSIONS: dict[int, list[Codec]] = {
    1: [],
    5: ["lzw"],
    8: ["zlib"],
    32946: ["zlib"],
    50000: ["zstd"],
}
# GDAL converts the other color spaces.
PLAIN_PHOTOMETRICS = (0, 1, 2, 3)
VARIABLE_NAME = "band_data"


def list_codecs(page: Any, dtype: np.dtype[Any], chunk_shape: tuple[int, ...]) -> list[Codec]:
    """`chunk_shape` is that of bands, rows, columns and interleaved bands."""
    is_big_endian = dtype.str[0] == ">"
    if (
        page.compression not in COMPRESSIONS
        or page.photometric not in PLAIN_PHOTOMETRICS
        or (page.bitspersample, page.fillorder, page.imagedepth) != (8 * dtype.itemsize, 1, 1)
        or page.predictor not in ((1,) if is_big_endian else (1, 2, 3))
    ):
        names = ("compression", "photometric", "bitspersample", "fillorder", "predictor")
        tags = {name: getattr(page, name) for name in names}
        raise UnsupportedFormatError(f"a TIFF image of {dtype.str} with {tags} is not supported")
    row = {"distance": chunk_shape[3], "row_length": chunk_shape[2] * chunk_shape[3]}
    predictors: dict[int, list[Codec]] = {
        1: [],
        2: [{"differences": row | {"dtype": f"uint{page.bitspersample}"}}],
        3: [{"byte_planes": row | {"dtype": dtype.name}}],
    }
    # libtiff ignores the predictor of an uncompressed image.
    compressions = COMPRESSIONS[page.compression]
    return ["truncation", *(predictors[page.predictor] if compressions else []), *compressions]


def read_image(file: StoredFile, shape: tuple[int, ...]) -> Any:
    values = read_variable(file, VARIABLE_NAME, {"engine": "rasterio", "mask_and_scale": False})
    return values.reshape(shape[0], shape[3], *shape[1:3]).transpose(0, 2, 3, 1)


def index_image(file: StoredFile, path: str, nodata_values: Sequence[Any]) -> StoredArray:
    with import_reader("tifffile", file, "geotiff").TiffFile(path) as tiff:
        page = tiff.pages.first
        dtype = np.dtype(page.dtype).newbyteorder(tiff.byteorder)
        plane_count, _, height, width, sample_count = page.shaped
        shape = (plane_count, height, width, sample_count)
        tile_shape = (page.tilelength, page.tilewidth)
        tile_shape = tile_shape if page.is_tiled else (min(page.rowsperstrip, height), width)
        chunk_shape = (1, *tile_shape, sample_count)
        codecs = list_codecs(page, dtype, chunk_shape)
        counts = [math.ceil(length / step) for length, step in zip(shape, chunk_shape, strict=True)]
        chunks = {}
        entries = zip(np.ndindex(*counts), page.dataoffsets, page.databytecounts, strict=True)
        for coordinates, offset, size in entries:
            is_short = not page.is_tiled and (coordinates[1] + 1) * tile_shape[0] > height
            if size > 0:
                chunks[coordinates] = Chunk(file, offset, size, int(not is_short))
    if len(chunks) < math.prod(counts) and len(set(map(str, nodata_values))) > 1:
        raise UnsupportedFormatError(
            f"{file.path} omits tiles, and its bands differ in nodata: {nodata_values}"
        )
    encoding = Encoding(dtype, tuple(codecs), nodata_values[0] or 0)
    read_values = functools.partial(read_image, file, shape)
    return StoredArray(shape, chunk_shape, encoding, chunks.get, VARIABLE_NAME, read_values, file)


def mask_nodata(decoded: Any, values: Any, image: Any) -> Any:
    """A sidecar may give each band its own `nodata`."""
    pairs = zip(image.nodatavals, image.mask_flag_enums, strict=True)
    markers = np.array([x if "nodata" in {f.name for f in flags} else np.nan for x, flags in pairs])
    for number in np.unique(markers[~np.isnan(markers)]).tolist():
        is_missing = values == (marker := values.dtype.type(number))
        if values.dtype.kind == "f":
            # GDAL's tolerance.
            epsilon = np.finfo(np.float32).eps
            is_missing |= abs(values - marker) < epsilon * abs(values + marker) * 2
        if not (has_marker := markers == number).all():
            is_missing &= has_marker[:, None, None]
        decoded = np.where(is_missing, np.nan, decoded)
    return decoded


def decode_image(values: Any, image: Any, dtype: np.dtype[Any]) -> Any:
    """Masks and scales as rioxarray does. `image` is rasterio's dataset."""
    flags = {flag.name for band_flags in image.mask_flag_enums for flag in band_flags}
    # rioxarray reads the first band's tags for all bands.
    unsigned = (image.tags() | image.tags(1)).get("_Unsigned")
    kind = "u" if unsigned == "true" else "i"
    has_other_sign = unsigned is not None and values.dtype.kind in "iu"
    decoded = values.astype(f"{kind}{values.itemsize}") if has_other_sign else values
    decoded = decoded.astype(dtype)
    if "alpha" in flags:
        is_color = np.arange(image.count)[:, None, None] < image.count - 1
        decoded = np.where(is_color & (values[-1] == 0), np.nan, decoded)
    elif "per_dataset" in flags:
        raise UnsupportedFormatError(f"{image.name} has a mask; pass mask_and_scale=False")
    elif "nodata" in flags:
        decoded = mask_nodata(decoded, values, image)
    scales, offsets = (
        np.array(item, dtype)[:, None, None] for item in (image.scales, image.offsets)
    )
    return decoded * scales + offsets if (scales != 1).any() or offsets.any() else decoded


def open_geotiff(file: StoredFile, options: Mapping[str, Any]) -> xr.Dataset:
    import_reader("rioxarray", file, "geotiff")
    masks = options.get("mask_and_scale", True)
    is_decoded = bool(masks.get(VARIABLE_NAME, True) if isinstance(masks, Mapping) else masks)
    with (
        open_local_copy(file, find_sidecars(file) if file.file_system else None) as path,
        import_reader("rasterio", file, "geotiff").open(path) as image,
        xr.open_dataset(path, engine="rasterio", mask_and_scale=is_decoded) as dataset,
    ):
        variable = dataset.variables.get(VARIABLE_NAME)
        if variable is None or variable.dims != ("band", "y", "x"):
            raise UnsupportedFormatError(f"{file.path} has NetCDF's dimensions in its tags")
        stored = index_image(file, path, image.nodatavals)
        values = read_stored_array(stored).transpose(0, 3, 1, 2).reshape(variable.shape)
        # GDAL reads `float16` as `float32`.
        values = values.astype(image.dtypes[0])
        values = decode_image(values, image, variable.dtype) if is_decoded else values
        # The other entries describe the packing, which a derived result does not have.
        encoding = {key: item for key, item in variable.encoding.items() if key == "grid_mapping"}
        # On a result that is written to a file, a range would mask valid values.
        omitted_keys = RANGE_ATTRIBUTES if is_decoded else ()
        attributes = {key: item for key, item in variable.attrs.items() if key not in omitted_keys}
        variables = {VARIABLE_NAME: xr.Variable(variable.dims, values, attributes, encoding)}
        result = xr.Dataset(variables, dataset.coords.to_dataset().load().coords, dataset.attrs)
        return result.drop_vars(options.get("drop_variables", ()), errors="ignore")
