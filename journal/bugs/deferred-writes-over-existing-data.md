# Writes with `compute=False` lost data, or refused sound outputs

**Found by** the independent tests of several rounds. These five were left after 15 fixes.

| trigger | effect |
| --- | --- |
| A power loss between the call and its computation, or a crash after the returned object was dropped | Other programs read the template instead of the earlier output. |
| Another write stored a deferred region's earlier values again, in a shared chunk | The computation overwrote that write. |
| A Dask worker died just after the commit | The repeated task failed, although the output was whole. |
| A task of `with multiprocessing.Pool()` wrote a new template | SIGTERM skipped its exit handler, so the template was refused as crashed. |
| The program renamed the template's parent directory | The exit handler missed its record, with the same effect. |

**Cause.** One set of files had to be the template for the writers of regions, and the earlier output for readers. The package chose between them by how the program ended.

**Fix.** [Only a new store gets a template](../templates.md), and nothing depends on the program's end.

**Test.** In `python/tests/test_dask_output.py`: `test_deferred_write_over_existing_data_is_refused_before_any_job` for the first two,
`test_repeated_computation_succeeds` for the third, and `test_template_does_not_depend_on_its_program_or_path` for the others.
