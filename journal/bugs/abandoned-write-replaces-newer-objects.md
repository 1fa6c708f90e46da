# An abandoned bucket write overwrote newer objects

## Found by

The independent test of the clients.

## Symptom

A node lost its network during `get -o s3://...`. When it returned, up to 223 of 2,000 objects that a later command had
written were old again.

## Cause

The client repeated the batch elsewhere, while the node continued it without a deadline, and its kernel retransmitted the
PUTs.

## Fix

Each attempt holds a lease, which counts from the issue of a token that the client has received. The write has its own
connections, which check the deadline before each send, discard unsent bytes when closed, and have a TCP user timeout. The
client outlasts the lease of every unanswered attempt. After an error, a node awaits its started PUTs before it replies. A
single PUT is also conditional on the ETag that it replaces.

Conditions alone would not suffice, since some servers ignore them and an ETag returns with its contents. A request that a
proxy or the server delays is still stopped only by the condition.

A killed client cannot outlast its leases, so it leaves a marker in the cache directory, and the next write waits instead. A
client on another machine does not see that marker.

## Test

`an_abandoned_write_does_not_replace_a_newer_object`, `a_slow_write_renews_its_lease_through_any_node` and
`a_put_names_the_version_that_it_replaces_if_the_server_allows_that` in `crates/hashfold/tests/objects/bucket_faults.rs`, and
the unit test in `crates/gateway/src/buckets/lease.rs`.
`a_write_of_a_killed_client_does_not_replace_a_newer_object` covers the marker.

## Cost

A node that fails during a write delays the command by up to 17 s. Each batch needs one more request and new connections, and
each object of up to 8 MiB a HEAD. A connection whose server accepts no bytes for 7 s is closed and its request repeated. The
API has a new route, and the nodes a new RPC method.
