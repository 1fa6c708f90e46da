# Suspected losses that cannot happen

- **A bucket ingest that skips a known object.** The client skips it only after `POST /v1/objects/missing`. That calls
  `find_uploaded_objects`, which raises an upload to the current epoch, as it does for `put`. Every other object takes the path of an upload.
- **A base that is released between `find_base` and `Start`.** `start_job` creates its guard, and then checks the tombstone of every stored
  object of the new graph, also of those that the base has located. `propose_root` covers the removals that begin after that. The base's
  results pass through `propose_results`, which checks their tombstones at each attempt, and the job stores removed ones again.
- **A memoized result with two live copies.** Its third holder was lost after the result was first returned with three. A loss then needs
  both other holders to fail before the repair ends, which is three failures.
