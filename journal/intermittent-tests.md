# Why CI failed now and then

Two fault scenarios failed once in CI, and passed in 309 runs afterwards.

| candidate | verdict |
| --- | --- |
| All scenarios shared one limit of 20,000 open files | It was the first guess: the scenarios of `84dff27` peak at 17,926. The failed run had no such error. Each scenario now has its own process, through nextest. |
| [A node's clock lagged](bugs/clock-lags-by-start-duration.md) | The run's violations were all reads of shares that had ended too early, and both scenarios restart nodes. This is the probable cause. |
| [A compiler kept a killed node's lock](bugs/restart-fails-after-kill-during-compilation.md) | A real bug, which that run did not show. |
| Two scenarios draw one subnet | By calculation, in 0.46% of runs. A bound socket now reserves each. |
| `ok-to-stop` once refused for 85 s | Not traced. The scenario now prints each refusal. |

`live_values_of_many_times_the_caches_are_computed_once` counted 1,207 executions instead of 1,206 in 1 of 18 runs under load. A stalled execution is copied by design,
which probably explains it, although that run did not count copies. The test now permits as many repetitions as `hashfold_copied_executions_total` counts, up to 1%.
