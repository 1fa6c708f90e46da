# A batch upload of striped blobs can stall after a loss

Seed 76109576 with `--stripes` found it on 1aa24fc4, as the only failure of 20,000 seeds. Two of nine nodes were lost, in two failure domains, after failed syncs, a removal and a full disk.
A batch of 48 objects then took 121 s to upload, and its repetition timed out after 303 s. Smaller uploads and jobs finished in seconds meanwhile. Nothing was lost, and no answer was wrong.

The cause was not traced. During the first upload, a node aborted a stream after 30 s, which is `FORWARDING_TIMEOUT`. The second logged no call at all, so it probably waited for memory or a permit.
It is not known whether earlier commits have the bug, since other code changes what a seed does.
A batch then striped its blobs one after another, so 48 of them added up their waits. It now stripes eight at a time, but the seed has not been run with that change.
