# A 64-bit default integer in a 32-bit runtime

## Problem

The runtime of Python functions is wasm32, where one C type, `long`, is NumPy's default integer, its `int32` and its index type
`intp`. Wrappers computed each `int32` result again in 64 bits, and returned the wider one if the two differed. Each round of tests
found more that no wrapper sees: `.view(int)`, `np.iinfo(int)`, nested fields, sparse products, `convolve2d`, `ndimage`. A
deliberate `int32` made the whole function run twice. Widening after an overflow cannot be complete, because compiled code has
wrapped by then.

## Options

| option | result |
| --- | --- |
| More wrappers | Cannot reach compiled code. Rejected. |
| Python wrappers that create `int64` and narrow indexes | Not built. They miss `dtype=int` inside C, and every name that a library bound at its import. |
| A wasm64 runtime | Not tried. It is a port of libc, CPython and SciPy. |
| Declaring `int64` to `intp` safe in NumPy's cast table | Not built. Ufuncs search that table, and would select 32-bit loops for `int64`. |
| **Patching NumPy's constants in the pinned module** | Chosen. |

The module has a name section, and NumPy chooses its default integer in a few places, each a constant of one byte.
`functions/numpy_patches.py` changes them before the libraries are imported, so they cost nothing in a step and hold in compiled
code. NumPy 2.5 already has a range-checked branch in each cast, for `casting="same_value"`. One changed instruction makes every
cast of 64-bit integers to `intp` take it. With that, `PyArray_FromArray` may accept `int64` for `intp`, and `repeat`, `bincount`,
`put` and their like need no wrapper.

Indexes must stay 32 bits inside the libraries, whose Cython buffers name that type. `functions/indexes.py` widens them by type, never
by value: when a call returns one to the user's code, and when one enters a product.

## What failed

The first patch set gave the native value in 117 of the 118 existing cases, and an error in the last, which names the 32-bit type.
Those cases were too narrow. The libraries' own tests, run in the runtime with and without the change, found the rest:

| wrong guess | effect | correction |
| --- | --- | --- |
| `np.int32` can be C's `int` everywhere. | L-BFGS-B and SLSQP compare type numbers, and refused their own work arrays. | Only the user's code gets that alias. |
| Libraries that run on Windows never equate `int` and `intp`. | About 240 tests of pandas and 60 of scikit-learn raised `Buffer dtype mismatch`. | `functions/narrowing.py` |
| Every product of 32-bit `long`s may widen. | Sobol sequences need `uint32`, and pandas fills a buffer with `-1 * ones`. | Unsigned types and negation stay narrow. |
| Only indexes are cast to `long`. | `pd.to_numeric(downcast=...)` tries every type code. | `np.typecodes` omits it. |

A directed case found one more constant: a ufunc selects its loop with a placeholder for a Python integer, so `np.power(10, 12)` still wrapped.

The checked cast first raised an ordinary exception. NumPy's indexing does not notice that a cast in its iterator failed, and 4 of
12 heap layouts then trapped on corrupted memory. So a failed narrowing now prints its error and exits.

Before that last change and the placeholder's, over 21,000 of those tests passed (SciPy 9,004, pandas 6,166, scikit-learn 3,876, NumPy 1,786, statsmodels 801 were
compared; a sample of each test's parameters, and 40 s for each file). Six pass only without the change: five expect 32 bits, and
one calls a private Cython function. About fifteen more of SciPy's, which compare an index's dtype with `int` or call private
functions, differed in an earlier pass that was not repeated. A dozen files ran again on the final module, with no new difference.

## Limits

A compiled loop that multiplies `intp` values still has 32 bits, and so has an index array that the user's code reads from an
attribute. Storing a larger integer or [float](bugs/index-type-reaches-functions.md) in it fails the step. A Cython function that `narrowing.py` lacks raises an error.

## Cost

The runtime has a new hash, so it is installed and compiled once more, and every function's steps execute once more.

| price of a job of one call, in credits | before | after |
| --- | --- | --- |
| `x.max()` | 31 | 30 |
| 200 calls of `linregress` | 1,071 | 794 |
| A Python loop with 200,000 calls on scalars, whose results are each tested for an index | 2,036 | 2,772 |

## Tests

`python/tests/numeric_cases.py`, through `test_function_has_the_value_of_64_bit_numpy` and `test_index_beyond_32_bits_fails`.
Of the former's 149 cases, 43 failed or gave a wrong value before.

## The resulting design in detail

### Integers and floating-point errors

NumPy's default integer is `int64`, in your code and in the libraries, and `int32` wraps as it does on your machine.
Indexes and counts, such as those of `argsort` or `find_peaks`, are `int64` when a call returns them to your code.

The runtime itself is a 32-bit platform, so inside the libraries the index type `intp` and C's `long` have 32 bits:

- An integer or a float that does not fit there ends the step with `an index exceeds the runtime's 32-bit intp`. This cannot be caught.
  The cast of NaN or of a float beyond `int64` has an undefined value, as on your machine.
- The functions of `np.random`, such as `randint`, refuse bounds and samples beyond 32 bits, and `zipf` omits them. Use `default_rng`.
- A rarely used library function whose compiled code equates `int` and `intp` may raise `Buffer dtype mismatch`.
- The libraries' products and sums of indexes have 64 bits, except inside their compiled loops.
- An index array that you read from an attribute or a dictionary still has 32 bits. Call `astype(int)` before you store larger values in it.
- A library's own `int32` result, such as that of `ndimage.label`, has the index type, and so reaches your code as `int64`.

The runtime has no floating-point status flags. If `np.errstate`, `np.seterr` or a warnings filter asks for floating-point errors,
then operators, NumPy's ufuncs, sums and `astype` report them as NumPy does. Other compiled code, such as `linalg.det`, does not.
