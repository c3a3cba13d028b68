# One way for an activation to end

## Problem

Moves and stops had separate code. With a checker that follows each one-way message, 22% of generated schedules failed, many without a fault:

- A stop returned its mailbox to the callers, unless any flush of that caller had passed. Then, and in every move, the mailbox was discarded.
- A release waited for the acknowledgements of the whole node. That is too much, because it includes other actors' peers, and too little, because an
  acknowledged message can bounce and arrive after one of the successor.
- Callers were redirected to a target that had only been offered the state.
- After a stall of 200 ms a caller went around a primary, and discarded what that primary returned later.

## Knowing one activation's unaccepted output

| Option | Why not |
|---|---|
| A barrier over the node | Waits for bystanders, and two stopping actors can wait for each other (2 of 500 schedules failed P5) |
| A set of destinations in each activation | An idle actor has 253 of its 256 bytes in use, and each reply would update a hash set |
| A counter in each activation | Needs a reference per message, and a cache miss when it is confirmed |
| A chain through a ring | One stalled peer keeps the whole ring from being trimmed |
| One log for the node, scanned when somebody waits | Chosen: two sequential stores per remote output, none per local one |

The log takes 0.9% of a saturated node's profile, and 4.4% of the simulator's. Of the other options only the first was built; the others were rejected by calculation. Acknowledgements trim replies, so request traffic causes no further
messages. One-way messages need a `SYNC`: one per 64 messages, or per peer in 8 s. The same log tells whether a stalled node holds a one-way message of
a shard, which decides whether the caller waits for 4 s or goes around it at once. It also replaced the last barrier of a drain and the timer of abandoned routes.

Sending the held message again on the new route, and discarding duplicates at the actor, would avoid that wait. It needs an id per caller in every actor.

Forwarding was removed. It had lowered a simulated p99 from 2.7 to 2.0 ms, had no measured gain in CPU time, and was the reason for an announcement before each move.

## What went wrong

- **A restart loop.** A successor starts with the unhandled messages. A durable actor whose claim was rejected stopped without taking them, 3,000 times a second. The
  first message now counts its starts, with a growing delay and a limit.
- **Restarting in place.** An actor that stopped after every second message, away from its primary, paid a claim for each start and fell behind for good. Its successor now starts on the primary.
- **A backlog that admission cannot see.** Each restart waits a round trip for its output, while each activation is fast. With 200 ms of delay, messages waited for over 30 s.
  A restart now drops, as overload, those beyond the last 32 that have waited for 8 s.
- **An acknowledgement ended a drain.** The entries of the last exchange had the type of replies, so a node left before it had received what a peer sent earlier.
- **A leaving primary.** While all members drain, the default route can lead to one that has finished its last exchange. A joiner has missed that exchange,
  so it avoids the members that drained before it came: while all drain, and until its view has settled.
- **Letting actors' calls pass a move's buffer**, so that a cycle of calls ends, reordered them against their node's other messages. They now take those along,
  and after 3 s the requests among them are refused. Only every second attempt does this, because an actor that other actors keep busy needs the opposite.
- With 200 ms of delay, an automatic move paused its actor for 1.2 s and refused requests. It now needs answers from its target and primary within 150 ms.
- The search with one-way messages also found an old fault of the route cache. A route that was replaced just as the halves rotated survived in the older
  one, and came back without a flush when its replacement's host was evicted.

## Product or checker

- `resumed-beside-its-successor.yaml`: the checker. One slow node resumed an actor, stopped it and started its successor on one clock reading, in that order.
- Moves that "handed over their state, but no activation began with it" in a gathered run of 40 machines: probably the checker, but that trace was not kept. Three hosts
  with 15,000 moves and pauses of 2.1 s lost no state. Shifting one host's clock in that trace by 300 ms, within a stated error of 400 ms, gave the same message: the checker ordered
  a name's activations by their times, so one that lived for less than the error came after its successor. That also gave S1 reports, of which the 40 machines had none on record.
  Starts within the error are now ordered by token.
- A lookup that named an evicted owner, and a reply accepted after the caller's eviction: the product. Both had waited in a mailbox, and are now checked when they leave it.
- Requests that ended unknown in a drain under delay or jitter: mostly the links. With the endings rewritten, 20 of 100 and 7 of 200 seeds still failed, and none
  with an MTU of 1,500 or without relays. None of 300 each fails since a link changes its path and datagram length only on evidence.
