# A durable `onStart` that threw an `Error` restarted in a loop

**Found by** an independent model-run test of the core, which checked its record of requests against the promises.

**Symptom.** One request caused 32 to 40 starts, and was refused as `unavailable` without the exception. Checked exceptions did the same.

**Cause.** Only a `RuntimeException` or `LinkageError` counted as a failed start.

**Fix.** Every `Throwable` does, except the exhaustion of the heap and the loss of the thread, which are the node's.

**Test.** `DurableExceptionTest.failsOneStartIfOnStartThrowsAnError`.

**Cost.** None.
