# An unacknowledged upload can appear after a deletion answered "not found"

Simulation seed 24001141 fails on a7966a4. Two of five disks began to fail every sync 11 ms after two uploads started, and neither upload
was acknowledged. Their tenants deleted the objects 15 s later, and got `not_found`. One object had valid grants of both tenants
afterwards, so its copies stayed.

The likely cause is a record that reached only the two failing nodes, and was handed off after the deletion. Two silent nodes cannot hide
an acknowledged record, so the deletion saw an absence, and wrote no tombstone. That handoff was not traced.

Nothing is lost, and a second deletion should remove the object. A fix could write a tombstone for an absent object while any candidate is
silent, at the cost of a permanent entry for each such hash. The bug has no directed test.
