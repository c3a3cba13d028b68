# Large messages filled the network's queue (the rest of F58 and F89)

**Found by** an independent model-run test, and by expected failures in the simulator. It showed in three ways:

- Beside a publisher that saturated a link, small requests to other actors were refused: 24% on real processes, against none with 0.2.0.
- A host that was asked for too many large replies ended some callers' requests as `unknown`.
- A slow node that was offered too many requests of 1 MiB answered 61% to 68% of its capacity.

**Cause.** A link's window shrank only on loss, so a link with large messages filled whatever queue was on its path. The network's admit share took that delay for too many requests, and
refused small ones, which did not shorten it. On 0.2.0 the publisher kept the queue so steady that it counted as the path's length after 2 s. The full queue's drops starved single links. And a sender
knew its link's wait only after a whole backlog had left, so it admitted more large messages than could arrive in time.

**Fix.** `DelayWindow` limits the bytes in flight of a link with large messages once its round trips have grown by 25 ms. The backlog then stays in that link, whose wait also follows from
the last round's rate. A delay that outlasts the smallest window by 250 ms ends the limit. Unlike [the shared window that was undone](bug-large-reply-overload.md),
each link has its own base round trip.

| Variant, in the simulator | Of 750 small requests beside updates of 200 KB at 40 Mbit/s, refused | 12 callers of 400 KB replies, two seeds: capacity, `unknown` |
|---|---|---|
| Before | 672 | 89%, 80%; 10 |
| A limit that also grows while it is unused | 201 | 71%, 57%; 311 |
| It grows only while used, the wait follows from its rate, and [updates wait for acks](bug-large-update-blocks-watches.md) | 6 | 73%, 96%; 1 |
| And short rounds until the first reduction, and 250 ms in place of three rounds (chosen) | 0 | 97%, 95%; 1 |

**A regression of the first version.** An independent model-run test varied the path's delay between 30 and 1 ms, and a drain lost 334 of 500 states: each dip restarted the 250 ms. Now the limit is also suspended, for 10 s,
when the node's rate has halved and the delay remains. Three such drains take 4.8, 2.5 and 7.0 s in the simulator, against 4.0, 1.8 and 5.5 s without a limit; two timed out before. That rule
brought F89 back (59% to 65%), so it does not apply while the peer sheds. And since this was the second window that cost states, a draining node now has no limit at all.

**Tests.** `fillsALinkWhoseDelayComesAndGoes` in `DrainStateTest` and `LargeReplyOverloadTest`. Three former expected failures, unchanged: `LargeReplyOverloadTest.answersSmallRequestsBesideAPublisherThatExceedsTheNetwork` and `answersAtCapacityAndRefusesTheRestWithEverySeed`,
and `SlowMachineTest.answersMostOfItsCapacityInLargeRequests`. `DrainStateTest.fillsALinkWhoseDelayHasGrown` guards the drain.

**Cost.** When a path's delay grows by over 25 ms, a link with large messages slows down until it has found that it is not the cause, at most once in 10 s. A drain still fills the queue.
