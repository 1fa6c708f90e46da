# An old machine displaces the running node to which its data directory was copied

**Trigger.** Node 4 stops after `ok-to-stop`, and continues on another host with a copy of its directory, so it keeps its incarnation.
The old machine boots later, and the other nodes restart one at a time.

**Expected.** The outdated machine stays out while its successor runs.

**Observed.** No data was lost in any run.

- The old machine is admitted as incarnation 1, and the healthy successor's disk is retired without an operator (4 of 4 runs).
- In 2 of 4 earlier runs, restarted healthy peers were instead not ready while the old machine ran, in one of them for over 60 s.
- Without the restarts, three peers stopped writing to the successor, and `ok-to-stop` refused until the old machine was killed (2 of 3).
- A copy of a *paused* node's directory did not serve on another host within 60 s, and logged no reason.

**Cause.** crates/transport/src/tls/addresses.rs:54, `is_current` accepts any process with an equal or higher incarnation, at any address.
The peers then send node 4's packets to the old machine. By reading, the successor then looks silent, so the old machine's
application for a new incarnation is admitted.

**Control.** The old machine stays off (3 of 3).
