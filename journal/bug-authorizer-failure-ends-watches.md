# An outage behind the authorization hook ended every watch

**Found by** an independent model-run test of the clients and connectors.

## Symptom

The service behind `authorizeWith` refused connections for 12 s. Ten of ten watches ended for good with `internal_error`.

## Cause

Every refusal but a transient one counted as the hook's decision, including that for an exception.

## Fix

An exception is no answer: the watch is [suspended](bug-expired-grants.md) when its grant expires, and continues with the next one.

## Test

`AuthorizationTest.keepsAWatchThroughAFailureOfTheHook`, which fails on the parent commit. The original reproduction passes.

## Cost

A hook that keeps failing runs once a second for each watch.
