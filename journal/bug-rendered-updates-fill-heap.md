# One update for many callers filled the heap

**Found by** an independent model-run test of the clients and connectors.

## Symptom

A `renderForCaller` update of 1 MB to 1,100 watchers ended the node in 3 of 3 runs. 0.2.0 survives this, so it was a regression.

## Cause

Since F65, each client's message stays on the heap until its last part is written, and all were rendered at once.

## Fix

`UpdateBudget` counts those messages. While it is full, a long update is not rendered, and clients that have read nothing for 5 s are disconnected.
Short updates do not wait.

## Test

`WatchDeliveryTest.rendersOnlyAsManyUpdatesAsTheBudgetHolds`.

## Cost

Stalled clients that fill the budget delay long updates by about 5 s.

## Follow-up

An independent model-run test of this fix found that 300 slow watchers of 1 MB updates kept the budget full. An unrelated watch of 20 KB got 0 of 200 updates, and
an HTTP reply that was being read counted as stalled. Shorter updates now have extra room (`UpdateBudgetTest`), a watcher that has just finished waits like the
others, and each chunk of a response counts as progress.
