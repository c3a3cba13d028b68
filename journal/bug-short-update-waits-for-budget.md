# A client's short updates waited behind other clients' long ones

**Found by** an independent model-run test of the gateway. It came with the budget for updates; 0.2.0 does not have it.

**Symptom.** With `renderForCaller`, 100 slow players had views of 1 MB. A fast spectator with views of 200 bytes got 7 to 9 of 60 updates.

**Cause.** All callers shared one estimate, the length of whichever message had been rendered last.

**First fix.** A watch whose message was short while others were long got its own estimate. Giving one to every watch rendered all views in vain when they grew at once.
So a client that watched before the others' views grew still waited once: the original script had 45 of 60 updates, with one gap of 8.8 s.

**Fix.** Only the route's function can tell whether a caller's view has grown, so it must run. Every watch whose last message was short is now rendered at once. If the budget
has no room for a message like those of the others, the encoding ends at 16 KiB, and the watch waits with their estimate.

**Test.** `UpdateBudgetTest.keepsACallersEstimateWhenTheUpdatesOfOthersGrow` was the expected failure. `WatchDeliveryTest.rendersOnlyAsManyUpdatesAsTheBudgetHolds` has a spectator now.
It counted the calls of the route's function, which no fix can avoid, and instead counts the messages that are encoded to their end, which are what fills the heap.

**Cost.** When a view grows while the budget is full, the route's function runs twice for it, and 16 KiB are encoded in vain.
