# One check for every write

## Problem

xarray stores what it is given under the attributes that the output already has. 7 °C in a region became 7 K, 40000 in a Dask
variable became -25536, and -99.99 was packed onto the fill value. Hashfold checked one cause at a time: one cast, and the units or
coordinates of chosen modes. Every other cause and mode passed.

## Design

The check states the result instead of the causes. Every writer of xarray passes each group to a backend's `store`, which encodes
all variables before it writes any. So two hooks see every mode, format and destination.

- `round_trip.py` decodes the encoded values with the dtype and attributes that the output will have, and compares them with the
  given ones. The comparison of numbers uses only ufuncs, so the same code runs on slices in memory, in each Dask task, and as a
  job for a lazy variable, whose chunks the nodes still encode.
- `relabeling.py` gets a write as a region, the variables that it replaces and the indexes that xarray omits. It knows no mode.

Reading the staged output back was rejected without a trial: it would download every chunk that the nodes wrote.

## What counts as requested

"Within the requested packing" needed three decisions.

- A coordinate carries the encoding of its first file, which nobody requested: `concat` stored 2.25 as 2. So rounding to an unscaled
  integer needs the call's `encoding`, or that of a data variable that has none from a file.
- A float that equals the fill value is refused, since NaN is how floats say "missing". Integers have no such value, so there the
  requested fill value means missing.
- Rounding to a narrower float is accepted, since appending `float64` to `float32` is routine. Overflow is not.

## Wrong guesses

- xarray's decoder was meant to decode the numbers too, but it loads a lazy variable. It decodes only times and text.
- Two existing tests asserted a changed meaning: a coordinate in km was accepted under "m", and infinity as `True`.
- xarray writes a transposed square variable to an existing NetCDF variable by axis. The write now transposes it.

## Cost

For 8 million `float32` values. Prices are those of a streamed `to_zarr`, in credits. CPU times are of `to_netcdf` from memory, three
runs each on a loaded machine.

| encoding | price before | price after | CPU before, ms | CPU after, ms |
| --- | --- | --- | --- | --- |
| None, which the types prove lossless | 545 | 545 | 37–80 | 40–127 |
| `_FillValue=1e20` | 988 | 1,376 | 42–174 | 72–201 |
| Packed `int16` | 2,997 | 4,950 | 199–256 | 189–278 |

With the general comparison, the second row cost 2,895. Comparing only with the fill value, when nothing else changes, gains all of the difference.

## Tests

`python/tests/test_write_check.py` and `test_output_encodings.py`.
