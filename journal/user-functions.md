# Users' functions on lazy arrays

**Problem.** An audit group could not apply its own code to its data. A function must run in the sandbox, hash the same in
a new process, and hash differently when anything that it uses changes. Timings are from a 32-vCPU machine at a load of 50 to 120.

## Shipping the function

| option | verdict |
| --- | --- |
| cloudpickle | Not built. It ships bytecode, and the client runs 3.11 where the runtime is 3.15. It also names importable modules, so an edit there would not change the hash. |
| Tracing the function on lazy arrays, and the sandbox only if that fails | The earlier behavior, without the fallback. Dropped: tracing runs user code on the client, and can start jobs. |
| A generated script of sources and literals | Chosen. An auditor can read it, and its hash is the function's identity. |

The source on disk may be newer than the imported function. So the file is compiled again, and the function's code object must be
among the results. Private functions of xarray and xclim cannot be shipped, since they use Numba or the client's versions, and have lazy substitutes.

**Wrong guess.** Results first went to standard output, with `sys.stdout` redirected, on the guess that compiled libraries do not
print. The tests passed. The benchmark's comparison with Dask then found a standard deviation of 1.7e29: the runtime's
`SGELSD` prints "start of SGELSD", which shifted the values. Results now go to a file under `/out`.

## Pre-initialization

The package's module can run source and stay alive. Initializing it with Wasmtime on the client would need a second deterministic WASI
host, so a step does it, and writes out its memory. Two builds on different clusters gave the same hash. Rewriting the sections in Python
also removes the need for `wasm-merge`. `install-runtime` took 72 s on 4 cores, mostly to compile.

**Wrong guess.** SciPy, pandas and xarray were all imported into the image, on the guess that copy-on-write makes its size free.

| script | user CPU, ms a step | system CPU, ms a step |
| --- | --- | --- |
| `pass` | 15 | 71 |
| A NumPy call | 16 | 72 |
| A captured function's script | 18 | 72 |

Each step has about 21,900 page faults, which is the whole image of 90 MB: the node copies it. Wasmtime makes no memory images for a
module that imports a memory, and instrumentation gives every module an imported control memory. So the target of 20 ms is missed.
Removing that import for large modules should remove the copy. An image with NumPy alone would be smaller, but every SciPy or xarray
step would then pay for its imports. Neither was built.

## Copy-on-write

| option | verdict |
| --- | --- |
| The module defines a shared control memory | Not built. |
| The fuel limit in an imported global | Not built. The compiler may hoist its load out of a loop, which would break cancellation. |
| The module defines an unshared control memory, reads it atomically, and exports it | Chosen, for pooled modules only. The function bodies stay the same bytes, so fuel and validity cannot change. |

The export cannot have a fixed name, since reserving one would invalidate modules that were valid. It is the first export instead. The limiter
skips that memory, so the recorded usage is the same too. In one run of release builds, a NumPy step went from 88 ms to between 5 and 7 ms.

## The resulting design in detail

### Your own code on lazy arrays

Results are booleans, integers or floats, and a masked element of a float result becomes NaN. A step fails, with the traceback and
what the function printed, in these cases:

- A result has another shape than was declared, or cannot be cast to its dtype within its kind. With `vectorize=True` the kinds may differ.
- The cast changes a value other than by rounding it to a float or taking its truth value, or the result has a masked element and is no float.
- A coordinate of the result differs from the template's.
- A variable of a `Dataset` lacks a dimension that has several blocks, and differs between those blocks. Reading such a variable
  therefore runs the function on all of them.

An argument with masked elements or of dtype `longdouble` is refused.
