# Checking routers and moves from the outside

## Problem

The independent check sent 1,500 requests a second to five nodes. Routers start at 15,000 messages a second on a machine of
four nodes, so its only routed schedule set the threshold to 0, and no fault was aimed at a router. Few moves met a fault.

## Options

| Option | Result |
|---|---|
| More client load, one log line per message | Not built: 10 million lines a run, and a system call for each |
| Receivers log only anomalies | Not built: a killed receiver cannot say what it handled last, so a repeat after a crash is invisible |
| Receivers extend segments of consecutive numbers in a mapped file | Chosen: 10.2 million messages took 28,000 segments, and SIGKILL loses none |

The router is found by its forwarded-frames metric. It was not always the machine's first node, so a fixed index would miss it.

## Wrong guesses

- The first run showed 233 gaps and 3 broken moves. The checker had read the logs while the nodes still ran and actors still
  moved. Read again afterwards, 3 gaps remained. The nodes are now killed first.
- Those 3 were in streams of parallel actors, whose `tell` cannot report a refusal. Only the nodes' own streams prove a loss.
- A call can be refused while another node is frozen, if its route leads through that node. `bystanders-serve` therefore
  judges calls whose gateway has already had an answer from the activation.

## What it found

- A lookup could name an activation before its `onStart` had run: 2 to 14 times in each run with a recovery.
- When cold JVMs on a busy machine stalled for a second, admission dropped 2,236 and 1,476 cheap one-way messages in two runs.
  One stalled handler had raised the actor's average cost to over 100 ms. Admission now has a cost that one turn cannot raise.
- The gateway never answered a request to a quarantined name, because it had no reason for that refusal.
- After a cluster was founded anew on the same ports, 3 of 9 actors with `withRestartAfterHostLoss()` stayed stopped. A lookup
  that found any activation postponed the wake-up by five minutes, even if the store then rejected that activation's token.
  The wake-up is now postponed only for the activation that holds the claim, on the host that the wake-up names.
- If a move's target or source fails, one-way messages of the next 3.5 s can be lost although the actor keeps its state. At
  most once allows that, so `stream-complete` counts them as endpoints. Holding the messages until the fence would avoid it.

## Second reading of the fault windows

| Change | Verdict |
|---|---|
| `stream-complete` excused any gap near a move (37a2427) | Reverted. It hid a loss, and the source now holds the messages |
| A lost majority ended only when its JVMs answered (684a4f5) | Kept for the actors that a recovery may lose, since the survivors' leases last that long. Undone for the 30 s deadlines, which had no need of it |
| Garbage lasts 10 s instead of 2 s behind routers (684a4f5) | Kept. A longer fault is stricter |
| A state may be lost if its source is killed within 250 ms after it stopped (844ea09) | Kept. Only the source has the state then |
| A stream may have a gap if the source of a move froze within 250 ms, and no node dropped a message of the gap | Added, and read by a second reader. See below |
| A state may be lost if any node fails within 250 ms of the actor's stop for a move | Added, and read by a second reader. Twice, a node failed within 1 ms of a stop. The docs allow that loss for the target, which the actors' logs cannot name |
| `names-answer` also finds a lost majority whose survivors answered until its JVMs ran | Added, and read by a second reader. An answer 25 ms after the respawn hid the outage. The deadline is unchanged |

The unexplained gaps of `moves` came from a source that froze 15 ms after it had sent the state. Its mailbox moved along, so the messages on both sides of a gap
were handled at the target, and the check did not count the source as an endpoint. Senders without the redirect lost 300 messages there until the eviction, and one
with it lost the two in flight. S10 allows both.

The delivery schedules first ended a crash of the store when the server ran. PgBouncer refuses clients for up to 15 s longer, which reached into the
next fault and gave 595 violations. The crash now ends when a client gets through the pooler.

The nodes ran with only the first compiler and two processors. They now have the JVM options of `cluster up`.

Before their fixes, the new checks found one-way messages dropped in a stall of 1.2 s, 15 confirmed saves lost to a node with another database,
and an overloaded node that answered 31% of its capacity.

Behind PgBouncer a crash of the store lasts 30 s. One or two nodes then reconnected 5 s after the others, and dropped 28 and 10 messages later
than the check's 5 s allow. The cause was the pool's backoff; with a shorter one, both schedules were clean.

## What `overload` found

- A node's calls to its own actors bypassed its admit share. Two local callers held the share at its minimum for 17 s, and 29% of the capacity was answered.
- The share swung between 0.04 and 1 every 2 s, and two runs on an otherwise idle machine answered 61% and 67%. The mailboxes reported no delay below their tolerated
  wait, so the share kept doubling while the queue grew. [Slow-machine](slow-machine.md) has the fix. These alternatives had eight periods each, on four machines:

| Variant | Share of the capacity | The admit share |
|---|---|---|
| Unchanged | 71% to 90% | Swings |
| Half the rate of rise | 77% to 90% | Swings |
| No tolerated wait for 2 s after a backlog | 74% to 91% | Steady at 0.30 |
| Both | 72% to 91% | Steady at 0.30 |

The lowest figure of each is a first period, on cold JVMs. [Open failures](open-failures/README.md) has what is left.
