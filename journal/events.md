# Events, revocations and presence

## Problem

Chat through `publish` lost 37 to 81% of its deliveries at 3,000 subscribers, a banned player stayed connected, and 64 watches did not cover a friend list.

## Topics

A topic is an ordinary actor whose state is a bounded log. It publishes each append, and answers reads. Nothing in the core or the store knows it.

| Choice | Rejected | Why |
|---|---|---|
| A kind of its own | `context.append` on any actor | That needed a log in every moved and stored state. `tellDurably` gives the same atomicity |
| Updates, and a read when one is skipped | A long poll | An actor that owes a reply cannot move |
| A subscriber is a cursor | A queue for each | A slow client would cost memory, and could not resume elsewhere |
| One read at a time for each thread, shared | A copy of the log on each gateway | 100,000 inboxes would take gigabytes |
| A cursor is a fencing token and an offset | A random log id | Cursors then rise across lost logs, so a stale gateway cannot repeat an event |
| An accepted state loss is an entry | Only a new token | A subscriber behind the lost events would have missed them silently |

A pass over the subscribers is followed by a pause of seven times its length, within a [cycle of 45 ms](players-per-core.md#subscribers). So writes are batched only when there are many.

**Wrong guesses.**

- Appending at the end of the state seemed to give cheap deltas. The trailer shifts, so `DeltaCodec` hashed the whole log for each event: 25% of a core at
  100 events a second. With padding the length seldom changes, and it is 5%.
- Latencies of 12 s were the benchmark's own. Its sender shared a thread with the subscribers, and its timer ran once in each turn.

**Search.** `EventChecker` finds three planted bugs. Of 3,200 seeds, two failed S12:

- A subscriber stalled for 11 s. The renewal of its moving watch had followed the state to a target that failed, and waited five request timeouts. It now waits one, and is repeated.
  `WatchAcrossMoveTest` has that case; without the fix, 3 of 9 watches had ended after 5 s.
- The checker expected a topic in memory to survive a drain of all nodes. It now notes whether any node stayed ready.

## Revocations

One durable actor holds the bans and the last two minutes' revocations, and each gateway copies it. A broadcast would miss a restarted gateway. A topic would
drop a ban by its retention. A ban has a duration, because `iat` is optional and comes from another clock. Under the load of 5,000 subscribers, on saturated cores,
a disconnection took 46 ms at the median and at most 651 ms.

### Two revocations were 3.1 s late

An independent model-run test cut off one of three nodes, and 2 of 96 answered revocations reached a healthy gateway 3.1 s later. Its logs show the cause: the node that
was cut off hosted the actor. It still had its lease and its database, so it saved the revocation and answered its own gateway, while its update reached no other.
Forty simulated runs had missed that, because they asked through a healthy node.

No system can tell a gateway that it cannot reach. So the reply now waits until each gateway has confirmed the version, or has left the view and its lease has expired.
While a gateway is silent, the others obey at once and the reply takes as long as a failover.

| Option | Why not |
|---|---|
| Gateways stop serving without a heartbeat from the actor | Its failover or a database outage would freeze every match |
| The actor watches an actor on each gateway | Nodes with the role `gateway` host none |
| The actor reads the view | The API has no view, and a replay would need it. Gateways report the ended ones instead |
| A gateway's registration waits for the store | No gateway could start during a database outage |

A registration is saved in the background. If the actor crashes before that, the gateway registers again as soon as its watch attaches.
While no gateway runs at all, a revocation is saved and stays unanswered. A node that rejoins admits no player until it has caught up.

### A client between two gateways

A disconnection without a ban missed it, because no gateway knew whether the client had begun before. Refusing each resumption for a while would also end a new login that
calls `moveNear`. `WELCOME` now has the list's version as a `ticket`, which the next `HELLO` returns. The JSON protocol has no ticket, so its clients still need a ban.

## Presence

500 watches or index entries for each player would be 50 million on a full gateway. Instead each gateway copies the hashes of all online players, 16 to 32 bytes each, from
32 actors, and each follower polls that once a second. The server names the friends, so nobody can follow a stranger. It is an ordinary watch, so clients have no code for it.

With 19,000 followers of 500 friends, each took 14 KB more heap, and no measurable CPU time while nobody came or went. Their admission took 17.3 s instead of 8.1 s,
and delayed ticks by up to 737 ms instead of 163 ms. That is one run, before the digest was reused.

**A gateway that registers while the store is down** must still start, so its entry is saved in the background. That write was not repeated, and after any later crash of the host the reply did not wait for this
gateway. It is now repeated each second (`RevocationOutageTest`). A crash during the outage was [fixed later](bug-k37-revocations-block-or-miss-bans.md).
