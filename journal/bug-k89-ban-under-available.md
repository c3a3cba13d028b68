# K89: under `available`, the other side of a split served a banned player

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** For 10 to 15 s after the answer, a ready gateway on the other side confirmed changes of the player.

**Cause.** `RevocationFollower` took removal from the view as the end of a gateway. Under `available`, that gateway continues with its own activation of the list.

**Fix.** The answer is withheld. Under that policy a gateway has ended only if it says so, its member has left, its process is known to have ended, or its address has a later generation.
Until then a revocation is saved and applied by every gateway within reach, and ends as `unknown` with the missing addresses. `Revocations.createForgetGateway`, or `forget_gateway` over HTTP,
states that a node has stopped for good; it is a `Confirm`, so no format changes. A gateway serves only once its registration is saved, because another side's activation would not know of its lease.

**Why no answer is possible.** A gateway that is cut off from the other nodes and the store must serve under `available`, and cannot learn of the ban. The answering side sees the same if its machine has crashed.

**Test.** `RevocationOutageTest.answersNoRevocationThatAGatewayOnAnotherSideLacks`, which was an expected failure, and the five cases named `...UnderAvailable...`.

**Cost.** Only under `available`. After a gateway's machine is lost, no revocation is answered until a node joins at its address, or an operator forgets it. The same holds for a killed process if
another address takes its slot before [a gateway has noticed its end](bug-revocations-await-ended-gateway.md). A gateway that joins during a database outage serves no player until that ends.

**Rejected.** A lease from the store would stop all players in a database outage, and the two activations would fence each other's waiting replies. Stopping the gateways of the smaller side is the `exclusive` policy.
