# One setting for the failure timeouts

**Problem.** A failover in 0.9 s needed seven keys, and a full restart, because a node with another `lease.duration` is refused.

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

With the grown times, 500 new seeds that all varied P passed. Without them, 1 of 120 seeds with a P of 5 s failed: [38000010105](open-failures/README.md). P is limited to 5 s, because the data loop's buffers hold a message for 8 to 10 s.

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
