# One idempotency key paid twice (K22)

**Found by** two independent, model-run tests.

**How it showed.** The handler of a keyed call only started a timer, whose callback paid. After a crash, or another message's exception, the repeat was handled and paid again.

**Cause.** Only the outputs of the handler's own callback, and of a client input's bound continuations, waited for the session's write. A timer of a keyed call, a tick that reads a
queue, a watch update and `onStop` did not.

**Fix.** Nothing can tell which later callback acts for an input, so all do. `StateContext.holdOutputsForInputs` requires the current version when a callback has an output
and an input, keyed call or durable message is not yet durable. A move or shutdown waits for that write if `onStop` has outputs.

**Rejected.** Requiring a write after each input. That would end the collection of 250 ms of inputs into one write, even for an actor that has no output meanwhile.

**Test.** `DeferredOutputTest`: a timer and a tick, durable and replicated, through a crash; a failing store; the stop callback.

**Cost.** An actor that takes inputs and publishes from a tick with `setState` now waits for one write in each tick that follows an input, where it wrote four times a second and waited for none.
A replicated one waits for a copy, and any other for the database, also during an outage. An actor whose ticks call `replicate` or `persist` pays nothing.
