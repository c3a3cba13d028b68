# Calls to an actor that has left a slow machine are still refused

**Found** by the expected failure `cold-crowded-machine`, whose violation changed when saturated loops began to give actors away: 823 of 358,774 calls between healthy nodes failed (S9).

**Cause.** Twelve actors moved off the slow machine. Their callers' routes still led there, the gate admitted a few percent of the calls, and only an admitted call can learn the new host.
The detour through the backup should have found them, but it needed a shard without any earlier message, was limited to 100 probes a second for all members together, and never replaced a cached route.
Each useless detour even cached one, to the slow primary.

**Fix.** A refused request drops its route, cached or default, if nothing for its shard can be in flight to that member. The limit of 100 probes a second applies to each member.
`PendingRequests` records when a request ends without its member's answer. That member's routes then stay until it has answered a later one, so the order needs no flush.

| Build, with the schedule's seed | Answered | Unknown | S9 |
|---|---|---|---|
| Before | 712,162 | 0 | Fails |
| Not kept: each dropped route counts as abandoned | 626,645 | 3,927 | Holds; seed 2 fails |
| Kept | 710,841 | 0 | Holds |

**Wrong guesses.** Abandoning a route looked free, but each one sends a `SYNC` past the gate to the machine that is overloaded.
Probing with requests of 1 MiB congested the links, and failed three cases of `SlowMachineTest`. A request above 16 KiB now drops no route.

**Cost.** A probe that finds nothing costs a healthy member one bounce, and its refusal comes a round trip later.
Seeds 2 and 3 no longer fail S9 either, but end more of their 1.44 million requests as `unknown`: 5,824 and 3,049, against 3,523 and none. The p99 latency is near the timeout there; the increase was not traced.

**Test.** `scenarios/regressions/cold-crowded-machine.yaml`.
