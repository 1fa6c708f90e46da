"""Turns expressions into a graph.

- `planner` adds one step for each block of a reduction, and `recipes` caches their programs;
- `lowering` writes a step's program for the `kernels` in `procedures/arrays`;
- `labels` names the steps, and `results` describes the outputs.
"""
