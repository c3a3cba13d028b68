# Registry: one rebuild behind a barrier, and no hand-off

## Problem

When a shard gets a new primary, that primary must not report a name as free while some host still runs it.

## What Orleans does

Read: the comment at the top of `DistributedGrainDirectory.cs` in `dotnet/orleans`. A range moves by a sealed snapshot
from its previous owner. If that owner crashed, or if a silo skipped a view, the new owner asks every silo for its
registrations. Requests carry view numbers, and a silo repeats a registration that raced with a recovery.

Taken: hosts are the source of truth; messages carry the sender's view; a grant from a former primary is discarded.
The comment also notes that skipped views force recovery. Here the control loop delivers every view in sequence, so
that case does not exist.

## Options

The message counts are calculated, for 1,200 nodes and 16,384 shards.

| Option | One crash | One machine (30 nodes) | Mechanisms |
|---|---|---|---|
| Hand-off, and each new primary asks every host | 13 primaries x 1,200 x 2 = 31,000 | about 350 x 1,170 x 2 = 820,000 | two, and their races |
| Hosts push; completion is aggregated in lease votes | entries that moved, and one vote per member | the same | one |

Actors start on their shard's primary, so nearly every answer in the first option is empty. Its cost is in proving
absence. The lease relays already hear from every member, so the second option has each member put the last view
whose pushes were acknowledged into its vote. The minimum over all members is the proof. The link layer's
acknowledgements are enough for the pushes; the registry has none of its own.

Chosen: the second. Its cost: a join also waits for the barrier, so one paused member delays *new* names in the moved
shards by the length of its pause. Existing names keep answering, because a redirect needs no proof.
[A later change](rolling-restart.md) removed that wait wherever the former primary is alive.

## Details that took thought

- **A late settle.** A member that is evicted before it has pushed drops out of the minimum, but its lease may still
  run. So a shard becomes ready at the fence that is current when it settles, not the one of the view that moved it.
- **Primary P, then Q, then P.** A push made for the first period could arrive in the second, and its release would go
  to Q. A primary therefore ignores messages stamped before its own acquisition.
- **Withdrawn claims.** The first design let a timed-out `create` withdraw its claim. A waiting claim could then be
  granted after a newer one from the same host, and the release of the stale grant would unregister a live actor.
  Claims are now never withdrawn, and the caller gets `unknown`.
- **Reclaim and its own grant.** If a reclaim were recorded in the grant history, a grant discarded because of a view
  change would make the next primary deny the same actor. A reclaim is no new owner, so it is not recorded.
- **Tokens were not unique.** Each primary counted from 1, which is enough for fencing one name. But traces identify an
  activation by host and token, and the first test that placed actors locally had two with the same pair. Primaries now
  interleave their counters.

## Shard table

Rendezvous hashing gives each of 1,200 nodes a Poisson number of the 16,384 shards: mean 13.7, and about 27 on the
busiest node, which would then carry twice the load. A constant table of which slot takes which shard as the slot
count grows is exact (13 or 14) and still a function of the view alone. Vacant slots fall through to a per-shard
probe sequence. A rejoining node gets its old slot, so its suspended actors are reclaimed without network traffic.

## Pacing

The first pacer gave each member 128 MiB/s divided by the member count, and charged only the bytes of each message. In
`heal-storm.yaml` under `available` the data channel still reached 550 MB/s for a second, with 90,000 queue drops and a
probe p99 of 268 ms in that second. Entries left in hash order, so each had a datagram to itself, and the answers and hints
that a claim causes were free. Entries now leave in shard order, a claim is charged three times, and the rate is 64 MiB/s.

Halving the rate would have doubled the time for which a restarted node's shards lack their entries. So the rate is
divided by the number of moved shards where that is less than the member count: one restart among 1,200 nodes has about
13 senders, not 1,200.
