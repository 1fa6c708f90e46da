# Failing seeds whose causes are not known

A seed changes its meaning with any commit, so these have no expected-failure tests. None reports a wrong result or lost data.

| seed | commit | violation | what is known |
| --- | --- | --- | --- |
| 31010768 | b44077c | A correct node becomes suspect. | Node 4 corrupts outputs. Node 5 alone is doubted for two faults within 73 ms, and then becomes suspect. |
| 31003808 | b44077c | A quota is exceeded. | It happens just after a node with a pending upload returns from a partition of 11 s. |
| 31007873 | b44077c | A quota is exceeded. | Two nodes stopped in the 250 ms before. |
| 31016767 | 7084543, with the three fixes below | A blob that nothing needs keeps a grant. | Not traced. |

The fixes are those for [`wait`](../bugs/wait-misses-undetected-loss.md), [the stored bytes](../bugs/quota-omits-unreadable-records.md)
and [checks](../bugs/worker-misses-some-peers.md).

Seeds 31,011,000 to 31,045,999 ran on `7084543` with the changes of `7963fb7`, `391e413` and `26727bf`. Three failed: 31016767, where an
unneeded blob keeps a grant, and 31032172 and 31038295, which break the quota.
