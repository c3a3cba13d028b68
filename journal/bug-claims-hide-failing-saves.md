# A node whose saves failed kept its actors unreachable

**Found by** an independent, model-run test.

**How it showed.** One node's loads and polls succeeded while its saves failed. Its durable actors stayed unreachable for as long as new ones started (S7).

**Cause.** `StoreForwarder` took any successful call for proof that the node's store works, which ended each search for a member that could save.

**Fix.** For 4 s after a failed save, or until a save succeeds, no other call counts as an answer or serves as the trial. Saves are repeated more often than that, so the rule holds for as long as they fail.

**Test.** `UnusableStoreTest.savesThroughAnotherMemberWhileItsOwnClaimsSucceedAndSavesFail`, the former expected failure.

**Cost.** A node whose only saves are those of a locked row forwards its calls meanwhile, to no avail.
