# A hanging `token()` kept the JavaScript client from connecting

**Found by** an independent model-run test of the clients and connectors.

## Symptom

The first `token()` never settled, and the client never tried again.

## Cause

It was awaited before any timer existed.

## Fix

It has the request timeout, multiplied by the number of the attempt.

## Test

"asks for a token again if the first request never ends" in the client's tests, which fails on the parent commit. The original reproduction passes.

## Cost

None.
