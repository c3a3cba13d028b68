# The default transfer overwrote confirmed saves (F18)

**Found by** an independent model-run test of the connectors and incident tools.

**Symptom.** An application's store called the default `transferAll` under a lock, and returned `Loaded` without the claim's token. The Javadoc allowed both.
After a split under `available` and a drain, 12 of 40 wallets had 2 of 7 confirmed coins.

**Cause.** The short constructor gave the token 0, which the default took for a name without a claim.

**Fix.** That constructor now says that the token is not named, and the default then throws, so nothing is written and the node logs why. Without the token, no sequence of
loads tells the source's claim from a later one without taking it.

**Test.** `OwnStoreTest.transfersNoClaimWhoseTokenTheStoreDoesNotName`.

**Cost.** With such a store, an actor that moves with unwritten changes is unavailable until the store names the token. The drain exits with 0,
as an independent model-run test showed. A node cannot refuse the store at its start, because it cannot see whether an override calls the default.
