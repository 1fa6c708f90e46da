# A crashed append, and a stored template, were read as data

**Found by** the independent test of the clients.

**Symptom.** After a power loss, a deferred append read as zeros. `store_dataset` stored a template that `open_dataset` refused.

**Cause.** Only a template that replaced chunks had a record, and `store_dataset` did not check the records.

**Fix.** An append has a record too, and `store_dataset` checks every group of its inputs.

**Cost.** A deferred append syncs the earlier metadata, and a program that leaves it unfilled prints where that is.

**Test.** `test_append_of_a_crashed_program_is_refused_until_it_is_filled` and `test_template_of_a_crashed_program_is_not_stored`.
