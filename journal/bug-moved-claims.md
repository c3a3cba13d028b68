# A moved state overwrote a checkpoint, or was lost (F16)

**Found by** an independent model-run test of the actor runtime, in two forms.

- An actor with `Checkpoints` was drained during a store outage, before its restore had ended. Its successor did not restore, and its
  save of 1 replaced a confirmed 100, in 20 of 20 actors.
- After 11 drains in one outage, 10 of 10 durable actors had lost their `setState`, with status 0.

**Cause.** A moved state carries the tokens whose claim it may take over. The list was empty until a claim was confirmed, which a
successor read as "never used the store", so it claimed unconditionally. And the list kept only the last 8 tokens, although in an
outage the oldest holds the claim.

**Fix.** A first restore puts the activation's negated token into the list, and a first save its token. No store has a negative claim, so
the successor's save is rejected if the name has a row; a node of 0.2.0 treats the list in the same way. The list has no limit.

**Tests.** `MovedClaimTest.savesNoStateThatMovedBeforeItsRestoreEnded` and `DurableStopTest.keepsAMovedStateThroughTwelveMovesInOneOutage`.

**Cost.** Such a successor stops at its first save. Each move during one outage adds a token, and at worst a statement when the store
returns.
