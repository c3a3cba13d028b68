# A recording of 0.2.0 failed the replay of its own jar

Found by an independent model-run test of upgrades.

**Symptom.** `replay --app` printed FAIL for durable actors with reminders, although 0.2.0 replayed the same files without a difference.

**Cause.** The store library runs inside the actor, so its calls, timers and snapshots are recorded as the actor's. Fixes to reminders
changed them.

**Fix.** If another build recorded an actor that uses the library, a difference that the library can cause is inconclusive, and a note
shows it. Replies, messages and state views are compared as before. A first fix covered only calls to the store. On a recording of 0.2.0 with
700 random calls, a drain and a snapshot each second, it still failed 320 of 569 activations, for cancellations of expired timers and for
snapshots that the new library does not take. With the final fix it fails none, and runs 3,843 of the 3,847 inputs.

**Test.** `ActorComparisonTest.otherBuildExplainsStoreCallsAndTimersButNoReply`. Snapshots and cancellations were checked on that recording only.

**Cost.** On another build's recording, a changed jar whose first difference is a timer or a store call of such an actor may give status 4, not 1.
