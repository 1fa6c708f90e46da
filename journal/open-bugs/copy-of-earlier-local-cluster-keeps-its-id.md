# A copy of an earlier release's local cluster keeps its ID

A local cluster records its directory's path, and gets new ports and a new ID at another one. Earlier releases recorded no path. Their
copy equals the original byte for byte, so while the original is stopped, its first start looks like an upgrade.

| option | verdict |
| --- | --- |
| Treat every directory without a path as a copy | Every upgrade would change the endpoints and be a restore, which is refused if a data directory is missing or outdated. |
| Compare the files' creation and modification times | A plain copy resets both, and not every file system has the first. |
| Record the ID's path outside the directory | The first directory to start would win, and that may be the copy. |

None was built. Since [the later fix](../bugs/copied-cluster-takes-originals-uploads.md), a client that names the directory cannot reach the other one. The expected failure is `a_copy_of_an_earlier_releases_local_cluster_takes_no_port_of_its_stopped_original` in
`crates/hashfold/tests/membership/restores.rs`.
