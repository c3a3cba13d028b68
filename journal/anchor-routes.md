# The first attempt goes to the anchor's host

**Problem.** Eight of a match's nine actors run away from their primaries, and among 3 million names the route cache rarely hits. So four of five requests on the
[fleet](fleet-time.md) were redirected: five messages and two or three round trips in place of two and one.

## Options

| Option | Assessment |
|---|---|
| The default route of a name is that of its anchor's shard | Not built. The order would depend on the anchor: flushes, abandoned routes and the output log are by shard, and a bounce has only the key. It would also call the anchor function for each local tick |
| **The prediction is an ordinary cached route** | Chosen. A wrong one is a stale route, whose order is already kept. The function runs once for each cached name. The cache still gets an entry for each requested name |
| A table of hosts by anchor | Not built. A member of the fleet calls a given match every three minutes, so it would rarely hit. A cached route to the anchor itself is used |

- A name of a kind with an anchor function never takes its shard's default route, so a missing entry means that nothing is in flight. The function comes from the node's catalog, not from the
  sender's reference. A node that lacks the kind predicts nothing.
- A predicted route is *tentative*. It is given up like a default route when its member stalls, because the actor may run elsewhere.
- The anchor's primary returns a first attempt with the anchor's host, so a moved match costs one redirect, as before. An actor away from its anchor costs one or two more,
  and so does a start on demand. A creation goes to the name's primary.
- No message has changed. A member of 0.4.0 returns the attempt without a suggestion, which leads to the name's primary. `AnchorRouteTest` mixes in nodes without the function; no real 0.4.0 process was run.

**Wrong guess.** A wrong prediction of the caller's own node looked free. But an anchor outside its primary then sent each of its starts on a detour, which `AnchorTest` counted. A local anchor now means the name's primary.

The one-way checker ignored a route that was set before the sender's first one-way message to the name. It now records that one too.

## Gain by itself

| Run | Before | After |
|---|---|---|
| Simulator, 320 members, round trip 2 ms ([scenario](direct-sends/requests.yaml); 8 s and 5 s, one run each): p50, p99 | 7.2, 9.7 ms | 3.4, 5.1 ms |
| Six real processes: p50 | 7.8 to 8.1 ms | 5.2 to 5.3 ms |
| Three real processes at a higher rate: CPU-seconds | 42.7 to 46.4 | 36.8 to 38.4 |

[Direct sends](direct-sends.md) has the method of the real runs, and the fleet's figures.

## A redirect beside local messages

A caller skips the flush if a table of 2,048 residues shows that nothing followed the bounced message. Local one-way messages overwrote it, so a redirect on a busy node often took three round trips.
They now have their own half. `RouteUpdateTest` measured 31 ms before, at a round trip of 10 ms, and requires under 25 ms.
