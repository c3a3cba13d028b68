# A gateway's drain sent no `sendOnDisconnect` (F63)

**Found by** an independent model-run test of the clients: 0 of 20 watchers' disconnect messages arrived after SIGTERM.

**Cause.** The gateway noticed a drain only every 250 ms, and a node with few actors had stopped sending by then.

**Fix.** A node is not ready from the moment that a drain is requested. It then runs the tasks of `KinetraNode.runBeforeDrain`, and
begins once they are complete, or after a second. The gateway's task ends all watches and presences, also of clients that still await
a result.

**Test.** `GameClientTest.sendsTheDisconnectOfAClientWithAPendingRequestInADrain`.

**Cost.** A drain begins one pass of the gateway's threads later.
