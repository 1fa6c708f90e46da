# A budget does not bound the work

A stopped job may have used up to its budget in every slot. It never pays more than the budget. No fix was built.

## Why

An execution's fuel is known only once it ends. The counter is in a local variable of the instrumented code, so no other thread can read
it, and an execution cannot be paused and resumed. The only control is the fuel limit with which it starts.

To keep the work within a multiple of the budget, the limits of the concurrent executions must add up to that multiple. A step that
exceeds its share must then start again. Take eight steps of 100 credits on eight slots:

| design | budget 900 | budget 300 |
| --- | --- | --- |
| Today: each execution may use the whole budget | Runs in parallel. | Returns and charges three results, after 800 credits of work. |
| Equal shares, and stop once they are used up | Runs in parallel. | Returns nothing, also when it is repeated. |
| Half shares, and then one step at a time with the rest | Takes 8.5 times as long. | Returns three results. |

The first alternative breaks the promise that a job stops at the first step that does not fit, and the second serializes jobs that fit.

## What a fix needs

The instrumented code must call the host when it reaches its limit, so that the host can raise it from a lease of the job's coordinator.
That changes the code of every loop and function, and needs a new protocol between nested runs and their job.

## Further designs on paper

Both bound only one worker's share, since a job's nested runs reach workers that its coordinator never contacts. Neither was built.

| design | eight endless steps | a job that fits |
| --- | --- | --- |
| Start with equal shares, and repeat the steps that exceed theirs with larger ones, fewer at a time | Twice the budget. | Each step above its share runs again. |
| Estimate the running steps' fuel from their CPU time, and preempt all but one once the sum exceeds the budget | 1.9 times the budget, if the estimate is exact. | Code that uses little fuel for its time is serialized. |
