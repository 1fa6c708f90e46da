# Typed aborts

An abort was a `String` from the worker to the stored report. Five places parsed it: to wait for the inputs that a limit's log may show,
to split a log from its summary, to withhold an output at a budget, to detect a lost input, and to sort a summary's failures. A
procedure's log ends its step's message, so a log that ended like the message of a lost object matched the test for data loss.

A step now has an `AbortReason` and a separate log, and a worker that returns a step gives a `RetryReason`.

| option for the report | outcome |
| --- | --- |
| A reason inside `AnswerStatus::Failed` | Rejected. `Answer` is also the layout of the documented binary API, so old clients would break. |
| Store the reason, and format it for each request | Rejected. Old reports have only text, so both paths would stay. The text also needs the graph's names. |
| A `FailureKind` beside each failed output | Chosen, as report format 2. It costs up to 35 bytes for each failed output. |

`migrate_version_1` is the only function that still reads a message. It keeps the false match for reports that old releases wrote.
