# The JavaScript client rejected the only owner after a heal (F41)

**Found by** an independent model-run test of the JavaScript client.

## Symptom

Under `available`, a client of the smaller side had seen tokens above the winners'. It reported 50 of 50 handled calls as `unknown`, and got no
update. The same followed a new founding without a store.

## Cause

`Fence` and `UpdateFilter` kept the highest token for the life of the client.

## Fix

A replaced activation cannot answer a request that was sent after its successor was heard. So a lower token in such a reply is the current owner's,
and the fence falls to it. A fenced update starts a lookup, and is delivered if that names its sender. Resetting the fence for each connection was
rejected: it would accept a late update from a lagging gateway, and a heal needs no new connection.

## Test

"accepts a lower token that answers a later request" and "delivers an update with a lower token once a lookup names its sender" in the client's
tests. Both fail on the parent commit, and both original reproductions pass.

## Cost

At most two lookups a second for an actor whose updates are fenced.
