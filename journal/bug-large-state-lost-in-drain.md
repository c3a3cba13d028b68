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

## A higher limit in a forced drain, undone

a4573230 let a forced drain move states of up to 2,000 MiB, and one of 600 MiB moved on real processes. An independent, model-run test then drained a host with one state of 1.2 to 1.5 GB.
The copy kept the JVM from a safepoint for 3.5 s, the node was evicted, and 87 to 228 of its 600 small actors lost their states too, in 3 of 3 runs. That is worse than the loss of the one state.
A fix must move such a state after all others, or in parts. The expected failure of `DrainTest` is back.
