# Backpressure on actors' timers

**Problem.** Overload control refused requests, but in a game server the load is ticks: requests are 1.2% of the messages of `matches-cores`. Every due timer entered
its mailbox at once, so a starved node refused requests behind ticks ([K48](bug-k48-starved-machine-refuses-names.md)) or was evicted ([K47](bug-k47-starved-machine-is-evicted.md)).

## The design

1. **A window** (`ActorTimers`). A due timer waits outside the mailbox, in the queue of its kind and cost. At most 16 are released at once, and the next ones only when the
   mailboxes that those have made runnable, up to three messages deep, have run, or for the receivers of messages after 100 ms ([why](bug-receivers-stop-timers.md)). Each queue has its own window, so one overloaded kind leaves another on time.
   One actor's timers keep their order. Timers of the node, the store, a retry or a request's handler do not wait.
2. **A time budget** of 1 ms for each poll, against 3 ms for reading.
3. **A rate limit** (`TimerThrottle`), for the load that a tick causes elsewhere. It falls while input queues on the node or a router of its machine, or turns exceed 120 ms,
   down to a quarter of the node's inputs. It counts expiries and their messages, so a tick that the application skips is cheap. Each queue has its own debt ([why](bug-fan-out-delays-other-kinds.md)).
4. **Late timers count as saturation,** which moves actors away.

## What each step gained

Simulator, one run each with the schedule's own seed: requests answered, ticks handled, and evictions. Other changes landed between the rows.

| Step | `saturated-machine` (80,000 requests) | `crowded-machines` (150,000) | `starved-machines` (57,600) |
|---|---|---|---|
| 0.4.0 | 43,824; 88%; 9 | 14,591; 43%; 16 | 38,067; 83%; fails S6 |
| Window and time budget | 43,647; 89%; 4 | 15,556; 43%; 12 | 43,590; 87%; fails S6 |
| Not kept: a common delay of up to 1 s while `isShedding` | 50,515; **32%**; 0 | 64,188; 5%; 3 | 54,176; 59% |
| Rate limit, on that signal | 64,843; 75%; 0 | 69,170; 6%; 2 | 53,813; 61% |
| Rate limit, on the routers' present shares | 60,009; 76%; 0 | 62,621; 6%; 3 | 54,106; 77% |
| Two turns in the share's target; no exemption of timers 1 s late | 65,293; 76%; 0 | 46,937; 9%; 5 | 55,471; 81% |
| A read budget that grows with the cycle | | 59,282; 9%; **0** | |
| Long turns also limit the rate | | 70,107; 5%; 0 | |
| Slow acks are no loss | 65,194; 76%; 0 | **114,940**; 12%; 0 | |

The trade is deliberate: fewer ticks than in 0.4.0, and more answers. The slow machine of `saturated-machine` has a quarter of the matches and now runs almost none of their ticks in time.
Without any ticks, the requests of `crowded-machines` already fill its cores.
Leaving timers 60% of the inputs instead of a quarter ran 33% of its ticks instead of 11%, and answered 91,453 requests instead of 117,485, without an eviction (one run each). That is the same trade at another point,
and was not kept. `CrowdedMachineTest.handlesAsManyTicksAsTheLastRelease` is the expected failure.

### Stolen time

24 nodes on six machines with routers, 2,400 matches at 9 Hz, and 300 requests a second from each node. The four nodes of one machine are paused for 42 to 47% of the time,
for 40 to 240 ms at once. All nodes are `slow` by the factor. One run each, and the second column includes other changes to routes and balancing.

| Factor | 0.4.0: refused, p99, ticks | Now |
|---|---|---|
| 40 | 0.4%, 456 ms, 100% | 0, 295 ms, 100% |
| 70 | 41%, 704 ms, 100% | 2.4%, 396 ms, 97% |
| 100 | 81%, 1,080 ms, 77%, 7 evictions | 24%, 444 ms, 96% |

What remains is a stalled router that drains its backlog. The tail cannot fall below the stalls on a request's path.

### Cost without overload

Two real processes with 4,000 matches at 9 Hz, alternately before and after the first commit, on a busy machine. Whole runs took 12.6, 15.5 and 15.2 s of CPU time before,
and 15.3, 20.6 and 13.6 s after. The noise exceeds any difference, so a cost of a few percent would not show.

## Wrong guesses

- **A budget for each poll suffices.** It does for local ticks. Where 30 nodes share a core, each poll has few ticks, and their cost falls on routers.
- **A delay is a rate limit.** The workload catches up on ticks below 250 ms and skips later ones, so a common delay did nothing, and then dropped everything.
- **`isShedding` is the signal.** It holds for 2 s after one pause of a router, which cost healthy machines half of their ticks.
- **Timers that are 1 s late should pass the limit.** On a starved node all are, so the limit ended when it was needed.
- **With the ticks gone, a crowded machine recovers.** Half of its CPU time went to the control loops: with round trips above 125 ms, each probe counted as a loss, and started a census and a path test.
- **Every share's target should include two turns.** In `cold-crowded-machine`, whose load is requests alone, that ended 8,445 of them as `unknown` instead of none. It now applies only while timers are late.
- **The share's target should include the last stall.** At factor 70 that cut the refusals from 1,512 to 512, but at 100 it raised p99 from 385 to 1,159 ms and lost a tenth of the ticks. Capped at 50 or 100 ms it was no better.

## Limits

`deploy-on-busy-machines` ends 0 to 30 requests as `unknown` instead of 576, and stays open: four of eight seeds fail.

A step of bulk work is at least one segment of the registrations, up to 3,072 records. So a view still makes turns of a second on a loop that is 500 times slower.

The planted bug `slow-handler-blames-node` no longer evicted a host whose handler takes 700 ms, since such a turn is now below the limit. Its test uses 1 s, and the unpatched build must pass that too.
