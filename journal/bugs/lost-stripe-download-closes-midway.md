# An HTTP download of a lost stripe started, and then closed

**Found by** the review of the promises at 84dff27. The manual had listed it as a limit, and later omitted it without a fix.

**Symptom.** After the loss of more than four shards, `GET /v1/objects/HASH` answered 200 if the first chunk's shard was left, and closed the connection at the first missing chunk. The manual promises `lost` at once.

**Cause.** Only the first chunk was read before the status was sent.

**Fix.** A response of several chunks probes the blob's holders while it reads the first one. If they prove a loss, the node fetches the whole blob, which a cache or a pack may still supply, and otherwise answers `lost`.

**Test.** `a_download_of_a_lost_stripe_fails_at_once_although_its_first_chunk_is_readable` timed out without the fix.

**Cost.** A download of more than 1 MiB over HTTP reads the blob's record and asks its holders once more. A silent holder delays its start by up to 1 s, until that node is marked down. A silent holder also prevents the proof, so such a response can still close.
A range of several chunks of a lost stripe now gets `lost` even if those chunks are left. Ranges within one chunk are still read.
