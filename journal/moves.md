# Moving one actor to any node

## Problem

A drain sent each actor to its shard's primary, in batches of 256 that waited for each other. If the primary lacked the
kind, a batch was offered for 10 s and then dropped: rolling back one kind lost 6,265 unrelated sessions. A busy actor was
fed until it was stopped after 3 s, with replies still owed. Placement needs the same step for single actors, to any node,
within 20 ms.

## Who gives the successor its token

| Option | Pause | Why not |
|---|---|---|
| The state goes through the primary | 2 hops | The state travels twice, and the primary must handle every failure of the target |
| The target issues a token above its predecessor's and publishes it | 1 hop | If the source crashes and the publication is late, the primary frees the name while the target runs it |
| The target claims while the actor still runs | 1 hop | The entry has two hosts for a while, and each failure of either needs a rule |
| The target claims as the source's successor | 3 hops | Chosen: it reuses the claim, with its retry after a change of primary |

The source keeps its registration until the target answers, so the name is never free, and the primary may decide a
transfer in a shard that is not ready. If the target is evicted first, the source claims the name back at the fence. The
primary grants that only if its entry is still the source's, it has had the shard since the offer, and it never granted a
transfer ahead of the source's entry. `models/registry.pml` holds with these rules and fails without the proof. The last
condition has a unit test only: the model that would need it, with three nodes and two view changes, exceeded 6 GB.

## Waiting for the predecessor's output

The old barrier exchanged `SYNC` with every peer that had had a one-way message, 32 peers every 2 ms: 75 ms at 1,200 nodes
(calculated), and for as long as any of them was paused. Remembering each actor's destinations all the time would cost
memory for every actor. So the barrier has two parts. The node-wide one runs while the actor still works, and from its
start the actor's destinations are logged. Only those are awaited after the stop. With 0.6 ms between machines the pause is
4.0 ms at p99 in the simulator, and it was 9.3 ms on four real processes.

The search found that an eviction completed a barrier although the evicted peer, still leased, could accept a late reply.
Barriers and releases now also wait for the fence.

## Busy actors

Holding all messages until the actor is idle deadlocks if a reply that it owes depends on a later message, as in
matchmaking. So a drain holds and feeds in turns of doubling length. Whether a caller still waits is known exactly, because
a request carries its timeout when that exceeds the default; a guess from the reply's age would either have cut off slow
calls silently or made every drain of an actor that ignores requests fail.

## What went wrong

- Independent moves were faster than batches, and 30 draining nodes overflowed their machine's queue. They now share
  50,000 moves a second.
- A primary without the kind returned the first message with a host, but a second, blocked one with its own address, which
  replaced the suggestion. The caller went in circles until its deadline.
- A message on a route that the caller had given up arrived after the actor had moved to that very node, behind later
  ones. See [forwarding](forwarding.md).

## An open case

[One way for an activation to end](endings.md) closed it, and replaced the barriers above.

A move waits until the actor's output has been accepted. The release of a finished actor waits only until its output is
acknowledged. A one-way message that is returned and sent again can therefore arrive after a message of the name's next
activation. The two activations do not overlap, but the match workload reports it as S1. It was seen with two nodes, lifetimes
of 4 s, and 10 s in which one direction lost every datagram over 103 bytes. Releasing after an output barrier would close it.

That was tried, with one barrier over the whole node. It ended these failures (0 of 400 seeds, against 2 of 60), but 2 of 500 generated schedules then failed P5, so it was
not kept. The probable cause is a circular wait: the barrier also covers a returned message to a stopped actor, which waits for that actor's release. Two nodes can wait for each
other in the same way. The barrier must cover only the stopped actors' own output, and a message to a name that is being released must not hold it.
