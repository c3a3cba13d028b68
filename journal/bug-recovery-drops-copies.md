# A recovery dropped the survivors' copies

**Problem.** Search seed 38000003912 crashed the older of two hosts. The other had no quorum alone, and the recovery after the restart
ended both generations. That dropped the survivor's copies, and left its own states without the registry's history as proof. All twelve
names were refused as lost. The same held for any machine or zone with half of the hosts, which the search did not generate.

**Why memory alone proves nothing.** The failed members were a quorum. A survivor cannot tell their crash from a cut, after which they
evicted it, took its actors over, paired with one another, confirmed changes while the database was down, and then crashed.
`ReplicatedRecoveryTest` has both schedules. So some disk must record the difference.

| Option | Result |
|---|---|
| Trust the survivor if only one process has lost its memory | Needs no disk, but leaves the machine and the zone, and fails once a third host has come and gone unseen |
| Write the rows before confirming on a worse pair | A two-zone cluster would not fail over while the database is down |
| Sync every eviction, or every pair change | A disk write in each failover, and no repair while disks are read-only |
| Continue the generations through the recovery | Every rule of the control loop assumes that a seal ends them |
| **Sync only the views that add a host or lower the ack level** | Chosen. A repair at the same level, and a restart in place, wait for no disk |

None of the rejected options was built. The copies are compared by their reservations at the primary, not by an exchange between heirs,
because a holder of a pair change that no survivor has installed may have the newest record.

## The model

`models/survivors.pml` holds with three members and four views (7,747,997 states), with four members and three views (5,221,740, and
6,288,199 on three machines), and with two members and a joiner (478,727). Four members with four views did not finish in 100 s. Its five
mutations fail. Its first two violations were the model's own: it left out the heirs' exchange, and judged a copy by the present owner's pair.

## What remains

- The proof errs towards a reported loss. It fails if the failure falls between the sync of a view that adds a host and that view's
  arrival, if a survivor has missed the last view, or if one takes over 10 s to rejoin.
- If a failed member that was a quorum by itself returns with an empty disk, nothing tells the two schedules above apart. The recovery
  then needs an operator, and [reports the states as lost](lost-quorum-without-disks.md).
- While half of the disks cannot be written, a pair cannot change to a worse level. At first its host's outputs then waited (search seed
  39000008807). Then a request that could not be granted kept its holder from leaving (39000013280). The view now refuses it, and a host
  with a broken pair confirms in the store.
