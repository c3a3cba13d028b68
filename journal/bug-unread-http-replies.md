# Unread HTTP replies filled the heap

**Found by** an independent model-run test of the clients and connectors.

## Symptom

One player left about 330 replies of 3 MB unread, and the node exited in 3 of 3 runs. 0.2.0 survives this, so it was a regression.

## Cause

Since F44, a response is written in chunks from its array on the heap, and nothing counted those arrays.

## Fix

They count in `OutputBudget`, except cached static files. The budget now disconnects by bytes times waiting time; by bytes alone, a healthy client with
a slightly larger reply than the stalled ones would always lose.

An independent model-run test showed that this alone collapses under 120 reading clients: 14 replies were complete and 664 cut off. From half of the budget,
the gateway therefore refuses calls of a method whose long replies are in it.

## Test

`SlowClientTest.refusesHttpCallsWhoseUnreadRepliesFillTheBudget`.

## Cost

A lock for each HTTP call. Stalled downloads get other calls of the same method refused for about 5 s.
