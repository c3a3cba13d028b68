# Expected failures for the open bugs

CI ran none of the known failures, and several had been seen only on real machines. Each now has a test that asserts the promise and is
expected to fail, except where this page says otherwise. All runs are of 9ffb4a22 to fe2115c4.

## The open schedules (F64, F86 to F89)

A test of each schedule's own seed would break with every change of timing: 8 of the 24 small schedules already had no violation with their own seed, and two changed their verdict within the
next few commits. So `OpenFailureTest` runs each file unchanged, and then further seeds until one has the row's violation. It takes 70 s on four cores. Consecutive seeds, from the file's own until the third failure:

| Schedule | Failures | Schedule | Failures | Schedule | Failures |
|---|---|---|---|---|---|
| dense-448291-12 | 0 of 400 | 11130201882 | 3 of 3 | 51319604610 | 3 of 5, two of them S10 |
| dense-620811-3 | 3 of 9 | 11130205498 | 3 of 16 | 51319704399 | 3 of 52 |
| dense-711800 | 3 of 25 | 11130207743 | 3 of 5 | 51319900303 | 3 of 3 |
| dense-722656 | 3 of 39 | 11130216058 | 3 of 3 | 51320001941 | 3 of 7 |
| dense-723132 | 3 of 6 | 11130234751 | 3 of 146 | 51320004179 | 3 of 5 |
| dense-731889 | 1 of 80 | 13110703378 | 3 of 3 | 51320103039 | 3 of 4 |
| 11100204523 | 3 of 13 | 51319400370 | 3 of 27 | 51320105770 | 3 of 8 |
| 11100204989 | 3 of 21 | 51319404961 | 0 of 80 | 51320305589 | Its own seed |

- `dense-448291-12` fails 3 of 9 seeds on 0.2.0. Its nodes restart with empty disks, so the fixes for lost directories may have ended it. That is not confirmed, so it stays.
- Other seeds of 51320305589 report S1, P3 and P4, also on 0.2.0. All disks are lost, and the file's `token_floor` fits only its own seed. With a floor of 2^50, 0.2.0 fails 1 of 60 seeds, with P5 alone.
- The four schedules with 1,000 nodes were not rerun. Scaled to every tenth node, each had no violation in 25 seeds. `crash-beside-slow-peers` takes the slow nodes, jitter and split of
  51318800013 to 200 nodes, and fails P2 in 4 of 6 seeds, by up to 20.9 s. 51320103039 has the long delays of 51318900007. That the causes are the same is inferred from the faults.
  51319300011 (S7) has no smaller version.

## Busy machines (F82 to F85, F89, F91)

The simulator has no compiler, so `cluster.cores` and a `slow` fault stand for cold JVMs on a crowded machine. These schedules show the real runs' symptoms; that they share
their causes is not established. Unless noted, there are two machines with one core each, a factor of 20, which the checkers count as healthy, and the match workload.

| Nodes | Result | Kept as |
|---|---|---|
| 20, 24, 28 | Up to 17% refused, no `unknown`, also with three drains | |
| 28, and a restart that slows its machine 3 times for 5 s | 32 and 123 `unknown` with a pass; none in two of three seeds at 2 times | `deploy-on-busy-machines` (F83) |
| 36 | Moves take over 10 s (S6); in 45 s also S7. No drops | `starved-machines` (F82) |
| 44 | Also one healthy node evicted, and 494 drops as `unavailable` | |
| 60 | Six healthy nodes evicted (S2) | `crowded-machines` (F84) |
| 30 with 4,000 requests a second each; only one machine is slow, by 18 | 31% and 46% of its admitted requests fail (S9) | `cold-crowded-machine` (F84), [now a regression](bug-refusals-keep-old-routes.md) |
| 12 on three machines, routed, factors of 90 to 300 | No drops up to 180; from 220 on, evictions and drops | |

With 1 MiB requests, a node that is 20 times slower answers 61% of its capacity at 3, 10 and 30 times the load (`SlowMachineTest`). At full speed the network is the limit, and it answers 99.7%.

Not shown:

- **F82's drops and messages without a fate.** In the runs above they occurred only together with evictions, which allow them.
- **F85.** The kinds of its violations were not recorded, so no test can be tied to it.
- **F91.** For `bystanders-serve`, an actor moved among nine nodes under 200 calls a second, and its source froze 0, 50 or 100 ms after the caller's first reply from the target.
  No later call failed in 60 seeds, half of them routed. `calls-succeed` failed beside cold JVMs, like F84. The independent check itself was not rerun.

## Tests that pass by their seed (F90)

Over seeds 1 to 150, `LeaseTest.keepsSettlingUnderLossPausesAndRestarts` fails seed 20. `EvictionTest.evictsOneSideOfASplitInOneViewAndTakesItBack`, with the surviving side alternating, fails six: in
16, 61 and 147 that side has not converged after 15 s, and in 58, 88 and 143 one of its nodes loses its lease. `SeedRangeTest` runs both until the first failure.

## The checkers' excuses (F92 to F99)

F92 to F97 [have since been fixed](bug-checker-excuses.md).

`kinetra-verify` has 21 histories that break a promise and pass, and the independent check has two. Where the excuse is an unrelated event, the history without it must be rejected, or the build fails.
Some older tests assert the excuses, and must change with the checkers: `excusesOneFailureForEachOverloadedRefusal`, `countsAnOutageFromTheLatestFault`, `treatsBackToBackPausesAsOneLongPause`,
`countsEachFate` and `balancesTheLedger`.

`SearchCoverageTest` searches 24 seeds on a build with probes, and finds no failed actor, reminder or slow handler. A blocked port and a read-only disk have no code to probe, so their tests only
look for a kind of fault. That CI runs one schedule of the independent check, and searches for no planted bug, has no test.

## Hand-written states (F25) and long player ids (F73)

`HandWrittenStateTest` confirms F25, which had only been read from the code. If `restoreState` defers the decoding or skips a prefix, a release with reordered components joins and reads 9 coins for 5,
and a rollback sets an appended component to 0. Decoded directly, the state survives both.

A player id has up to 255 characters, and `connectEachPlayer` makes it an actor name, which has 255 bytes. `PlayerIdTest` shows the refusal. It was not fixed: 0.2.0 nodes accept no longer name,
a shortened name would no longer equal the id, and a connection without the player's actor would lose its messages silently.
