# Comparing two jobs' outputs

`diff` listed the steps that differ, and did not say whether any output had changed. After a change of a file's `history` attribute it printed 13 lines
for equal results.

Only the chosen option was built.

| option | verdict |
| --- | --- |
| The client downloads both results | The command line, Python and the dashboard would each need the comparison. |
| A job subtracts the arrays | It has no size limit, but an auditor cannot submit one, and it costs credits. |
| The node compares result hashes, and then only the tiles that differ | Chosen. It is limited to 1 GiB a request. |

Tiles are matched by their ranges and not by their names, since an appended day can change the tiling. Causes come from the graphs, so they list every changed
input on which an output depends, also one that left its values equal. Excluding those needs the intermediates' hashes, which are not published.
