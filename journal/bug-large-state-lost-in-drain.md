# A drain lost a state of over 16 MiB (the rest of F31)

**Found by** a model's reading of the docs, and shown by an expected failure in the simulator. The actor was shut down, and the drain ended with status 3.

**Cause.** An offer is one link message, which has at most 16 MiB.

**Fix.** A longer state goes ahead of its offer in parts of 64 KiB (`StateSender`, `StateReceiver`). The target first reserves room, if three copies fit its free heap.
The offer follows once a `SYNC` has confirmed the last part. Until then the source can refuse buffered requests in time, and can choose another target if this one crashes.
Other actors move meanwhile. A node of 0.2.0 ignores the reservation and answers only the `SYNC` behind it, which counts as a rejection, so the wire version stays.

Read, not seen: the bound on an offer's length left out its name and watermarks, so one within a few hundred bytes of the limit could throw in the data loop. It includes them now.

**Tests.** `DrainStateTest.movesAStateThatExceedsWhatALinkCarries` was the expected failure. `keepsLargeStatesWhoseTargetCrashesDuringTheTransfer` and
`movesOtherActorsAndEndsNoRequestAsUnknownWhileALargeStateIsInTransit` are new. The oversized state of `DrainTest` and `DrainFailureTest` grew from 17 to 257 MiB.

**Cost.** Three new message types. A limit remains, because a state is one array that each node copies: 256 MiB, and a quarter of the source's heap.

## A forced drain lost a state of over 256 MiB

That limit keeps the data loops' copies far below a request's timeout. A commanded drain can fail and keep the actor, but a forced one ended it, which is worse than any delay.
A forced drain now moves up to 2,000 MiB, nearly the longest array that `saveState` can return. The recorder leaves a gap for a block that its reader would take for damaged.

`DrainTest.movesAStateOfOver256MibInAForcedDrain` was the expected failure, and now also checks the moved count. The tests of a reported loss use a state above a quarter of the heap, and a `saveState` that throws.

**Still lost,** and reported: a state above a quarter of the heap, or for which no member has three times its size free. The source holds the actor, its bytes and their copy with the header, and the recorder copies them again.
An `OutOfMemoryError` in the data loop would lose the node's other states too. Sending the header apart from the state would raise that share, but no drain can move a state for which no member has room.
