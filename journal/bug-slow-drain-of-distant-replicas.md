# A drain of large replicated states over long links was slow, and starved plain actors

**Found by** an independent, model-run test, which also suspected the loss of plain states.

**How it showed.** At a round trip of 100 ms, a host with 1,389 states of 64 kB exited with status 3 at its timeout; 0.4.0 needed 19 to 21 s.
With more replicated actors than the timeout allows, the drain never reached some plain actors, and their states were lost.

**Causes.** [K54](bug-k54-first-copies-delay-writes.md) had added the first two.

| Cause | Fix |
|---|---|
| A piece that waited for the link's window was a whole round trip late, and `BulkWindow` took that for a queue. So the link was full in one round of four, and its window grows only then. Probes took half of the time | From 25 ms on, the window keeps the link full while the link's own round trip shows no queue. The period of probes grows with the round trip, and a far longer path replaces the base at once |
| 1 MiB of uncopied states for each target included the three round trips that a state needs without any queue | The limit grows with the shortest round trip of the moves' preparations, to at most 4 MiB |
| After a few small plain states, the pacer's estimate let megabytes of replicated actors stop at once | Replicated states have their own estimate |
| Moves that wait for a link fill the drain's window of 1,536, and a pass visits no further actor meanwhile | After a quarter of a forced drain's timeout, the other actors have a window of their own and precede the waiting moves. Passes continue, so a busy one gets its further attempts |

With all fixes, the real drain took 20.1 s (one run).

**Wrong guesses.** Removing the limit of 1 MiB alone gained nothing in two of three simulated cases. A link's minimum round trip is no base: its first samples are capped, and it never rises.

**Tests.** `DistantReplicaDrainTest`. It ends with the last move, because the P5 checker reports a leaver between its removal and its exit if no fault lies within 30 s.

**Cost.** On a long path, a write can wait one round trip behind first copies or repairs. Late in a forced drain, the plain actors of a group move before its replicated ones.

**What remains.** The link's window grows by a sixteenth in each round trip after one loss, which takes most of such a drain, as in 0.4.0.
