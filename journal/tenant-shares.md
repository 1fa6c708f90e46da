# Shares of the job table, of coordinators and of request memory

## The problem

Three limits were shared by all tenants, first come, first served: 2,048 unfinished jobs, 4 million steps on a
coordinator, and 1 GiB of request bodies on a node. After one tenant had started 2,048 endless jobs, another tenant's
memoized `run`, `eval` and `receipt` all exited with status 4.

## Options

Only the last one was built. The numbers of the others are computed, for the job table.

| option | a tenant that is alone gets | with several greedy tenants |
| --- | --- | --- |
| A fixed default quota, such as a quarter | 512, even in a cluster with one tenant | Four fill the table. |
| A dynamic threshold, as in switch buffers: a tenant may hold 7 times what is free | 1,792 | They get 1,792, 224, 28 and 4, and the fifth tenant gets nothing. It was the first choice, until this was computed. |
| Today's capacity for all, and a guarantee on top | 2,048 | Nobody is blocked, but the memory that the limits bound doubles. |
| Half of the capacity is reserved in equal shares | 2,048 with one tenant, 1,792 with two, and never under 1,024 | Each keeps its share, however many are greedy. |

The last is one rule: every tenant counts as using at least its share. `SharedLimit` implements it for all three
resources. The share depends on the number of tenants and not on the active ones, because jobs are never evicted, so
room must be kept before a tenant asks for it.

## Results

With three tenants, the greedy one started 1,536 jobs, and the other's three commands succeeded. With five tenants, three
greedy ones got 1,232, 204 and 204, and a fourth still ran its graph.

## What remains

A job with more steps than its tenant's share waits while other tenants fill that coordinator. Admitting every tenant's
first job would remove the bound on memory. The operator can cancel the other jobs.

## The resulting design in detail

### Shared limits

A cluster holds 2,048 unfinished jobs. Each node coordinates jobs of 4 million steps in total, or as many as
[its memory for a graph](../docs/isolation.md#memory) holds if that is fewer. A tenant's only job on a node may have more steps if it fits
in that memory, unless another tenant is above its share there.
Each node also keeps 1 GiB of request bodies in memory.

Each tenant has a reserved *share* of these three capacities: half of the capacity divided by the number of tenants, and at
most an eighth. The rest goes to whoever asks first. With five tenants, for example, each can always have 204 unfinished jobs,
and one can have 1,232. A request beyond that gets HTTP status 429, and the client retries it. A new tenant gets its share even
while a capacity is full. Quotas lower a tenant's limits further.
