# `map_blocks` attached the template's coordinates to reordered values

## Found by

The independent test of the Python package.

## Symptom

After `sortby("elevation")`, one station had another's temperatures.

## Cause

Only dimension coordinates were compared with the template, but the result took all of the template's.

## Fix

Every coordinate of the template is an input of the step, and must equal the result's.

## Test

`python/tests/test_functions.py`: `test_block_with_other_auxiliary_coordinates_than_the_template_fails`.

## Cost

The template's coordinates are sent with each block. The script of every Python function changes, so its steps are
executed and charged once more, unless earlier kernels are pinned.
