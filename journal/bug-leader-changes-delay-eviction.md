# Changes of the leader delayed the eviction of a split (F90)

**Found by** running two tests with more seeds than their own (`SeedRangeTest`).

## A bare quorum under pauses and loss

**Symptom.** After an even split of 200 nodes, the quorum's side took over 15 s to converge, or a member lost its lease, in about 4% of the seeds.

**Cause.** Each step needs every survivor, and some are always paused, so the evidence, both phases of the ballot and the settling take over 2 s each.
Every new leader repeats some of them. In seed 4, a leader that had paused before the split passed the role on in the middle of the eviction, and took
it back 10 s after that pause.

**Fix, in part.** While members are long missing, a leader forgets late timers that are older than the eviction timeout. A standby that has yielded
keeps doing so while it receives evidence. Seed 4 of `EvictionTest.evictsOneSideOfASplitInOneViewAndTakesItBack` takes 18.9 s without this.

**Open.** Some seeds still fail. A leader that pauses during the ballot is still replaced. Leases can also lapse under one leader: members stop
vouching when they accept, and the last accept and the next view's first quorum each wait for a pause of 2 s, which together is a whole lease.

## Settling under a crash each second

**Cause,** from one traced seed: a view settles only when all its members have reported in that view, which takes 2 s while a fifth of them is paused.
The restarted nodes rejoined more slowly than they were evicted, so a view followed every one or two seconds, each with a crashed member.

**Not attempted.** Reports could carry over to the next view, but the registry relies on every member having installed the view in which it reports.
