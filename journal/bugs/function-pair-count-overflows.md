# `KDTree.count_neighbors` returned a wrapped count in a function

## Found by

The independent test of the clients.

## Symptom

50,000 points had -1,794,967,296 pairs.

## Cause

SciPy counts in `intp`, which has 32 bits in the runtime.

## Fix

If the number of pairs can exceed that type, the call passes weights of 1, which SciPy sums exactly in `float64`.

## Cost

Functions' steps get new hashes. Other compiled counts were not examined.

## Test

The case `pair count` in `python/tests/numeric_cases.py`.
