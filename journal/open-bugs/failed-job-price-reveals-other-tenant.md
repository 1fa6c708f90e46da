# The price of a job that ends early can reveal another tenant's computation

A job that fails, is cancelled or reaches its budget pays for the steps that it had finished. A step that another tenant has computed
finishes at once, so it is charged where the job alone would have ended before it. No fix was built. A succeeded job is not affected.

## Why

The price shows which steps ended before an event, which is what the elapsed time shows too. For a cancellation no fix is possible while
tenants share executions and a job pays for its finished steps: the tenant chooses the moment. A secret `salt` prevents both.

A failed job could instead evaluate every demand, as an awaited thunk does. It would then report a corrupt input only after hours, pay
for every other step, and wait for an endless step's fuel limit. That is worse than a disclosure which the elapsed time makes anyway.
