# K52: a pause of the database started an endless rewrite of wake-ups

**Found by** an independent, model-run test.

**Symptom.** After a pause of 5 s, three hosts with 150,000 restarting actors updated 17,000 rows a second for good, and reminders were over 50 s late.

**Cause.** A host whose polls had a gap of 4 s made all of its rows due, in one statement, whose length made the next gap. Its peers did the same to it.
Reminders waited behind those rows, which have the time 0.

**Fix.**

- Only a process's first poll, and its first [after an acceptance](bug-acceptance-leaves-own-wake-ups.md), makes its rows due, 1,024 at a time. Later it knows each of its stops, those of an eviction included.
- A poll makes 1,024 rows of expired hosts due. A host stays expired while it has more, so one that was only late ends that with its next poll.
- A poll renews its host first, and takes 256 rows with a real time besides the earliest 1,024.
- Leases are revoked in batches after a step of the clock, and a poller whose starts a busy store refuses waits a second.

The same run now makes 8,600 updates in all, and fires all 30 reminders. With 1,050,000 actors it makes 11,500.

**Tests.** The first three of `BusyDatabaseTest`, and `BusyStoreTest.declaresNoHostNewAfterAnOutage`. `restartsTheActorsOfAHostThatWasEvictedDuringAnOutage` covers what the
rule about gaps was for.

**Wrong guess.** That test first expected an eviction to lose the actors. They resume, unless someone else has had their names.

**Cost.** One more read in each poll. Nodes of 0.4.0 still rewrite all rows during an upgrade.
