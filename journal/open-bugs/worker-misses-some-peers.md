# A job can hang if one worker cannot reach a minority of its peers

**Found by:** the simulation's scenario `misses-some-peers`, in 1 of its first 150 seeds. The seed depends on the commit. No script
shows it on real processes yet.

**Symptom:** one of seven nodes misses some followers, but reaches a majority and so stays up. The job is unfinished after 300 s.

**What is known:** the worker reports the same tree as missing once a second, for a path selection. The tree's only holder is
node 2, which is alive. The coordinator marks the tree and the selection as lost and plans them again, thousands of times in all. The
selection's consumer stays assigned to that worker, and is hardly ever planned again. It is not traced why the selection keeps
running there although `retry_later_elsewhere` (`crates/scheduler/src/progress/misses.rs`) excludes the node.

**Next step:** after repeated misses, exclude the node for the step's assigned consumers too, and take those back. Taking back all
of the worker's steps was rejected, because it would restart long steps whenever an input is unreachable.
