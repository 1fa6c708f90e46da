# A cluster whose host names have only IPv6 addresses never forms

**Kind:** a valid configuration does not start.

**Trigger:** the steps of "Real machines", with names in `--seeds` that resolve only to IPv6 addresses.

**Expected:** the nodes serve, as they do if the names have IPv4 addresses (the control).

**Got:** every connection is refused, and the log says only "not yet admitted".

**Frequency:** 2 of 2.

**Cause:** `select_listen_address` (crates/hashfold/src/node_command/configuration.rs) returns `0.0.0.0` for any name, and `::` only for an IPv6 literal. `--listen ::` should be a workaround.
