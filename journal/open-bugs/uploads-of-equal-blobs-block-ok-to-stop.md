# Uploads of one striped blob by two tenants block `ok-to-stop`

The independent check of the promises found it, and `84dff27` has it too. While two tenants upload each new blob twice a second, none of 30 verdicts is yes. One follows about 4 s after the uploads stop.

By reading, `find_full_stripe` reuses only a stripe that the tenant already has, so the second upload writes another, and the earlier holders have repairs pending. It is the remainder of
[a fixed bug](../bugs/repeated-upload-blocks-ok-to-stop.md). It was found too late to try a fix.
