# Some checkers had become weaker than in 0.2.0

**Found by** model-run readings of the difference between 0.2.0 and the present checkers, and by the expected failures of
[bug-checker-excuses.md](bug-checker-excuses.md).

**Cause.** Each fix of a false report, and each new fault type, had added an excuse that was wider than its case. An independent model-run review of the first repairs gave
counterexamples to three of them: the late failover, the route and the replay's earlier views. Each is now a test that failed before its second repair.

## Restored

| Excuse | Now | Test |
|---|---|---|
| `overloaded` for a name without a host, if its primary answered | The primary must also be slow | `CallStrictnessTest` |
| A late failover, after any fault beyond S9's limit | Only during a later fault of that caller, the name's primary, or the primary's link to the caller or a backup. The eviction must have been in time, and the name's failures must not continue from before the fault | `OverloadCheckerTest` |
| An eviction, if any slow handler had been long at any instant | Only the node's own serial handler, if it can last until the eviction | `OverloadCheckerTest` |
| A lost message, if its sender's route had led to any generation of a failed node | Only the node's latest admitted generation when the route was set | `OneWayCheckerTest` |
| A loss was dated from the cut | It is judged from the first impairment again, and only the figure counts from the cut | None: no history was found whose verdict differs |
| S6 pooled the chance of loss over more seconds | The drains without faults also have a bound of their own | `MoveStrictnessTest` |
| Overload on a path could explain other failures than the cluster's had, and dropped control datagrams no longer counted against the recovery | Both assignments must stay within the bound, and every settled failure counts against the recovery | None; by construction |
| A failure that began at the run's last instant was dropped | It is judged | `CallStrictnessTest` |
| Moves during faults counted as coverage | Only moves without faults, and reported losses | `MoveStrictnessTest` |
| Read-only disks turned P5 off while a node waited for its admission | The members must agree and serve | `ConvergenceCheckerTest` |
| A slow handler prolonged every message's deadline, and made its host a slow one | It prolongs none. Its host is slow only for a serial handler of 250 ms or more | `OneWayCheckerTest`, `OverloadCheckerTest` |
| A replay took any second view 1 after a full stop for a new cluster | Not if the founder or half of the last view came back with their disks | `ReplayStrictnessTest` |
| A replay took the members of any view with a lower number for evicted | Only of a node's first recorded view, below one with which another recording begins. A view that admits its installer may be a recovery, and is no such beginning | `ReplayStrictnessTest` |
| A late repetition of a reminder by an earlier activation, under either policy (0.2.0 has no `AlarmChecker`) | Only under `available` | `AlarmCheckerTest` |

S6 missed no untraced `unknown`; a test now shows that.

## Histories that 0.2.0 rejected and that keep the promise

- **A late failure behind a later fault (S9).** The promise bounds the delay that overload adds to a failover. The host was evicted within the limit, and no call failed after the limit
  until another fault hit its own caller or primary, which must reach its backups to register the name. Any other late failure is still a violation. A failed call's event names the primary and
  its three backups in the caller's view. Counting every link of the caller and the primary was too wide: one cut-off bystander excused every call.
- **A message lost at its sender's route (S10).** The sender had routed the name to that generation while the message was open, and "the crash or eviction of a node on its way leaves its fate unknown".
- **A member of an earlier view in a replay (P4, S2).** Under `exclusive`, views form one chain between recoveries. A generation that is in view n and not in the installed view m > n has been evicted.
- **A disk event after its start (P5).** The situation is rebuilt at the event, so that a cluster with an empty disk may wait for the operator, as P3 says.

Three results of a replay are inconclusive and never pass. A trace has no cluster ids, so a founding on empty disks looks like a fork. A node that has not been a member since
its recording began may have a replaced or stale disk, because there is no earlier state to compare it with. A killed process may have flushed a start and not the lease before it.

A read-only disk does not store a generation. That matters only under `available` after a fork, where P3 orders generations "within a side". Without such a disk the rule is that of 0.2.0.

## Two schedules

