# The window of repairs and first copies

**Problem.** A repair should use half of the link at a round trip of 10 ms, and at most double the p99 of live calls. The window of [K2](bug-k02-slow-repair.md) followed the repair's size:
too small for a fast link, and so large for a slow one that every call waited 85 ms longer.

**Limit.** A link's 512 segments of about 1,330 bytes carry 68 MB/s at 10 ms, before any delay in the loops. A call crosses the host's queue twice, so the queue must stay below about 12 ms.

**Method.** `benchmarks/repair/run`: five nodes and the shaper on four cores, states of 250 KB, and 500 replicated calls a second, whose p99 is 25 ms before the kill.
The rate counts from the kill, so it includes about 0.4 s of views. Each figure is one run; time did not allow three alternating rounds.

| Build | 1 Gbit/s: MB/s | p99 in ms | 100 Mbit/s: MB/s | p99 in ms |
|---|---|---|---|---|
| 0.4.0 | 21.8 | 30 | 9.2 | 87 |
| The window of K2 (85fa02c4) | 45.1, 39.9 | 35, 37 | 10.1 | 117 |
| `BulkWindow`: a queue of a third of the round trip; short writes pass between pieces | 45.1 | 35 | | |
| A link's window of 768 segments, under wire version 7 | 60.8, 59.5, 61.2 | 48, 86, 43 | 9.8 | 58 |
| A fifth, no burst after a probe, and up to a third of `link.peer_queue` | 65.4 | 33 | 10.0 | 82, 73 |
| The base ignores the cold first sample and single late ones | 63.2 | 31 | 9.8 | 35 |

0.4.0 exceeds its 2.9 MB/s here because each live write hastened the record that it waited for. The p99 of 86 ms coincided with a collection of 123 ms on the host.

**Design.** K2 rejected a window that follows the acks' delay, because a busy holder looks like a queue. A probe tells them apart: four times a second one round uses two thirds of the window,
which removes only the sender's own queue. `PairRepairTest.doesNotTakeTheLateAcksOfABusyHolderForAQueue` checks it.

**Wrong guesses.** The larger link window failed `LinkEfficiencyTest.sharesABottleneckAmongPeers`. Two limits on the congestion window changed nothing; the cause was that the threshold for immediate acks
had grown with the constant. It stays at 256 segments. At 100 Mbit/s the p99 first got worse with the shorter queue: the first sample met cold code, and its base took two seconds to decay.

**What stands in the way.** 1 Gbit/s is met narrowly, at 0.51 of the link. Its steady rate of about 70 MB/s is near the 768 segments and the 1 MiB of `DelayWindow`. Before `cluster upgrade` a link has 512.
