# Captured classes and Numba's shifts failed their steps, and a class lost built-in methods

**Found by** the independent test of the clients' fixes. The first three were regressions of the capture of state.

| symptom | cause | fix |
| --- | --- | --- |
| An annotation such as `ssl.SSLContext` failed the step. | The script imported its module, which the runtime lacks. | Such an annotation fails only when it is used, as does one that would mount another package. |
| An instance of a subclass of `PurePath` had no parts. | The base has an `__init__` in the runtime, but not in Python 3.11. | The sandbox looks that method up. |
| `uint64(1) \| uint8(1) << uint8(3)` failed in a Numba function. | The shift gave `int64`. | A shift of two unsigned scalars gives `uint64`, as in Numba. |
| `__eq__ = object.__eq__` in a class was silently lost. | Every built-in descriptor counted as generated. | Built-in methods are captured by name. |
| A subclass of `Generic[T]` failed the step. | Its base lost the parameters. | The script declares them. |

**Test.** `test_annotation_may_name_a_module_that_the_runtime_lacks` and the two after it in `python/tests/test_functions.py`, and
`test_class_keeps_the_built_in_methods_that_it_assigns` and the two after it in `python/tests/test_capture.py`.
