# A release keeps the inputs of a job that was packed while three nodes were down

A manifest marks an input as no upload only if its complete record shows that. With three nodes down, no record is complete. If those disks are then lost, a release keeps each
input whose record may have been only on them: 17 of 300 with seven nodes.

Compare two histories. In the first, the tenant had uploaded the file earlier, and its record was on the three nodes. In the second, it had not. The job sends the file in both, and
after the loss the log, the manifest and all records are equal. Removing the input in the second history would thus remove an upload that nobody deleted in the first.

Only logging every upload tells them apart, which would put each uploaded blob into the control log. So the release keeps the object, and `delete` removes it.
