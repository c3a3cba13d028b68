# Checkers that cannot pass vacuously

## The problem

Three runs passed that should not have. With 0.1% loss, a build in which a dead host's names never answered passed, because
any partial loss switched off "every name answers". A cluster that refused 94% of its requests passed, because one
`overloaded` excused everything within 5 s. A cluster with 100% loss passed, because no promise applied.

## Bounds in place of excuses

| Option | Verdict |
|---|---|
| A fixed tolerance, such as 1% of the calls | One dead host of 1,200 is 0.08%. Not built |
| A tolerance proportional to the loss rate | 5% loss would explain 10% of the calls, although retransmission hides nearly all of it. Not built |
| The probability that a datagram and all its retransmissions are lost, and a Chernoff bound at 1e-9 on their sum | Chosen. It depends on the deadline and on backoff, not on the link's code |

Overload got a budget: a refusal explains one more failure nearby, and a dropped datagram 16. What it explains is not
forgotten, but makes the run inconclusive above 1%. In the first 3,000 fresh schedules the two bounds raised no false alarm.

Overload is counted only before the first fault and in the settled cluster. A crash at 40,000 requests a second fills the
tables of pending requests for seconds, and that is the fault's doing.

## S7

The first design was P5's rule with 15 s: every call that starts 15 s after the last fault must succeed. It is wrong for S7,
which lets a lossy host fail some calls, and lets a node be readmitted and evicted again. The second was P4's rule, failed
calls at most 3 s apart. In `half-connected-node.yaml` a name is called every 10 s, so it would hardly ever fire. The
third is 8 failures in a row over 15 s, less the longest gap. It reports 147 violations there, and failed 18 of 3,000
schedules of the old generator.

A handled message was the old evidence that a name answers, but under a one-way cut the request is handled and the reply
is lost. Replies now reach the name stage as rows of three numbers, which become events only for names with a failure.

The clock restarts at each new fault. Without that, killing each successor in turn would violate S7 in any system.

## S5

The first design compared the times of saves and restores. It needs a history of each name, and misses a fenced activation
whose write is accepted after the successor's restore. The claim rule gives a simpler one: versions count up from the
restored one, so no claimant may ever save above what a later one restored.

## A rejection in the next block

A loop's rejection overwrote the record of the delivery, unless the block had ended in between; then P3 saw an accepted
datagram. Delaying the end of the block needs unbounded room, because one datagram can cause thousands of events. The
checker now waits for the next delivery before it reports. That also covers a process killed between the two.

## The search

One fault in twenty is permanent, and some of those take the quorum for good. Dropping them would lose the runs in which a
minority must stay silent. Such a schedule is now run again with its faults ending, and with an operator if disks were lost.

## False alarms in 7,000 schedules

| Symptom | Cause | Change |
|---|---|---|
| S6 for an actor shut down while another node stayed in the quorum | That node was draining too, for 8 s | The trace now records the start of a leave. Such a node is neither a target nor a caller under S7 |
| P5 for two views in a settled split | Dropping the 5 s that a new disagreement could last also caught a view with the same members on its way to them | Only that case keeps the 5 s |
