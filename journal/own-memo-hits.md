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
