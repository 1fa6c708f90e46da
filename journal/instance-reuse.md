# The fixed cost of a short step

The machine and the builds are those of [resident-heap.md](resident-heap.md). The workload is `statistics` with 100,000 steps of 16 KiB.

## Reusing instances

Creating and dropping a store and an instance took about 4.5 of 58 µs a step, in many small allocations and reference counts.

| option | verdict |
| --- | --- |
| A thread-local LIFO list of small blocks in front of mimalloc, whose free lists cycle through whole pages | Dropped. Runs took 59, 42, 45 µs against 56, 56, 51, but in a profile the sandbox's overhead for each sample of Wasm code was unchanged: 0.96 against 0.95. |
| Keep an instance together with its pages | Not built. A slot that alternates between ten modules would have ten cold memories. |
| Keep the instance without pages, and restore its memory and globals | Chosen. |

Instrumentation exports the mutable globals only if no instruction changes a table or a segment, and the module has no tags and no
reference globals. They follow the fuel counter, whose name a guest cannot export, so a guest cannot claim to be reusable.
Wasmtime cannot shrink a memory, but reads the base and size of a host memory again after growing it by 0 pages. The sandbox checks
that at every reuse. Private compilations, which checks use, always get a new instance.

| CPU µs a step, alternating runs | new instances | reused |
| --- | --- | --- |
| 4 nodes of 2 slots | 59, 62, 54 | 50, 52, 52 |
| One node of 8 slots | 59, 61 | 50, 51 |

## The worker's lock

Earlier measurements all used 2 slots a node. With 8, half of the cores were idle: a thread that finished a step found the lock
taken, parked after a few spins, and had to be woken. It now tries for about 50 µs. The runnable steps also moved from a binary heap,
whose removal took 0.8 to 1.7 µs of cache misses under the lock, to a B-tree. Together, with new instances, one node of 8 slots went
from 2.21, 2.28 s and 84 µs a step to 1.23, 1.23 s and 59, 61 µs.

The lock is still held for about 6 µs a step, which limits a node to about 150,000 steps a second.

## The object index

Finding an input read and checked a 4 KiB block of the index, 1.8 µs a step at 200,000 steps. The index now keeps those blocks. A larger
memory table would do the same, but every page of a repair's scan passes over it. This was not timed alone.

## Link-time optimization

Thin LTO, with one code generation unit for each of our crates, took 52, 50, 51 µs a step against 56, 53, 52. The build without it was
incremental and had frame pointers, so the gain is at most 5%, and not the 10% to 13% that we expected. A clean build of the command took
4 min 36 s on 8 cores. CI's Python build turns it off.

## What is left

Of about 50 µs a step, the procedure takes 5.5, BLAKE3 4.6, reading the input 2.6, the queue 4.5, zeroing the memory 2, and lookups in
the store 2.5. The runtime's threads take 17, of which the records' replicas take 7 and the coordinator 4.
