# Leases through one relay

[The election](leader-election.md) and [the fence](overlapped-fence.md) later replaced the votes at several ranks; a vote is now a
renewal, and its relay an issuer.

## Problem

A lease needs a quorum's word, but 1,200 members cannot each ask 601 others. Leases must stay up through a dead relay, 5% loss and 2 s
pauses, even when exactly a quorum survives and so every paused member is needed.

## The age of the evidence

The starting design had votes echo the relay's last poll. With a renewal period P the evidence is then up to 2P old at the relay and 3P
at the holder. Adding one 2 s pause, P = 1 s exceeds the 4 s lease; this was rejected by that sum, not by a run.

Instead the voter keeps one round trip (its send time, the relay's clock, its receive time) and converts in both directions, always
towards the past. A vote then proves vouching up to about one latency ago, and the relay keeps no clock state. A member that has accepted
a proposal still reports the time of that accept, which keeps the evidence fresh while a slow round completes.

| Option | Bytes per ordinary node, both ways, with headers | Slack in the worst case (relay lost, exact quorum, one pause) |
|---|---|---|
| 2 relays, P = 1 s | about 350 B/s | Negative if both are on the lost side |
| 1 relay with fail-over, P = 750 ms | about 230 B/s | -0.3 s |
| 1 relay with fail-over, P = 500 ms (chosen) | about 350 B/s | +0.3 s |

These are calculated. `LeaseTest` bounds the payload at 200 B/s. Every second extension is withheld from the data loop, which halves
snapshots and trace events.

A member that continues to vouch for proposals that evict nobody was considered, and is unsafe: the joiners of view v+1 can help decide
an eviction in v+2 while a quorum of v has heard of neither.

## What the tests found

The test is 200 nodes, exactly a quorum surviving a split, 5% loss and a 2 s pause every 300 ms.

- One node lapsed for 100 ms, when 2.5 s old evidence met lost datagrams. Members now renew every 250 ms once their evidence is 2.5 s old,
  and every 125 ms from 3 s.
- Nearly all lapsed when the leader paused too: the next relay lacked the votes of members that were already paused. A grant whose
  evidence is over 700 ms old now makes every member vote at 8 ranks for 4 s. After that, 60 of 60 seeds had no lapse.

A node that is itself paused in that state can still resume with an expired lease, since the two pauses add up to more than 4 s. It is
suspended for one round trip.

## Model check

`views.pml` first let a ballot propose any set. At 4 nodes it passed 17 million states without finishing; rival evictions of different
members, or one admission, need 1.4 million, and every mutation still fails. `registry.pml` with 3 nodes and 2 view changes ran out of its 8 GB after
128 million states with no error, so it is not among the checked cases. Neither model found a fault in the design. The faults in
[view-consensus.md](view-consensus.md) were all in timing, recovery or the `available` policy, which the models omit.
