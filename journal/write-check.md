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

A conversion to another dtype is now first checked by its extremes. Encoding is monotonic, so it suffices that the minimum and maximum
lie between two samples that pass the check in memory, with no marker between them. Only if they do not, each value is compared.
For 2 million values, the prices of the whole write, with that of its check in parentheses, are:

| conversion | `c489607` | comparing each value | extremes first |
| --- | --- | --- | --- |
| `float32` to packed `int16` | 711 (263) | 1,198 (750) | 572 (124) |
| `float32` to `int16` | 548 (181) | 932 (565) | 491 (124) |
| `float64` to `float32` | 145 (0) | 557 (412) | 269 (124) |
| The same with `_FillValue=1e20` | 201 (0) | 698 (497) | 325 (124) |
| `float32` with `_FillValue=1e20` | 208 (0) | 306 (98) | Not used, since it would cost more |

The last three remain above the release, which checked nothing there. Removing that pass needs an assertion in the step that encodes.

## Reading the staged store

Eighteen more scripts passed the check and lost or mislabeled data. One proposal was to replace both hooks by reading the staged output back. Only its structure is read back:

- Values would have to be downloaded or computed twice, since the nodes or Dask's tasks write them. None of the scripts but the full disk had a value that `round_trip.py` predicted wrongly.
- `postcondition.py` opens the staged and the earlier store from their root, and compares their formats and the lengths of their dimensions, also in inheriting groups.
- Five scripts came from exceptions in the comparison of labels: a hundredth of a step, numbered labels and zeros. They are deleted.
- Holding the lock from the first read would make the writers of separate regions take turns for their whole jobs. Instead the label check runs again under the lock,
  and a write that then fails it, or whose new nodes exist by then, is repeated with the lock held.

No property-based test of random writes exists yet.

## Tests

`python/tests/test_write_check.py`, `test_store_structure.py` and `test_output_encodings.py`.

## The resulting design in detail

### The rules of the check

Every write that includes a result is checked, in every mode and for every destination: the output decodes to the values and
labels that you gave, and no other variable changes its labels. Otherwise it raises `InvalidInputError`, and the output is unchanged.

- **Values.** A variable that the output already has keeps its dtype, fill value and packing. A value may be rounded to a narrower
  float or to the step of `scale_factor`, and to an unscaled integer only if your `encoding` names that dtype. A missing integer needs a
  `_FillValue`. No value may equal the fill value, except an integer whose own `encoding` names it, or lie outside a valid range
  that only the output declares. Without a `_FillValue`, a NetCDF integer has the default one. Lossy filters are not checked.
- **Units.** `mode="a"` gives a variable that it replaces its new `units`. Any other write needs the stored units and calendar.
  Numbers without `units` are taken to have the stored ones.
- **Labels.** Coordinates and their bounds must equal the stored ones up to rounding, unless the write replaces every variable that has
  them, also in child groups. That includes a scalar coordinate, such as `height`, and the parameters of a grid mapping.
  The indexes of a `region` must always be equal.
  With `mode="a-"`, coordinates that are no dimension may differ, and the store keeps its own.

An append is also refused if the store already has one of its labels, or if the variables would then differ in their length.
If labels repeat within the store or the new data, as the times of events do, it is refused only if the store has all of the new labels.
