# A kill between `compute=False` and the computation left only the template

**Found by** the independent test of earlier leads.

**Symptom.** Over an earlier store, the results were new, the Dask variables were NaN, and the earlier output was gone.

**Cause.** The call publishes a template, and only the program itself withdrew it, when the computation began.

**Fix.** A template is pending while the program holds the returned object, and has a record beside the copy of the earlier output. A watchdog process reads a pipe
from the program. At its end, it withdraws the pending templates that are unchanged, the newest first. An uncaught exception does so in the program. Dropping or pickling
the object, or a normal exit, makes the template final. [Two cases remain](deferred-writes-over-existing-data.md).

**Cost.** One idle Python process for each program with such a write, and a second listing of the output. After a kill, readers see the template until the watchdog has imported the package.

**Test.** `test_crash_before_the_computation_keeps_earlier_output` and `test_final_template_can_be_filled_after_its_program`.
