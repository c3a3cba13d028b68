# The JavaScript and C# clients

## Problem

Only JavaScript could connect, on the JSON protocol. An update of the example game with ten players took 1,587 bytes, and an input in
flight during a failover was lost or unknown. `client-protocol.md` moved the decisions to the server; this is the clients' side.

## Design

Both clients have the same parts under the same names: frames, delta, parts, requests, the two kinds of channel, the gateway list, and a
core with the connection's state table. The core has no I/O, timer or JSON.

| Choice | Rejected | Why |
|---|---|---|
| An input gets its sequence when it is first sent | When the game passes it in | Before the first `WELCOME` the body limit is unknown, and offline inputs expire. A numbered one cannot be refused without a gap |
| `BEGIN` only for a channel with inputs | For every channel on each connection | It would start idle actors. A resumed session needs no round trip, so nothing is lost |
| At the channel limit, the least recently used idle channel closes | A handle that the game must close | `sendInput` then needs no more state than `tell` |
| JavaScript resolves promises at once, and runs listeners as microtasks | One queue for both | A promise that a queued callback resolves continues after the later updates of the same message, so a reply seemed to follow its successor's update |
| C# polls its socket from `Pump` | Events from the socket's thread | The core then needs no lock, and an engine's own socket has three methods |
| One poll counts as at most one ping interval of silence | The clock's difference | A scene that loads, or a suspended tab, would end a healthy connection |
| After `LEAVE`, a closing client waits for the gateway to close | A close frame at once | The gateway first hands the last `tell`s to their hosts |
| The protocol's rules are tested once, through the adapters | Unit tests in each language | A new client gets 27 tests for an adapter of about 100 lines |
| The adapters' lines are words and Base64 | JSON lines | .NET Standard and C++ have no JSON parser |
| The example page still steers with `tell` | `sendInput` | It repeats its direction until a frame shows it, which also works before `cluster upgrade` |

The JavaScript client lost its fence, the lookups that verified a fenced update, the repetition of watches, and its second connection
during a drain. It did not become shorter: frames, deltas and inputs are new, and it grew from 1,309 to about 2,260 lines with its type comments.

## A cluster that is being upgraded

A gateway of 0.3.0 has no `/v2/websocket`, and a page imports its client from a gateway, in several files.

| Option | Result |
|---|---|
| Only an upgrade step | A page from an upgraded gateway cannot fail over to an old one, and a rollback strands it. Behind a load balancer it gets files of both releases |
| The new client falls back to JSON | It keeps the fences and retries that were to be deleted, and the files still mix |
| **Gateways serve 0.3.0's files until `cluster upgrade`** | All gateways serve the same bytes, and a rollback changes nothing. It costs a frozen copy of five files, which goes with wire version 4 |

In one run on three nodes, pages that took each file from another gateway played through an upgrade of one node, its rollback, the upgrade of
all and `cluster upgrade`, with no gap over 174 ms. A program that had bundled the new client was without a gateway for 21 s after the
rollback, so such programs ship after `cluster upgrade`.

## Bytes

`journal/clients/measure-updates.js` counts all TCP payload that ten bots receive, also pings and results, and divides by their updates.
The example game has eight seats, so `MAX_PLAYER_COUNT` was raised to 10 in a copy. Each run took 15 s and 4,500 updates on one node, with the old
and the new one at the same time. The last row is one run of the game as it is.

| Players | Client and server of 0.3.0 | Old client, new server | New client and server | Ratio |
|---|---|---|---|---|
| 10 | 1,586.8; 1,587.1; 1,586.8 | 1,585.3; 1,585.6; 1,585.6 | 99.5; 97.7; 101.6 | 15.6 to 16.2 |
| 8 | 1,344.0 | | 89.9 | 14.9 |

The game has integer positions and long field names, which suits deltas. `client-protocol.md` has bodies that shrink less.

## What failed

- The first C# build passed on .NET and threw `MissingMethodException` on Mono 6.8 for every frame: its `ReadOnlySpan` indexer has another
  signature than .NET Standard's. The reader now uses `MemoryMarshal.Read`. Only a run on Mono shows this, and CI has none.
- The old client sent the pings, so it noticed when only its own bytes were held up. The new one heard the gateway's pings, and stayed until
  `gateway.idle_timeout`: `order.test.js` still passed, in 83 s. A gateway now sends no ping to a client from which it has read no byte for 3 s.
  As before, a client that still gets updates stays. Counting pongs instead would end every slow upload.
- A body is now a JSON document of its own, and the search for long numbers required a character before each. A reply that was only a
  `long` would have been rounded.
- Of two planted bugs, the nodes' tests missed a client that forgets its session: a host finds the session by the stream. Only the scripted
  gateways check that field. The nodes did expose a client that also changes its stream.
- The drain test once found that its fault had missed an actor, which placement had probably moved after a node's return. It now looks up the
  hosts again before the fault, and otherwise starts with new actors.
