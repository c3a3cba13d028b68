# Zones

## The problem

`zone` was only a label. A zone's loss could take the leader with all its standbys, and a third of the shards had their backup in the primary's zone.
Replication also needs every member to know every other's zone.

## Where the view holds a zone

| Option | Result |
|---|---|
| A hash in each slot, beside the machine id | Four bytes a slot, a new layout for snapshots, and a joiner must know the active wire version before it asks. `cluster status` could not name the zone of a silent member |
| A role such as `zone:eu-1` | Works under version 4, by hiding data in a field with another meaning |
| **A field of the member's profile** | Chosen. A view stores equal profiles once, and a profile has a length, so any release can read a joiner's request |

Under version 4 the leader removes the zone from a profile, because 0.3.0 would drop it when it encodes the delta again, and so derive another view id.
After `cluster upgrade`, each member asks for a `ZoneChange`. Without that, zones would have needed a second rolling restart.

## What is spread

- **Ranks.** The ranking took the best 32 members by hash, which can all be in one large zone. It now takes the best of each zone, and interleaves them.
  Without zones the order is the former one, which a mixed cluster needs.
- **Backups.** The first of 16 candidates in another zone, and otherwise the former rule. With two equal zones, one shard in 65,536 finds none.
  With more attempts, the only member of a small zone would become the backup of nearly every shard.
- A member without a zone is in no other zone than anyone. Otherwise the first node of a deploy that introduces zones would get 16 times its share.

The quorum stays a majority of members. Weights would reopen the proofs of leases and recovery, so `cluster status` warns instead.

Primaries and actors are not placed by zone. A shard's next primary is therefore its backup less often than before, which only matters for the
hints that the backup holds while the registry is rebuilt.
