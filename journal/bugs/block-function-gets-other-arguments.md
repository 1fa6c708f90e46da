# `map_blocks` and `map_overlap` passed other arguments than Dask

**Found by** the independent test of the clients.

**Symptom.** A `partial` with `block_id` got its default, and `map_overlap` broadcast a smaller argument, which changed its sum.

**Cause.** Only plain functions were inspected, and all arguments were broadcast first.

**Fix.** Every callable's signature is inspected, and an argument is extended only along its own axes.

**Cost.** None.

**Test.** `test_block_function_gets_the_arguments_of_dask`.
