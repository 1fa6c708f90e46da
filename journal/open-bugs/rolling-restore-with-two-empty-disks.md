# A rolling backup never serves if two of its five copies are missing

The independent test of the operator's tools restored the last three copies of a rolling backup, and started the other two nodes with
empty directories. No node was ready after 60 s. Three copies of a stopped cluster serve, and so do four of a rolling backup.

By reading, `Survey::run_round` counts a node with an empty disk as current. With the newest copy, the two look like a majority, so the
older copies wait for an admission that nobody can give. Their data stays intact.

No fix was tried. The survey's reply does not tell an empty disk from a log that is being replayed, and counting neither as current
could let old copies roll back a healthy majority.
