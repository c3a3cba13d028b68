# Large requests left an overloaded node idle

**Symptom.** A slow node that was offered 3 to 30 times its capacity in requests of 1 MiB answered as little as 57% of that capacity (S9 demands 70%).

**Cause.** I expected timeouts, but a trace of 15 s at 10 times the capacity had six, all from the first burst. The node was idle instead. One message took it 125 ms, and
the admit share holds the input delay at 50 ms. So two or three messages at once halved the share twice, which then needed over a second to recover.
It swung between 0.01 and 0.10, where 0.10 was right. That delay also says nothing about the backlog: the senders' windows set it, and the rest waits in their queues.

**Fix.** `ReassemblyBacklog` subtracts the time of four such messages, at most 500 ms, from the input delay. In its place it counts the time beyond 500 ms that the missing bytes of all
partly received messages need. Both are weighted by the fragments' share of the input, so small messages see the former rule. I tried no other constants.

| Answered share of the capacity, in `SlowMachineTest` | 3 times | 10 times | 30 times |
|---|---|---|---|
| Seeds 1 to 8, the test's | 89 to 95% | 82 to 91% | 77 to 85% |
| Seeds 9 to 20 | 82 to 103% | 76 to 98% | 72 to 91% |

It was measured only in the simulator, with eight senders.

## A name that stayed refused after a failover

Found beside this. `restartsTheNamesThatAnOverloadedNodeInheritsWithinSixSeconds` failed after [direct turns](direct-turns.md) had shifted its timing. The build before failed it too, in 4 of 58
seeds. While the primary was dead, a bounce had cached a route to a backup that was shedding. Only a request that reaches that backup corrects the route, and the priority of failing-over names
applied only on the way to the new primary. It now applies to every shedding member, and none of the 60 seeds leaves a name refused.
