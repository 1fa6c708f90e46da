# A leader that lacks three links keeps three healthy nodes down

The independent check of the promises found it, and `84dff27` has it too. The leader of seven nodes loses its links to three followers, which reach all others. It keeps its majority, and marks them down.
About 3% of the executions are then waived, and releases are `unavailable`, until the links return. Nothing is lost or overcharged.

By reading, `end_period` decides liveness from the leader's own links. A fix needs followers to report whom they reach, and a leader that hands over to a better connected node.
It was found too late for a change of the consensus, so none was tried.
