# Evidence that survives the leader

## Problem

A pause of the leader restarted its count of missed rounds. `crash-with-pauses.yaml` took 14.7 s to fail over with seed 1.

## Options

| Option | Assessment |
|---|---|
| All members also renew at a standby | Doubles the lease traffic. If those renewals vouch, every fence must assume that the standby issued leases. Not built |
| Acceptors probe the accused member themselves | A thousand pings for each paused node. Not built |
| While a member is overdue, the leader copies its count to the first four ranks (chosen) | No traffic in a quiet cluster, and leases are unchanged |

With a leader that pauses 2.5 s after a crash, 12 nodes evict in 4.4 to 5.2 s. The seeds in which the hand-over came too late took 7.5 s, until standbys
renewed once a round. Together with the narrower barrier, `crash-with-pauses.yaml` fails over in 6.2 to 8.7 s over 20 seeds.

## What the checks found

- `silence.pml` fails unless the standby dates its copy one round early, because the rounds of two nodes begin at different instants.
- That shift added a round at each hand-over, which the model cannot show, as it has one hand-over a round. Two leaders that exchanged counts evicted a paused node, and so
  did three leaders in a row. A member that has been leading now ignores copies, and contact times are never dated early.

## Who should not lead

A member is *degraded* for 10 s after a late timer, or after it has failed to witness any round for 3.7 s as leader. It does not campaign against a working
leader, and others are preferred to it.

| Further cause of degradation | Effect |
|---|---|
| No witnessed round (kept) | `available-leader-with-lossy-quorum`: 8 of 30 seeds fail without it, and none with it |
| A late answer to a ping | With exactly a quorum of 200 nodes left and frequent pauses, 28 of 80 seeds took over 15 s, against 3. Paused peers answer late too |
| A census whose sample is silent | 7 of 30 seeds of the same schedule still failed |

A leader whose quorum is 2 s late can still keep the role from a better connected member, and their ballots can delay an eviction.
