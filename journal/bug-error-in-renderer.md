# An `Error` in a renderer left its request unanswered (part of F47)

**Found by** an independent model-run test of application mistakes.

## Symptom

A renderer threw an `AssertionError`, and the client waited until the idle timeout.

## Cause

The gateway caught only `RuntimeException` around application code.

## Fix

It catches `Throwable` around renderers, methods, hooks and connection messages.

## Test

Two rows of `HttpApiTest.explainsWhatItCannotServe`, which fail on the parent commit.

## Cost

None.
