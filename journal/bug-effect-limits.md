# Three gaps in the isolation of effects

**Found by** an independent model-run test of clients and effects.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Four effects of one hanging service made the node refuse all others, the store's included | They filled `actor.max_pending_effects`, of which nothing was reserved | An effect below its equal part of that limit is accepted | `EffectIsolationTest` |
| A cut-off node started about 80 queued effects of a suspended actor after its successor had written | The lease was checked only when a call was queued | An actor's queued call waits while the lease is lapsed, and is refused after an eviction or the loss of the name | `EffectIsolationTest` |
| An asynchronous effect with a concurrency of 4 had 95 open requests | A timeout freed the slot and left the call running | The timeout cancels the stage | `AsyncEffectTest` |

**Rejected.** Keeping the slot until the stage completes would let a few lost futures disable an effect until a restart.

**Cost.** A node can have up to twice `actor.max_pending_effects`. A future that several callers share is cancelled for all, and a client that ignores
the cancellation keeps its request open. The simulator does not cancel.
