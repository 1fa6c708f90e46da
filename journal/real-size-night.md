# The night at real size, on machines

**Questions for machines.** On one host, links are free and all nodes share the cores. So only machines can tell: once a series stays together, what do
the workers of a real-size night wait for, and how far are the six cases from the limits of their links?
