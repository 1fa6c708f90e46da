# Concurrent `uses` or `diff --values` took a node beyond `--memory`

**Found by** the independent test of the core.

**Symptom.** With `--memory 768MiB`, 8 concurrent `uses` over 10 jobs with directories of 100,000 files took 1,180 MiB, and 24 concurrent `diff --values` of
tiles of 32 MiB took 1,500 MiB. None was refused. `sources` and downloads of trees were equally uncounted.

**Cause.** A request's memory for reads covered only descriptions and reports. `GatewayState::load_objects` read whole objects without it, and `uses` kept
the decoded trees of a whole page of jobs.

**Fix.** `load_objects`, through which every route reads whole objects, reserves their memory before it reads them: a large blob's size, or six times a tree's
encoding. It returns an `ObjectMemory` with the objects. A request has one reservation, which covers the sum of the `ObjectMemory` values that it holds.
So it never waits for itself, and the existing overdraft lets one request of any size finish.

That overdraft has no limit, so `uses` also drops its trees once they exceed 16 MiB and twice the most that one job has added.

**Tests.** `queries_of_large_objects_wait_for_the_graphs_of_a_full_node_and_then_take_turns` and `unread_listings_and_downloads_of_a_tree_are_limited` in
`crates/node/tests/cluster/limits/requests.rs`, and `cache_keeps_at_most_twice_the_objects_of_its_largest_graph` in `crates/gateway`.

**Cost.** Large queries take turns, and one that waits for 10 s gets status 429. So can the download of trees with more than 170 KiB of encoding. Each load takes
one more blocking task, and one more index read for each tree.

**Limits.** A node learns the length of a tree only once it has a copy, so the fetch from another node precedes the reservation. A single query still holds all
trees of one job.
