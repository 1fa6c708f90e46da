# Very large graphs can take a node beyond `--memory`

`try_reserve_job` admits one job above its tenant's share if that job alone fits. It also admits every job within its tenant's share, whatever
the node holds. The shares add up to half of the memory for graphs, so the sum can exceed that memory.
`shares_of_other_tenants_fit_beside_a_very_large_graph` shows it in the node's own estimate, without executing a step.

It is open because both simple fixes break a promise. A limit of half the memory refuses graphs that run today. Refusing the other tenants lets one
endless job block their submissions. A fix must move the large job's state to other nodes or to the disk.

No test covers another cause: a worker's entries for the values of running jobs.
