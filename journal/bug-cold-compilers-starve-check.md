# Cold compilers starve the loops in `routers` and `overload` (open)

**Found by** the independent check, on eight or ten cores. 0.2.0 fails alike, so it is no regression. All runs on eight cores:

| Run | 0.3.0 | 0.2.0 | 0.3.0 with `-XX:TieredStopAtLevel=1` |
|---|---|---|---|
| `routers`: calls that break `calls-succeed` | 55 of 7,647 | 85 of 6,527 | 0 of 18,287, first two steps only |
| `routers`: until the drained node is ready again | 40 s | 34 s | 5 s |
| `overload`: answers in the three periods, of 70,000 required | 29,630, 67,376, 65,805 | 48,276, 74,830, 68,969 | |
| Its first period alone | 51,137 and 59,661 | 50,722 and 53,735 | 73,594 |
| The share of a core that the overloaded data loop got in those | 66% and 74% | 66% and 67% | 95% |

Both `routers` runs also broke `nodes-return`, `members-agree` and `bystanders-serve`. That of 0.3.0 broke `stream-complete`, with 310 messages counted as `OVERLOADED` while six restarted JVMs were cold,
and `names-answer`, with one refusal of a moving name's last call, which was not traced. `overload` on 0.2.0 also broke `bystanders-serve`.

**Cause.** In `routers` on 0.2.0 the compiler threads took five of the eight cores, and all ten data loops together 1.2. In the first overload they took up to four. The overloaded loop was never idle: it ran or waited for a core
99% of the time, so its admit share was not too low. `CrowdingMonitor` [lowers the compilers](cold-start.md) only where one host address has more nodes than cores, which five nodes do not reach.

**Attempt.** The first compiler alone passes both checks, but [doubles the loops' CPU time](fleet-compilers.md) for good. The missing mechanism is to lower the compilers by the loop's measured wait for a core.
It was not built, because a lowered compiler has delayed safepoints before, and only a run on many machines would show that.

**Test.** None besides the two schedules. The cause is the kernel's scheduling of the JVM's threads, which the simulator does not model.

## Release 0.4.0

One run each on four cores, with JDK 25 and its ahead-of-time cache, at 5588111b:

| Run | Result |
|---|---|
| `overload`: answers in the three periods, of 70,000 required | 66,179, 87,377, 80,230. One of 46,230 calls of bystanders was refused as `overloaded` |
| `routers`: calls that break `calls-succeed` | 1 of 16,029, refused as `unavailable` 0.1 s into the load |
| `routers`: calls that break `bystanders-serve` | 7 of 27,044 |

Those seven have another cause, which was not traced. Their actor had moved from node 3 to node 0 and back. Their gateway got one answer from the new
activation, node 0 was paused a second later, and the gateway's next calls timed out or were refused. So it did not use the route that had answered.
