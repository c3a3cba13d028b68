# K70: `Placement.LOCAL` from a further core created a serial actor on another node

Found by an independent, model-run test.

**How it showed.** With `node.cores=2`, 8 of 20 such actors ran on the other node.

**Cause.** A core that cannot host the kind sent an ordinary creation to the name's primary.

**Fix.** That creation has `NEAR_CALLER`, and `StartPlacer` passes it to the first core of the caller's process. A primary of 0.4.0 ignores that, as
does any primary while the first core is full or unresponsive.

**Test.** `CoresTest.createsASerialActorOnTheNodeOfTheCallingCore`.

**Cost.** One redirect for each such creation.
