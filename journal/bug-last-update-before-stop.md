# The last update before a stop was lost (F36)

**Found by** an independent model-run test of the gateway.

## Symptom

A match published its result and stopped. 81 and 83 of 90 watchers got only `detached`.

## Cause

`detached` travelled in the one slot that holds the latest update, in `FanOut` and again in `Subscription`, and replaced the waiting update. A successor's
update could likewise replace `detached`.

## Fix

Both use `UpdateQueue`, in which an update replaces only the update directly before it. It keeps the two latest activations. A new watcher still gets
only the latest message.

## Test

`WebSocketTest.deliversAnUpdateThatIsPublishedJustBeforeAStop`. It fails on the parent commit. The original reproduction passes, with 0 of 90 lost.

## Cost

A slow client can hold two waiting updates per actor instead of one. `FanOut` takes a lock instead of an atomic swap.