- **`../scenarios/regressions/seed-51320004179.yaml` fails S9 again, as on 0.2.0, and is an expected failure.** The report is probably false. The limit ends at 14.7 s, and a lookup of `session-141` is answered at 15.2 s.
  Node 5, its primary, receives nothing from 17.9 to 19.8 s. A request from node 3 begins at 18.9 s and succeeds at 20.1 s. The event of a slow reply names no primary, so nothing proves that node 5 was on its path.
  Recording the primary for slow replies too would decide it; that was not tried. 4 of 20 further seeds fail; they were not traced.
- **`regressions/seed-51320305589.yaml` is the original of `late-datagrams-delay-init`.** The edited schedule passes on 0.2.0 too, so it guarded nothing. The original fails P5 on 0.2.0 and passes now, for an unknown reason.
  Of 20 further seeds (from 87000000000), 13 fail S1, and 14 on 0.2.0: all disks are lost, and with a `token_floor` that fits only the file's seed, the new cluster repeats view 5. With a floor of 2^50 and no other change, none of the 20 fails.

## Excuses removed (F93 to F95)

| Promise | No longer an excuse |
|---|---|
| S10 | The view that evicts a bystander; a move of under 250 ms; a stalled store that the target's kind does not use; a bandwidth limit that is not reached; untraced load that had been handled |
| S6 | A bystander's short pause before the request; an earlier fault of a node that is not known to be on the path; a bystander's pause during a move of under 250 ms |
| S7 | A fault of the name's new host; a bystander's fault between rare calls. `countsAnOutageFromTheFaultOfItsOwnHost` asserted the first, and now asserts the violation |
| S9 | A host that answers little from the start of its slowness; another slow host of the machine; a short handler |

**What then failed.** One of 1,000 seeds with 3 to 16 nodes, 81000001690. A node whose serial handler takes 151 ms, 60% of the time, refuses its own requests as
`overloaded`, which is more than the bounded delay of S8. `scenarios/regressions/handler-host-refuses-own-calls.yaml` showed it on 2 of 16 seeds, until [it was fixed](bug-slow-handler-fails-other-calls.md).

**Failed attempt.** Treating the host of a parallel handler like any other node failed S3 in seed 81000000162: the first 925 ms handler runs on the loop, and a request ended 294 ms late.
S8 allows that bounded delay, so this host keeps the allowance for its own deadlines, and no other.

**Cost.** A failed call's event has three more nodes. The trace has a new kind of condition for parallel handlers, and the manifest says which kinds use the store. Older manifests keep the excuse of a stalled store.

## A further reading

A second model read the repairs above, and ran three more histories that 0.2.0 rejects.

| History | Result |
|---|---|
| A link is lost in the last 10 ms of a call that had waited for 2 s | Rejected again: the fault must come within the call's usual hold (`OverloadCheckerTest`) |
| A route is set 2 s after its target's eviction | Rejected again (`OneWayCheckerTest`) |
| In a replay, one recording begins after a recovery, and a node of a forked view enters by the view that admits it | Undecided, because the same trace can be a legitimate late join (`ReplayStrictnessTest`) |

If that node's recording begins in the middle of the forked view, its generation still counts as evicted. Every period that begins while an evicted node is paused looks like that.
Two owners that run at once are reported either way. The first version of that check also left F76's reproduction undecided, whose frozen node is still in the founding view. Views with a common generation are no fork.

It also found that `padded-burst-exceeds-mtu` passed without its fix, after its seed had been changed. The original seed, which fails without the fix, is back beside it.

A third model-run reading found that the first two repairs only narrow their excuses, and ran two histories that 0.2.0 still rejects alone. Both are rejected again:
the fault must come within one retransmission (0.5 s) of the call's start, and a route's excuse ends with its sender's own installation. 0.2.0 has neither excuse.

| History | Test |
|---|---|
| A call begins after S9's limit, and has waited for 0.95 s when its link is lost. Any such fault in a call's first second excuses it | `OverloadCheckerTest` |
| A route is set 2 s after its sender has installed the target's eviction, but only 0.5 s after a bystander has. The excuse ends with the last node's installation | `OneWayCheckerTest` |
