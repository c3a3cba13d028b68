# `stop()` in `onStart(MIGRATED)` failed the drain and dropped messages (F62)

**Found by** independent model-run tests of the actor API and of client histories. Actors that found on arrival that they were
finished made the drain exit with 3, and their waiting messages became dead letters with `START_FAILED`.

**Cause.** An activation that had asked to stop in its start callback never reported its start, so the stop counted as a failed start.

**Fix.** A moved actor has started once its callback returns. Its stop is then an ordinary one, and its messages go to a successor.
The same holds for a created actor: a later independent model-run test found `create` refused for actors that had run and sent
messages (`DrainCallTest.confirmsTheCreationOfAnActorThatStopsInItsStart`). An actor that stops in a start on demand still refuses its
messages, because each successor would do the same.

**Test.** `DrainCallTest.givesTheMessagesOfAnActorThatStopsOnArrivalToASuccessor`, which fails without the fix. **Cost.** None.
