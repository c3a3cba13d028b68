# Watchers missed the result of a match that ended just after a move (narrowed)

**Found by** an independent model-run test of the clients and connectors.

## Symptom

In a drain, 5 and 2 of about 280 moved matches published their result and stopped before the gateway watched the successor.

## Cause

A watch does not move with its actor, and the gateway waited 2.5 to 5 ms before it watched again.

## Fix

The gateway watches again at once. The source awaits the acknowledgement of the end of the watch, so the new request usually travels with the state.
A gateway whose executor lags behind its acknowledgements can still miss such a result. Closing that gap needs watches that move, which was not tried.

## Test

The original reproduction; it is a race, so no test in CI fails without the gateway's change. `WatchAcrossMoveTest` shows in the
simulator that an immediate renewal gets the result, and has the lagging one as an expected failure.

## Cost

One more request for each watch of an actor that stops.
