# The test kit passed a failed assertion of a durable actor

**Found by** an independent model-run test of the clients. It is a regression from 0.2.0.

## Symptom

8 of 10 runs passed although an assertion had failed while an earlier write was in flight, and 10 of 10 in a store outage. With `allowApplicationFailures()`, so did an assertion in `onStart`.

## Cause

The fix of F12 kept the exception until the write was durable, and nothing reported it before. The test kit also looked only at the outermost exception.

## Fix

The exception is reported at once, and once; only the stop waits. The test kit searches the causes, and a record's constructor keeps its exception as the cause.

## Test

`DurableActorTest.reportsAFailureOnceAndBeforeAnEarlierWriteIsDurable` and `failsOnAnAssertionInOnStartAlthoughFailuresAreAllowed`.

## Cost

None.
