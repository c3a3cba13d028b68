# The available policy

## Design

It shares all code with `exclusive`, with three differences. A leader that has lacked a quorum for 0.6 s grants leases on its own word.
Its ballot counts only the members that answer, and adopts no value from the other side. And two sides that meet compare sizes, after
which each node of the smaller one rejoins above the highest view number that it knows.

Merging the two views in one step would keep the losers' generations, but needs agreement across two quorums and a registry that can merge.
Rejoining reuses eviction and reclaim, and the winning side's grant history decides which actors resume.

## Comparing sides: four attempts

1. **Yield to any notice of a larger view.** The schedule search failed 1.5% of its seeds: a deaf node, a delayed datagram or a node that
   replayed old views after a pause all announce a larger view that no longer exists. A notice now counts only if a true quorum has just
   vouched for its view, and only as the echo of a challenge. Grants mark unilateral leases so that they are not mistaken for a quorum.
2. **Yield to a member whose view lacks this node.** A node that had just joined yielded to a member that was one view behind. That
   member's view must now be ahead.
3. **Let a yielding node ask anyone for admission.** The rest of its own side took it back, and it yielded again with no proof for its
   reclaims. It now asks only the winner for 2 s, and takes the eviction's view number only from the member that welcomes it.
4. **Ignore a side that still lists this node.** A fork in which the larger side had not yet evicted the smaller stayed apart for 5 s, until
   healthy nodes were marked dead. Both sides now subtract the other's members and compare the same two numbers.

A minority's ballot also waited for ever when one more member went silent after its electorate was fixed (4 of 3,000 random schedules). A
ballot now ends when the silent set changes.

## Both policies on the same splits

[Performance](../docs/performance.md#failures-in-the-simulator) has the figures and their command.

`available` answers far more requests, and pays in lost state. Where no side has a quorum, `exclusive` evicts nobody and every actor
resumes, while `available` duplicates every name in demand on each side. The default stays `exclusive`, because two players in two copies
of one match is the failure that this project exists to prevent.

## A node stranded in a larger view

Three of 100,035 generated schedules left nodes in an old view for good. The members that they could reach had moved to a
newer, smaller view, which did not outrank the old one because that still counted unreachable members. The stranded nodes
never formed a side of their own either, probably because the others answer their pings and so are never marked dead. Size
then decided only for the first 8 s without a quorum (`available-stranded-node.yaml`, `available-stranded-half.yaml`).
[The election](leader-election.md) later replaced that timer and the rule for nodes that resume.

## Nodes that resume

A leader that resumed after 52 s found the last accept of its ballot in its socket, and decided a view without two healthy nodes. Another resumed
with a view of two, whose second member had long joined the other side, and won the tie. After a pause longer than an eviction, a node now drops its leader
state and claims no quorum until it has had time to evict. Separately, a leaver ignored its own leave because a side without a quorum had decided it,
and then evicted the survivor.
