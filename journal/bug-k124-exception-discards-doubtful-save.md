# K124: an exception during a refusal discarded the only copy of confirmed saves

**Found by** an independent, model-run test. 0.4.0 has it too.

**How it showed.** The cluster refused a promoted standby, and one request made a handler throw. After `store accept`, 12 of 12 durable actors had 10 of their 15 coins.

**Cause.** Only moves and idle timers considered that saves may be missing. A failing activation counted as saved, and had no copy of the state from before the callback.

**Fix.** While saves are in doubt, the node tells an actor so before its inputs, at most once a second. The actor encodes its saved state, and after an exception writes that as it does an unwritten `persist`.

**Test.** `StoreAcceptanceTest.keepsTheSavesOfAnActorThatThrowsBeforeTheAcceptance`.

**Cost.** An actor with an input during an outage keeps an encoded copy of its state until its next change. If it throws, it waits for the store, and a stop of all nodes reports that write as lost. No format changes.

**Later.** An exception in the first second of an outage, or with unwritten changes of streams, still dropped the state. [K13](bug-k13-drain-discards-saved-state.md#an-actor-that-ends-in-the-outage) has both fixes.
