# The conversion of index types changed the user's own arguments

**Found by** the independent test of the client fixes.

**Symptom.** A user's own `view("long")` or `dtype="p"` received `"int64"`, and a write to the index array that a getter returned was lost. `islice(x, sys.maxsize)`, `csv.field_size_limit(sys.maxsize)`
and `argmax(out=...)` failed. Captured functions always had these mistakes, and packages got them with the [integer types of the client](integers-of-numba-and-packages-differ.md). There, postponed annotations changed too.

**Cause.** `IndexWidener` selected arguments by the name of the call alone, and copied every index array that a call returned.

**Fix.** The step looks at the called object, and converts arguments only for a library's function. Four functions that take `sys.maxsize` for "no limit" get the runtime's value.
An array that has another reference keeps its type, as an attribute does.

**Cost.** Two more calls for each call that has a `dtype`. Storing a value beyond 32 bits in an index array that a method returns and its object still holds now fails the step.
Passing `sys.maxsize` to other compiled functions, such as `str.split`, still fails it. A new view of a library's index array, as from `ravel`, is still copied.

**Test.** `test_own_package_keeps_its_arguments_and_references` and `test_captured_function_passes_its_own_strings`.
