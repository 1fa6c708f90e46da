"""Opens GeoTIFF files. rioxarray describes the image, and `tiff` finds its tiles or strips."""

import functools
from codecs import BOM_UTF8
from collections.abc import Mapping
from typing import Any, NamedTuple
from xml.etree import ElementTree

import numpy as np
import xarray as xr

from hashfold.arrays.expressions.storage import Encoding, StoredArray, StoredFile
from hashfold.arrays.input import tiff
from hashfold.arrays.input.conventions import RANGE_ATTRIBUTES
from hashfold.arrays.input.decoding import read_stored_array
from hashfold.arrays.input.foreign import import_reader, open_local_copy
from hashfold.arrays.input.sidecars import TIFF_SIGNATURES as TIFF_SIGNATURES
from hashfold.arrays.input.sidecars import find_sidecars
from hashfold.arrays.input.versions import read_version
from hashfold.errors import InvalidInputError, UnsupportedFormatError

VARIABLE_NAME = "band_data"
MASK_NAME = "mask"


class Image(NamedTuple):
    file: StoredFile
    # rasterio's.
    dataset: Any
    # The pages of tifffile that may hold its mask, each with its file.
    masks: list[tuple[StoredFile, Any]]


def read_values(file: StoredFile, name: str, shape: tuple[int, ...]) -> Any:
    rasterio = import_reader("rasterio", file, "geotiff")
    with open_local_copy(file, find_sidecars(file)) as path, rasterio.open(path) as dataset:
        values = dataset.read_masks() if name == MASK_NAME else dataset.read()
    values = values[: shape[0] * shape[3]]
    return values.reshape(shape[0], shape[3], *shape[1:3]).transpose(0, 2, 3, 1)


def check_xml(file: StoredFile) -> None:
    """GDAL would ignore a truncated sidecar, with its `nodata` and scales."""
    try:
        # GDAL accepts text in any 8-bit encoding.
        ElementTree.fromstring(read_version(file).removeprefix(BOM_UTF8).decode("latin-1"))
    except ElementTree.ParseError as error:
        raise InvalidInputError(f"{file.path} is truncated or corrupt: {error}") from error


def find_fill_value(image: Image, layout: tiff.Layout) -> float:
    """What GDAL reads in the omitted chunks: `nodata`, after it has converted that."""
    fill_values = {}
    for (plane, row, column, _), chunk in layout.chunks.items():
        if chunk is None and plane not in fill_values:
            top, left = row * layout.chunk_shape[1], column * layout.chunk_shape[2]
            bands = [plane + sample + 1 for sample in range(layout.shape[3])]
            window = ((top, top + 1), (left, left + 1))
            fill_values[plane] = image.dataset.read(bands, window=window).ravel()
    distinct_values = np.unique(list(fill_values.values()) or 0)
    if len(distinct_values) > 1:
        raise UnsupportedFormatError(
            f"{image.file.path} omits tiles, and its bands differ in nodata: {distinct_values}"
        )
    return float(distinct_values[0])


def read_bands(image: Image, file: StoredFile, page: Any, name: str) -> Any:
    """A lazy array of bands, rows and columns. `file` holds `page`, the image or its mask."""
    layout = tiff.describe_page(file, page)
    fill_value = 0 if name == MASK_NAME else find_fill_value(image, layout)
    stored = StoredArray(
        layout.shape,
        layout.chunk_shape,
        Encoding(layout.dtype, layout.codecs, fill_value),
        layout.chunks.get,
        name,
        functools.partial(read_values, image.file, name, layout.shape),
        file,
    )
    return read_stored_array(stored).transpose(0, 3, 1, 2).reshape(-1, *layout.shape[1:3])


def read_mask(image: Image) -> Any:
    """It is 0 at missing values, and has one band or as many as the image."""
    for file, page in image.masks:
        if (page.imagelength, page.imagewidth) == image.dataset.shape:
            mask = read_bands(image, file, page, MASK_NAME)
            is_shared = "per_dataset" in {flag.name for flag in image.dataset.mask_flag_enums[0]}
            if is_shared or len(mask) == image.dataset.count:
                return mask[:1] if is_shared else mask
    raise UnsupportedFormatError(
        f"the mask of {image.file.path} is no TIFF image of the same shape, in it or in a .msk file"
    )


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


