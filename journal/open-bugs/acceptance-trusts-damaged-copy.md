# A job waits if one copy of an input is damaged and its other two holders are down

**Kind:** hang, until one of the two returns. It takes three faults, in a cluster of up to six voters.

**Cause:** acceptance trusts a blob's recorded holders, and the scrub may take a week to find the damage.

**Why it stays:** reading every copy at acceptance would not end it, because the same bit can flip just after that read. It would only
shorten the time, and every job would read its inputs three times. No protocol with three copies survives three faults.
