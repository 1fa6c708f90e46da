"""Fits the fuel for one unit of each term in `crates/estimate/src/kernels.rs`.

Run it after a change of the kernels. It needs `cargo build --example count_terms`.

    python bench/estimates/calibrate.py measure SEED COUNT > samples.jsonl
    python bench/estimates/calibrate.py fit < samples.jsonl > crates/estimate/src/kernel_fuel.json
"""

import functools
import json
import os
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pandas as pd
import scipy.optimize
import scipy.special
import xarray as xr
from hashfold.cluster import find_executable

COUNT_TERMS = Path(__file__).parents[2] / "target/debug/examples/count_terms"
FUNCTION_NAMES = """absolute add arccos arccosh arcsin arcsinh arctan arctan2 arctanh cbrt ceil
copysign cos cosh divide equal erf exp exp2 expm1 floor floor_divide fmax fmin fmod greater hypot
isfinite isnan less log log10 log1p log2 logical_and maximum minimum multiply not_equal power
remainder rint sign sin sinh sqrt tan tanh"""
# The first guess of the fuel for one unit of each kind of term. Any other kind has 10.
DEFAULT_FUEL = {
    "apply": 6,
    "cast": 4,
    "chunks": 10_000,
    "codec_chunks": 10_000,
    "instruction_rows": 200,
    "instructions": 10_000,
    "line_samples": 60,
    "lines": 300,
    "merge": 60,
    "partials": 40,
    "program_bytes": 100,
    "read_broadcast": 1,
    "read_rows": 400,
    "read_runs": 200,
    "read_scattered": 40,
    "read_table_rows": 100,
    "reduce_rows": 500,
    "reduce_scattered": 60,
    "results": 40,
    "steps": 100_000,
    "stored_bytes": 2,
}
# The ratio of the expected errors of a sample's logarithm and of a first guess's.
DEFAULT_WEIGHT = 0.12
FORMATS = ["contiguous", "zlib", "zlib", "netcdf3", "packed", "zstd", "zstd", "blosc", "blosc"]

Operation = Callable[[Any, Any], Any]


def select_dims(random: Any) -> list[str]:
    return [["time"], ["time"], ["y", "x"], ["x"], ["time", "y", "x"]][random.integers(5)]


def select_statistic(groups: Any, random: Any) -> Any:
    return getattr(groups, random.choice(["mean", "mean", "sum", "max", "min", "std", "count"]))


def create_regions(array: Any, random: Any) -> xr.DataArray:
    labels = np.arange(array.y.size)[:, None] // 5 * 100 + np.arange(array.x.size) // 7
    return xr.DataArray(labels % random.integers(2, 300), dims=("y", "x"), name="region")


def convert_matrix(array: Any, random: Any) -> Any:
    return array.fillna(0).data.reshape(len(array), -1)[: random.integers(4, 80)].T


def apply_function(name: str, array: Any, random: Any) -> Any:
    """Applies it several times, so that it takes most of the fuel."""
    function, array = getattr(np, name, scipy.special.erf), array[:60]
    scaled = (array - 230) / 100 + (name == "arccosh")
    operands = [scaled + index / 100 for index in range(6)]
    terms = (function(item, scaled) if function.nin == 2 else function(item) for item in operands)
    return sum(terms, scaled).max("time")


