# A cluster's stop discarded the last writes (F13)

**Found by** an independent model-run test of the actor runtime. After SIGTERM of all nodes, a third of 3,000 states of 64 KiB were
back at their initial value, with status 0. A test of the operator's tools lost 60 small states to a database outage of 3 s.

**Cause.** An activation started its last write as it ended. If the effect's queue refused that write, or the store failed it, no
callback was left to repeat or report it. A moved state that still waited for the store was not written at all.

**Fix.** `FinalWrites` takes over every store write that an ending activation starts, also that of a plain actor. It starts them as
the queue has room, and repeats a failed one. A drain waits for them until `node.drain_timeout`, and then fails. Outside a drain the
node tries for 30 s, and logs the loss. A state that cannot be encoded, or is too large, fails the drain by name.

Pacing the drain's stops would not cover an outage. Writing before the stop would not cover what `onStop` changes.

**Tests.** The first four cases of `DurableStopTest`.

**Cost.** A stop takes as long as the store needs. During an outage, a drain whose actors save in `onStop` ends with status 3.
