# Templates only for new stores

## Problem

`compute=False` publishes a template at once, since other processes may fill it by regions. Over existing data, that destroys the earlier output before the new one exists.
The package [withdrew the template](local-commits.md#dask) when the computation began, a watchdog process did so after a kill, and a backup covered the rest.
That had 20 bugs, of which [five stayed open](bugs/deferred-writes-over-existing-data.md). The first of them has no fix: after the call has returned, a kill changes no
file, so the same files must be the template for a region's writer and the earlier output for a reader.

## Options

| option | verdict |
| --- | --- |
| Publish nothing over an earlier store until the computation | A rerun of a template's workflow would write its regions into the earlier store, under its labels. |
| Withdraw a dropped template after a crash too, or let the next reader restore the backup | `multiprocessing.Pool` and notebooks kill processes that have succeeded. Queued writers would then fill the earlier store. |
| Keep the earlier chunks under the template's metadata | Readers would get earlier values under new labels. |
| Refuse `compute=False` always | A template that regions fill is the usual way to write a large store. |
| Refuse it over existing data (chosen) | Nothing has to be restored. Icechunk defers a change by its session. |

The check runs before any job, and again under the output's lock, since another writer may create the output meanwhile.

## Filling a template

Lazy arrays used to be computed by the call. A Zarr template now omits them, as xarray's does, and its `Delayed` is one ordinary write with `mode="r+"`.
That write is atomic, is checked, and names the computation. A Dask worker has no client, so the task runs in the client's process when a scheduler pickles it.
`Client.compute` of `distributed` therefore returns only after the write.

Dask variables keep xarray's own tasks, which write to the committed store. Running them inside the one write would have made that atomic too, but it would lose the user's scheduler
and the sharing of tasks in `dask.compute`. xarray defers only one kind of chunked array, so lazy arrays beside them are written by the call, as before.

Lazy arrays in NetCDF are also written by the call. xarray writes no regions there, and a deferred write would open HDF5 in a Dask thread beside other tasks' reads.
Wrapping the arrays as Dask's would avoid that, but would lose the attribute that names the computation.

## What was deleted

The watchdog, the pending templates, the retained outputs, the records of shared chunks and deferred targets, the group commit of deferred regions, and the commit's
backup directories and listed paths. `legacy_backups.py` still reads the records of earlier releases. It no longer asks how their program ended, and it refuses an
appended template until its arrays are replaced or the directory is moved.
