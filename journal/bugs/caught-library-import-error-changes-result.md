# A function silently took its fallback after a library's `ImportError`

**Found by** the [independent test of functions and templates](../functions-and-templates-check.md).

**Symptom.** A package that called `DataArray.rank` or `DataFrame.to_parquet` inside `try ... except ImportError` took its fallback in a step, but not on a client with bottleneck or pyarrow.
So did a guarded import of a directory without `__init__.py`, and a guarded `importlib.metadata.version` of a name with a hyphen.

**Cause.** The step's watcher saw only the imports of checked code, and here the library imports. The client's search took neither of the other two for an installed module.

**Fix.** The watcher also receives each exception that reaches a handler in checked code, through `sys.monitoring`, and fails the step for a module that was not accepted.
An accepted name therefore enters the hash of code that guards a call. The search counts a directory with modules, and replaces hyphens.

**What remains.** A member that the runtime's platform or version lacks, as in `from os import fork`, is no missing module, and is not checked.

**Test.** `test_caught_import_error_needs_the_acceptance_of_its_module`.
