# Symbolic links were resolved into a commit's journal

After a killed `run -o DIR`, `get -o DIR/NAME` resolved the link into the journal, recovered the journal, and failed on the removed path.
Now only the commit resolves a destination, after the recovery.

Undoing the replacement of a directory turned its relative links into absolute ones through the journal, which was then deleted.
They now keep their text.
