# A conversion frees no space after `ok-to-stop` and a restart of all nodes

**Found by** the independent test of the fixes after `52d16f94`.

**Promise.** ST6: `--convert-existing true` converts stored blobs, and `unconverted_object_count` shows the rest. docs/stripes.md: it "needs space for both layouts of the blobs in progress".

**Symptom.** On 16 nodes, `durable_bytes` grows from 39.6 MB to 57.7 MB and stays, with `unconverted_object_count` 0. Without the restart it falls to about 18 MB.

**Cause.** The `stop-check` file (`stripes/backups.rs`) never expires, and only `cluster restore` removes it. After one `ok-to-stop` at any time, every later start counts as a copy for a week,
so each upgrade, offline backup or power loss defers all drops. By the code, space returns only after a week of uptime, or once the free space is below a quarter of the stored bytes.

**Regression.** Yes: 52d16f94 falls to 18.1 MB. `journal/bugs/full-restart-leaves-rolling-backup-incomplete.md` records the cost, but docs/stripes.md does not, and no counter shows the deferred bytes.

No fix has been tried. The expected failure is `tests/known_bugs/operator/conversion-frees-no-space-after-restart.py`.
