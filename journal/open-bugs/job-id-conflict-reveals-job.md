# A submission with another tenant's job ID shows that the job exists

It gets status 409, where an unused ID gets 200. The response is the same for any graph, so it shows nothing else, and only to someone
who already has the ID's 128 random bits. No fix was built.

## Why

Any refusal differs from the response to an unused ID, so the submission must start a job. IDs are global: they are the keys of the
control log's jobs, payments, origins and roots, and the operator inspects and cancels any job by its ID alone.

The gateway could store the second job under a derived ID, and translate in every route, list and message that has one. One ID would then
name two jobs, and an operator who cancels the job that a tenant reports could cancel another tenant's. A fix therefore needs a tenant
in the operator's routes and commands, which breaks their users.
