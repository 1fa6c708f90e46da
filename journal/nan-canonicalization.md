# Canonicalizing NaNs

## Problem

Processors produce different NaN bits, so results must be canonicalized. Cranelift's own pass does
it after every arithmetic instruction, which lengthens each dependency chain: 2.67 times native time
on the kernels of `float_kernels`, against 1.04 without it.

## Options

| option | result |
| --- | --- |
| Canonicalize at stores only | Wrong: it destroys copied payloads and the sign of `neg(0 / 0)`. |
| Prototype: union the values that meet in a local into webs; canonicalize a web's uses, or all its arithmetic if it also holds a loaded value | Correct, but an accumulator that starts from a load, or a negated result, puts the cost back in the loop. No exceptions. Quadratic in locals and branches. |
| **A directed data-flow graph** | Chosen. A value that holds only arithmetic results is canonicalized at its use. For a mixed value, the search goes backward to the first edge outside the producer's loop, or else to the producer. `neg`, `abs`, `pmin` and `pmax` are edges, not uses. |

The graph is limited to 64 edges for each instruction. A function above that is canonicalized after
each arithmetic instruction, which gives the same bits.

## Gain

Geometric mean, relative to native, with the fuel rewrite on in all three: built-in canonicalization
2.72, deferred 1.28, none 1.26. Other runs gave 1.22 for deferred, since the native stencil's time
varies with the load. `docs/determinism.md` has each kernel.

The first run reported 1.07. That was wrong: the native SIMD stencil had been compiled without
inlining, and took 490 microseconds instead of 84.

## Checks

- 30,000 generated programs gave the same memory and fuel as Cranelift's pass: all on Cranelift, and
  on Winch and wasmi where they support the program. Without canonicalization 29,790 differ.
- On aarch64 under qemu-user, the golden corpus gave the same hashes and fuel on Cranelift (all
  three configurations) and wasmi. So did 300 generated programs against the reference, and the
  float scripts passed. Winch falls back to Cranelift there, since it has no atomic loads on
  aarch64. No real aarch64 hardware was used.
- Seven deliberate bugs were put into the two rewrites. Six failed a test. The seventh, treating
  parameters as canonical, passed, because generated programs had no parameters. They do now, and
  it fails.
- The specification's 26 float scripts (WebAssembly/testsuite 193e551; 32,275 assertions, not
  counting those on text syntax) pass on Cranelift, on Cranelift without optional CPU features and
  on Winch. The driver requires the positive canonical NaN wherever a script allows any. That failed
  once, on `f64x2_neg_canon`, where the driver was wrong: negation must flip the sign. Four scripts
  need multiple or 64-bit memories and are skipped.
