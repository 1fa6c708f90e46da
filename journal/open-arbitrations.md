# Open arbitrations

## Problem

An arbitration was a task of the run that found its fault, and a note under that run's job let it be resumed. Six bugs were paths on which
no run started the task, or the task ended without a result. The faulty node's other wrong results then stayed `ok`.

## Options

| option | verdict |
| --- | --- |
| Start an arbitration at each ending of a job | A late duplicate has no run, and a crash before the note remains. Not built. |
| Only the leader arbitrates | It must load a description for each fault, and cannot reach a thunk whose awaiting step has not finished. Not built. |
| Doubt both executors at every fault | A healthy node's whole history would be executed again after each fault. Not built. |
| The log lists the open arbitrations | Old entries would need a new effect, and the faults that earlier releases dropped would stay dropped. Not built. |
| The log lists the ended arbitrations | Chosen. Every other fault with evidence is open, from the entry that commits it. |

A run still arbitrates its own faults at once. Every 2 s the leader looks at the open ones:

1. It ends those that a suspect or another conflict explains.
2. It asks the members which they are working on, and resumes the others from a job that has the step.
3. It doubts the executors if no job can execute the step within 20 s, or after five minutes.

The first version doubted them after one attempt. In simulation seed 240, a running job had not recorded enough for it yet, so a healthy
node was doubted 2.6 s after the fault. For a while the simulation excused such a doubt after 15 s. It now allows no doubt of a healthy node at all.

## Limits

- An arbitration ends without a doubt if the wrong outcome may come from a wrong input, and its executor passes a test. That needs the loss
  of the input's records. Doubting that healthy node would find nothing.
- While a witness may be on silent nodes, the arbitration stays open without a time limit, since the executor is unknown.
- A fault that involves a suspect is not arbitrated, although its other executor may be faulty too.

## Cost

The state keeps one key for each fault. An arbitration takes one log entry instead of two. While one is open, the leader sends one request
to each member every 2 s. After an upgrade, each earlier fault that no suspect explains is arbitrated once more, which doubts its
executors if its job is released.
