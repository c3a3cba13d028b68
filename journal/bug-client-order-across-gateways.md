# A client's older messages were handled after a newer one (open)

**Found by** an independent model-run test of the clients and connectors.

After a stall of 4 s, the JavaScript client failed over, and its call 4 was confirmed. The kernel then retransmitted the abandoned socket's `tell` 2 and call 3,
which had ended as `unknown`. The actor handled 1, 4, 2, 3.

The order of S3 holds for each sending node, and here two gateways send. Nothing ties the client's new connection to its old one. A fix needs a client's sequence
numbers in the actor's host, or an expiry on each message. Neither was tried.

**Test.** `system-tests/test/order.test.js` is an expected failure. A TCP proxy holds the bytes of the first connection, and releases them once a newer call
is confirmed through another gateway. The older direction then overwrites the confirmed one in the example game.
