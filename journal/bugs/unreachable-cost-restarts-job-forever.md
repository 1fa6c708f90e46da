# An unreachable cost restarted a job forever

A simulated job with `execute_twice` was taken over after three of seven nodes were lost. It restarted 393 times in 300 s, because
each run read a cost that was unreachable. That violates P4. The key in question was not identified. The code allows two causes:

- A merge of records keeps the least cost, so a record that the run has just written may list children that the run never wrote.
- The ledger ignored a reported cost if a parent had already listed the key as its child.

A run with whole costs reports the cost of each unpaid answer, so a further run cannot find more. Such a run now never restarts for
a missing cost, and the ledger accepts a cost in any order. A cost that stays unknown is not charged, and is not in the waived totals.
