# A pattern omitted a member whose directory was a broken link

## Found by

The independent test of analyses.

## Symptom

`ensemble/*/tas.nc` gave two of three members while a volume was not mounted.

## Cause

A broken link was an error only in a pattern's last component.

## Fix

It is an error in every component. `**` still skips a loop of links, as it skips a cycle of directories.

## Cost

An unrelated broken link where a pattern searches for directories is an error too, since nothing shows what it led to.

## Test

`test_broken_link_to_a_directory_is_an_error`.
