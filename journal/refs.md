# Refs

## Problem

A result had only a hash. Another script had to repeat a baseline's code, or download and upload it, and `open_dataset` refused a result's
own tree. Nothing but a whole job, with all its inputs, could keep one result.

## Options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Make the object an upload, and store only the name | `delete` would take a named object, and deleting a version could not tell whether a user had uploaded it too. |
| Keep the job that returned the object | It keeps 300 TB of inputs for one map, and an object need not come from a job. |
| Versions in step-like records, without a leader | `--if-version` needs an order, and so does the race with a removal. |
| Whole versions in the replicated state | Every checkpoint would grow by about 100 bytes a version. |
| A third kind of root; numbers in the state, contents in the table | Chosen. The state has about 5 bytes a version, and pins, removals and the sweep apply unchanged. |

A command may be applied twice, and a client retries on other nodes. The command therefore names the number that it adds, and a row maps the
request's ID to that version. A node reads the number before the row, so of two attempts one is rejected and then finds the row.

Numbers are not used again after `ref delete`. Restarting at 1 looks tidier, but `audit/tas@3` in an old script would then name other data.

A `ref` line is rewritten to a `hash` line before parsing. A new kind of line in the parser would have reached the cache of the previous
night's file, which compares bytes and would have kept the old version. The search for the key is one `memmem` over the file.

`publish_dataset` stores its tree as an input and not as an upload, or deleting the version would have freed nothing.

## Measurements

On five local nodes of the development profile, with a load average of 80 on 32 cores, `set_ref` took 13 ms. With 365 versions and two nodes killed 5 s earlier,
a new Python client opened versions 1, 200, 365 and a date in 0.40, 0.16, 0.45 and 0.27 s. The target was 1 s. These are single runs, without the import of `hashfold`.
