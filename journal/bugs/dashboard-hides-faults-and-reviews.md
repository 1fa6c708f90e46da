# The dashboard hid faults and reviews, and `usage` hid waivers

**Found by** the independent test of the dashboard.

**Symptom.** A job with faulted results stayed green, one under review showed "the node does not answer", labels were truncated, and only `usage --json` had the waived sum.

**Cause.** The page never searched for affected jobs, and `/summary` waited for the whole review.

**Fix.** The page searches the newest 100 jobs after each new fault. `/summary` answers `unavailable` after 1 s of a review, and names it. Labels wrap, and `usage` prints the waived sum.

**Cost.** Opening the page reads up to 100 descriptions if the cluster has a fault.

**Test.** `a_later_fault_names_its_job_and_marks_it_in_the_list`, `poll_of_a_report_names_an_unfinished_review` and `usage_shows_the_waived_sum`.
