# An old release refused to read a state that it must not replace

**Found by** an independent model-run test of the operator's tools. A list element had an appended component, and after a rollback 30 of 30 durable
actors refused even reads as `START_FAILED`.

**Cause.** The restore checked whether the state can be replaced.

**Fix.** `persist` and `setState` check that, and fail the actor. The restore still checks it for a start that writes: a creation, a wake-up, and
a kind that restarts.

**Test.** `CheckpointReleasesTest.readsADurableStateThatItMustNotReplace`.

**Cost.** A request that changes such a state gets `Unknown` in place of a refusal, and the rollback no longer stops at its first node.
