# Members that barely work

This continues [readiness](readiness.md).

## Problem

The ordinary search found about one failure of the control plane in 10,000 seeds, too few to tell a fix from chance. So uncommitted
variants of the generator drew only the hard cases, all under `exclusive`:

| Variant | Faults |
|---|---|
| Slow | A third to a half of 3 to 50 nodes become 700 to 5,000 times slower for good |
| Lasting | An ordinary schedule, with one or two permanent conditions |
| Mixed | A partial failure of a large minority of 3 to 16 nodes, with one or two further permanent faults |
| Detection | A crash, with up to four conditions that begin around it |

## Slow members

Late answers draw retries, so the control loop of a slow node collapses. Once a pass took 0.4 s, the next ones grew to several seconds.
The path trials noticed that 5 to 7 s later, and until its eviction the node held up every view. Its names and the probes of it then
overloaded the next slow node.

| Change, added to those above it | Failed "slow" seeds |
|---|---|
| None | 6 of 600 |
| An impaired member's eviction waits 0.6 s for others instead of 3 s, and gets no last-chance polls | At least 5 of 600 |
| A second of late polls in a row is an impairment | 20 of about 5,200 |
| Such a member does not campaign, and senders admit two requests a second at any share | 8 of 4,763 |
| One good interval does not withdraw the early report of a stall | 13 of 6,000 |
| One-way messages do not use up those two requests | 5 of 2,792 |
| A stuck member is evicted without a further count | 6 of 4,406 |
| A starved joiner repeats its entry test, and a leader keeps its role between evictions | 5 of 4,875, and 9 of 4,000 |

The seeds and the data path changed between the rows, and one build in between failed 17 of about 5,000. So only the third and fourth
rows show a gain. Each of the other changes removed a delay that a trace showed, but these counts do not resolve its effect.

## Detection under heavy loss

At 60% loss, leases continue although the leader's quorum witnesses no eviction. A leased node left the report to a view that never came,
and was too unhealthy to gossip. The leader's last-chance polls already name the silent members to hundreds of relays, which now probe them.

Lifeguard's count of confirmations changed a verdict by one tick, so an accusation no longer names its reporters.

## Single schedules

Failures of `search FILE --own-faults`, with seeds from 1.

| Change | Schedule | Before | After |
|---|---|---|---|
| The first five rows above | `starved-members-fail-in-turn` | 5 of 40 | 0 |
| The same | `starved-control-loops` | 12 of 40 | 0 |
| Relays probe, and rechecks of dead members have their own budget | `crash-under-heavy-loss` | 31 of 40 | 0 |
| The same | `crash-before-heavy-corruption` | 11 of 40 | 1 |
| The same | `machine-crash-before-heavy-loss` | 38 of 40 | 6 |
| A repeated report moves its probe to the front | The last two; of the second, its first 30 s | 1 and 6 of 40 | 0 |
| A census uses full-size pings once a trial has lost one | `minority-behind-size-filter` | 4 of 24 | 0 |
| The older of two members is a quorum, and so is not impaired by its paths | `bad-path-between-two-members` | 6 of 24 | 0 |
| A census continues until the quorum is lost | `census-beside-delayed-leader` | 20 of 20 | 0 |
| A census counts only timely answers | `census-with-late-answers` | 20 of 20 | 0 |

Members behind a size filter could not pull a view, gave up their generations after 12 s, and so destroyed the quorum. An impaired member
no longer gives up. S2 found this only through the recovery that followed. The checker's rule for a view that was lost with its disks is
therefore narrow: the first version proposed would have hidden this bug.

## What did not work

| Attempt | Result |
|---|---|
| A view that evicts a slow member also takes the shards of those that shed load | 10 of 3,419 "slow" seeds failed, against 4 of 3,555 |
| The two requests a second as a random draw, so that lookups cannot use them up | 10 of 4,994, against 5 of 4,875 |
| The short wait for every eviction | A split with paused members left in two views |
| A leased node sweeps from a timeout instead of a verdict | Detection was no faster |
| A leader whose quorum is always late yields | No change in eight schedules, and an exact quorum with pauses no longer converged |

## What is left

The [open failures](open-failures/README.md) have examples.

- About 2 in 1,000 "slow" seeds fail S7. In several, a hot name moves from one slow node to the next, and each costs 8 to 9 s.
- 19 of 40,000 "mixed" seeds failed before the last change to the census. A node's verdict concerns only its own paths, so it misses two
  members that each reach a quorum but have no good relay between them.
- 1 of 5,099 "detection" seeds took 17.4 s. It was not examined.
- Above 128 members a census never uses full-size pings, because they would cost too much.
