# A node lost a SIGTERM that arrived during a compilation

**Found by** the independent test of the newest fixes of storage. It was a regression of `89205215`.

**Symptom.** In 7 of about 45 attempts, a node that got SIGTERM just after the upload of a module ran until it got another.

**Cause.** The thread that starts a compiler process has only the standard descriptors. If the signal's handler ran on it, its write did not reach the runtime's socket.

**Fix.** That thread first blocks every signal but those of a crash. The compiler process inherits the mask, and unblocks them when it starts.

**Cost.** Two system calls for each compilation.

**Test.** `signal_handler_never_runs_on_the_thread_that_starts_the_process` in `crates/sandbox/tests/compiler_process.rs`.
Without the mask, it failed: the handler ran on that thread.
