# Starts by one-way messages starved requests and reminders

**Found by** an independent, model-run test, by reading. It came with [K51's fix](bug-k51-creations-flood-store.md), and was never released.

**How it showed.** On a simulated store with 1,000 rows a second, one-way messages start 1,000 actors a second. A due reminder did not fire while they lasted.

**Cause.** Such a start is never refused, but counted towards the limit on starts. Its backlog therefore refused every request and creation that would start an actor.

**Fix.** While starts wait for the store, that of a one-way message is deferred. Its restore waits in the effect's background queue until fewer than half of the limit are unfinished, and counts only from then on.
Each window starts at least 16 of them, so that requests cannot starve them either.

**Test.** `BusyStoreTest.startsActorsForRequestsAndRemindersDuringAFloodOfOneWayMessages`: the reminder fires, all 150 requests of the second half succeed, and no message is lost.

**Wrong guesses.** To make these calls bulk work without pacing them: the started actors' own saves then filled the store, and 13 of 150 requests succeeded.
To defer only beyond 1,024 unfinished starts: that backlog alone still refused requests 17 s later.

**Cost.** During a flood of requests, one-way messages start only 16 actors per window and core. A request to an actor whose start is deferred waits with it.
