# An attribute `hashfold_tree` gave a published variable another's values

**Found by** the independent test of the clients, as a lead.

**Symptom.** A variable in memory with `hashfold_tree="0"` opened with the values of the first lazy variable, and a lazy one lost the attribute.
Bins, categoricals and other things that NetCDF cannot hold raised xarray's or h5netcdf's errors, after the job had run. The attribute name 3 became "3".

**Cause.** The placeholder's attribute travelled among the user's own, so that one name got no prefix.

**Fix.** The names of the results travel beside the dataset, and every attribute of a user gets the prefix. The NetCDF file is written before the job, and
its refusal is an `InvalidInputError`. The format is unchanged.

**Tests.** `test_a_published_dataset_keeps_attributes_with_internal_names` and `test_a_dataset_that_is_invalid_in_netcdf_is_refused_before_its_job`.

**Cost.** None.
