# An independent test of functions and templates

The test covered [templates](templates.md), [optional imports](optional-imports.md) and the integer types of functions.

## Functions

About 350 expressions of NumPy, SciPy, pandas and scikit-learn ran on the client and in a step, once in a package given by path and once in an installed one. Their dtypes and values were compared.
The differences are in [one bug](bugs/installed-package-has-32-bit-indexes.md). Of 28 guarded imports and calls, those that silently differed are in [another](bugs/caught-library-import-error-changes-result.md).
Capturing functions in several threads also raised "dictionary changed size during iteration", since two loops iterated over `sys.modules` itself. They now iterate over a copy.

Eight installed packages then ran in steps. properscoring failed, because `guvectorize` passed a scalar where the signature declares an array of one element; that is fixed.
numpy_groupies still fails its step, since it imports `numba.core`.

These held:

- scikit-learn's results have the client's dtypes in 14 estimators and metrics.
- Of 35 Numba functions in an installed package, most of which overflow, 34 gave Numba's value or failed. The other assigns an integer or a float to one variable, which Numba makes a float in both branches. The manual states that types follow NumPy's rules.

These still differ, and the manual states them: `struct.calcsize("l")` is 4, and the runtime's SciPy returns floats from `rankdata(method="min")` where an older client's returns integers.

## Templates

[Three faults](bugs/deferred-write-changes-other-data.md) were found. These held:

- An existing store, group or array is refused and unchanged through nine spellings of its location, such as a URL, a mapper, a store object and a symbolic link.
- Templates with encodings, text, dates, scalars, lazy coordinates, trees and several groups are filled by computing or by regions.
- Commit ca8a570d wrote two templates over existing data. This code refused both, and kept their backups through replacements of the group, the store and the parent directory.

As with xarray, computing the returned object overwrites a later write that kept the coordinates. A group that has only its metadata counts as existing data.

## Changed tests

The changes to `test_output.py`, `test_store_structure.py` and `test_write_check.py` remove or redirect only the calls that are now refused.
`test_deferred_write_over_existing_data_is_refused_before_any_job` covers those. The case "dtype of an index" went from failing to the client's value, which is stricter.
