# Stalled WebSocket readers exhausted the gateway's memory

**Found by** an independent model-run test of the clients and connectors.

## Symptom

Ten clients each left 250 replies of 1 MB unread. Other clients' calls got no response.

## Cause

Pending requests were limited by count, and unsent output not at all.

## Fix

`OutputBudget` limits the unsent output of all WebSockets to a quarter of the direct memory, and disconnects the largest holder. Disconnecting the client
whose write exceeds the limit would hit bystanders.

## Test

`SlowClientTest.disconnectsAClientThatReadsNoneOfItsLargeReplies`, which fails on the parent commit. The original reproduction passes.

## Cost

A lock for each write to a full channel. The disconnected client's pending calls are `unknown`.

## Follow-up

An independent model-run test of this fix found that one update of 1 MB disconnected 130 of 400 healthy clients that did not ask for parts, because each got
a whole copy at once. They now get WebSocket fragments while their channel is writable. A result for such a client still copies the rest of its update first.
`SlowClientTest.sendsOneLargeUpdateToManyWatchersWithoutDisconnectingAny` shows it.

The next independent test showed that this copy disconnects about 100 of 400 clients whose results are due then. A result now waits behind the update, and
counts in the budget; only a closing connection copies the rest. The same test has that case.
