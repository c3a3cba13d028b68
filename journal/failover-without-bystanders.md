# A failover that waits for no bystander

## Problem

A view settled when every member had all its traffic to all peers acknowledged. On 40 machines the registry's entries left within 0.4 s, and the view then waited
5 to 30 s for the acks of requests to one to three slow machines.

## What a new primary needs

It needs the entries of its own new shards, and that every member rejects the removed generations. So a member now waits only for the acks of its entries and of
the grant history. After 250 ms it reports the view with the primaries that are late. The leader counts the reports that list each member, and tells each its own settled view.
That needed no new message, because every renewal already has its own answer.

| Option | Assessment |
|---|---|
| Wait only for registry messages, with one settled view for all | One slow new primary still delays every shard |
| List the late shards | A slow primary among 16 nodes has hundreds, and a renewal should stay small |
| List the late primaries (chosen) | At most a machine's 30 in the usual case. A slow *host* delays the primaries that it has entries for |
| Let the backup stand in for all reports | Not built. It adds a hop to every remote grant, and when a third is lost, a third of those shards lose their backup too and need the barrier anyway |

`registry.pml` lets a node report at any time, with the primaries to which a `PUBLISH` is still in flight. Releases, ordinary claims and moves no longer count.
The first version passed the four quick cases and failed the full one: a host that takes back a refused move replaces its entry by a claim, and the new primary could grant the name before that claim
arrived. Such a claim now counts like an entry. All five cases hold, and ignoring the list or those claims breaks an assertion.

The governor of the transfer rate is gone. It slowed the transfers when messages to any peer timed out, which was one more way for a bystander to delay them.

## Results

Single simulated runs of 1,200 nodes and 3 million actors, 80% of them away from their primary, at 40 requests/s per node. One machine is slow throughout, and one other node pauses for 2 s
as the lost machine is evicted.

| The slow machine's CPU factor | A lost machine | A lost third |
|---|---|---|
| 10 | 5.2 s | 4.6 s |
| 100, on an earlier link layer | 6.5 s | 17 to 19 s |

The last figure misses the target of 15 s. There the slow machine is no bystander: it has entries for nearly every moved shard, and its routers need 9 s to carry about 40,000 entries and
their acks. Holding back the hints until the view has settled prevented three evictions on that machine, and left the worst case where it was (17.1 s before, 18.7 s after).

Among 16 nodes, four of them 300 times slower, the view after a crash settled in 10 ms.

## The figure itself

`failover_max_s` counted any failed call since the last fault: 48.8 s for the second row's run on the previous release, and 59.7 s for a return with cold JVMs in which the failover took 4.2 s. It now
counts the names of lost hosts, for each loss. One machine's report cannot see other machines' activations, so it takes a name's host from its last reply. A first version counted slow
replies for 3 s after the eviction, and reported 6.1 s where the last refusal came at 3.6 s. It also counted the calls of machines that had been away themselves, and so
reported 45 s in a run on ten machines, where those that had stayed saw 4.8 to 5.4 s.
