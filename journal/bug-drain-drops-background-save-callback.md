# A drain dropped callbacks of `saveInBackground`

**Found by** an independent model-run test of the core.

## Symptom

With PostgreSQL down for 5 s, 292 of 799 calls on a draining node got no callback. The drain exited with 0.

## Cause

A call during the delay after a failed write was no pending call, so the actor counted as idle.

## Fix

A move or shutdown passes the store's last failure to such callbacks, just before `onStop` and under its rules. Holding back the move was rejected: a callback that repeats its save would hold it to the end.

## Test

`DurableActorTest.endsABackgroundSaveThatWaitsBehindARetryBeforeAMove`.

## Cost

The state may be written although its callback got a failure, as after a timeout.
