# A host that never stopped discarded saves before `store accept`

**Found by** an independent, model-run test. Release 0.4.0 has it too.

**How it showed.** The cluster refused an older database. One host was then cut off for 8 s, or a recovery followed the stop or crash of the two others. After the acceptance its wallets answered 1 after a confirmed 101, although its process had run throughout.

**Cause.** A durable actor that stopped as `LOST` dropped its state, although its saves were [in doubt](bug-k13-drain-discards-saved-state.md). So did one that a drain had moved there, and that had yet to restore.

**Fix.** Such an actor leaves its state to its node, as a write under its own claim (`RetainedSaves`). The store rejects that write after any successor's claim, so it never replaces a later save.
The state carries the [mark of an acceptance](bug-k16-accept-repeats-durable-message.md). The node drops it when the store answers without an acceptance, or has been taken over.

A successor already repeats its restore during the refusal, and would win a race that begins at the acceptance. So `store accept` first lets each member write these states to the refused database, where no restore can have claimed a name yet.
A node that learns of an acceptance in any other way writes them before its next call.

| Option | Rejected on paper, because |
|---|---|
| Write only after the acceptance | Each name that a client calls loses the race |
| Send the state to the successor | It needs a new message, repeated for each name for as long as the outage lasts |
| Delay all restores after an acceptance | No node knows when the others have finished |

**Tests.** `RetainedSavesTest`: an eviction, a recovery, a successor's saves that must stay, and a durable message that must not repeat.

**Cost.** The states stay in the heap until the store answers. `store accept` writes to a database just before it accepts it, and so also to one whose acceptance then fails. Actor recordings have one more field in a stop.

**Limits.** A node that stops before the acceptance loses these states; `keepsTheRetainedSavesOfAHostThatStopsBeforeTheAcceptance` is the expected failure. Passing them to a peer needs a new message, and is not built.
The stop ends with an `IncompleteDrainException` that names the actors (`RetainedSaveStopTest`). So that this names no actor that has moved, a plain one retains nothing at a move or a shutdown.
`KinetraNode.acceptStore()` writes only its first core's in advance, so those of other members race with their successors.
