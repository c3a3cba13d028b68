# Actor executors

## Problem

Handlers ran inside the link layer's receive call. A name with 20 µs handlers at twice its capacity gave other names a p99 of
34 to 163 ms, a handler that never returned ended its node, and the lease was checked once for a whole batch of local messages.

## Where mailboxes live

| Option | Verdict |
|---|---|
| Each executor owns its actors' mailboxes and timers | Not built. Moving an actor needs a protocol, a stuck thread takes all its mailboxes with it, and admission sees stale figures |
| The data loop owns them and hands out turns | Built. An actor has no home thread, the core needs no lock, and the simulator runs the same scheduler |
| Batches of many actors for each worker | Not built. One slow handler would hold the whole batch |

Every message then passes the data loop, as it does for routing anyway. That bounds a node at about 800,000 requests a second.

Cheap turns run on the loop's thread, where a handler may never return. So the loop moves instead: one compare-and-set after each
turn decides who owns it, and a watchdog can win that. This is why no handler runs below a link, router or registry call.

Kinds without parallel execution stay on the loop's thread and release each `tell` at once, so its result is still the router's. That
costs them a clock reading for each one, and their sends are not prefetched.

## Measurements

Three nodes on a quiet 32-vCPU AMD EPYC virtual machine with Temurin 25, alternating with 9bdd085, three runs each. Thousand replies
per CPU-second on one core per node, hand-written codecs (`benchmarks/run saturated --cores 3`):

| Commit | Zipf | 9bdd085 in the same runs | Uniform | 9bdd085 |
|---|---|---|---|---|
| 994d0ef, with other cases running beside it | 435, 544, 706 | 762, 918, 905 | 432, 416, 610 | 600, 757, 780 |
| d02181c | 866, 764, 810 | 624, 947, 924 | 737, 628, 740 | 517, 802, 822 |
| c6ccfa4, on a host that took much CPU time away | 501, 791, 706 | 625, 884, 1,010 | 473, 676, 627 | 512, 674, 821 |

The commits also hold other changes to links and placement. The steps below were each timed once or twice on a busy machine, beside
9bdd085 or the previous step, so they show direction only:

| Step | Zipf, uniform; share of 9bdd085 |
|---|---|
| Mailboxes and turns, with the link's previews as before | 74%, 70% |
| `TurnPrefetcher`: the next 16 actors, and the targets of 16 sends | 82%, 76% |
| The previews removed, by a change of the links | 67%, 85% |
| `InboundBatch`: the same prefetch on decoded messages, with no hook in the links | 71%, 99%; Zipf still had the stall below |
| Fast turns after every 12 datagrams, not after 512 | +16 to 18% and +0 to 2% on the step before |

So the medians are 80 to 88% of 9bdd085's with Zipf names and 92 to 93% with uniform ones, and the last step's gain is not established.
What remains is a clock reading for each handler, more allocation, and one more object between a name and its actor.

In the runs of c6ccfa4, an idle node among 20 used 1.39 to 1.66% of a core in its first 20 s (1.10 to 1.27% before), and the first four
minutes of the incident hour, with 30 s of its first faults, took 35 to 45 s to simulate (21 to 25 s). Neither is attributed. In a profile of
the simulation, mailboxes and turns with all that they call are 8% of the samples, collections 14% and the prefetch of each loop's objects 6%.

`RouteMap` and the single deadline heap were not timed alone. An idle actor takes 250 to 255 bytes (204 to 207 before), so
`HostedActor` has no byte to spare. Creating actors fell from 156 to 248 thousand per CPU-second to 133 to 195.

With 20 µs handlers (`busy`, d02181c), a node answers 42,600 to 45,000 requests a second on one core and 288,000 to 314,000 on eight.
Pekko, on eight cores in the earlier runs, answered 152,000 to 194,000.

## Failures and wrong guesses

- **Other names had a p99 of up to 47 ms beside a hot one.** I first blamed garbage collection, since half a second of waiting requests
  is 12 MB to copy. The profile showed 37 ms of collections and 266 ms in the load balancer, which scanned all 33,000 actors for each
  offer. With that bounded and the queue shortened, p99 is 3.2 to 4.8 ms for handlers of 50 µs, 1 ms and 50 ms.
- **The shorter queue applied to requests only.** A search found an actor whose one-way messages kept every request out. Both now have one limit.
- **Estimates belong to actors, but a broadcast changes ten thousand at once.** They stayed on the loop's thread while workers idled. A run
  queue now counts as slow after three slow turns in a row; one is only a preempted thread.
- **A move waited behind that broadcast** while the actor's messages waited for the move. Hand-overs, starts and outcomes now share the requests' queues.
- **A turn that waited for a worker used its copy of the lease** after the node had been suspended early. One of 1,500 generated schedules
  with every turn on a worker showed it; a suspension now cancels the turn. The same seeds, without the workload's fan-out, then passed.
- **An acknowledgement no longer means handled.** An actor that stops returns the rest of its mailbox, but a caller that has flushed may
  have sent later messages elsewhere. Those messages are refused instead of returned.
- **Waiting effects started at their own deadline** and ended unknown, where a refusal was certain.
- Not tried: mailboxes by index, which would avoid dirtying the card table (about 2% in the profile).

## The last comparison

684a4f55 against 9bdd085, medians of three alternating runs of `benchmarks/run saturated latency sparse` on JDK 25. The causes of these losses are not known. The sparse case uses
ordinary code now, and used tuned code in 9bdd085.

| Figure | 9bdd085 | 684a4f55 |
|---|---|---|
| Saturated, tuned: thousand replies per CPU-second, Zipf; uniform | 965; 781 | 681; 632 |
| 40,000 requests/s per node: p99, ms; cores | 0.88; 0.86 | 1.26; 0.93 |
| Sparse: thousand replies per CPU-second; p99, ms | 22.9; 4.1 | 24.4; 8.7 |
| Sparse with 16 requests in flight: thousand replies per CPU-second | 39.9 | 34.2 |
| Idle afterwards, % of a core | 0.66 | 1.39 |
