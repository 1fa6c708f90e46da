# Restoring an instance ran the user's conversion again

**Found by** the independent test of the clients.

**Symptom.** 25 °C, which a descriptor, a `__new__` or a `__setitem__` had stored as 298.15 K, was 571.3 K in the step.

**Cause.** The script restored the instance through the user's class.

**Fix.** Unless the class customizes its pickling, the script uses the methods of its library base, and assigns attributes in `vars`.

**Cost.** None.

**Test.** `test_captured_instance_is_not_converted_again`.
