# A damaged file did not count as a third failure

**Found by** simulation seeds 72003345 and 72017253.

**Symptom.** After two lost disks and a damaged table, 40 of 500 paid steps were charged again. With two nodes down and a damaged copy of its report, `wait` for an accepted job stayed `unavailable`.

**Cause.** The log recorded only nodes that were down and disks that were replaced, so the rules for three failures did not apply.

**Fix.** A node with a damaged table logs that as a loss of its disk. Until then it holds back confirmations, and its lack of a claim proves nothing. An unreachable report is rebuilt once two nodes are down.

**Cost.** If three holders have damaged tables or lost disks at once, their segments are reported as lost, even if no record is.

**Test.** `two_lost_disks_and_a_damaged_table_repeat_no_charge` and `wait_rebuilds_a_report_whose_last_copy_is_damaged`.
