# A node bypasses the proxy of an application's own store (open)

**Found by** following a lead of an independent model-run test of the clients: that a proxy passes `StoreEffects.overridesMethod` for `transferAll` and `takeWakeUps`.

**The lead does not hold for Spring.** With Spring AOP 6.2, both a JDK proxy and a CGLIB proxy forward `configure` to their target, so the check sees the target's class.
A store without `transferAll` is refused, and one without `takeWakeUps` is recognized. A wrapper that runs `configure` itself and forwards the other methods
does pass, like any class that overrides them.

**Symptom.** For the same reason, the node calls the target, and no advice runs. A store that relies on `@Transactional` for its atomic steps has none, and nothing says so.
Its claims can then race with saves. No loss was reproduced on real nodes.

**Cause.** `CheckpointStore.configure` registers `this`.

**Not fixed.** `ApplicationCatalog` could pass on the object that it was given, but it never sees a store that an application configures itself, as the example does.
Nor can it tell a proxy from a wrapper that forwards `configure` in order to be bypassed. The Javadoc and the manual state which object is called.

**Test.** `OwnStoreTest.callsAStoreThroughItsProxy` is an expected failure. `refusesAStoreThatCannotTransferAClaimAtomically` covers the lead.
