"""Combines the datasets of several files without dropping or repeating a value.

xarray's `combine_by_coords` either takes a variable from the first file unchecked, or loads it. It
also drops a file that starts where another does.
"""

import bisect
import contextlib
import functools
import itertools
import math
import re
from collections.abc import Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from hashfold.arrays.input.comparison import Comparer
from hashfold.arrays.input.conventions import MARKER_ATTRIBUTES, RANGE_ATTRIBUTES
from hashfold.arrays.output.references import find_reference
from hashfold.arrays.times import MICROSECOND, subtract_times
from hashfold.errors import InvalidInputError, UnsupportedOperationError

WKT_ATTRIBUTES = ("crs_wkt", "spatial_ref")
# Each with the value that its absence means, if any. Decoding removes all of them but `units`.
INTERPRETING_ATTRIBUTES = {
    "units": None,
    "scale_factor": 1,
    "add_offset": 0,
    "calendar": None,
    "_Unsigned": None,
    # NaN marks no number.
    **dict.fromkeys((*MARKER_ATTRIBUTES, *RANGE_ATTRIBUTES), np.nan),
}
CALENDAR_ALIASES = {"365_day": "noleap", "366_day": "all_leap", "gregorian": "standard"}
FIRST_GREGORIAN_YEAR = 1583
MEMBER_DIM_PATTERN = re.compile("^(ens|number|run|sample$|variant)|member|reali[sz]ation")
# Of labels that may have passed through `float32`.
LABEL_TOLERANCE = 1e-6
# For a time coordinate of one label, which has no step to compare with.
MAX_TIME_ROUNDING = pd.Timedelta(100, "us")
# Of the coordinates whose first labels are next to a given one's, on each side.
MAX_NEIGHBOR_COUNT = 2
# The metre before one of these is not the prefix "milli", as in "m s-1" and "ms-1".
SEPARATED_METRE_PATTERN = re.compile(r"(?<![A-Za-z])m(?=[\s_*./]+([gKlLmsW]|Pa)(?![A-Za-z]))")
# Other spellings of units, after `normalize_attribute` has removed their punctuation.
UNIT_ALIASES = {
    r"[Kk]elvins?|deg(rees?)?K": "K",
    r"(deg(rees?)?|°)C(elsius)?|(degrees?)?[Cc]elsius": "degC",
    r"degrees?(north|N)": "degreesnorth",
    r"degrees?(east|E)": "degreeseast",
    r"met(er|re)s?": "m",
    r"percent": "%",
    r"mb|mbar|millibars?": "hPa",
}


class OverlapError(InvalidInputError):
    """Two files cover intersecting, unequal ranges of a dimension."""


class Part(NamedTuple):
    """One file or several combined ones. `path` is that of the first."""

    path: str
    dataset: xr.Dataset


def normalize_attribute(value: Any) -> str:
    if not isinstance(value, str):
        values = np.ravel(value)
        return str((values.astype(float) if values.dtype.kind in "biuf" else values).tolist())
    text = SEPARATED_METRE_PATTERN.sub("m|", re.sub(r"(?<![\w.])\.(?=\d)", "0.", value))
    text = re.sub(r"[\s_*^]|(?<!\d)\.", "", text)
    text = re.sub(r"/([A-Za-z]+)(\d?)", lambda match: f"{match[1]}-{match[2] or 1}", text)
    return next((name for alias, name in UNIT_ALIASES.items() if re.fullmatch(alias, text)), text)


def find_calendar(attributes: Mapping[Any, Any]) -> str | None:
    """The canonical name of the calendar of undecoded times."""
    _, separator, reference = str(attributes.get("units")).partition(" since ")
    name = str(attributes.get("calendar", "standard" if separator else "")).lower()
    year = re.match(r"\s*\d+", reference)
    if name == "proleptic_gregorian" and year and int(year[0]) >= FIRST_GREGORIAN_YEAR:
        return "standard"
    return CALENDAR_ALIASES.get(name, name) or None


