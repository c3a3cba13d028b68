# `forget_gateway` unregistered a gateway that had returned

**Finder.** An independent, model-run test of the fix of [K89](bug-k89-ban-under-available.md).

**How it showed.** The message arrived after the node had restarted. In a later split, a ban was answered while that gateway served the player for 4 s.

**Cause.** The actor removed every gateway of the address, and a gateway confirms again only at the next version.

**Fix.** The actor publishes an empty version, and after 1 s removes only the address's gateways that have not confirmed it. One that confirms late registers again.

**Test.** `RevocationOutageTest.forgetsNoGatewayThatStillConfirms`.

**Cost.** The message takes 1 s, and is refused after a move of the actor until the store has answered.

**Rejected.** A periodic confirmation would cost requests in an idle cluster.
