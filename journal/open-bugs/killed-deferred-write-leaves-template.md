# After some crashes, other readers get the template of `to_zarr(compute=False)`

[A watchdog](../bugs/killed-deferred-write-leaves-template.md) restores the earlier output after a kill of the program. It does not if it dies too, as in a power loss, or if the
returned object was dropped, which is also how a program writes a template on purpose. The earlier output then [stays in a backup](../bugs/template-backup-is-deleted.md),
and `hashfold.open_dataset` refuses the template. xarray reads its fill values.

No design avoids that. Once the call has returned, another machine may fill the template by regions with plain xarray. A kill at that moment changes no file, so the same files
must be the template for that writer, and the earlier output for a reader. Both open the same metadata.

| option | verdict |
| --- | --- |
| Publish nothing over an earlier store until the computation | A rerun of a template's workflow would write its regions into the earlier store, under its labels. |
| Withdraw a dropped template after a crash too | `multiprocessing.Pool` and notebooks kill processes that have succeeded. Queued writers would then fill the earlier store. |
| Let the next reader or writer restore the backup | The same, at any later time. |
| Keep the earlier chunks under the template's metadata | Readers would get earlier values under new labels. |
