# `placeNear` took 12 s if the anchor started late

**Found by** an independent model-run test with recorded client histories: an actor reached an anchor that started 20 s after the
request only after 12.3 and 12.8 s.

**Cause.** The interval between checks doubled up to 16 s, also when the lookup found no anchor.

**Fix.** Only a check that finds the anchor on another node doubles it.

**Test.** `PlacementTest.followsAnAnchorThatStartsMuchLater`.

**Cost.** A lookup each second for an actor whose anchor does not run, within the node's budget of proposals.
