# A request that met only slowness is `unavailable`

**Found** by two fleet runs, around a machine that lost 50 to 60% of its time while its actors moved away: 3,652 and 746 violations of P5, and 137 of S6.
The fleet's reports do not name the refusing code, so the causes were confirmed only in the simulator, on a slow machine that pauses for 450 of every 800 ms.

| Where the request ended | In 20 s | Now |
|---|---|---|
| At a redirect: it had under a third of its timeout left, or a busy member had been silent for 1.2 s | 194 | `overloaded`, unless the member is dead, leaving, or silent without having reported overload. Many bounces among members that all keep up also stay `unavailable` |
| It expired while its caller awaited a flush | 18 | The same |
| At the gate, after such a silence | 2 | The same |
| In the buffer of a move that nobody asked for, or overtaken by later messages | 0 | `overloaded`. A drain's buffer still says `unavailable` |

A request that was sent again to a slow member with 779 ms left ended as `unknown`. An attempt at a member that sheds load now needs half of the timeout, not a third. The gain is within the noise of these runs.

`slow-machine` failed S9 for the same reason: a lost name was redirected by its slow primary, waited for that grant, and was refused as `unavailable` 7.3 s after the crash. That start is no faster now.

**Wrong guesses.** The moves' buffers refused nothing in these runs. `Responder.EXPIRED` is sent after the caller's timeout, so it is unchanged.
The target of a move cannot refuse the requests that wait for its claim, because the source delivers them again if the move is rejected.

**Open.** The same schedule ends 107 requests as `unknown`, 98 of them in the first 3 s of the slowdown, before the admit share has fallen. Moves are not the cause: without placement there are 374.
S6 counts such a request if its actor happens to move, which may be what the fleet saw. The run with replicated actors was not reproduced.

**Cost.** A request that a slow member returns after 1 to 1.3 s is refused if its next host sheds load.

**Test.** `StolenTimeTest`, with one expected failure.
