# A result that a pack restores after the loss of its record outlives its jobs

**Kind:** unneeded data stays until it is deleted. It takes the loss of three disks.

**Cause:** only an object's record shows whether its tenant has also uploaded it, and a release must keep an upload.

**Why it stays:** compare two runs. In both, a job packs a result. In the second, the tenant then uploads the same bytes, which changes
only the record. After the record's three holders are lost, the remaining disks are equal. A release that removes the object in
the first run therefore destroys a restored upload in the second, so the cluster keeps it. Telling the runs apart would need every
upload in the control log or in a new pack before its acknowledgement.
