# A kill after `to_zarr(compute=False)` leaves only the template

The independent test of earlier leads showed it. Over an earlier store, the results are new, the Dask variables are NaN, and the earlier output is gone.

The call must publish the template, because a program may fill it by regions, also from other machines and with plain xarray, and never compute the returned object.
At the call, nothing tells that program from one that will compute it. No option was built:

| option | verdict |
| --- | --- |
| Publish nothing over an earlier store until the computation | A rerun of a template's workflow would write its regions into the earlier store. |
| Keep the earlier output beside the template | Nothing would ever remove it from a template that is filled by regions, and xarray still reads the template. |
| Mark the template's unwritten chunks in a manifest | Hashfold's reader would report them, but the earlier output is still gone. |
