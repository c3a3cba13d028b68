# A drain left requests that awaited the hook unanswered

**Found by** an independent model-run test of the clients and connectors.

## Symptom

With a hook of 1.5 s, a drain exited with 0, ten HTTP calls got no response, and ten WebSocket calls ended as `unknown`.

## Cause

Such a request is not yet pending in the node, so nothing waited for it or refused it.

## Fix

A gateway that is not ready, or closes, refuses them. A closing gateway of a ready node also refuses new requests.

## Test

`AuthorizationTest.refusesARequestThatAwaitsTheHookWhenItsNodeDrains`, which fails on the parent commit. The original reproduction passes.

## Cost

None.
