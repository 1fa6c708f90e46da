# The evaluations of `e766293` outlived the jobs with their steps

## Found by

An independent test, as a lead. The upgrade fixture then confirmed it.

## Symptom

After an upgrade and the release of every submitted job, the earlier jobs of `export` were still retained.

## Cause

That release stored no parent for an evaluation, so no release took it.

## Fix

The indexing of such an evaluation passes it to the newest job that has its steps. If there is none, it stays.

## Test

`an_earlier_evaluation_is_released_with_the_last_job_that_has_its_steps` in `crates/node/tests/cluster/upgrade.rs`.

## Cost

The conversion reads further descriptions for each group of roots with an evaluation. A cluster that an intermediate release has already
indexed is unchanged: release its earlier evaluations by their IDs.
