# An election in which nobody defers for ever

## Problem

Under `available`, a short split could leave two owners of a name for good (`two-owners-after-short-split.yaml`). Each node ranked
the members without those that it had marked dead, and any member passed on its lease as evidence of a quorum. Two nodes of the
larger side thus deferred to each other. Nobody led or evicted the smaller side, which never yields to an ancestor of its own view.
`no-agreement-after-mass-leave.yaml` showed the same pattern; that cause was confirmed less directly.

## Options

| Option | Assessment |
|---|---|
| A timer after which a stranded node joins any newer view | Existed, at 8 s, and did not cover this. Each new schedule would need another |
| Elect through Paxos | Needs a quorum, which a side under `available` lacks |
| Rank by the view alone, count only an issuer's own quorum, and let issuers find members by polling (chosen) | The order is total and the evidence is never hearsay, so no cycle of deference exists |

With a leader on every side, each view soon holds only its side, and disjoint views are totally ordered. The timer was removed.
`AvailablePolicyTest.mergesAfterAShortSplitThatCutsOffTheLeader` fails on the earlier code.

## Wrong guesses

- Following the issuer with the freshest quorum, within a tolerance, flapped when exactly a quorum was left and its members paused.
  There are now two classes, with and without a quorum, and rank decides within each.
- A better ranked member campaigned only once. When that poll was lost, a draining leader kept the role and could never leave.
- Leases that only a quorum can back lapsed on paused nodes in an exact quorum; see [the fence](overlapped-fence.md).

## What it costs

With 100 of 200 nodes left, 5% loss and a 2 s pause every 300 ms, every survivor is needed in each step. The eviction took 5.7 to
8.7 s for 21 of 24 seeds and 12.6 to 14.1 s for three, and convergence 2 to 4 s more. In the slow seeds that were examined, the leader
itself paused, which restarts its count of rounds.
