# K66 and K69: after a failed drain, actors ran no timer, or refused every request

Found by an independent, model-run test.

**How it showed.** K66: a node was evicted during a commanded drain, which then timed out. Its busy actors resumed, and never ran a timer or reminder
again. K69: after a cancelled drain, an actor whose `holdOneWayMessages` ends by a timer answered `UNAVAILABLE` for good.

**Cause.** A declined attempt defers an actor's timers until the drain's release. The drain released only the names in its history of attempts, which
an eviction clears. The release also waited behind held messages, whose hold only a deferred timer could end.

**Fix.** A failed drain releases every started actor, and the release passes a hold.

**Test.** `FailedDrainTest.runsTimersAgainAlthoughTheNodeWasEvictedDuringTheDrain` and `runsTheTimerThatEndsAHoldOfMessages`.

**Cost.** One input for each actor that remains after a failed drain, at most 4,096 in a turn.
