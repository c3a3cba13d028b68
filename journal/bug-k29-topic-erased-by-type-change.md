# A conflicting event type erased persistent topics (K29)

**Found by** an independent, model-run test on real processes. One deploy renamed a component with `@RenamedFrom`, and the next dropped the annotation. Both exited with 0,
and 0 of 5 confirmed events were left after the rollback.

**Cause.** `EventLog.repair` removed every event up to the last one of a conflicting schema, and `onStart` saved the result. A topic in memory moved without any check.

**Fix.** The log's codec (`EventType.createLogCodec`) refuses a log that retains an event of a conflicting schema. A stored or replicated topic then answers `START_FAILED` with the
component's name, as a durable actor does, and nothing is written. A topic in memory stays on its node, and the drain fails.

| Option | Why not |
|---|---|
| Keep the bytes, and give subscribers a gap | Their cursors pass the events for good, and appends and the expiry still delete them |
| Throw in `onStart` | A memory topic has restored by then, and a replicated one has begun its session |
| Judge each event by its value | It needs a schema for each event, which release 0.4.0 would drop in a rewrite |

**Tests.** `TopicDeployTest.keepsItsEventsThroughAConflictingRelease` and `keepsItsEventsIfARollingDeployDropsAFormerName` fail without the fix, for each storage.
`EventLogTest.dropsOnlyTheEventsThatANewTypeWouldMisread` asserted the deletion, so `refusesAConflictingTypeWhileItRetainsAnEventOfTheFormerOne` replaces it.

**Cost.** A deliberate conflicting change no longer empties the topics: it needs another kind name. The stored format is unchanged.
