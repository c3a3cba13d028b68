# A pending HTTP call delayed a failed node's exit by 10 s

**Found by** the independent check's `durability` (`operations-work`): a node with a stuck serial handler took 15.6 s to exit, where 15 s are allowed. The log showed its loops
stopping after 5.5 s, and its store closing 10 s later.

**Cause.** Since [a closing gateway waits for slow HTTP replies](bug-gateway-drain-of-clients.md), it waited up to `gateway.request_timeout` for every busy HTTP connection. That included
calls without an outcome, which a stopped data loop never produces. So every failure or `abort` of a node with an HTTP call in flight took 10 s longer, and so did that call's client. 0.2.0 does not wait.

**Fix.** Once the node has stopped, a connection whose response has not begun gets 1 s, like a WebSocket. A response that begins in that time has the full timeout.

**Test.** `SlowClientTest.stopsWithoutWaitingForAnHttpCallThatHasNoOutcome`, which fails without the fix.

**Cost.** None.