OPERATIONS: list[Operation] = [
    *(functools.partial(apply_function, name) for name in FUNCTION_NAMES.split()),
    *[lambda a, r: select_statistic(a, r)(select_dims(r))] * 4,
    *[lambda a, r: select_statistic(a.resample(time=r.choice(["MS", "YS", "5D"])), r)()] * 2,
    lambda a, r: select_statistic(a.groupby(r.choice(["time.month", "time.dayofyear"])), r)(),
    lambda a, r: select_statistic(a.groupby(create_regions(a, r)), r)(),
    lambda a, r: select_statistic(a.rolling(time=int(r.integers(3, 31))), r)().max("time"),
    lambda a, r: select_statistic(a.coarsen(y=2, x=3, boundary="trim"), r)(),
    lambda a, r: a.rolling(time=int(r.integers(3, 15))).median().mean("time"),
    lambda a, r: a.groupby("time.month") - a.groupby("time.month").mean(),
    lambda a, r: a.groupby("time.month").quantile(0.9),
    lambda a, r: a.quantile(np.linspace(0.1, 0.9, r.integers(1, 12)), select_dims(r)),
    lambda a, r: a.weighted(np.cos(a.y / 200)).mean(("y", "x")),
    lambda a, r: a.weighted(np.cos(a.y / 200)).quantile(0.5, dim=("y", "x")),
    lambda a, r: getattr(a.fillna(0), r.choice(["argmax", "argmin"]))(r.choice(["time", "x"])),
    lambda a, r: getattr(a / 280, r.choice(["cumsum", "cumprod", "ffill"]))(
        r.choice(["time", "x"])
    ),
    lambda a, r: a.where(a < 290).interpolate_na("time").max("time"),
    lambda a, r: a.copy(data=np.sort(a.data, r.integers(3))),
    lambda a, r: a.resample(time="MS").first(),
    lambda a, r: (a * 1.8 - 459).astype(r.choice(["f4", "f8"])),
    lambda a, r: a.transpose(*r.permutation(a.dims)) + 1,
    lambda a, r: a.chunk(time=-1, y=8, x=16) + 1,
    lambda a, r: a.isel(y=r.integers(a.y.size), x=r.integers(a.x.size)).max(),
    lambda a, r: a.isel({dim: ("point", r.integers(a.sizes[dim], size=200)) for dim in "yx"}),
    lambda a, r: a.isel(time=slice(None, None, 3), x=slice(None, None, -1)).mean("time"),
    lambda a, r: a.interp(y=a.y.values[1:] - 0.3, x=a.x.values[1:] - 0.4).mean("time"),
    lambda a, r: a.differentiate(r.choice(["x", "y"])).mean(select_dims(r)),
    lambda a, r: (a - a.shift(time=1)).where(a > 280).sum(select_dims(r)),
    lambda a, r: ((a > 285) & (a < 295)).sum(select_dims(r)),
    lambda a, r: a.polyfit("time", int(r.integers(1, 3))).polyfit_coefficients,
    lambda a, r: xr.corr(a, a.isel(x=0, y=0), "time"),
    lambda a, r: xr.dot(a[:100], xr.DataArray(r.random((a.x.size, 8)), dims=("x", "k")), dim="x"),
    lambda a, r: xr.DataArray(np.histogram(a.data, r.integers(5, 200), (250, 320))[0]),
    lambda a, r: a.copy(data=np.interp(a.data, np.arange(250, 320), r.random(70))).max("time"),
    lambda a, r: xr.DataArray(abs(np.fft.rfft(a.fillna(0).data, axis=r.integers(3)))),
    lambda a, r: xr.DataArray(np.linalg.svd(convert_matrix(a, r))[r.integers(2)]),
    lambda a, r: xr.DataArray(np.linalg.qr(convert_matrix(a, r))[r.integers(2)]),
]


