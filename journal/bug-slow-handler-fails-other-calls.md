# A slow serial handler made calls to other actors fail

**Found by** the seed search, once it had the fault `slow_handler`. Beside a handler of 0.08 to 1 s, calls to other actors were refused or ended as `unknown`, also in a deploy (S6, S8, S9).

| Cause, from the traces | Fix |
|---|---|
| The next slow turn began in the pass that had read the input. So each step of a redirect, a claim or a move, and each ack that a silent link waited for, took another turn | `BlockingTurns` leaves a gap of an eighth of the turn, in which the names that have lately blocked the loop wait |
| After 200 ms the host's links stalled, and callers went around it. The requests that it returned afterwards had been overtaken, and were refused | A caller with an unanswered request for that shard holds later messages for 60% of the timeout |
| A routed stream refused new requests after 0.6 s of silence, whereas a direct link takes them | It refuses them after 1.2 s |
| A router with the slow actor took its own long round trips for a queue in the network, and refused the requests of its whole machine | `BacklogMonitor` ignores the samples that overlap such a turn |

The fixes were measured together, except that the first two alone ended the failures of the first five rows.

| Scenario | Seeds | Failed before | Failed after |
|---|---|---|---|
| `LocalFaultTest.answersEveryCallToOtherActors` | 40 | 29 | 0 |
| `answersCallsBetweenOtherNodes` | 40 | 25 | 0 |
| `endsNoRequestAsUnknownInADeploy` | 40 | 37 | 0 |
| `slow-handler-in-routed-deploy` | 40 | 28 | 0 |
| `slow-handler-in-deploy` | 40 | 9 | 0 |
| `slow-handler-stalls-routed-streams` | 20 | 12 | 0 |
| `slow-handler-on-router` | 20 | 15 | 0 |
| `handler-host-refuses-own-calls` | 16 before, 200 after | 2 | 0 |
| `answersOtherActorsBesideASaturatedHandler`, with 40 to 950 ms, direct and routed | 100 | 26 | 0 |

**Tests.** Those of the table, and `slow-handler-beside-slow-nodes`. The names with hyphens are in `scenarios/regressions`.

**Cost.** Serial handlers of 25 ms or more get at most eight ninths of the loop's time. When a primary crashes, the calls to a shard for which their node has an unanswered
request there wait for up to 1.2 s in place of 0.2 s before they use the backup. Through routers, requests to a crashed node end as `unknown` for 0.6 s longer before they are refused.

**Left then, and [fixed later](request-deadlines.md) as far as possible.** A callback cannot run while a serial handler has its thread, so a request of the blocked node itself can end up to one turn after its deadline (S3). The checkers excuse that
during the fault. In `seed-76000101797` a blocked port delays two requests to the slow actor until 11 s after the fault, and 35 of 40 seeds still fail. The host cannot tell that their callers have given up,
because a message does not carry its time in the link. `seed-80000020196` has the same cause, with two turns of 343 ms.

Large requests are still refused. `AdmissionGate.isSilent` admits no request to a direct link that has over 16 KiB queued and has been silent for 250 ms, because a silent peer cannot report its overload.
A serial handler's turn looks the same. In `seed-80000010407`, each caller reaches that bound after seven or eight requests of 2,755 bytes, and refuses the rest for the remainder of a 731 ms turn.
`slow-handler-large-requests` fails S9 in 16 of 20 seeds, and in none with 200 bytes. No fix was tried: a larger bound would queue more at an overloaded host, so the caller would have to learn which of the two it faces.

**A regression of this fix.** The seed search (80000011442, now `scenarios/regressions/gap-after-endless-turn.yaml`) found 637 one-way messages unhandled. On a node that was 235 times
slower, one turn counted as 94 s, and the gap after it deferred another actor for 75 s. Most of that came from the simulator, which reports the whole turn although the
slowness ended during it; a real node would have waited for 12 s. A turn beyond the handler timeout now has no gap.
