"""Turns expressions into a graph. See `docs/internals/array-planning.md`.

- `planner` runs the native planner, which adds the steps, and collects their results;
- `descriptions` and `programs` tell it what to compute with the `kernels` in `procedures/arrays`;
- `results` describes the outputs.
"""
