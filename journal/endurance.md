# Nights under churn

Each kind of failure had its own test, but none combined them for long. `bench/endurance.py` runs a night of 2,080 new steps over 16 MB every 10 s on
100 local nodes with one slot each. It replaces 2% of the inputs, checks every output, and releases all but the last five nights. Four nodes are down,
and every 30 s another is killed and the oldest restarts. One node shares its CPU with three busy processes, and one takes 0.2 s for each read and sync.

The runs used release builds and a memory file system. Other work kept the 32 cores of the machine overloaded, so single nights are noisy.

| | 30 minutes, before the fix below | 11 minutes, after it |
| --- | --- | --- |
| Load average, without and with faults | 104, and 83 to 191 | 65, and 77 to 212 |
| Nights with faults | 113 | 66 |
| Wrong answers, failed releases | 0, 0 | 0, 0 |
| Median night, without and with faults | 0.61 s, 0.75 s | 0.66 s, 0.74 s |
| Slowest night, and its limit | **2.23 s**, 2.12 s | 1.34 s, 2.19 s |
| Slowest release | **57 s** | 0.56 s |
| Growth of the data directories, and of the replicas | 2%, 8% | 10%, 6% |

The full length then passed on 567965ae, at a load average of 29 to 331. All 180 nights were right and on time: the median was 0.81 s and the slowest 1.67 s, against a
fault-free median of 0.60 s and a limit of 2.1 s. No release took over 1.0 s. The data directories grew by 2%, and the replicas by 15%.

The limit is 1.5 times the fault-free median plus 1.2 s of detection. Growth compares the medians of the last and the first third. The directories
grow for the first 25 nights, until the disk caches are full. Reports and step records are permanent, so storage cannot stay exactly level.

## A node deadlocked

After 17 minutes, one node stopped answering for good. It was marked down, and the nights continued, but each of the client's requests to it waited
for a timeout of 30 s. That cost the run a third of its nights. Its only late night was the first one after the deadlock.

The stacks showed the cause. `can_take_steps` held a read lock on the view, and `get_slow_nodes` took it again, but only if some node was an outlier.
The control thread asked for the write lock between the two, and a fair lock admits no reader behind a waiting writer. It needs an outlier, a change of
the view and two threads, so the simulation cannot show it.

Changing that function would leave the next nested borrow, of which the types do not warn. So `watch` now uses a lock that admits recursive readers.
Overlapping readers could starve a writer of such a lock, but borrows are short. The script now also fails if a running node is not ready at the end.

## Slow nodes

The slow disk was an outlier from the first night on, and stayed one. The node with the slow CPU never became one. The likely reasons are that it
executes for only milliseconds in a night, and that its peers' CPUs were contended too. So these runs do not test that verdict, nor a slow link.
