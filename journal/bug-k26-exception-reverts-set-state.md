# An exception reverted earlier `setState` calls (K26)

**Found by** an independent, model-run test. A wallet had 11 coins, another message threw 2 s later, and it had 1. The manual says that only a crash loses `setState`.

**Cause.** The failed callback may have changed a mutable state in place, so only an encoding from before it can be saved, and only `persist` left one.

**Fix.** A callback with `setState` ends by encoding the state in memory. An exception makes that version a required one, and the actor fails once it is durable.
The handler of an input, a keyed call or a durable message needs no such encoding: until its write it is unconfirmed, and its sender repeats it. A state that is too large to write is still lost.

**Rejected.** Keeping only the reference. A record can hold a mutable list or array, so no type proves that it is safe.

**Test.** `DurableExceptionTest`, durable and replicated.

**Cost.** One encoding for each such callback, into a pooled array, and the encoded state's size in memory until the next write.
A message that only calls `setState` took this much CPU time in `ActorTestKit`, in three alternating runs:

| Encoded state | 0.4.0 | Now |
|---|---|---|
| 50 bytes | 0.12 to 0.13 µs | 0.42 to 0.47 µs |
| 6,105 bytes, in 400 records | 0.45 to 0.48 µs | 13.5 to 14.6 µs |

An exception after a `setState` costs one write or copy.
A codec's exception now fails the callback that has set the state, and not a later write.
