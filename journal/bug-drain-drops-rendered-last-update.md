# A gateway's drain dropped a last update that waited for the update budget

**Found by** an independent model-run test of the clients. A match with `renderForCaller` published 1 MB and stopped, and the gateway of its 90 watchers drained 1 s later.
19 never got the result. It is a gap in the fix of `bug-drain-loses-last-update.md`.

**Cause.** `Watches.sendLastUpdates` ignored that the budget had no room, and the close then ended the watch before its retry.

**Fix.** The lease and the grant are checked when the connection closes, as for an update that is rendered then. What the budget refuses passes to `FrameWriter` unrendered,
`closing` has `updates_follow`, and the close frame waits. The writer renders each update once the budget has room. Until then it sends an empty part every 50 ms,
because the JavaScript client closes a silent socket.

**Rejected.** Keeping the watches: their retries need a lease, which the node may have given up. Bypassing the budget can exhaust the draining node's heap.
Delaying `closing` delays the client's failover.

**Test.** `CallerViewTest.sendsALastUpdateThatWaitsForTheBudgetAtADrain`.

**Cost.** The node's exit can wait up to `gateway.request_timeout`, as it does for a slow client. An update that is unsent by then is lost, as is that of a client
without `accept_parts` and `count_tells`.
