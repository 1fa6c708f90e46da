# A power loss after `to_zarr(compute=False)` leaves only the template

[A watchdog](../bugs/killed-deferred-write-leaves-template.md) restores the earlier output after a kill of the program. Two cases remain.

- **The watchdog dies too,** in a power loss or with its container. The earlier output is in `.hashfold-download-*/0/new` beside the template until the next write in that directory.
- **The returned object is dropped,** as by an exception inside a list comprehension or before `sys.exit`. That is also how a program writes a template on purpose.

The call must publish the template, because other machines may fill it by regions with plain xarray as soon as it has returned. After a power loss, the same files
must then be the template for such a writer, and the earlier output for a reader. Both open the same metadata, so no layout serves both.

| option | verdict |
| --- | --- |
| Publish nothing over an earlier store until the computation | A rerun of a template's workflow would write its regions into the earlier store. |
| Withdraw a dropped template after a crash too | `multiprocessing.Pool` kills its workers after they have succeeded, so a confirmed template would vanish. |
| Keep the earlier output beside the template | Nothing would ever remove it from a template that is filled by regions, and xarray still reads the template. |
