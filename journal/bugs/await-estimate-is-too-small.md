# Runaway recursions exceeded `--memory` again

**Found by** `runaway_recursions_are_aborted_within_the_memory`, in CI.

**Symptom.** Fifty endless recursions took a node with 1 GiB to 1,048 MiB in a release build, against 952 MiB on `52d16f94`.

**Cause.** Awaits are refused only once their estimates exceed the memory for graphs. Each await now takes about a tenth more, probably for
[its shared inputs](awaits-repeat-shared-inputs.md), and its estimate was unchanged. The growth was measured in total, and not for each structure.

**Fix.** A suspended step counts 24 KiB instead of 16.

**Cost.** A node under memory pressure refuses awaits somewhat earlier.
