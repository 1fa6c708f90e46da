# A template that a task of `multiprocessing.Pool` wrote counts as crashed

The independent test of the last Python fixes found it. `with Pool()` ends its idle workers by SIGTERM, so their exit handlers do not run. `open_dataset` then refuses a new output's template until a region is filled.
`close()` and `join()`, or `ProcessPoolExecutor`, avoid that.

No record can tell this signal from one that interrupts a write. It is the cost of [refusing a crashed template](../bugs/crashed-new-template-is-read-as-data.md), which was kept because that bug read fill values as data.
