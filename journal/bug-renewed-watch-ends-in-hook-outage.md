# A reconnect during a failure of the authorization hook ended watches

**Found by** an independent model-run test of the clients.

## Symptom

Clients reconnected while `authorizeWith` failed for 6 s. All 10 watches ended with `internal_error`; on an open connection they continue.

## Cause

The JavaScript client took that refusal of a renewal for a denial.

## Fix

It repeats a renewal after `internal_error`. A watch that was never accepted still ends with it.

## Test

`client.test.js`, "repeats only the renewal of a watch whose authorization hook has failed".

## Cost

None.
