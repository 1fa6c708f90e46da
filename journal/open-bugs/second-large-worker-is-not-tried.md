# A step fails for disk space although a second large worker has it

The independent check of the fixes for full disks found this with 12 nodes, in two of four jobs. The node with the most memory has a small
disk. A step that exceeds the small workers' memory fails with a message about disk space, although another node has enough of both.
Before that fix, it failed with a message about memory.

By reading, the survey names only workers with three quarters of the largest budget, and the run gives up at that worker's second report.
No fix was tried. The request for a larger worker could list the workers that have reported a full disk.

The script has passed in every later run, although nothing fixed that cause, so it may miss its trigger.