def write_array(directory: Path, random: Any) -> Any:
    """Writes new values, so that no step is memoized, and opens them."""
    height, width = (int(2 ** random.uniform(3, 8)) for _ in range(2))
    day_count = int(np.clip(2 ** random.uniform(19, 22) / height / width, 40, 7000))
    values = random.normal(280, 8, (day_count, height, width)).astype(random.choice(["f4", "f8"]))
    values = values.round(1) if random.random() < 0.3 else values
    values[:, 1 : height // 4 * random.integers(2)] = np.nan
    coordinates = {
        "time": pd.date_range("2000", periods=day_count),
        "y": np.arange(height, dtype=float),
        "x": np.arange(width, dtype=float),
    }
    dataset = xr.Dataset({"values": (list(coordinates), values)}, coordinates)
    shapes = [
        (1, height, width),
        (30, height, width),
        (day_count, 8, 8),
        (40, height // 2, width // 2),
    ]
    chunks, kind = shapes[random.integers(4)], random.choice(FORMATS)
    if kind in ("zstd", "blosc"):
        chunks = (max(chunks[0], day_count // 200), *chunks[1:])
        options: Any = {"zarr_format": 3 if kind == "zstd" else 2}
        dataset.to_zarr(directory / "0.zarr", encoding={"values": {"chunks": chunks}}, **options)
        return hashfold.open_dataset(directory / "0.zarr")["values"]
    length = -(-day_count // random.choice([1, 2, 5]))
    for start in range(0, day_count, length):
        part, encoding = dataset.isel(time=slice(start, start + length)), dict[str, Any]()
        if kind in ("zlib", "packed"):
            sizes = np.minimum(chunks, part["values"].shape)
            encoding = {
                "zlib": True,
                "complevel": 1,
                "shuffle": random.random() < 0.7,
                "chunksizes": sizes,
            }
        if kind == "packed":
            encoding |= {
                "dtype": "i2",
                "scale_factor": 0.01,
                "add_offset": 280,
                "_FillValue": -32768,
            }
        options = {"format": "NETCDF3_64BIT" if kind == "netcdf3" else "NETCDF4"}
        part.to_netcdf(directory / f"{start}.nc", encoding={"values": encoding}, **options)
    return hashfold.open_dataset(directory / "*.nc")["values"]


def write_table(directory: Path, random: Any) -> Any:
    values = random.normal(280, 8, random.integers(1 << 17, 1 << 20)).astype(
        random.choice(["f4", "f8"])
    )
    table = pd.DataFrame({"values": values.round(random.choice([1, 8]))})
    table.to_parquet(directory / "0.parquet", compression=random.choice(["snappy", "zstd"]))
    return hashfold.open_dataset(directory / "0.parquet")["values"]


def write_image(directory: Path, random: Any) -> Any:
    import rasterio

    values = random.normal(280, 8, (1, 1024, 1024)).astype(random.choice(["f4", "i2"]))
    options = {"compress": random.choice(["lzw", "deflate"]), "tiled": True, "dtype": values.dtype}
    options["predictor"] = random.choice([1, 2 + (values.dtype.kind == "f")])
    with rasterio.open(directory / "0.tif", "w", "GTiff", 1024, 1024, 1, **options) as image:
        image.write(values)
    return hashfold.open_dataset(directory / "0.tif").band_data


def write_messages(directory: Path, random: Any) -> Any:
    import eccodes

    message = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    grid = {"Ni": 721, "Nj": 361, "bitsPerValue": 16, "longitudeOfLastGridPointInDegrees": 72}
    grid |= {"latitudeOfLastGridPointInDegrees": 24, "iDirectionIncrement": 100_000}
    grid |= {"jDirectionIncrement": 100_000}
    for key, value in grid.items():
        eccodes.codes_set(message, key, value)
    eccodes.codes_set(message, "packingType", str(random.choice(["grid_simple", "grid_ccsds"])))
    eccodes.codes_set_values(message, random.normal(280, 8, 721 * 361))
    (directory / "0.grib2").write_bytes(eccodes.codes_get_message(message))
    return next(iter(hashfold.open_dataset(directory / "0.grib2").values()))


def create_case(directory: Path, index: int, random: Any) -> Any:
    writers = [write_table, write_image, write_messages]
    index %= len(OPERATIONS) + len(writers)
    if index < len(writers):
        return writers[index](directory, random).max()
    return OPERATIONS[index - len(writers)](write_array(directory, random), random)


def measure_cases(seed: int, count: int) -> None:
    warnings.simplefilter("ignore")
    with hashfold.LocalCluster(node_count=1, slot_count=4) as client:
        for index in range(count):
            with tempfile.TemporaryDirectory() as directory:
                random = np.random.default_rng([seed, index])
                graph = hashfold.build_graph(create_case(Path(directory), index, random))
                estimate = hashfold.estimate_job(graph)
                job = client.run_graph(graph)
                graph.write_file(Path(directory, "graph"))
                lines = list(map(json.loads, Path(directory, "graph").read_text().splitlines()))
            for line in lines:
                if line.pop("file", None):
                    line["hash"] = os.urandom(32).hex()
            text = "\n".join(map(json.dumps, lines))
            terms = json.loads(subprocess.check_output([COUNT_TERMS], input=text, text=True))
            command: Any = [
                find_executable(),
                "usage",
                "--json",
                f"--search={job.id}",
                "--cluster",
                client.directory,
            ]
            usage = json.loads(subprocess.check_output(command).splitlines()[0])
            names = ("fuel", "input_bytes", "output_bytes")
            sample = {
                "case": [seed, index],
                "work": sum(item[name] for item in usage["procedures"] for name in names),
                "price": usage["price"],
                "seconds": (usage["finished_at_ms"] - usage["submitted_at_ms"]) / 1000,
                "estimate": vars(estimate),
                "terms": terms,
            }
            print(json.dumps(sample), flush=True)
            job.release()


def fit_samples() -> None:
    """Fits logarithms, and keeps a term that no sample depends on near its first guess."""
    samples = list(map(json.loads, sys.stdin))
    frame = pd.DataFrame([item["terms"] for item in samples]).fillna(0)
    shares = frame.to_numpy() / np.array([[item["work"]] for item in samples])
    kinds = [name.partition(".")[0] for name in frame]
    defaults = np.array([DEFAULT_FUEL.get(kind, 10) for kind in kinds], float)

    def compute_errors(logarithms: Any) -> Any:
        errors = np.log(shares @ (defaults * np.exp(logarithms)))
        return np.concatenate([errors, DEFAULT_WEIGHT * logarithms])

    fit = scipy.optimize.least_squares(
        compute_errors, np.zeros(len(kinds)), loss="soft_l1", f_scale=0.3
    )
    fuel = defaults * np.exp(fit.x)
    print("ratios:", np.percentile(shares @ fuel, [0, 5, 50, 95, 100]).round(2), file=sys.stderr)
    pairs = zip([*kinds, *frame], [*defaults, *fuel], strict=True)
    print(json.dumps({name: float(f"{x:.3g}") for name, x in pairs}, indent=0, sort_keys=True))


if __name__ == "__main__":
    if sys.argv[1] == "fit":
        fit_samples()
    else:
        measure_cases(int(sys.argv[2]), int(sys.argv[3]))
