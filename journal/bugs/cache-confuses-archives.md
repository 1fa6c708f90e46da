# `open_dataset` returned the data of another archive's member

## Found by

The independent test of the clients.

## Symptom

`tar://tas.nc::1.tar` gave the values of `tar://tas.nc::0.tar`, if the members had one size and modification time.

## Cause

Every remote version was final by default, and the cache's key named neither the archive nor the host.

## Fix

A version is final only if its file system proves it: a server's strong ETag, an old time that an S3 server assigned, or
`NodeFileSystem.is_immutable`. A longer key would not do, because `tar --mtime` can write another member with the same time to the same archive.
Segments and recipes are now keyed by the server too.

## Cost

Files in archives, through SFTP and the like, or behind a wrapping file system are read on each opening and each computation.

## Test

`test_members_with_equal_names_sizes_and_times_differ` and `test_only_a_strong_tag_of_a_server_is_final`.
`test_recent_modification_time_is_no_final_version` expected an old time to be final on any file system, and now expects that only of S3.
