# A rolling backup that spans a move does not serve at new addresses

The independent check of [the fix for old machines](../bugs/old-machine-counts-as-backup.md) found this, and that fix caused it. Node 1 of
three was copied and then moved, and node 2 was copied afterwards. All copies started at new addresses. Node 1 stayed out, so no node served.
Starting it at the address to which it had moved restores the cluster.

Such a copy has the same contents as an old machine at a third address, which must stay out. Only the operator can tell them apart, and no
command passes that on. The earlier fix stays, because its bug lost data.
