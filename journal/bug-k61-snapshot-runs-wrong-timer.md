# K61: a replay from a snapshot showed steps that never happened

**Found by** an independent, model-run test. With the jar that had run, a replay ran an idle timeout in place of a turn timeout, or lacked a `final Map`, and reported a difference.

**Cause.** A callback's signature is its period, its enclosing class and its captured types, and equal ones were paired in order. All timers of a durable actor share one wrapper. A snapshot has no final fields or collections.

**Fix.** The store's copy timer has its own class, so an ordinary replicated match replays exactly. For the rest the replay notes what it assumes: the pairing of a one-shot lambda or of equal signatures,
once that callback has run, and each mutable field that neither the snapshot nor `restoreSnapshot` sets. A difference under an assumption is not shown as a step. It names the assumption, and gives status 4.

| Rejected | Why |
|---|---|
| The lambda's method in the signature | Only serializable lambdas and JDK internals reveal it |
| The frame that schedules it | It changes with each edit, and a replay with a fixed jar is the main use |
| Saving collections | A durable actor's snapshot contains its fields, so no snapshot of 0.4.0 with such a field would restore |

**Test.** `SnapshotReplayTest`. An independent, model-run test then found that a `Random` and a `List.of` with mutable elements counted as immutable, which is fixed.
A mutable object that only a timer's callback captures is still not seen, so it can give a false difference.

**Cost.** A true difference after such a snapshot is inconclusive too. A replay from the actor's start decides.
