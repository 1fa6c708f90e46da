# Repair that ends under load

## Problem

The history test replaces seven disks under load, each when `cluster ok-to-stop` permits it. The waits were 16, 22, 18, 30,
57, 105 and over 180 s. The first guess was the rate limit: a busy node repairs at an eighth of its rate, and the load keeps
adding data. That guess was mostly wrong, since new data goes to the new disk directly.

## What a log of each pass showed

- **One failed object failed the whole pass.** After one replacement, a node had copied its 16 MB in the first pass. It then
  repeated the pass seven times, with a backoff that doubled up to 64 s, and the wait took 178 s. Each of those passes copied
  a few kilobytes. Deletions, uploads and the other holders' passes race with a pass, so a longer pass is more likely to fail.
- **Each page with a deleted object waited 2 s** for its collection.
- **Packs were rebuilt one at a time,** with a pause of three times the duration: about 10 packs of a few kilobytes a second on
  each node. Every job adds packs, so this time grew with the age of the cluster. The new disk also synced these fragments one at a
  time, under a lock that all its insertions needed.
- **Records were compared one ring segment at a time,** which took 3.5 to 5.9 s on two saturated cores.

## Options

| option | verdict |
| --- | --- |
| Test five disks instead of seven | It hid the fault, and was reverted. |
| Remove the rate limit | It leaves the repetitions, and the limit protects jobs after the loss of a minority. |
| Ignore a few failures | `ok-to-stop` would say yes while an object has two copies. |
| **Retry only the objects that failed** | Chosen, with one collection at the end, 64 packs or 32 segments at once, and a lock for each pack. |

A repair after a loss of data may also use half of a busy node's time. The changes were measured together, so their separate
gains are unknown. On a loaded machine the waits became 6, 7, 10, 9, 7 and 13 s (one run, development build).
