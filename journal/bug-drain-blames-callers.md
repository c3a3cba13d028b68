# A drain in an outage of the store blamed callers that did not exist

**Found by** an independent model-run test of the operator's tools. The drain ended with status 3 and logged "callers waited for its replies", although every caller had its outcome.

**Cause.** One text served waiting callers, the application's holds on a move, and the hold of a persisted change that is not yet durable.

**Fix.** Each has its own text. The status stays 3, as documented for an actor that still awaits an outcome: the state moves, but the outputs that waited for the write are discarded.

**Test.** `FinalWriteTest.namesTheStoreIfADrainEndsBeforeAPersistedChangeIsDurable`.
