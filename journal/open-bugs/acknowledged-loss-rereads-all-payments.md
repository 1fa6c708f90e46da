# After an acknowledged loss, each restart reads every earlier key list again

`list_lost_claims` keeps its index of the payments before a loss only in memory, so each coordinator builds it again after a restart.

The lost claims cannot be written back, because a key list has only fingerprints of 6 bytes. Instead, the first complete index could be stored as one key list,
and logged with its loss. That needs a command, and a rule for revoking the list after a further loss. It was not built.
