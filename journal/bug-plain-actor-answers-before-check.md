# A fenced `Checkpoints` actor answered before its check

**Found by** an independent model-run attempt to break the fixes of the store. With 120,000 actors, 34 of 90 fenced ones gave a stale answer 32 s after a merge.

**Cause.** Since the checks are paced, the next message starts one, but only a durable actor held that message.

**Fix.** Every activation holds it until the store answers or fails, or for 0.5 s.

**Test.** `MovedClaimTest.holdsAPlainActorsFirstMessageAfterAJoinForItsCheck`.

**Cost.** One round trip to the store after a join. With a slower store, the answer can still be stale.
