# `run -o DIR` replaced an output's symbolic link

## Found by

The independent test of the clients.

## Symptom

The link became a file with mode 0644, and its target kept the earlier result.

## Cause

The plan followed a link below its root only for a directory.

## Fix

It also follows the link of a file that is an output of its own. It refuses a link to a device, a pipe or a socket, and two outputs with one target.

## Cost

None.

## Test

`a_link_to_a_separate_output_is_followed` in `crates/client/src/commit/tests.rs`.
