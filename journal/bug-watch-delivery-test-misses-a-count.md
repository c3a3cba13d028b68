# `WatchDeliveryTest` waited for a count that it could miss

**Finder.** The CI, once, with all cores busy.

**How it showed.** `rendersOnlyAsManyUpdatesAsTheBudgetHolds` timed out while it polled for exactly 30 renders.

**Cause.** The test was wrong. With several I/O threads, the gateway may render an update whose length it could not foresee, discard it because the budget is full, and render it again later. Beside two busy loops for each core, the final count was 31 or 32 in 5 of 8 runs. It was then 30 only between two renders, and the test polls every 10 ms. The timeout itself did not recur in those runs.

**Fix.** The test waits until each of the 30 players has been rendered, which the old count did not prove, and then bounds the total. It runs with one I/O thread, where it allows no discarded render and 13 connections (before: 14), and with four, where it allows 8 and 16, because each thread can pass the budget's check concurrently. The idle timeout is off, so only the budget can disconnect a watcher.

**Wrong guess.** A watcher that was disconnected before its render. One that waits has no unsent output, so it is never taken as stalled.
