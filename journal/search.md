# Searching for violations

## Problem

Hand-written scenarios test the failures that somebody has thought of. The search must produce the others, say how much it
covered, and hand over a failure small enough to read.

## Aiming at roles

The proposer, the relays and a name's primary are known only at run time, and the windows that matter (a Paxos round, a
registry rebuild) last a few milliseconds of a 70 s run.

| Option | Verdict |
|---|---|
| Selections such as `{role: proposer}`, resolved during the run | Rejected: the timeline would no longer be known in advance, so sockets on several machines could not follow it, and shrinking would move the target |
| Predict the roles from the scenario | Rejected: slots and ages depend on the order of joins |
| **Run, note each view's time and proposer, add one fault, run again** | Chosen. Determinism makes the second run equal up to the new fault, so it can start microseconds *before* a decision. The failure is a plain scenario. It costs 2.1 runs per seed (427 for the first 200 seeds), and each of those is checked too |

## Cost

The first version sent 30 to 300 requests per second per cluster and at least one request and one lookup per node. A run on 3
to 50 nodes took 0.55 s on a loaded machine. The profile was flat: 24% checking and hashing, 10% shard tables after views, and
most of the rest data traffic. The load is now half of that; the hot workload below restores a high rate where it matters.

## Wrong guesses

- **Any violation of the same invariant counts as the same failure.** Four P5 failures on 3 to 9 nodes all shrank to "one node
  crashes and restarts with an empty disk", which no protocol survives and which hid their own causes.
  The shrinker now keeps the message, less its numbers.
- **Any mix of disk states is fair.** With every disk empty, nothing knows that a cluster existed. With every disk stale, a
  recovery reuses view numbers, and so generations. 6 of the next 7 reductions ended here. Generated and reduced
  schedules now keep one disk intact. This also excludes schedules that replace every disk one at a time, which are fair.
- **A light load suffices.** One reordering across a drain showed in 4,000 seeds. A scenario written after it (6 nodes, 12
  names, 360 requests per second, 45% loss, rolling restart) failed in 4 of 247 seeds: messages can swap only if several are
  in flight to one name. Both that load and that fault pair are now part of the generator.
- **Failures would be in the protocol.** Of the first 10 causes, 4 were in the fabric or the checkers.

## What it found

| Where | Cause |
|---|---|
| Routing | A flush for an expired request unblocked a name early, and a later message overtook a bounced one (S3) |
| Views | Under `available`, a stale announcement of an older, larger view made a healthy member leave its own (S2) |
| Views | A leader with 78% loss, or one that had itself been cut off, counted that as the silence of a healthy member (S2) |
| Views | Members cut off from the leader did not learn a view from the new member that probed them (S2) |
| Links | Single requests timed out more than 30 s after a delay fault had ended (P5) |
| Actors | Messages that waited for a migrating actor overtook earlier ones (S3) |
| Views | Two survivors that were a quorum took each other for strangers, and waited for a recovery (S2) |
| Routing | With a route cache of 2 entries, a call in a healthy cluster was refused (P5) |
| Fabric | A queue's backlog, and CPU time already charged, outlasted the `bandwidth` or `slow` fault; so did the exit of a leaver, which was scheduled at the end of a slowed pass |
| Views | A survey missed a quorum; a slow joiner was marked dead; crash loops kept their shards; resumed nodes evicted healthy ones ([view-consensus.md](view-consensus.md), [available-policy.md](available-policy.md)) |
| Routing | A lookup was resubmitted to the link that had just stalled, which refused it; four losses in a row at 3% were enough (P5) |
| Detector | Delays above 2 s caused a lasting storm of probes at 1,000 nodes, and its first fix broke P2 ([failure-detection.md](failure-detection.md)) |
| Checkers | A recovery counted as an eviction although only a crashed process had known the view in which the survivors were a majority |
| Checkers | A minority's own view under `available` counted as an eviction; a node that was not a member counted as an observer; generations were compared across forked views |

The reduced scenarios are in `scenarios/regressions/`.

## Planted bugs

A patch with context lines breaks with each nearby edit, so a hunk here is one expression, matched without regard to
whitespace. Only the patched files are compiled, into a class loader ahead of the product; that takes 0.25 s per patch,
against a Maven build for a full copy. A schedule counts only if it passes without the patch.

Three patches survived their first 300 seeds, which was the useful part:

- **A grant from an old view** was nearly harmless, because the host also claims the name at the new primary at once. The
  patch now makes the host wait for the old primary's answer too.
- **No sweep** and **an uncapped suspicion** showed a hole in the generator. On a side with a quorum the eviction hides a slow
  detector, and few splits lasted beyond 15 s with a crash inside the small side. That pair of faults is now generated,
  and they are found at seeds 175 and 19. The hot workload moved `overtaking-after-bounce` from seed 224 to 32.

## A revived member

`stale-refutation-revives-crashed-node.yaml` failed P2. The observer marks the node dead 2 s after its crash. 16 s later, nodes that were
paused or cut off gossip a refutation that the node had made before the crash. The observer marks that incarnation alive, and dead again after 5 s.
The checker counts from the crash to the last verdict. A node now revives a dead member only on its own probe.

That has a price: after a heal, each node probes every dead member itself. In `heal-storm.yaml`
(seed 1, 116 s) convergence stayed at 7.4 s, but the probe p99 of the worst 5 s rose from 2.7 to 5.6 ms, and to 14 ms under
`available`.

## Members that a sweep missed

Two of 300 schedules on 1,000 nodes failed P2 (seeds 179 and 263), both when members crashed during the sweep that a large split
had started. A sweep visits each member once, so it missed those that it had visited just before their crash, and a later
pass dies out among members that are already dead. Stale gossip also cancelled probes that had gone unanswered for 2 s.

| Change | Seed 179 | Seed 263 |
|---|---|---|
| Before | 20.2 s | 15.9 s |
| Probe again after such gossip, and repeat a pass that itself found a quarter of the members silent | 15.4 s | 12.3 s |
| Count the silences of all probes, also those that gossip started, and repeat after 2.5 s, not 5 (chosen) | 13.4 s | 6.8 s |

A threshold of 32 members, instead of a quarter, was rejected on paper: that many are paused at any time in `cascade.yaml`, so
each full pass would cause the next.

## Finding the only relay

After that change one of 100,000 small schedules failed P4 (`single-bridge-relay-search.yaml`). One of 14 nodes bridged a split, and
a stalled link tried one random relay a second, which has a geometric tail. A link now tries each member in turn, and first the relay
that last worked for any link of its node.

## Rival proposers

The next 100,000 schedules found a livelock (`rival-proposers-under-delay.yaml`, P5). With round trips of up to a second, several
leaders preempted each other's ballots for ever, because each waited only 400 ms for a rival. Members that have accepted a proposal
no longer vouch, so the whole cluster stayed without a lease. The wait now doubles with each further preemption, up to 3.2 s.

The run after that change failed once again (`known-failures/late-eviction-after-rival-ballots.yaml`, S2). A proposal to evict two mute
nodes was accepted by some members. A permanent three-way split, one-way loss and a leader delayed by 1.25 s then kept any ballot from completing
for 20 s, and Paxos had to adopt that proposal although the nodes had recovered. The longer waits probably add to the delay. It is not fixed.
Each change to the protocol's timing has moved the last failure to another schedule, at a rate of about one in 100,000.
