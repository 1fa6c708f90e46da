# No budget counted parsing, exports, retention or reviews

## Found by

A reading of the code, and then measurements of one node with `--memory 512MiB`.

## Symptom

| load | peak before | peak after |
| --- | --- | --- |
| One JSON Lines graph of 99 MiB | 700 MiB | 109 MiB, and status 413 |
| 32 JSON bodies of 8 MB | 333 MiB | 255 MiB |
| 16 exports of 40 MiB to a slow bucket | 431 MiB | 127 MiB |
| 12 tenants release a job of 25 MB each | 554 MiB | 119 MiB |

Reviews load descriptions like releases, and were not measured.

## Cause

The budgets counted only the received bytes of a body, and only the descriptions that a request's own task loaded.

## Fix

Parsing a graph file reserves memory for graphs, by its numbers of lines and strings. A decoded JSON body counts among its request's reads. An export
reserves its buffers as an ingest does. Retention and reviews reserve each description that they load, in budgets of their own, since a request may wait for them.

## Cost

A node refuses a JSON Lines graph whose estimate exceeds its memory for graphs. Exports, releases and reviews of large jobs take turns on a small node. Those 16 exports took 26 s instead of 6 s.

## Test

`crates/hashfold/tests/execution_guards/requests.rs`, and `json_body_is_not_decoded_on_a_full_node` in `crates/node/tests/cluster/limits/requests.rs`.
