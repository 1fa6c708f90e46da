# A memo hit is the tenant's own

## Problem

Another tenant's result was a hit that was charged like an execution. Much code then hid the difference: each cost stated the limits
that it required, and timelines showed recorded durations. Time still showed it. A guessed step took 6 ms against 176 to 308 ms, and a
job that failed early cost 7,252 credits against 1. An earlier entry called that impossible to fix, but it assumed shared executions,
for which no tenant paid less.

## Options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Put the tenant in the key | Hashes would change, and two tenants' outcomes would never be compared (P2). |
| Delay a foreign hit by its recorded duration | Slots, transfers and queueing would still differ. |
| Accept only paid records | A recursion, a resumed job and two concurrent jobs would miss their own results. |
| A set of tenants in each record | A new record format, for what the claims already say. |
| Accept a record with any claim of the tenant | Chosen. |

Most executions write a claim with their outcome anyway. The others write one constant marker for the tenant, so markers do not
accumulate. `Payments::get_ownership` decides for every lookup. Checks still use any record, since they repeat steps that the tenant has.

## What it removed, and what it could not

Required limits and their propagation through awaits, the substituted durations, and the cost under a computation hash are gone. A receipt
took its fuel from those limits. It now reads the tenant's own costs under the resolved keys.

- **Wrong guess: without foreign hits, no cost must be read.** A failed coordinator or a concurrent job leaves unpaid hits, so the
  ledger still reads costs, and a run still starts again if one is unreachable.
- **Wrong guess: the limits in a cost can go.** A partial cost had the maximum there, which made a complete one win the merge. The
  three numbers stay in the layout as a rank.

A miss asks more replicas than a foreign record does, and compiled code and stored bytes are shared. Those times were not measured.

## The resulting design in detail

### Memo hits

The steps of a [shared job](../docs/shares.md) are free hits for its recipient. They are the only exception to what follows.

A record is a memo hit only for a tenant that has a claim or a marker in it. A paid hit is free. An unpaid one comes from a concurrent
or interrupted job of the tenant, and is charged like an execution. Any other tenant executes the step, within its own limits.
All tenants write to the same record, so different outcomes are still a [determinism fault](../docs/guarantees.md).

Tenants do share compiled code and stored bytes. A job's time can therefore show that another tenant has used the same module, or
has stored the same large value. A secret `salt` does not hide those.

A record of format version 1 has no cost, and names jobs instead of statements. It counts as paid for the tenants of those jobs.
