# What the busy fleet showed

These faults appeared only on 40 real machines. The simulator has no scheduler, no compiler and no file locks.

| Symptom | Cause | Change |
|---|---|---|
| Ten restarted nodes were evicted before they served anything | Their loops yielded to their neighbours' starts, queued for the locks of each other's ring files, and filled their turns with their own requests | A new loop does not yield. A ring's owner allocates it. A long turn limits the node's own requests |
| A cold JVM stood still for 2.3 s | A safepoint waited for a compiler at nice 19 | Nice 8 |
| A returning machine was saturated for 70 s | Thirty optimizing compilers | [The first compiler alone](fleet-compilers.md) |
| 13% of requests were redirected without any fault | Placement moved actors off machines whose routers were behind. Each redirect then passed through those routers | Only a node that sheds itself is relieved |
| 12% of requests were redirected after a lost fifth | Probably the same mistake: for two seconds, primaries behind slow routers had the lost names start elsewhere | Only a primary that sheds itself does so |
| Requests ended 3.1 s after their start, on the small side of a split | One turn woke the control loop for each stalled link, and each wake-up can cost a yielding thread its time slice | One wake-up for a turn's commands |

Twice, a mechanism answered slowness with more work, although it was written to end just that. Both read the signal of the machine where only the node's applies.

## Every run

All had 30 nodes on each machine, and a build that also logged each node's counters every 2 s. "Both" compilers means the options of 0.1.0. The builds differ from row to
row, except that the last four rows share the core of bf85b276. `faults` is `faults-under-load`; on 40 machines it had 2,300 requests/s per node.

| Machines | Scenario | Seed | Compilers | Verdict | Failovers in s: a machine, a fifth, a third, a machine | Other results |
|---|---|---|---|---|---|---|
| 10 | `faults` | | Both | Fail | | Forwarding reordered two calls (S3). It is gone |
| 10 | A ramp to 15,000/s | | Both | | | About 14,100/s answered, no false death |
| 10 | | | Both | Hung | | No process started |
| 10 | `matches` | | Both | Pass | | 99.97% handled, 139 ms late at p99 |
| 10 | `faults` | | Both | Fail | | Two late outcomes (S3), from nice 19 |
| 40 | `faults` | 101 | Both | Fail | 5.7, 10.0, 14.7, 6.7 | 10 healthy nodes evicted, 13 false deaths |
| 40 | `steady`, 8,500/s | 102 | Both | Fail | | 95.2% or 9.7 million/s answered, p99 230 ms. One healthy node evicted at the start |
| 40 | `faults` | 103 | Both | Fail | 5.5, 12.8, 9.0, 5.0 | One healthy node evicted |
| 40 | `faults` | 104 | First | Fail | 4.7, 5.8, 8.4, 4.6 | Ten late outcomes (S3) |
| 40 | `matches-faults` | 105 | First | Pass | 6.9, 12.6, 24.9, 6.6 | Bystanders 99.91% answered in the worst return |
| 40 | `faults` | 106 | First | Pass | 4.9, 5.2, 7.0, 4.6 | Bystanders 98.9% |
| 40 | `matches-faults` | 107 | First | Fail | 6.9, 14.8, 10.4, 7.8 | A hot name was refused for 15 s (S7); see [slow-machine](slow-machine.md). Bystanders 98.5% |
| 40 | `matches-faults` | 108 | First | Pass | 6.2, 15.1, 14.3, 7.5 | Bystanders 99.5% |
| 40 | `faults` | 109 | First | Pass | 4.8, 5.1, 6.9, 4.3 | Bystanders 99.0% |
| 40 | `matches-faults` | 110 | First | Pass | 6.8, 14.6, 27.2, 7.5 | Bystanders 99.2% |
| 8 | `matches` | 111 | First | Pass | | 93.7% handled. No message was dropped; saturated nodes skipped ticks |

## What is left

- **Bystanders miss 99.9% when hundreds of nodes return.** After the heal of `faults`, most refusals fall in 6 s. The survivors then carry 1.5 times their load, the
  redirects and the moves, with almost no idle time. Pacing the moves by the admit share is the next thing to try.
- **Matches recover slowly.** Players start at their primaries and only then move to their match, so the remote ticks and the moves saturate every machine. A player that
  started on its match's node would need neither. The failovers of 24.9 and 27.2 s end with that of the next crash, so the meter probably joins the two.
- **The first compiler alone loses the peak rates.** `steady` was not run with it, and 12,000 requests/s were never offered to 40 machines. With both compilers, the routers shed first at 8,500/s.

## With both compilers and shard transitions

These runs supersede the section above. Seeds 201 to 212 had shortened scenarios and changing builds; 301 to 305 ran on 70b7ec6e.

| Seeds | Machines | Scenario | Result |
|---|---|---|---|
| 201, 203 | 10 | `faults` | Pass |
| 202, 204, 209 to 212 | 10 | `matches-faults` | Pass; a third fails over in 11 to 18 s. A higher move rate and a longer preparation timeout gained nothing |
| 205, 206 | 10 | `steady` at 8,500/s; `matches` | Inconclusive: 99.1% answered; 99.99% handled, 102 ms late at p99 |
| 207 | 40 | `faults` | Pass, bystanders 99.94% |
| 208 | 40 | `steady`, 12,000/s for 20 s | Inconclusive: 14.1 million replies/s |
| 301, 302 | 40 | `faults` | Fail, pass. A restarted node's data loop made no progress for seconds, on a machine without idle time |
| 303 | 40 | `steady`, 8,500/s | Inconclusive: 99.6% answered |
| 305 | 40 | `matches-faults` | Fail (S2, S3, S7, P5). Five healthy nodes were evicted in the ramp |
| 304, 306, 307 | 40 | `steady` at 12,000/s, `matches-faults`, `matches` | No result was collected |
