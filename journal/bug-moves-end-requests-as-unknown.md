# A move ends requests as `unknown` (F83)

**Found by** the seed search (`seed-74000004448`, `replicated-move-behind-routers`, `moves-on-crowded-machines`).

**Causes,** from a log of each unknown request's steps:

| Where the request lost its time | Now |
|---|---|
| Its caller sent it again with a third of its timeout, on a path whose round trip took longer | An attempt needs three expected round trips, unless the request is nearly new |
| The source counted only the wait in its buffer, and not the ways there, to the target and back | Three expected round trips, at most 45% of the timeout, are added to its age, also in the offer |
| It waited at the target for a slow claim, where nobody refused it | From wire version 7 the target refuses it at 60% of its timeout. The source's copy is at least as old, and is never delivered beyond 50% |
| All links took 425 ms, and `DelayEvacuator` moved actors from the hosts whose acks had just passed 500 ms to those just below | A holder whose links all take 250 ms reports itself as delayed, and gets half a second to notice that |

`SlowRoundTrips` has the expected round trip. It times redirects, flushes and the probes of moves, since a link's acks miss the routers, retransmissions and queues: they showed 90 to 160 ms where a redirect took 1 s.

**Wrong guesses.** Trusting other members' slow round trips once two machines show them left 8 of 40 seeds failing. Trusting them if the links' average is slow made one delayed host
cost the requests that were redirected away from it; `CommonRoundTrip` ignores a single peer.

**Limit.** A request that has left its caller is `unknown` whenever its answer takes longer than the rest of its timeout, whether or not its actor moves. An estimate cannot exclude that.

`moves-on-crowded-machines` ends about 200 requests so in its first 4 s, before the admit share has fallen. None of a traced run's had met a move, but S6 would count one that did. `StolenTimeTest` keeps that failure.

| Schedule | Failing seeds before | Now |
|---|---|---|
| `seed-74000004448` | 68 of 101 | 0 of 40 |
| `replicated-move-behind-routers` | 64 of 201 | 0 of 200 |
| `moves-on-crowded-machines` | 0 of 12, and 2 of 9 with an earlier build | 0 of 33 |

**Tests.** `SlowMoveTest`, and those schedules in `scenarios/regressions`.

**Cost.** Where round trips take over 50 ms, a move refuses requests sooner. Each ack updates one more average, which was not measured.

**A regression.** The margin of three round trips first applied to every redirect. At a lasting round trip of 0.7 s it refused each caller's first call, which had mostly been answered:
`rival-proposers-under-delay` broke S7 in 25 of 30 seeds. Lookups, and a first redirect by the primary without a recent drain, now keep the former rule. That schedule then passed 12 of 12 seeds,
and the first two above 12 and 8. An automatic move away from a name's primary looks like such a redirect, and has no margin.

A second reader ran `moves-on-crowded-machines` on more seeds: 11 of 33 failed before the fix, and 0 of 80 after it.
