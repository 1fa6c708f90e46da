# Counting fuel and cancelling executions

## Problem

The price is a function of fuel, so fuel must be equal on every engine and version. Wasmtime's is
not: one program used 52,359 on Cranelift and 52,170 on Winch. Its fuel and epoch checks also put a
runtime call in each loop, after which Cranelift keeps float accumulators on the stack.

## Decision

A rewrite adds a counter. Each segment adds its cost to a local and stores the local to a global.
Loop headers compare the local with a word of an imported shared memory, and execute `unreachable`.

| question | options | choice |
| --- | --- | --- |
| Where is the limit? | A global: Cranelift may replace a repeated plain load, and the host has no address to write from another thread. A second defined memory: a pool slot and its reset for every instance. A refill call: 3 times as slow in the prototype, even outside the loop. | An imported `SharedMemory`, created once for each execution slot and read atomically. The cost is re-encoding every memory instruction, since the guest's memory becomes index 1. |
| When is the global written? | Only around calls, as in the prototype: a trap then loses everything since the last call, so a long leaf loop that ends in a trap is free. At every segment. | At every segment. Exceptions and `proc_exit` then need no special case, except a reload at catch labels. |
| How is exhaustion told from a guest's `unreachable`? | A flag. Comparing the final counter with the limit. | Comparing. The verdict is then independent of where checks are, so small leaf functions have none, and a memoized result's fuel says exactly which limits it fits. |
| Start functions | The counter of an instance that fails to start is unreadable. | The start section becomes an export. |

## Measurements

Geometric mean of the eight kernels of `float_kernels`, relative to native, best of 300 alternating
rounds, on a shared AMD EPYC virtual machine.

| change, alone | before | after |
| --- | --- | --- |
| built-in fuel and epochs replaced by the rewrite, with built-in NaN canonicalization | 3.91 | 2.72 |
| the rewrite added to a module without any metering | 1.04 | 1.26 |

Removing parts of the rewrite, in a later run with both rewrites on (1.22 complete, 1.01 without
either): no stores 1.19; no checks 1.18; a constant in place of the atomic load 1.20. We expected
the stores to matter, and planned to omit them in segments that cannot trap. At 3% that is not worth
a weaker invariant. The scalar weighted sum stays at 1.6 or more in all variants: its loop has three
short segments.

`procedures/stress` (142 KB of Rust with calls, `HashMap` and `malloc`), 100,000 iterations, best of
7, in milliseconds. The gain on integer code is small, and compilation is not much cheaper:

| | compile | `nan` | `allocation` | `hash-order` |
| --- | --- | --- | --- | --- |
| no metering or canonicalization | 256 | 37.9 | 12.5 | 39.9 |
| built-in fuel, epochs and NaN | 437 | 44.5 | 13.2 | 53.7 |
| both rewrites | 402 | 40.0 | 13.7 | 49.9 |

Both rewrites take 5.9 s on one core for CPython with NumPy (105 MB; code grows from 74 to 118 MB),
and 2.7 s for Yosys (82 MB; 52 to 83 MB). They are serial, because compiling such a module takes
over ten times as long.

## Checks

An independent meter that charges before every single instruction agreed on 39,979 calls into 30,000
wasm-smith modules: equal results, globals and memory, and equal fuel unless the call trapped.
720,000 further modules, three quarters of them corrupted, gave an error exactly when they were
invalid, and a valid module otherwise.
