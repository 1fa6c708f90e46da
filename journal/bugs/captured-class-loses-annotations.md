# A captured class lacked its annotations

**Found by** the independent test of the clients.

**Symptom.** A loop over a plain class's annotations did nothing. The attributes of an enumeration's members, `__slots__` and `__match_args__` were
absent too, and `np.nan` was not found as a key.

**Cause.** They counted as members that the interpreter sets. NaN was written as a new object.

**Fix.** The script restores them. An annotation that cannot be captured fails where it is used.

**Cost.** A class's annotations now affect the hashes.

**Test.** `test_class_keeps_its_annotations_and_its_members_their_attributes`.
