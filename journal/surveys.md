# Surveys: finding lost values before planning

## Problem

A coordinator does not know which dead values are still cached. It learned that from misses, one level at a time, and each recomputed
value could be evicted before the next miss. Counts of misses and losses then switched on stronger measures. After a lost worker, 29 of 394
simulated seeds executed a step three times or more, or recomputed a value that a node had.

## Options

| option | verdict |
| --- | --- |
| Find misses level by level, and keep every recomputed value until the run ends. | Each level costs a failed fetch and a plan, and the kept values are unbounded. |
| Recompute the whole ancestry. | It repeats steps whose values exist. |
| Ask which values exist, without keeping them. | A value can be evicted between the answer and its reader. |
| Borrow the inputs of the steps to assign, and their ancestors in advance. | Chosen. Loans already existed, and end with their run. |

Only the last was built. Asking the known holders and the consumers' nodes left 2 of 394 seeds failing. In one, a node that the coordinator did not
ask had the value, so every worker is now asked while that is cheap. The other was the check's own fault: the job had ended before the
worker was lost, and its sampled checks counted as recomputations.

On 8,000 seeds, 12 of 2,368 still failed. In one kind, a consumer had finished, but its record waited for the lost node, so its inputs looked needed.
Workers now say which values their steps still refer to, which left 7. After a correction of the check and other changes, 5 remain, which execute a step three times. The guess that a lost
worker had lent the value in a handover did not explain them, and their cause is not known.

A new job's first plan has no survey. Its inputs are memo hits, whose readers may hit too, and a round trip would delay every job.

## What remains of the counts

One count for each step and object paces the retries for an object that is out of reach, and ends them. One flag, `requires_bytes`, remains
because a survey sees only the values of the graph: a step can also miss what it awaited, or what a recomputed step returned by reference.
