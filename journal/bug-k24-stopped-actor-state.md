# An actor that had stopped with an open stream was mishandled (K24)

**Found by** an independent, model-run test.

| How it showed | Cause | Fix |
|---|---|---|
| A drain restarted 4 of 97 finished matches with a blank state | The close of the last stream removed the stored flag, while the activation ran for another second | A dormant activation keeps the flag until its own last write |
| A moved actor got no `onStart` | A read cleared the flag without a new version | Each transition that the checkpoint shows is a version. A replicated actor copies it before its next output |
| A replaced reminder fired, and removed its replacement | The reminder was chosen before `onStart` ran | It is checked again afterwards |

`StopState` is now the one stored state, and lists its transitions. Reading for the same mistake found two more: a failover in that second restarted a replicated actor,
and so did a forced move that overtook `deleteState` and `stop()` while the store failed.

A close that its sender repeats after a crash finds no flag, because the first one has removed the row. So the start now records whether a close has caused it (`Input.Start.isForClose`).
If the state is absent too, the activation confirms the close and stops without `onStart` and without a write, which keeps the restart of an actor that has not finished.
An actor with a state still gets `onStart` then, and can tell from its state that it has finished.

**Rejected.** Stopping a dormant actor as soon as its last stream closes. Its remaining second answers a close that is repeated after a timeout or a move.

**Test.** `StoppedActorTest`, and `GeneratedHandlerTest`, which then found that a stopped actor that moves just before its reminder got `onStart(MIGRATED)`. It now gets `CREATED`.

**Cost.** One more write when a stopped actor's last stream closes. If a durable actor's node ends in the second before it, a row with only the flag stays until the name is used again.
The format is unchanged: 0.4.0 reads the flag beside empty streams, and a recorded start for a close as an ordinary one.
