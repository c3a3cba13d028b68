# One-way messages were dropped after an outage, while the store worked

**Found by** an independent, model-run test.

**How it showed.** 30,000 one-way messages started durable actors on a store 100 ms away, which then stopped for 5 s. No row was saved for over 27 s after that, and 8,914 messages became dead letters while the others were saved.

**Cause.** An actor waits 30 s for its restore, and only a call that fails as "busy" renewed that timeout. A call waits up to 15 s for such an outcome, so after a long fault the timeout came while the call waited behind successful restores.
[Deferred starts](bug-one-way-starts-starve-requests.md), never released, widened that gap: in the test kit, the backlog after an outage took 9 to 12 s instead of under 3 s.

**Fix.** If the actor's executor has seen a restore in the last 10 s, the timeout is postponed until the actor's next failed call. A "busy" outcome then renews it, and any other ends the wait.
Deferred restores may use the whole limit on starts, unless a request has needed a start in the last 10 s.

**Test.** `BusyStoreTest.dropsNoOneWayMessageAfterAnOutageOfADistantStore`, whose outages include the stall. One of 29 s lost 6,256 messages, 5 without deferred starts, and none with the fix. Those of 5 to 27 s lost none.

**Cost.** An actor whose own row fails while others are restored holds its one-way messages for one more call, up to 17 s.

**Not explained.** The stall after the outage on PostgreSQL. A build without deferred starts stalled too, for 12 s and more.
The run on real processes was not repeated, so this cause is shown in the test kit only.
