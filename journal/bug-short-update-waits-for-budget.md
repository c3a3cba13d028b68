# A client's short updates waited behind other clients' long ones (partly fixed)

**Found by** an independent model-run test of the gateway. It came with the budget for updates; 0.2.0 does not have it.

**Symptom.** With `renderForCaller`, 100 slow players had views of 1 MB. A fast spectator with views of 200 bytes got 7 to 9 of 60 updates.

**Cause.** All callers shared one estimate, the length of whichever message had been rendered last.

**Fix.** A watch whose message was short while others were long has its own estimate, and so has a new one. Giving one to every watch was tried, and
rendered all views in vain when they grew at once. To keep the bound, a message that turns out over twice as long
as expected asks the budget again, and is discarded if it must wait. A caller's first message, which had bypassed the budget, is checked in the same way.

**Test.** `UpdateBudgetTest.estimatesACallersOwnUpdateByItsOwnLastOne`. Only the original script covers the second check.

**Cost.** Such a message is rendered twice. A client that watched before the others' views grew still waits once: the original script has 45 of 60 updates, with one gap of 8.8 s, and so still fails.
`keepsACallersEstimateWhenTheUpdatesOfOthersGrow` is the expected failure.
