# Opening references looks up every file

**Found by** the independent test of [the fix that causes it](../bugs/references-read-changed-file.md). One chunk of references to 3,000 HTTP files takes 3,005 requests instead of 7.

A file that changes after the opening must be an error, so the opening must learn something about each version. The lookups run in 64 threads, and the nodes list a bucket's directory instead.

| option | verdict |
| --- | --- |
| Take the versions from the references | They have no size, tag or time of a file. |
| Compare a file's modification time with that of the opening, at its first use | A server may send none. A mirror keeps its source's time, so a replacement can be older than the opening. |
| Look up the files in the background | The requests remain, and a change before a file's lookup goes unnoticed. |
| Undo the fix | Header bytes would be read as data again. |

The expected failure is `test_opening_references_looks_up_no_unread_file`.
