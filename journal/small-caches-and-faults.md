# Small caches and faults, measured

One idle virtual machine with 8 cores, release builds, first runs, every answer checked. *Old* is e766293, and *new* is commit c15c92e before its last rebase.
`audit` is `hashfold-bench audit --data-size 1GB --cold-only`, with 200,000 steps. A shape is `hashfold-bench shapes --scale 0.1 --only SHAPE`, with 20,000.

## Caches

With `--nodes 4`, and `--cache-fraction 0.125` or `0.01`. The target is 1.25 times the time with ample caches at 8 times, and completion at 100 times.

| workload | ample, s | 8 times, s | ratio of medians | 100 times, s | old at 8 times |
| --- | --- | --- | --- | --- | --- |
| `audit` | 3.02, 2.97, 2.64 | 3.17, 2.97, 3.02 | 1.02 | 7.91 | unfinished after 20 s |
| `wide-reductions` | 0.84, 0.82, 0.84 | 0.92, 0.94, 0.95 | 1.12 | 2.01 | not run |
| `two-pass` | 0.79, 0.78, 0.80 | 1.02, 1.01, 0.96 | 1.29, missed | 1.52 | unfinished after 20 s |
| `shuffle` | 1.26, 1.29, 1.36 | 1.64, 1.63, 1.76 | 1.27, missed | 4.15 | not run |

The shapes' figures at 100 times are from a build shortly before c242ff1. The price never changed. Executions equalled the steps in `audit` and `two-pass`. In the others they were up to 1.4% higher,
as with ample caches; the counter includes sampled checks. The two shapes that miss keep most of their intermediates live at once, and spilling those costs about 30% more CPU time.

## Faults

With 8 nodes, and `--kill 2` or `--pause 1` at half the time, which always hits the coordinator. Each figure is one run. The target is to add at most the detection time and the lost work.

| workload | fault | old without and with it, s | new without and with it, s | new, executions repeated | verdict |
| --- | --- | --- | --- | --- | --- |
| `two-pass --work 1000` | kill | 6.03, 5.91 | 3.34, 4.13 | 3,700 | about met |
| `two-pass --work 1000` | pause | 5.77, 6.58 | 3.37, 4.58 | 2,800 | about met |
| `audit` | kill | 4.35, 4.04 | 2.93, 5.97 | 57,000 | missed, and slower than old |
| `audit` | pause | 4.82, 5.77 | 2.94, 6.80 | 63,000 | missed, and slower than old |
| `statistics --input-size 1KiB` | kill | 2.74, 2.58 | 1.88, 3.07 | 25,000 | missed, and slower than old |

Detection takes about 0.25 s after a kill and 0.8 s after a pause, and the successor's lookups and plan take 0.25 to 0.5 s.

Where steps take microseconds, records dominate. In one instrumented `audit`, the resumed run found 70,000 settled steps and executed 150,000. It wrote 616,000 records
and read 369,000, where a whole run without faults wrote 351,000 and read 49,000. A successor confirms, prices and claims each hit again, which probably explains that; the counts
were not split by purpose. In a profile of that phase, 19% of the time went to zeroing new pages. Repair was the first guess, but it starts only after 60 s.
