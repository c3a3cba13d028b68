# K89: under `available`, the other side of a split serves a banned player (open)

**Finder.** An independent, model-run test of 0.4.0.

**How it showed.** For 10 to 15 s after the answer, a ready gateway on the other side confirmed changes of the player.

**Cause.** `RevocationFollower` takes removal from the view as the end of a gateway. Under `available`, that gateway continues with its own activation of the list.

**Fix.** None yet. No code was tried; the designs below were only reasoned about.

**Test.** `RevocationOutageTest.answersNoRevocationThatAGatewayOnAnotherSideLacks`, which is expected to fail.

**Cost.** None.

**Rejected.** A side cannot tell a split from a crash. Waiting for removed gateways would leave every revocation unanswered after a permanent crash. A lease from the store would stop all players in a database outage, and the two activations would fence each other's waiting replies. That design needs a read of the store that claims nothing, and a delay of each answer by the lease.
