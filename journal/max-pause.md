# One setting for the failure timeouts

**Problem.** A failover in 0.9 s needed seven keys, and a full restart, because a node with another `lease.duration` is refused.

The last two sections give the present rules: [P is at most 2 s](#the-limit-of-2-s), and [a path's delay does not count against it](#slow-paths-below-2-s).
The others describe the first design.

## What derives from `cluster.max_pause` (P)

| Timeout | Rule | At 2 s | At 300 ms |
|---|---|---|---|
| Lease; renewal; a leader without a quorum | 2 P; P / 4; 1.5 P | 4 s; 500 ms; 3 s | 600, 75, 450 ms |
| Eviction | 1.25 P | 2.5 s | 375 ms |
| A good round trip | P / 2, at most 1 s | 1 s | 150 ms |
| Gossip's suspicion and verdicts | P + 250, 1,125 and 1,500 ms | 2.25, 3.125, 3.5 s | 0.55, 1.425, 1.8 s |
| Retries of a ballot | In proportion, down to a quarter | 60 ms | 15 ms |
| The gateway's ping; a client's silence | P / 2; 1.5 P | 1 s; 3 s | 150, 450 ms |

Gossip keeps its tick of 125 ms. Scaling it would multiply the probes by 6.7, and only the leader's count decides a failover.
`cluster.stuck_timeout` does not derive: it bounds one slow handler, not a pause of the process. A joiner's download, its entry test and the
data port's probes keep at least 2.5 s, since their attempts are 400 to 500 ms apart; with 375 ms the last two would expire between any two attempts.
Each member now renews 13 times a second at 300 ms, so the leader of 1,200 members gets 16,000 renewals a second.

## Changing it

The view holds P *and* the lease duration. A node that sets `lease.duration=4s` has the same fingerprint as one that sets nothing, so
deriving the lease on each node would let them disagree.

`models/pause.pml` holds in 11,892 states. Each of its five rules has a mutation that fails:

| Rule | Without it |
|---|---|
| A view that shortens the lease sets a fence of the former duration | The next eviction frees names under a longer lease |
| A joiner gets that fence | The same, once the joiner leads |
| After any change, the proposer assumes that a lease has just begun | A rival passes on an expired, forgotten lease, which a longer duration revives |
| A lease counts only in the view that issued it | A lagging holder applies its longer duration |
| A quorum syncs the change before it accepts it | A recovery waits for the former duration |

The first rule reuses the fence of evictions, which decisions and snapshots already carry. A list of outstanding durations would have needed both anew.
For recoveries the view keeps the longest duration *ever*. The remaining time of the fence was considered instead, but each recovery would add its
drift margin to it again. The cost: a cluster that once had 5 s waits 10 s in every later recovery.

A founded, recovered or upgraded view has the default, and its leader then proposes the key's value, or the stored one. So there is one way in which the
value changes, a seal need not sync it, and cold JVMs start under 2 s.

## Measured

Six nodes on six machines in three zones, 600 actors, 2,000 requests/s from each node. The harness cuts one machine or zone off after another
(`scenarios/silent-machines.yaml`, `silent-zones.yaml`), the leader's included. A time is the longest for which any of the lost names did not answer. With
so few failures, the p99 is the worst. The six JVMs shared three cores, at a raised priority, on a machine with a load average of 200.

| Case | Failures | Median | Worst | Simulator, at 300 requests/s |
|---|---|---|---|---|
| A machine, 300 ms, first run | 24 | 0.82 s | **3.71 s**; the next is 0.94 s | 0.96 s; worst 1.02 s |
| The same, second run | 24 | 0.81 s | 0.91 s | |
| A zone, 300 ms | 24 | 0.91 s | 1.09 s | 1.00 s; worst 1.06 s |
| A machine, default | 21 | 4.61 s | 4.73 s | |
| The same on 0.3.0 | 21 | 4.66 s | 4.82 s | |

The first run fails its checks. During its 3.71 s, the traces of all six processes have no event of either loop for 2 s. Earlier, two nodes had none for 1 s, and
were evicted. That is the price of 300 ms on a starved machine. The simulator's figures include the gaps between the calls to one name: at 2,000 requests/s, two
failures took 0.73 and 0.79 s. `cascade` evicts and suspends nobody on a new seed.

## The search

A quarter of the seeds draw P from 250 ms to 5 s, change it up to three times near other faults, and add pauses of exactly P. The checkers take the
lowest value in the running nodes' views as the pause of a healthy node, and a quarter of it as the delay of a good link.

Of the first 126 seeds that all varied P, three failed, each with a value above 2 s:

- **38400002018 (S7), a wrong guess.** The good round trip grew with P, so at 3 s a side kept members behind 1.3 s of delay, whose requests
  missed their 2 s deadline. It no longer grows beyond 1 s.
- **38400002044 (S7), 38400002057 (P2).** With 5 s, a lease alone lasts 10 s, and a member without a quorum begins its sweep only then. For a while the checkers' times
  grew with the highest P above 2 s. Nothing proves that 15 s cannot be kept at 5 s, so that was withdrawn. Both seeds pass on later builds, but nothing was fixed for them.

With the grown times, 500 new seeds that all varied P passed. Without them, 1 of 120 seeds with a P of 5 s failed: 38000010105. P is limited to 5 s, because the data loop's buffers hold a message for 8 to 10 s.

## The delay of a good link

S2 names no delay. Release 0.3.0's checkers take 500 ms each way as good, which is P / 4 at the default, so the quarter was no weaker there or above. Below 2 s it was.

**What is needed.** With a P of at most 300 ms, a name must continue within T = 1 s after its host falls silent. A silent host may still run, so by S1 its lease lasts at most T from
its request. A host that pauses for P and has a delay d each way gets each lease when it is P + 2 d old. If that exceeds T, it never runs an actor, and S7 requires its removal.
So no system has healthy links beyond d = (T − P) / 2, which is 350 ms at 300 ms. For a higher P no failover below 15 s is promised, and nothing is provable.

The checkers use that bound up to 300 ms, and 500 ms above it. The product tolerates only about P / 4, since its timeouts derive from P alone:
`open-failures/delay-at-low-max-pause.yaml` evicts a node behind 450 ms at a P of 400 ms. No failure in 1,300 generated seeds was traced to this.

## Above 2 s

Four search seeds failed P2 (38000004408, 38000004607, 39000002045, 39000003464), and 38000010105 failed S2, all at 5 s.

**P2: waits in sequence that all grew with P.** Only one wait has to: a verdict needs pings that stay unanswered for P and a round trip.

| Wait | Was, at 5 s | Now |
|---|---|---|
| A member without a quorum began its sweep when its lease had ended | 10 s | 3 s after the last quorum |
| The sweep's first and later passes | 4 and 6 s | 2 and 3 s; the first at least 64 members a second |
| A suspicion spread after P, or with a lease only after the verdict, and each member then waited P again | 6.5 s | 2.25 s |
| The hold and the round trip of a probe were P / 2 | 2.6 s | 1.1 s, as `Timeouts` has it; no hold up to 64 members |
| The health score was added to the longer verdict | 1.5 s | Only what the excess over 2 s does not cover |
| The observer's pauses counted only for a sweep's probes, and only with pings after the first pause | | From the first ping, and for any probe after 6 s |

Failed seeds of 100, with nine nodes of which one more pauses for P every 1.7 s, and three crash:

| | 3 s, before | After | 5 s, before | After |
|---|---|---|---|---|
| During a split | 7 | 0 | 100 | 64 |
| Without one | 3 | 0 | 100 | 100 |

**What remains cannot be kept by any detector.** The only observer pauses from the crash until P. Its first ping may then meet a pause of the member, so no
verdict is right before 2 P and a round trip. If it pauses again just before that, it gives the verdict after 3 P, which exceeds 15 s at 5 s
(`open-failures/observer-pauses-twice.yaml`). This detector misses 15 s somewhat earlier, because it discards its pings when a pause may have overflowed its own buffer.

**S2: the checker's window was impossible.** S2 promises 10 s of health, and the checker demanded 5 s of a verdict, which is two default pauses and a second.
Let a member fall silent at 0, and let the observer pause from 6 to 11 s. P2 needs its verdict between 11 and 15 s, since one before 6 s would hit a paused member.
It sees exactly the same if a partition ends at 6 s and the member pauses from 11 to 16 s; both have then been healthy for 5 s. So the window is now two pauses and a second,
at least 5 s as before, and at most the promised 10 s. The verdicts of 38000010105 came 5.1 and 7.4 s after a heal.

**A wrong guess.** Restarting a probe when the member's datagram is read after the observer's pause fixed neither verdict of that seed: one refutation came by gossip, and the other member had sent nothing.

## The limit of 2 s

The wider window above was a weaker check, and its argument covered only 5 s. In the next 2,500 seeds of `small.yaml`, five of the six failures of S7 had a P above 2 s.
The window is 5 s again, and higher values are refused, for these reasons. R is the round trip of a good link, 1 s.
**Only values above 4.67 s are proven impossible. From 2 to 4.67 s, the refusal is a limit of this design:** the failures of S7 at 3 s were not fixed.

- **The checker's window of 5 s and P2 exclude each other above 2.25 s.** A verdict needs a ping that was unanswered for P + R, and that was sent within the last 5 s, since the link may have been cut until then.
  Let the observer pause for P, run for g, and so on, with g just below R / 2. Two neighbouring runs span P + 2 g < P + R, so the ping is at least two pauses old: 2 P + g > 5 s.
  The observer then gives no verdict, against P2, or a false one. This holds for every detector whose members answer probes. It does not hold if all members send to all others unasked.
  It proves nothing about S2, which promises a window of 10 s.
- **P2 alone fails above 4.67 s**, for any detector: 3 P + R > 15 s, as shown above.
- **S7 had no room in this protocol.** A host's names wait for its lease of 2 P. If the host must first be found impaired, that test outlasts a pause too, and one more pause of a
  member delays the settling: 4 P + R is 15 s at 3.5 s. This is a bound of the design, not of every system.

No lease is now longer than the default one. So the longest lease in views, reports and disks is gone, with the sync of a change and its rule in `pause.pml`, and so are the shortened sweeps.
Whoever needs longer pauses can still set the released keys, outside the promises.

## Slow paths below 2 s

**Cause.** A lease is two round trips old when it arrives, and the trials' timeout shrank with P. At 300 ms, 142 ms of delay on all links evicted healthy members
(seeds 40000000895 and 39419430467). Not evicting them is not enough, because they would never hold a lease.

| Option | Result |
|---|---|
| A lease that covers the slowest good path | P + 2 R = 2.3 s, which gives up the failover in 1 s |
| A lease duration for each member | Every fence, statement and transferred lease would need it, and a new model. Not built |
| **A view that applies the default timeouts while a path is slow** | Chosen. It is an ordinary change of the lease, which `pause.pml` covers |

A member reports a slow path once three more acks have exceeded P / 2 than have not. The leader returns to the short timeouts 10 s after the last report.
Until that view is decided, the short timeouts must evict nobody and keep a leader:

| Rule | Without it |
|---|---|
| Gossip, the trials and a good round trip no longer derive from P | The delayed members report themselves as impaired. A shorter verdict sped up no failover |
| A leader keeps its role for P + R after its last quorum | With all links slow, no contact is ever recent enough |
| The eviction timeout is P + 500 ms | The onset of a delay is a gap in the renewals |
| A repeated echo counts for R / 2 | With both directions delayed, that gap is a whole round trip |
| A new leader that still hears its predecessor waits up to R for first answers | Up to 19 of 80 runs evicted a delayed leader. Excusing only the predecessor left 4 of 80, of its followers |

With seven members, 3% loss, and 14 combinations of P and delayed members, 0 of 1,120 runs evict anybody.

**What remains.** At 300 ms, a pause and then 350 ms of delay are a silence of 725 ms. `silent-machines.yaml` in the simulator, 24 failures each:

| Eviction timeout | Median failover | Worst | A zone |
|---|---|---|---|
| 375 ms, as before | 0.81 s | 0.94 s | |
| 620 ms, which covers both | 0.97 s | 1.17 s | 1.11 s; worst 1.26 s |
| **460 ms**, which covers either | 0.81 s | 0.94 s | 0.94 s; worst 1.11 s |

So a delay that begins during a full pause of the same member still evicts it. That is an expected failure in `MaxPauseTest`.
