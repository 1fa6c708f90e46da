# Optional imports in functions

## Problem

A package that catches an `ImportError` [gave another result](bugs/omitted-module-changes-result.md) in a step than on the client. A step's outcome must depend only on its inputs,
and two clients that mount the same packages must get the same hashes.

## Options

| option | verdict |
| --- | --- |
| Give the step the client's list of modules | Installing any package would change every hash. |
| Mount every optional module | Most are compiled, as bottleneck is. |
| Let each step report its failed imports to the client | It is exact, but adds an output to each call, and a graph that runs without the client is never checked. |
| Fail every step that survives a failed import | A package's import of a module that nobody has would fail too. |
| Search the sources on the client, and fail a step after an import that the search missed (chosen) | The search may refuse too much, but an omission is never silent. |

## Design

`optional_imports.py` follows imports from the script through the mounted packages. An import is optional under a handler or `suppress` that may catch its error, or as a probe such as `find_spec`.
A guard extends to the modules that the guarded code imports, and by name to the functions that it calls or that a catching decorator wraps. For a computed name, the module's strings and the
callers' arguments are the candidates. The client refuses the optional modules that it has and the step lacks.

The script lists all optional modules that the step lacks, whether the client has them or not, so the list depends only on the sources. `import_checks.py` fails a step after any other failed import of a top-level module.

A step gets the client's variables of a package that was given by path, which would include `HAS_BOTTLENECK = True`. With accepted modules, the client therefore imports the package again with
those hidden, and copies that value of each variable that differs and that the user has not changed.

## Wrong guesses

- The first search read every function of a module. It refused xskillscore for `pip`, `pytest` and `setuptools` too, which only its `show_versions` names. A plain function now counts only if reached code names it.
- A step imports the client's modules of such a package, and ignores their errors. Treating that as a guard refused a package for a plotting module. It now counts only for a module that may register
  something, by a subclass, a decorator, a call or an assignment to another object.

## Limits

A library's submodule that the runtime's version lacks is not checked. Neither is the opposite case, in which the runtime has a module that the client lacks.
