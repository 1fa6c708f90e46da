# Unknown hashes, deletions and releases while three nodes are down

This covers `unknown-hash-unavailable-with-three-nodes-down` and `deletion-unavailable-with-three-nodes-down`. No code change was
attempted, because the nodes that run lack the information for another answer.

An acknowledged upload may be known only to the three nodes with its record. Take two histories: in one the tenant has uploaded an
object, and in the other it has not. With those three nodes down, the rest of the cluster can be in the same state in both.

- A read cannot answer `not_found`, which is wrong in the first history.
- A release cannot remove a result with those bytes, since in the first history that destroys an upload.
- A deletion cannot say whether it found the object. It could write a tombstone regardless, but a delayed attempt would then revoke
  a later upload that only those nodes know of.

`unavailable` is the only answer that is right in both. Anything better needs each upload on more nodes before its acknowledgement, and
on a majority to tolerate any minority.
