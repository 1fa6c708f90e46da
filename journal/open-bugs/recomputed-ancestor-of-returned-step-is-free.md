# After `unshare`, a recomputed ancestor of a returned step becomes free

**Found by** the independent test of the job fixes. `32dbf172` has it if the returned step is an output of the later job, and since `acae89a8` an input suffices.

A recipient's job returns a shared step. The share ends, and both tenants release their jobs. A later job of the recipient uses that step, and recomputes
its ancestor without a charge, which is right. A job that then outputs the ancestor pays 0 credits instead of 2,176. No tenant is overcharged.

By reading, `apply_payment` gives the ancestor an implied payment, and its recomputation is recorded as paid for. A fix needs a precedent
that is free without leaving a claim. None was tried, and undoing `acae89a8` would overcharge recipients.

The expected failure is `tests/known_bugs/core/recomputed-ancestor-of-returned-step-is-free.py`.
