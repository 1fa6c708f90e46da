# A wrong token opened an empty dashboard

## Found by

The independent test of the dashboard.

## Symptom

Without a majority, any token opened the page. It had no data.

## Cause

The page opened at once, and closed only after a 401. A node that is not ready answers 503.

## Fix

It opens after the first authenticated answer, and until then says why the token is not checked.

## Test

`without_a_majority_no_node_counts_as_up_and_no_token_opens_the_page` in `crates/hashfold/tests/dashboard.rs`.

## Cost

None.
