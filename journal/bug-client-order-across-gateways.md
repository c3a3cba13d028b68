# A client's older messages were handled after a newer one (0.3.0)

[Stream watermarks](stream-watermarks.md) have replaced this mechanism and its tests, and closed what is open below.

**Found by** an independent model-run test of the clients and connectors.

After a stall of 4 s, the JavaScript client failed over, and its call 4 was confirmed. The kernel then retransmitted the abandoned socket's `tell` 2 and call 3,
which had ended as `unknown`. The actor handled 1, 4, 2, 3.

**Cause.** The order of S3 holds for each sending node, and here two gateways send. The first gateway could not know that the client had left it.

**Fix.** Each message has a `deadline` on the gateway's clock, before which the client does not leave a silent gateway. The client knows a lower
bound of that clock: it is 0 when the hello is accepted, and each `late` message gives a later value. `LateMessages` holds what it reads after
the deadline. A later message within its deadline proves that the client is still there, and releases the held ones in order. Otherwise they are refused.
This covers a stalled network, a proxy, and a paused gateway with unread messages in its socket.

**Rejected.**

- Refusing every late message would drop the messages of a client with a slow uplink that never failed over.
- Waiting for the last deadline after a socket error too would add 3 s to every failover from a crashed gateway.
- Having the next gateway close the old connection would wait for the eviction of a paused node.

**Test.** `system-tests/test/order.test.js`: a TCP proxy holds the bytes of the first connection, and releases them once a newer call
is confirmed through another gateway. It now watches the match from then on, which otherwise removes the player within the 20 s that it observes. `LateMessageTest`, and "sends deadlines on the gateway's clock" in the client's tests.

**Cost.** About 18 bytes per message. A message that is over 2 to 3 s late waits for one more round trip. One that arrives after its client has
left is no longer handled. Failover takes longer only after a message was held (`bug-slow-uplink-refused.md`). A 0.2.0 gateway ignores the field.

**Still open.** A message that the first gateway read in time can wait for an authorization hook, in a process that is paused just then, or on a stalled link to the actor's
host. A socket error ends a connection before its deadlines. Such a message can still follow a newer one. Only the actor's host could prevent that, with a
connection number for each client that moves with the actor. That needs a new envelope, whose flag bits are all used, and so a new wire version. It was not tried.
`LateMessageTest.handlesNoMessageOfALostConnectionAfterANewerOne` is an expected failure.
