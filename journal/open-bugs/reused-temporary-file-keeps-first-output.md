# A temporary file's descriptor keeps the first of two NetCDF outputs

After a second `to_netcdf(file.name)`, `file.read()` returns the whole first output. That is the cost of
[keeping the earlier output](../bugs/netcdf-write-overwrites-open-file.md) for a failed write and for open readers.

A fix was tried and undone. It copied the output into the inode of a `NamedTemporaryFile` if Linux granted a write lease on its
descriptor. But a lease does not see other users of the same descriptor. In the independent check of that fix, a dataset that was opened
from the file object silently read values of neither output, and a mapping of it changed. That is worse than a whole earlier output, and no
system call tells whether a descriptor has such a reader.
