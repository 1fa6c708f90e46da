# One paused compiler process keeps an accepted job from finishing

**Kind:** hang.

**Trigger:** a node's compiler child process stops using CPU time (`SIGSTOP`; a frozen or deadlocked process would do the same). All five nodes
stay up. `--execution-timeout` is 3 s.

**Expected:** the step is retried on another node, and the job ends in about a second plus the timeout.

**Got:** the job stays `running` with 39 of 40 steps for the whole 90 s observed, and `waiting_for` is empty (3 of 3 runs). If the process
is killed instead, the job succeeds.

**Cause:** `CompilerProcess::run_process` (`crates/sandbox/src/compiler_process.rs`) waits in `wait_with_output` without a deadline. The only
limit is one of CPU time, which the child enforces itself. `--execution-timeout` covers only `RunningExecutions`
(`crates/node/src/worker/running.rs`), and a step that waits in `load_module` or `Suspension::Compilation` is not among them. Peers
give up on that node after `COMPILE_TIMEOUT_PER_MIB`, but the node's own steps do not. The process also keeps one of the tenant's three
compilation permits and one of the node's four processes.
