# Frozen checkpoints, members' duties and scale options

## Checkpoints

**Problem.** `StateV1` to `StateV3` embedded today's `Membership`, `JobEntry` and `Tenant`. Postcard is positional, so a new field of
a member would have changed how every old checkpoint decodes. The upgrade fixtures would catch only some of that: their clusters
have no faults, drains, provisional prices or removed members, so those maps are empty and decode under any layout.

**Options.** Copying all 25 embedded types would have added about 400 lines of conversions, most of them for types that log entries
embed too, and that therefore never change. We copied only the seven that the coming work changes. Golden bytes pin the others. They
were encoded by the unchanged types of `c489607`, with a distinct value in every field, so that a swap of two fields fails as well.
The golden bytes of versions 1 to 3 are that state's fields in the order in which `c489607` read them; the fixtures have the files
that the earlier releases wrote themselves.

## Members' duties

**Problem.** Whether a member may execute was written five ways, and `can_execute` called `can_hold_replicas`.

**Options.** Three stored flags would allow eight states, of which three exist, and `role` is a key of the HTTP API. Instead,
`MemberRole` answers three independent questions with exhaustive matches. A stateless worker is then one more variant, and the
compiler lists the decisions that it needs.

The five definitions were not equal. The log's limit on suspects counts a draining member as an executor, and the others do not.
That stays, because it is the effect of stored entries.

## Scale options

**Problem.** Behaviour changed at 8, 24, 48, 64 and 256 nodes, by constants in four crates. CI simulates 5 to 9 nodes, so only one
random seed and one script ran the transport's grid.

**Change.** `ScaleOptions` holds the thresholds, and the simulation lowers each in a third of its seeds. They are drawn from a
separate generator, so every seed keeps its other settings. The 300 seeds of CI passed at once, against our expectation that the
grid would fail on five nodes under partitions.

Two thresholds remain constants, because all nodes must agree on them: packs above six voters, and the choice of a successor
coordinator above 64 members, which the log applies.
