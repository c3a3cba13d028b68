# A stream's write stopped a replicated actor's copies (K7)

**Found by** an independent, model-run test.

**How it showed.** The database stalled within 2 s of a delivered `tellDurably`. The actor copied nothing, so a crash lost up to 5.8 s of `setState`, and each `replicate` hung for the outage.

**Cause.** `StateWriter` had one confirmed version and one write in flight. The opening and closing of a stream, a resumed outbox and a receiver's acknowledgement were marked as a `persist`,
so that write and all later versions waited for the store.

**Fix.** The writer knows a durable version, for outputs, and a stored one, for streams. `requestStore` writes beside the copies, repeats with its own backoff, and delays no move.
A `setState` behind a pending `persist` is copied too.

These still make outputs wait for the store, because a loss of all copies must not repeat them: `tellDurably`, `onDeliveryFailure`, and a durable message whose own handler has outputs.
The actor's own stop waits as well.

**Test.** `ReplicatedStreamTest`: sender and receiver, a failover in the outage, and the copy behind a `persist`. The planted bug `transfer-skips-store` now patches the new check.

**Cost.** One more call to the actor's own node for each such write. No format changes.
