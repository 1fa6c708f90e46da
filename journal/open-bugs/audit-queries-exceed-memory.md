# Concurrent `uses` or `diff --values` take a node beyond `--memory`

**Found by** the independent test of the core.

**Promise.** docs/isolation.md: a node stays within `--memory`, and a request that does not fit gets status 429.

**Symptom.** With `--memory 768MiB`, 8 concurrent `uses` over 10 jobs with directories of 100,000 files took 1,180 MiB. 24 concurrent `diff --values` of tiles of 32 MiB
took 1,500 MiB. `sources` and `GET /v1/objects/TREE` are equally uncounted. One command at a time stays within the limit.

**Cause.** `GatewayState::load_objects` reads whole objects without `reserve_read_memory`, and `load_stored_objects` keeps every decoded tree of a page of jobs.

No fix has been tried. A call in `load_objects` would not suffice, since a request counts only its four largest loads, and `uses` keeps all.
The expected failure is `tests/known_bugs/core/audit-queries-exceed-memory.py`.
