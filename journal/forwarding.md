# Forwarding to actors away from their primary

Forwarding was [removed later](endings.md).

## Problem

With placement, eight of nine actors live away from their primary. A request from a node without a cached route then costs
a redirect: the request, its bounce, a flush, the request again and the reply, in four hops. Among 3 million names a cache
of 262,144 routes rarely helps. [The first design](message-order.md) rejected forwarding, because a paused primary could
forward an old message after the caller had used the backup.

## Keeping the order

| Option | Why not |
|---|---|
| The host keeps the last id of each caller | A write for every delivery, and in dense traffic most forwards would look overtaken |
| The caller tracks its forwardable requests by name | A map operation for every request, also to actors on their primary |
| The primary remembers its unacknowledged forwards | Chosen: only forwards pay |

The primary forwards one request per caller and shard, returns the next, and answers that caller's flush when the forward
has been acknowledged. It needs no acknowledgement per forward: two generations of a map are dropped by a fence that sends
nothing.

That leaves the caller who gives up on the primary. It flags its later messages of those shards, and an actor keeps a
watermark only for callers whose last message was flagged. The same mechanism replaced the one for messages that travel
with a moving actor, and closed a hole that the match workload's tick numbers had shown: a message on an abandoned link
arrived after its actor had moved to that link's end.

Abandoning was at first per node, so one stall of 250 ms refused the bounces of every name on it. It is now per shard.

## What is not forwarded

- One-way messages: a forward that meets a moved actor is refused if anything has followed it, and nobody would learn that.
- Calls of actors: they repeat, so the cached route pays, and a move's barrier would have to follow the forward.
- Lookups: a caller retries them when its own link stalls, which it does not see behind a forward. One to a frozen host
  ended unknown instead of refused.

## Two holes that the search found

A forward that missed a moving actor was refused in a healthy cluster. A host now tells the primary before a move, and the
move's barrier waits for the primary's last forward.

A route left the cache while a message on it was still delayed, so a later message overtook it by way of the primary and a
move. Messages are now flagged until everything sent on evicted routes is acknowledged.

## Measurement

`./kinetra run scenarios/matches.yaml`, with and without `--set config.routing.forwarding=false`; simulated time, seed 1:

| Latency of random requests | p50 | p99 | p99.9 |
|---|---|---|---|
| Forwarding | 1.29 ms | 2.03 ms | 2.11 ms |
| Redirects | 1.25 ms | 2.71 ms | 3.84 ms |

The 30,000 names fit the route cache here. The CPU time of the two has not been compared.

