"""Users' own code on the blocks of lazy arrays.

- `gufuncs` implements `xarray.apply_ufunc`, and `mapping` implements `xarray.map_blocks`;
- `procedures` adds the step that applies a Python function or a WebAssembly module to a block;
- `capture` writes a Python function, with everything that it uses, as a script, from the
  `sources` of functions;
- `objects` adds classes and instances to it, and `packages` mounts those that it only names;
- `optional_imports` refuses code that would continue without one of the client's modules;
- `guest` holds the functions of this package that such a script includes;
- `checks` runs there too, and fails a step whose results would change on their way out;
- `runtime` installs the interpreter that runs the scripts, which `snapshot` pre-initializes.
"""
