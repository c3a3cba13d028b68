# A client's order across gateways

## Problem

Routing orders the messages of one node. A client that fails over sends through two, so its older message could be handled after a
newer one. Release 0.3.0 gave each message a deadline on an estimate of the gateway's clock, and held those that were read late
(`bug-client-order-across-gateways.md`, `bug-slow-uplink-refused.md`). That guessed whether the client had left. It missed a message that
was read in time and then waited, and any socket error. It also refused the messages of a slow uplink whose client had never left.

## Decision

The client records the fact: each hello names its stream and counts its connections. The gateway puts a `StreamStamp` on each call and
one-way message, and `StreamWatermarks` refuses a stamp below the highest epoch that the name has seen. `LateMessages`, the `late` message
and the client's clock are deleted. Numbered inputs (`client-protocol.md`) use the same field of the envelope.

| Where the watermark lives | Result |
|---|---|
| In the activation, beside the watermarks of `MovableActor` | Ends with a passivation or a crash. A stalled message would then overwrite a durable actor's confirmed state, which the deadlines of 0.3.0 prevented |
| In the checkpoint | Exact for durable actors. Added later, beside their input sessions |
| One for each stream and node, not each name | The least memory, but a move could not tell which streams its actor needs. It also drops messages that nothing has overtaken |
| At the old gateway, told by the new one | Waits for a frozen node, which is the case to solve |
| In a table of the node, by name, with copies at the shard's primary and backup | Chosen |

A watermark only says that a client has reached an epoch. That stays true everywhere, so a copy needs no owner, version or acknowledgement,
and one message, `StreamEpochs`, serves all four paths: to the primary and the backup, ahead of an offer, ahead of a grant, and to a shard's next
primary. An idle actor gets no new field.

**What remains.** The reply does not wait for the copies. A stale message is handled if its actor's host crashes, no copy reaches the
name's next primary before that grants the name, and the stale message precedes the client's next one. The same holds if a stopped
actor's shard moves and the message arrives before the sweep's copy, or after the retention or 100,000 later watermarks. A durable actor therefore also writes its
watermarks with its state, so a stale message never follows a change that survived. `NumberedInputTest` restarts every node in between.
A plain actor's successor starts without the newer message's effect, and gets the stale one as its first. No copy can prevent that: the nodes that hold it may all fail,
and only the store outlives them. `Checkpoints` and `deleteState` now write them too (`durable-messages.md`, `StoredWatermarkTest`).

**The caller holds a copy too (K40).** A host that reached only the gateway could answer, and crash with its copies unsent. It now sends one to the caller, ahead of the reply in the same link, and each receiver
passes a new watermark on. So the host's crash alone loses no watermark whose reply another node has seen (`keepsTheWatermarkOfAHostThatReachedOnlyTheGatewayBeforeItsCrash`). That takes up to six messages for
each reconnected client and actor instead of two, and no new format. If the gateway is on the host's node, the case stays open (`keepsTheWatermarkOfAnIsolatedHostThatIsTheGateway`, an expected failure). Only an
acknowledged copy would close it. That was not built: the first message after each reconnect would wait for the shard's primary or backup, which is often the node whose failure has caused the reconnect.

**At the limit, the oldest is dropped.** Refusing would let one reconnected service that calls 400 new actors a second, or a few players,
block every reconnecting client of a node. Only a connection's first five minutes set watermarks, and a first connection sets none.

**Before `cluster upgrade` no order is possible.** The old gateway and the host may both run 0.3.0, which compares no stamp, and no bound exists on how long
a message can wait before that gateway. The client could only stop sending for ever. So the one call that promises an order, a numbered input, is refused (`ServedClientTest`).

## Two things that the design review missed

- **A planned change would lose messages.** A gateway closed for a drain once its node had accepted each `tell`. The client's next
  connection could overtake one that was held for a moving actor, which the watermark now drops. `TellBarrier` sends a lookup behind them first,
  and `moveNear` asks for the same with `flush`.
- **A move's buffer reordered across nodes.** When another actor's message passes the buffer, it takes only its own node's messages along, and so
  those of the new gateway ahead of the old one's. It now takes all, if one has a superseding stamp.

## Tests

`order.test.js` freezes a real gateway under the JavaScript client, resets the client's socket and resumes the gateway. `ClientOrderTest` has
the two former expected failures. `StreamOrderTest` runs in the simulator; removing one rule at a time gave:

| Removed | Failing tests |
|---|---|
| The check | 14 of the 15 that existed then |
| The copy ahead of a grant | A successor that starts away from its primary |
| The copy ahead of an offer | A move whose primary has no copy |
| The copy at the backup | Crashes; the limit |
| The sweep | Crashes; a stopped actor whose shard moves |
| The buffer's rule | Messages that wait for a move |

The first version of these tests passed without the copies ahead of a grant and of an offer, because the primary had one and refused the old message itself.

On 0.3.0 the frozen gateway's older direction wins, and here its five messages are dropped and counted. In a model-written load test, twelve real
clients called, told and watched three nodes through rolling restarts, on a heavily loaded machine. Five of six runs held, one of them with the client of 0.3.0.
In the sixth, one socket ended with code 1006 in a drain, so one call was `unknown` and four `tell`s were lost unreported. `bug-drain-resets-socket.md` has two causes. Four runs
of 0.3.0 itself held. Of 1,000 search seeds, which send no stamps, 37700000231 (S6) and 37700000764 (S9) fail, as they do without this change.

## Cost

All calculated from the layouts. A client's message is about 18 bytes shorter, and its envelope 12 or 13 bytes longer. A host does one check
of an empty map for it, or two lookups while it holds watermarks. A reconnected client costs two messages of about 30 bytes for each actor that it
addresses. A watermark takes about 350 bytes if it is its name's only one, so at most 35 MB on a node. A client that bundles 0.3.0 works, but has no order
across a gateway's failure until it is upgraded, and no client has until `cluster upgrade`.
