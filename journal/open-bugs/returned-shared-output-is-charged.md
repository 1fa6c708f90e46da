# After `unshare`, a recipient pays for a shared step that its own job has returned

**Found by** the independent test of the fixes after `52d16f94`.

**Promise.** docs/shares.md: "The outputs that its own jobs have returned stay free."

**Symptom.** A later job that has that step as an input, and not as an output, pays 1,453 credits instead of 2. The job that returned it is still retained.

**Cause.** From reading: a returned shared step has a publication but no claim, and only outputs are settled from publications. `revoke_implied_payments` now also removes the payment that a paid descendant implied.

**Regression.** Partly (0df39ade). With a paid descendant in the graph, as in the script, 52d16f94 charges 2 credits. Without one, both builds charge the step.

No fix has been tried. The expected failure is `tests/known_bugs/features/returned-shared-output-is-charged.py`.