def list_interpreting_values(name: Hashable, variable: xr.Variable) -> Iterator[tuple[str, Any]]:
    """Omits the attributes whose absence is compatible with any value."""
    # A dimension coordinate is expected to have no missing values.
    is_dimension = variable.dims == (name,)
    for key, default in INTERPRETING_ATTRIBUTES.items():
        value = variable.attrs.get(key, default)
        if is_dimension and key in (*MARKER_ATTRIBUTES, *RANGE_ATTRIBUTES):
            continue
        if key == "missing_value":
            # One that repeats `_FillValue` marks no further value.
            value = variable.attrs.get(key, variable.attrs.get("_FillValue", default))
        elif key == "calendar":
            value = find_calendar(variable.attrs)
        elif key == "_Unsigned":
            value = str(variable.attrs.get(key, variable.dtype.kind == "u")).lower()
            value = value if variable.dtype.kind in "iu" else None
        if value is not None and not (isinstance(value, str) and not value):
            yield key, value


def check_attributes(parts: Sequence[Part]) -> None:
    """The combined variable has one set of attributes, which must describe every file's values."""
    keys = {
        (name, key)
        for _, dataset in parts
        for name, variable in dataset.variables.items()
        for key in variable.attrs
    }
    first_values: dict[tuple[Hashable, str], tuple[str, Any]] = {}
    for path, dataset in parts:
        for name, variable in dataset.variables.items():
            for key, value in list_interpreting_values(name, variable):
                if (name, key) not in keys:
                    continue
                first_path, first = first_values.setdefault((name, key), (path, value))
                if first is not value and normalize_attribute(first) != normalize_attribute(value):
                    raise InvalidInputError(
                        f"variable {name!r} has {key} {first} in {first_path}, but {value} in "
                        f"{path}; convert it, or correct the attribute, in preprocess"
                    )


