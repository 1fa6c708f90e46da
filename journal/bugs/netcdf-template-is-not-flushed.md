# The template of h5netcdf or SciPy was a corrupt file

**Found by** the test of [another fix](append-hides-netcdf-template.md).

**Symptom.** After `to_netcdf(compute=False)` with one of those engines, the output could not be opened until the computation, and never if the program ended before.

**Cause.** The template is a copy of the staged file, which xarray keeps open. Only netCDF4's `sync` empties the buffers.

**Fix.** The staged file is closed before the copy. xarray reopens it for the first task.

**Cost.** One more opening of the file.

**Test.** `test_netcdf_template_is_a_complete_file`.
