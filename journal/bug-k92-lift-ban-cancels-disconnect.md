# K92: `LiftBan` cancelled a `Disconnect`

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** A client that was offline during both reconnected.

**Cause.** The actor and the gateways removed all the player's disconnections.

**Fix.** They keep them without their ban, for the usual retention.

**Test.** `RevocationTest.keepsADisconnectionWhenTheBanIsLifted`.

**Cost.** None.
