# One actor's mistake ended node after node (F46, F47)

**Found by** an independent model-run test of application mistakes, in which one client repeated its request.

| Mistake | Cause | Fix |
|---|---|---|
| A null reference or refusal | The data loop was the first to use it | The constructors of `Call`, `ActorRef`, `Effect` and `Refused`, and `watch`, reject it in the caller's turn |
| `getMessage` throws | Unguarded calls of `toString` | `FailureText` |
| An effect throws a plain `Throwable` | No result was sent, so the call kept its slot | The catalog catches every `Throwable`, as the recorder's snapshots now do |
| The interrupt flag stays set | Nothing cleared it | It is cleared before each turn and before the loop sleeps |
| An endless loop around `tell` | Checks inside `tell` did not count, so the eviction preceded the quarantine | Every check counts, and an overdue turn waits outside the loop for its takeover |
| A stack overflow inside `tell` | The loop's thread took the interrupted access for a takeover, and ended | From its 64th operation on, a handler probes 16 KiB of stack at every 16th. If an error interrupts the loop's code all the same, the name is quarantined and the node exits |
| A handler fills the heap with small objects | A turn's allocations counted only when it returned | The other members quarantine a parallel suspect until its handler ends. A reserve lets the actor fail, and a halt for lack of memory waits 3 s |

**Tests.** `ApplicationFailureTest` (8 of its 10 cases fail without the fix), `ActorThreadsTest`, `ContainmentProcessTest` and `FullHeapProcessTest`.
The original reproductions pass, except for the parallel handler that fills the heap.

**Open.** In that reproduction the name is quarantined and two of three nodes stay, but the actor's own node exits: whichever thread allocates
next runs out of memory. Only `Thread.stop` could end the handler earlier. It was not tried, because it can interrupt any code and JDK 20 has disabled it.
`FullHeapProcessTest.survivesAParallelHandlerThatKeepsTheHeapFull` is an expected failure. A serial handler has no early quarantine, because it
occupies the thread that would send it; in its one run, the actor failed and all nodes stayed.

**Cost.** A reserve of 1/1,024 of the heap, between 1 and 32 MiB. The stack probes were not measured. A loop that an error has interrupted runs for another
0.5 s to send the quarantine. A node of 0.2.0 ignores the withdrawal of a suspicion, and refuses to start that name for `actor.quarantine_duration`.
