# A refused fan-out took quadratic time (part of K57)

**Found by** an independent, model-run test. One callback called `tellDurably` for 30,000 receivers, a checkpoint of 1.8 MB, and each refused. After 77 s the outbox had shrunk by a sixth,
and the sender had refused every call as `OVERLOADED`. Accepted messages took 11 s.

**Cause.** Each `onDeliveryFailure` was a step of its own. A step that needs a write ends by encoding the checkpoint, so that a later exception cannot spoil it, and that includes every stream.

**Fix.** With 32 or more streams, `OutcomeBatcher` queues a failure behind the waiting inputs, and one step handles up to a sixteenth as many outcomes as there are streams.
An exception takes back its whole step, whose callbacks the successor repeats, as after a crash. So each activation begins with one outcome and doubles that.
The same fan-out now settles within 11 s, and the sender answers meanwhile (one run).

**Rejected.** Keeping the bytes of unchanged streams still copies 1.8 MB for each failure. Encoding the outbox only when a write starts needs an undo log for the changes of a callback that throws.

**Test.** `RefusedFanOutTest` counts the encodings, and checks the refunds while callbacks throw.

**What remains.** Each `persist` or `setState` of another callback still encodes the actor's whole outbox and session table.
