# K64: the example game skips its result, and the viewer states false facts

An independent, model-run test played the example and used the viewer in a browser.

| Find | Cause | Fix | Test |
|---|---|---|---|
| After a database stall at a game's end, frames resume in the next game. After 30 s, every seat is lost | The payout holds all later frames and commands, but the ticks went on | The match runs no tick until its payout is saved | `MatchSimulationTest` |
| "0 one-way messages" for an actor that gets one on each tick | Only the workload's callers trace their messages | The total says what it lacks | `ExplainerTest` |
| "The next owner was node 2", above "has moved to node 0" | The recordings lacked a process of node 0 | A replay speaks of the next recorded owner | `GapExplanationTest` |
| An activation lists the lease of its node's previous process | That lease expired after the next process had started | Its expiry belongs only to a window that holds the crash | `ExplainerTest` |
| `cluster kill`, `freeze`, `restart` and `drain` refuse an actor's `host` under `node.cores` | It is the address of a further core | They find the core's process | `CoresCommandTest` |
| A page that is reloaded during a power cut does not announce the rewind | Only the page's memory had the count | The tab stores it | `guide.test.js` |
| Enter ignores a name in another letter case; a node's search keeps the empty Actor tab; Back does not stop the playback | | Each does what is expected | `viewer.test.js` |
| Future rows have a contrast of 3.1:1 | An opacity on top of the muted color | Only the color | None |

Not changed: the viewer's account of a full restart does not mention a state loss, which the trace does not record. A link needs the exact name.
"You are playing in another window" stays until the player takes over, because the match does not learn which window has closed.
`cluster restart` of one of two killed nodes waits its 2 minutes for a quorum.
