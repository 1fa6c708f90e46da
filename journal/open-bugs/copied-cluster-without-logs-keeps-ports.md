# A copy of an earlier release's local cluster keeps its ports if it lacks logs

Releases before `84dff27` recorded no path. A log that was created after its first line shows that a directory is a copy. Without logs or creation times, the copy's first
start looks like an upgrade. If the original is stopped, the copy then answers at its endpoints. Commands that name either directory are still refused while it is stopped.

A copy and its original have the same contents, so only a file system's metadata can tell them apart. Taking every directory without that evidence for a copy would change the
endpoints and ID at an ordinary upgrade, and would refuse one that lacks a node's directory.

The expected failure is `a_copy_of_an_earlier_releases_local_cluster_gets_new_ports_without_its_logs` in `crates/hashfold/tests/membership/restores.rs`.
