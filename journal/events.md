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

A pass over the subscribers is followed by a pause of three times its length, within a cycle of 40 ms. So writes are batched only when there are many.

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

**Open.** A disconnection without a ban misses a client that is between two gateways. No gateway knows whether a resuming client began before it. Refusing
each resumption for a while would also end a new login that calls `moveNear`. The fix is a fact that the client returns in `HELLO`, such as the list's version at its first `WELCOME`.
The reply also does not wait for the gateways: while a node was cut off, 2 of 96 revocations took 3.1 s on real nodes. Forty simulated runs did not reproduce that.

## Presence

500 watches or index entries for each player would be 50 million on a full gateway. Instead each gateway copies the hashes of all online players, 16 to 32 bytes each, from
32 actors, and each follower polls that once a second. The server names the friends, so nobody can follow a stranger. It is an ordinary watch, so clients have no code for it.

With 19,000 followers of 500 friends, each took 14 KB more heap, and no measurable CPU time while nobody came or went. Their admission took 17.3 s instead of 8.1 s,
and delayed ticks by up to 737 ms instead of 163 ms. That is one run, before the digest was reused.