def is_same_parameter(name: str, first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Compares a numeric attribute of grid mappings. Longitudes and azimuths are modulo 360."""
    if first.shape != second.shape:
        return False
    first, second = first.astype(float), second.astype(float)
    # The tolerance is relative to the larger angle, which has the larger rounding error.
    if "longitude" in name or "azimuth" in name:
        first, second = sorted((first, second), key=lambda angles: np.abs(angles).sum())
        first = first + 360 * np.nan_to_num(np.round((second - first) / 360))
    return np.allclose(first, second, LABEL_TOLERANCE, equal_nan=True)


def find_wkt(attributes: Mapping[Any, Any]) -> str | None:
    return next((str(attributes[key]) for key in WKT_ATTRIBUTES if key in attributes), None)


def is_grid_mapping(attributes: Mapping[Any, Any]) -> bool:
    """A projection that the CF conventions lack, such as Web Mercator, has only a WKT text."""
    return "grid_mapping_name" in attributes or bool(find_wkt(attributes))


@functools.lru_cache(64)
def parse_wkt(text: str) -> Any:
    """A `pyproj.CRS`, or `None` if `text` is invalid or the optional pyproj is absent."""
    with contextlib.suppress(ImportError, RuntimeError):
        import pyproj

        return pyproj.CRS.from_user_input(text)
    return None


def add_cf_parameters(attributes: Mapping[Any, Any]) -> Mapping[Any, Any]:
    crs = None if "grid_mapping_name" in attributes else parse_wkt(find_wkt(attributes) or "")
    return attributes if crs is None else {**crs.to_cf(), **attributes}


def has_same_axis_unit(first_text: str | None, second_text: str | None) -> bool:
    """Compares WKT texts, since the CF parameters omit the unit. An unknown one equals any."""
    systems = (parse_wkt(text or "") for text in (first_text, second_text))
    factors = [crs.axis_info[0].unit_conversion_factor for crs in systems if crs and crs.axis_info]
    # The survey foot and the international foot differ by 2e-6.
    return len(factors) < 2 or math.isclose(*factors, rel_tol=1e-7)


def has_same_projection(stored: Mapping[Any, Any], new: Mapping[Any, Any]) -> bool:
    """Compares the attributes of grid mappings. Free text varies with the program that wrote it."""
    texts = find_wkt(stored), find_wkt(new)
    if is_grid_mapping(stored) and is_grid_mapping(new) and texts[0] != texts[1]:
        if not has_same_axis_unit(*texts):
            return False
        stored, new = add_cf_parameters(stored), add_cf_parameters(new)
        if "grid_mapping_name" not in stored or "grid_mapping_name" not in new:
            stored_crs, crs = (parse_wkt(text or "") for text in texts)
            return bool(stored_crs and crs and crs.equals(stored_crs, ignore_axis_order=True))
    pairs = {key: (np.ravel(stored[key]), np.ravel(new[key])) for key in stored.keys() & new.keys()}
    return np.array_equal(*pairs.get("grid_mapping_name", ("", ""))) and all(
        is_same_parameter(str(key), first, second)
        for key, (first, second) in pairs.items()
        if first.dtype.kind in "iuf" and second.dtype.kind in "iuf"
    )


def check_projections(parts: Sequence[Part]) -> None:
    """A grid mapping's attributes say what the coordinates mean, and its value says nothing."""
    first_mappings: dict[Hashable, tuple[str, Mapping[Any, Any]]] = {}
    for path, dataset in parts:
        for name, variable in dataset.variables.items():
            mapping = dataset.variables.get(find_reference(variable, "grid_mapping"), variable)
            if not is_grid_mapping(mapping.attrs):
                continue
            first_path, first = first_mappings.setdefault(name, (path, mapping.attrs))
            if not has_same_projection(first, mapping.attrs):
                raise InvalidInputError(
                    f"the grid mapping of variable {name!r} has other parameters in {path} than in "
                    f"{first_path}; open the files separately, or correct it in preprocess"
                )


def check_time_resolutions(parts: Sequence[Part]) -> None:
    """NumPy converts times to the finest resolution, and wraps those that exceed its range."""
    copies: dict[tuple[Hashable, str], list[tuple[str, xr.Variable]]] = {}
    for path, dataset in parts:
        for name, variable in dataset.variables.items():
            if isinstance(variable.dtype, np.dtype) and variable.dtype.kind in "mM":
                copies.setdefault((name, variable.dtype.kind), []).append((path, variable))
    for (name, _), variables in copies.items():
        dtype = np.result_type(*{variable.dtype for _, variable in variables})
        for path, values in ((path, x.to_numpy()) for path, x in variables if x.dtype != dtype):
            if (
                is_changed := (values.astype(dtype).astype(values.dtype) != values)
                & ~np.isnat(values)
            ).any():
                raise InvalidInputError(
                    f"variable {name!r} has the value {values[is_changed][0]} in {path}, which the "
                    f"other files' {dtype} cannot hold; convert it to {values.dtype} in preprocess"
                )


def get_index(part: Part, dim: Hashable) -> Any:
    index = part.dataset._indexes.get(dim) if dim in part.dataset.dims else None
    return None if index is None else index.to_pandas_index()


def get_labels(part: Part, dim: Hashable) -> Any:
    """Like `get_index`, but a scalar coordinate is an index of one label."""
    variable = part.dataset.variables.get(dim)
    if variable is not None and variable.ndim == 0 and dim in part.dataset.coords:
        return pd.Index(np.ravel(variable.values))
    return get_index(part, dim)


def list_variables(parts: Sequence[Part]) -> dict[Hashable, list[tuple[str, xr.Variable]]]:
    """Each variable that is no index, with its path and value in every part that has it."""
    variables: dict[Hashable, list[tuple[str, xr.Variable]]] = {}
    for path, dataset in parts:
        for name, variable in dataset.variables.items():
            if name not in dataset._indexes:
                variables.setdefault(name, []).append((path, variable))
    return variables


def describe_variables(parts: Sequence[Part], dim: Hashable) -> str:
    names = {n: None for _, item in parts for n in item.data_vars if dim in item.variables[n].dims}
    return f"variables {list(names)}"


def find_differing_dims(parts: Sequence[Part]) -> dict[Hashable, tuple[Part, Part]]:
    """Maps each dimension whose coordinate or length is not the same everywhere to two examples."""
    differences = {}
    for dim in dict.fromkeys(dim for part in parts for dim in part.dataset.dims):
        holders = [part for part in parts if dim in part.dataset.dims]
        first = next((part for part in holders if get_index(part, dim) is not None), holders[0])
        expected = get_index(first, dim)
        for part in holders:
            index = get_index(part, dim)
            is_equal = part.dataset.sizes[dim] == first.dataset.sizes[dim]
            if not (is_equal and (index is None or index.equals(expected))):
                differences[dim] = (first, part)
                break
    return differences


def check_value_types(parts: Sequence[Part], dim: Hashable) -> None:
    """Dates of different calendars, or dates and numbers, have no common order."""
    examples = {}
    for part in parts:
        if (index := get_labels(part, dim)) is not None and len(index) > 0:
            kind = "number" if index.dtype.kind in "iuf" else type(index[0]).__name__
            examples[kind] = part.path
    if len(examples) > 1:
        kinds = ", but ".join(f"{kind} in {path}" for kind, path in examples.items())
        raise InvalidInputError(
            f"the values of coordinate {dim!r} have type {kinds}; convert them in preprocess, or "
            "pass decode_times=xarray.coders.CFDatetimeCoder(use_cftime=True)"
        )


def sort_tiles(parts: Sequence[Part], dim: Hashable) -> list[list[Part]]:
    """Groups the parts that have equal coordinates along `dim`, and orders the groups."""
    check_value_types(parts, dim)
    groups: dict[tuple[Any, ...], list[Part]] = {}
    for part in parts:
        if len(index := get_index(part, dim)) > 0:
            groups.setdefault((index[0], index[-1]), []).append(part)
    indexes = [(part.path, get_index(part, dim)) for group in groups.values() for part in group]
    is_descending = any(not index.is_monotonic_increasing for _, index in indexes)
    for path, index in indexes:
        if not (index.is_monotonic_decreasing if is_descending else index.is_monotonic_increasing):
            raise InvalidInputError(
                f"coordinate {dim!r} differs between the files, but not all of them have it in "
                f"the same sorted order: see {path}; sort it in preprocess, or pass concat_dim"
            )

    tiles = [groups[ends] for ends in sorted(groups, reverse=is_descending)]
    overlaps = [
        (tile[0], part)
        for tile in tiles
        for part in tile[1:]
        if not get_index(part, dim).equals(get_index(tile[0], dim))
    ]
    for (first, *_), (second, *_) in itertools.pairwise(tiles):
        end, start = get_index(first, dim)[-1], get_index(second, dim)[0]
        if start >= end if is_descending else start <= end:
            overlaps.append((first, second))
    if overlaps:
        ranges = " and ".join(
            f"{part.path} ({get_index(part, dim)[0]} to {get_index(part, dim)[-1]})"
            for part in overlaps[0]
        )
        raise OverlapError(
            f"{ranges} overlap along {dim!r}, in {describe_variables(overlaps[0], dim)}; select "
            "distinct ranges in preprocess, or pass join='override' if they differ only by rounding"
        )
    return tiles


def select_static_variables(parts: Sequence[Part], dim: Hashable, kept: list[Part]) -> list[Part]:
    """`sort_tiles` omits a part with no labels along `dim`. These are its own variables."""
    names = {name for part in kept for name in part.dataset.variables}
    selections = []
    for part in parts:
        if part.dataset.sizes[dim] == 0:
            static = part.dataset.drop_dims([dim])
            if own_names := [name for name in static.variables if name not in names]:
                selections.append(Part(part.path, static[own_names]))
                names.update(own_names)
    return selections


def is_member_dim(dim: Hashable, is_new: bool) -> bool:
    """Whether each file is another member of an ensemble, and not a part of one dataset."""
    name = str(dim).lower()
    return "time" not in name and (is_new or bool(MEMBER_DIM_PATTERN.search(name)))


def add_missing_variables(parts: Sequence[Part], names: Sequence[Hashable]) -> list[xr.Dataset]:
    """xarray stacks only variables that the first dataset has, and coordinates that all have."""
    datasets = [part.dataset for part in parts]
    for name in names:
        source = next(item for item in datasets if name in item.variables)
        is_coordinate = name in source.coords
        for index, dataset in enumerate(datasets if is_coordinate else datasets[:1]):
            if name not in dataset.variables:
                assign = dataset.assign_coords if is_coordinate else dataset.assign
                datasets[index] = assign({name: source.variables[name].where(False)})
    return datasets


def is_numbering(labels: Any, dim: Hashable) -> bool:
    """Whether `labels` only count a file's members, so that other files may have them too."""
    name = str(dim).lower()
    if "time" in name:
        return False
    return bool(MEMBER_DIM_PATTERN.search(name)) or any(
        labels.dtype.kind in "iuf" and list(labels) == list(range(start, start + len(labels)))
        for start in (0, 1)
    )


def check_distinct_labels(parts: Sequence[Part], dim: Hashable) -> None:
    """For `concat_dim`. Files may all number their members alike, but must not repeat a time."""
    check_value_types(parts, dim)
    labeled = [(part, index) for part in parts if (index := get_labels(part, dim)) is not None]
    if not labeled:
        return
    first = labeled[0][1]
    may_repeat = is_numbering(first, dim)
    if may_repeat and all(index.equals(first) for _, index in labeled):
        return
    owners: dict[Any, Part] = {}
    for part, index in labeled:
        for label in index.values if index.dtype.kind != "M" else index:
            if (owner := owners.setdefault(label, part)) is not part:
                raise OverlapError(
                    f"{owner.path} and {part.path} overlap along {dim!r} at {label}, in "
                    f"{describe_variables([owner, part], dim)}; select distinct ranges, or drop "
                    "the coordinate, in preprocess"
                )


def differs_by_rounding(values: NDArray[Any], expected: NDArray[Any]) -> bool:
    """Whether each value is within a hundredth of a grid step, or as close as its dtype allows."""
    if values.dtype.kind not in "iuf":
        steps = np.abs(subtract_times(expected[1:], expected[:-1]))
        tolerance = steps.min() / 100 if steps.size else MAX_TIME_ROUNDING / MICROSECOND
        return bool((np.abs(subtract_times(values, expected)) <= tolerance).all())
    steps = np.abs(np.diff(expected))
    errors = np.abs(values.astype(float) - expected.astype(float))
    spacings = [np.spacing(np.abs(item)) for item in (values, expected) if item.dtype.kind == "f"]
    tolerance = np.max(spacings, axis=0) if spacings else 0
    if steps.size and spacings:
        tolerance = np.clip(tolerance, steps.min() / 100, steps.min() / 4)
    return bool((errors <= tolerance).all())


def get_label_type(values: NDArray[Any]) -> Any:
    """Equal for labels that can be subtracted, and `None` for others."""
    if values.size == 0 or pd.isnull(values[0]):
        return None
    if values.dtype.kind in "iufMm":
        return "number" if values.dtype.kind in "iuf" else values.dtype.kind
    return getattr(values[0], "calendar", None)


def unify_rounded_coordinates(parts: Sequence[Part]) -> Iterator[Part]:
    """Replaces each coordinate that differs from an earlier part's only by rounding."""
    # By dimension, length and type: the distinct coordinates, in the order of their first labels.
    known: dict[tuple[Any, ...], list[xr.Variable]] = {}
    for path, dataset in parts:
        for dim in dataset.indexes.keys() & dataset.dims:
            variable = dataset.variables[dim]
            if (kind := get_label_type(values := variable.to_numpy())) is None:
                continue
            others = known.setdefault((dim, len(values), kind), [])
            index = bisect.bisect(others, values[0], key=lambda item: item.values[0])
            for other in others[max(0, index - MAX_NEIGHBOR_COUNT) : index + MAX_NEIGHBOR_COUNT]:
                if differs_by_rounding(values, other.to_numpy()):
                    dataset = dataset.assign_coords({dim: other})
                    break
            else:
                others.insert(index, variable)
        yield Part(path, dataset)


def select_overridden_names(parts: Sequence[Part], is_nested: bool) -> frozenset[Hashable]:
    """The variables for which `compat="override"` drops no file's data.

    They lack the combined dimensions. Without any, they are coordinates such as a height, of files
    that each have other variables.
    """
    if not is_nested and (combined_dims := find_differing_dims(parts).keys()):
        return frozenset(
            name
            for name, copies in list_variables(parts).items()
            if all(combined_dims.isdisjoint(variable.dims) for _, variable in copies)
        )
    if len({frozenset(part.dataset.data_vars) for part in parts}) < len(parts):
        return frozenset()
    return frozenset(name for part in parts for name in part.dataset.coords)


@contextlib.contextmanager
def name_files(parts: Sequence[Part]) -> Iterator[None]:
    try:
        yield
    except (TypeError, UnsupportedOperationError, ValueError) as error:
        files = f"{parts[0].path} to {parts[-1].path}"
        raise InvalidInputError(f"cannot combine the files {files}: {error}") from error


@dataclass(frozen=True)
class Combiner:
    """The fields from `data_vars` to `combine_attrs` are parameters of `xarray.open_mfdataset`."""

    comparer: Comparer
    data_vars: Any = None
    coords: Any = None
    compat: str | None = None
    join: Any = "exact"
    combine_attrs: Any = "override"
    # Where files have one of these at the same coordinates, the first file's is taken unchecked.
    overridden_names: frozenset[Hashable] = frozenset()

    def combine_parts(self, parts: Sequence[Part], concat_dim: Any, is_nested: bool) -> xr.Dataset:
        check_attributes(parts)
        check_projections(parts)
        check_time_resolutions(parts)
        if self.join == "override":
            parts = list(unify_rounded_coordinates(parts))
        if concat_dim is not None:
            return self._concatenate_parts(parts, concat_dim, is_ordered=False).dataset
        combiner = self
        if self.compat == "override":
            combiner = replace(self, overridden_names=select_overridden_names(parts, is_nested))
        return (combiner._merge_parts if is_nested else combiner._combine_series)(parts).dataset

    def _combine_series(self, parts: Sequence[Part]) -> Part:
        try:
            return self._combine_tiles(parts)
        except OverlapError:
            # Each variable may have its own series of files, which are cut at different times.
            series: dict[frozenset[Hashable], list[Part]] = {}
            for part in parts:
                series.setdefault(frozenset(part.dataset.data_vars), []).append(part)
            if len(series) == 1:
                raise
        return self._merge_parts(list(map(self._combine_tiles, series.values())))

    def _combine_tiles(self, parts: Sequence[Part]) -> Part:
        for dim in reversed(find_differing_dims(parts)):
            indexed = [part for part in parts if get_index(part, dim) is not None]
            if not indexed or any(
                dim in part.dataset.dims and get_index(part, dim) is None for part in parts
            ):
                continue
            tiles = [self._combine_tiles(tile) for tile in sort_tiles(indexed, dim)]
            others = [part for part in parts if dim not in part.dataset.dims]
            combined = self._concatenate_parts(tiles, dim)
            others += select_static_variables(indexed, dim, [combined, *others])
            return self._combine_tiles([combined, *others])
        return self._merge_parts(parts)

    def _is_join_exact(self) -> bool:
        """`join="override"` is exact too, once rounding is removed."""
        return self.join in ("exact", "override")

    def _check_alignment(self, parts: Sequence[Part], excluded_dim: Hashable = None) -> None:
        for dim, pair in find_differing_dims(parts).items() if self._is_join_exact() else ():
            if dim != excluded_dim:
                context = "" if excluded_dim is None else f", and so does {excluded_dim!r}"
                raise InvalidInputError(
                    f"dimension {dim!r} of {describe_variables(pair, dim)} differs between "
                    f"{pair[0].path} and {pair[1].path}{context}; pass concat_dim to stack the "
                    "files along it, join='outer' to align them, or join='override' if they differ "
                    "only by rounding"
                )

    def _find_conflict(self, copies: list[tuple[str, xr.Variable]]) -> str | None:
        """The path of the first copy that differs from the first one."""
        for path, variable in copies[1:]:
            if not self.comparer.are_equal(copies[0][1], variable):
                return path
        return None

    def _align_parts(self, parts: Sequence[Part], excluded_dims: list[Hashable]) -> list[Part]:
        if self._is_join_exact():
            return list(parts)
        with name_files(parts):
            datasets = (part.dataset for part in parts)
            aligned = xr.align(*datasets, join=self.join, exclude=excluded_dims, copy=False)
        return [Part(part.path, dataset) for part, dataset in zip(parts, aligned, strict=True)]

    def _merge_parts(self, parts: Sequence[Part]) -> Part:
        if len(parts) == 1:
            return parts[0]
        self._check_alignment(parts)
        parts = self._align_parts(parts, [])
        variables = list_variables(parts)
        for name, copies in variables.items():
            # With `compat="override"`, the file of a single label would be dropped.
            for dim in {dim for _, variable in copies for dim in variable.dims} & variables.keys():
                if (
                    paths := {path for path, item in variables[dim] if not item.dims}
                    & dict(copies).keys()
                ):
                    raise InvalidInputError(
                        f"{dim!r} of variable {name!r} is a scalar in {min(paths)}, but a "
                        "dimension in another file; pass concat_dim"
                    )
            if name not in self.overridden_names and (path := self._find_conflict(copies)):
                raise InvalidInputError(
                    f"variable {name!r} has conflicting values at the same coordinates in "
                    f"{copies[0][0]} and {path}; pass concat_dim to stack the files, or "
                    "drop_variables"
                )
        with name_files(parts):
            datasets = [part.dataset for part in parts]
            options = {"compat": "override", "join": "exact", "combine_attrs": self.combine_attrs}
            return Part(parts[0].path, xr.merge(datasets, **options))

    def _concatenate_parts(self, parts: Sequence[Part], dim: Any, is_ordered: bool = True) -> Part:
        """A variable without `dim` is kept once if all its copies are equal, and else gains it."""
        dim_name = dim.dims[0] if hasattr(dim, "dims") else getattr(dim, "name", dim)
        if not is_ordered and dim_name is dim:
            check_distinct_labels(parts, dim)
        self._check_alignment(parts, dim_name)
        parts = self._align_parts(parts, [dim_name])
        is_new_dim = all(dim_name not in part.dataset.dims for part in parts)
        coordinate_names = {name for part in parts for name in part.dataset.coords}
        has_members = is_member_dim(dim_name, is_new_dim) and self.compat != "override"
        stacked_names = []
        for name, copies in list_variables(parts).items():
            if name == dim_name or any(dim_name in variable.dims for _, variable in copies):
                continue
            choice = self.coords if name in coordinate_names else self.data_vars
            if choice is None:
                choice = "all" if is_new_dim and name not in coordinate_names else "different"
            # One member's value says nothing of the others.
            if choice == "different" and has_members and len(copies) < len(parts):
                choice = "all"
            if choice == "all" if isinstance(choice, str) else name in choice:
                stacked_names.append(name)
            elif self.compat != "override" and (path := self._find_conflict(copies)):
                if not isinstance(choice, str) or choice == "minimal":
                    raise InvalidInputError(
                        f"variable {name!r} lacks dimension {dim_name!r}, and differs between "
                        f"{copies[0][0]} and {path}; omit data_vars and coords to keep every value"
                    )
                stacked_names.append(name)

        datasets = add_missing_variables(parts, stacked_names)
        with name_files(parts):
            combined = xr.concat(
                datasets,
                dim,
                data_vars=[name for name in stacked_names if name not in coordinate_names],
                coords=[name for name in stacked_names if name in coordinate_names],
                compat="override",
                join="exact",
                combine_attrs=self.combine_attrs,
            )
        return Part(parts[0].path, combined)