def mask_values(decoded: Any, values: Any, image: Image) -> Any:
    """Applies the one kind of mask that GDAL has selected."""
    band_flags = [{flag.name for flag in flags} for flags in image.dataset.mask_flag_enums]
    if band_flags[0] == {"alpha", "per_dataset"}:
        is_color = np.array(["alpha" in flags for flags in band_flags])[:, None, None]
        return np.where(is_color & (values[-1] == 0), np.nan, decoded)
    if band_flags[0] == {"nodata", "per_dataset"}:
        markers = np.array(image.dataset.tags()["NODATA_VALUES"].split(), float)
        is_missing = values == markers.astype(values.dtype)[:, None, None]
        return np.where(functools.reduce(np.logical_and, is_missing), np.nan, decoded)
    if all(flags in ({"all_valid"}, {"nodata"}) for flags in band_flags):
        return mask_nodata(decoded, values, image.dataset)
    if all(flags == band_flags[0] for flags in band_flags):
        return np.where(read_mask(image) == 0, np.nan, decoded)
    raise UnsupportedFormatError(f"the bands of {image.file.path} have the masks {band_flags}")


def decode_image(values: Any, image: Image, dtype: np.dtype[Any]) -> Any:
    """Masks and scales as rioxarray does."""
    dataset = image.dataset
    # rioxarray reads the first band's tags for all bands.
    unsigned = (dataset.tags() | dataset.tags(1)).get("_Unsigned")
    kind = "u" if unsigned == "true" else "i"
    has_other_sign = unsigned is not None and values.dtype.kind in "iu"
    decoded = values.astype(f"{kind}{values.itemsize}") if has_other_sign else values
    decoded = mask_values(decoded.astype(dtype), values, image)
    scales, offsets = (
        np.array(item, dtype)[:, None, None] for item in (dataset.scales, dataset.offsets)
    )
    return decoded * scales + offsets if (scales != 1).any() or offsets.any() else decoded


def describe_image(gdal_dataset: Any, options: Mapping[str, Any]) -> tuple[str, bool, xr.Dataset]:
    """The variable's name, whether it is decoded, and rioxarray's dataset with loaded coordinates.

    An image that GDAL converted from NetCDF has that variable's name, and its first dimension.
    """
    name = (gdal_dataset.tags() | gdal_dataset.tags(1)).get("NETCDF_VARNAME", VARIABLE_NAME)
    masks = options.get("mask_and_scale", True)
    is_decoded = bool(masks.get(name, True) if isinstance(masks, Mapping) else masks)
    decoding = {key: options[key] for key in ("decode_times", "decode_timedelta") if key in options}
    with xr.open_dataset(
        gdal_dataset.name, engine="rasterio", mask_and_scale=is_decoded, **decoding
    ) as dataset:
        for coordinate in dataset.coords.variables.values():
            coordinate.load()
        return name, is_decoded, dataset


def open_geotiff(file: StoredFile, options: Mapping[str, Any]) -> xr.Dataset:
    import_reader("rioxarray", file, "geotiff")
    sidecars, (pages, parts) = find_sidecars(file), tiff.read_directories(file)
    mask_pages = [(file, page) for page in pages if page.is_mask and not page.is_reduced]
    for suffix, sidecar in sidecars.items():
        if suffix.lower().endswith(".msk"):
            mask_pages.append((sidecar, tiff.read_directories(sidecar).pages[0]))
        elif suffix.lower().endswith(".aux.xml"):
            check_xml(sidecar)
    with (
        open_local_copy(file, sidecars, parts) as path,
        import_reader("rasterio", file, "geotiff").open(path) as gdal_dataset,
    ):
        if gdal_dataset.subdatasets:
            raise UnsupportedFormatError(f"{file.path} has several images")
        name, is_decoded, dataset = describe_image(gdal_dataset, options)
        image, variable = Image(file, gdal_dataset, mask_pages), dataset.variables[name]
        values = read_bands(image, file, pages[0], VARIABLE_NAME)
        # GDAL reads `float16` as `float32`.
        values = values.astype(image.dataset.dtypes[0])
        values = decode_image(values, image, variable.dtype) if is_decoded else values
        # The other entries describe the packing, which a derived result does not have.
        encoding = {key: item for key, item in variable.encoding.items() if key == "grid_mapping"}
        # On a result that is written to a file, a range would mask valid values.
        omitted_keys = RANGE_ATTRIBUTES if is_decoded else ()
        attributes = {key: item for key, item in variable.attrs.items() if key not in omitted_keys}
        variables = {name: xr.Variable(variable.dims, values, attributes, encoding)}
        result = xr.Dataset(variables, dataset.coords, dataset.attrs)
        return result.drop_vars(options.get("drop_variables", ()), errors="ignore")
